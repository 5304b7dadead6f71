package io.raftgraph.bulk.column;

import java.util.regex.Pattern;

/** Recognizes the wrappers with which a CSV file makes a spreadsheet keep a field as text. */
public final class SpreadsheetText {
  /** A predicate for error messages. */
  public static final String PROBLEM =
      "has an apostrophe or a formula that keeps it as text in a spreadsheet; remove that, or export the data as JSON Lines";

  /** An apostrophe before a word, as in {@code 't Hooft} or {@code '90s}, is part of the value. */
  private static final Pattern WRAPPED =
      Pattern.compile("'(?:['\\t\\r\\n].*|\\s*+[-+=@].*|\\d[\\d ./-]*+'?)|=\".*\"", Pattern.DOTALL);

  private SpreadsheetText() {}

  public static boolean isWrapped(String text) {
    return (text.startsWith("'") || text.startsWith("=")) && WRAPPED.matcher(text).matches();
  }
}
