package io.raftgraph.cli.cypher;

import java.util.ArrayList;
import java.util.List;

/** Splits lines into statements at each semicolon outside strings, quoted names and comments. */
final class StatementSplitter {
  private final StringBuilder statement = new StringBuilder();

  /** What ends the open string, name or block comment; empty outside of those. */
  private String terminator = "";

  private boolean hasCode;

  /** Returns the statements that {@code line} completes. */
  List<String> addLine(String line) {
    List<String> completed = new ArrayList<>();
    for (int index = 0; index < line.length(); ) {
      char next = line.charAt(index);
      if (terminator.isEmpty() && next == ';') {
        completed.addAll(takeRemainder());
        index++;
      } else {
        int end = Math.min(line.length(), index + scanToken(line, index));
        statement.append(line, index, end);
        index = end;
      }
    }
    statement.append('\n');
    return completed;
  }

  /** Returns the number of characters from {@code index} that belong together. */
  private int scanToken(String line, int index) {
    char next = line.charAt(index);
    if (!terminator.isEmpty()) {
      int length = terminator.length();
      if (line.startsWith(terminator, index)) {
        terminator = "";
        return length;
      }
      return next == '\\' && (terminator.equals("'") || terminator.equals("\"")) ? 2 : 1;
    }
    if (line.startsWith("//", index)) {
      return line.length() - index;
    }
    if (line.startsWith("/*", index)) {
      terminator = "*/";
      return 2;
    }
    terminator = "'\"`".indexOf(next) >= 0 ? String.valueOf(next) : "";
    hasCode |= !Character.isWhitespace(next);
    return 1;
  }

  boolean isInsideStatement() {
    return hasCode || !terminator.isEmpty();
  }

  /** Removes the incomplete statement, and returns it unless it has only comments. */
  List<String> takeRemainder() {
    List<String> remainder =
        isInsideStatement() ? List.of(statement.toString().strip()) : List.of();
    statement.setLength(0);
    terminator = "";
    hasCode = false;
    return remainder;
  }
}
