package io.raftgraph.server.json;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps stored text from controlling a terminal or forging a line. */
public final class ControlCharacters {
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

  private ControlCharacters() {}

  /** Uses the escapes of JSON, so that a JSON document on one line keeps its value. */
  public static String escapeControls(String text) {
    return CONTROL
        .matcher(text)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    match
                        .group()
                        .chars()
                        .mapToObj("\\u%04X"::formatted)
                        .collect(Collectors.joining())));
  }

  /** Keeps the line feeds of {@code text}, so the stored text in it must have none. */
  public static String escapeLines(String text) {
    return Stream.of(text.split("\n", -1))
        .map(ControlCharacters::escapeControls)
        .collect(Collectors.joining("\n"));
  }
}
