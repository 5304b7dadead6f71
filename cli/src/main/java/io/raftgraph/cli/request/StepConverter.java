package io.raftgraph.cli.request;

import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Step;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses the value of a {@code --step} option. */
final class StepConverter implements ITypeConverter<Step> {
  static final String DESCRIPTION =
      "out|in|both[:LABEL,...[:LIMIT]]. LIMIT keeps the newest edges of each vertex.";

  private static final Pattern STEP =
      Pattern.compile("(?i)(out|in|both)(?::([^:]*)(?::(\\d{1,9}))?)?");

  @Override
  public Step convert(String text) {
    Matcher matcher = STEP.matcher(text);
    if (!matcher.matches()) {
      throw new TypeConversionException(
          "--step must be out|in|both[:LABEL,...[:LIMIT]], but is '" + text + "'");
    }
    Step.Builder step =
        Step.newBuilder()
            .setDirection(Direction.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)));
    if (matcher.group(2) != null && !matcher.group(2).isEmpty()) {
      step.addAllLabels(List.of(matcher.group(2).split(",")));
    }
    if (matcher.group(3) != null) {
      step.setLimit(Integer.parseInt(matcher.group(3)));
    }
    return step.build();
  }
}
