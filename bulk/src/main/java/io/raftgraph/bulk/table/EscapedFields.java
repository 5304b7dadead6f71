package io.raftgraph.bulk.table;

import java.util.ArrayList;
import java.util.List;

/**
 * The text format of PostgreSQL's {@code COPY} and MySQL's {@code INTO OUTFILE}, which has no
 * quotes.
 */
final class EscapedFields {
  private static final String ESCAPE_LETTERS = "0bfnrtvZ";
  private static final String ESCAPED_CHARACTERS = "\0\b\f\n\r\t\u000B\u001A";

  private EscapedFields() {}

  /**
   * Passes each record of {@code text} to {@code consumer}. The null {@code \N} is an empty field.
   *
   * @return the index of the first line that ends a record with another terminator than the first
   *     record has, or -1
   */
  static int splitRecords(String text, char delimiter, UnquotedFields.LineConsumer consumer) {
    boolean isFirstTerminatorCrLf = false;
    List<String> fields = new ArrayList<>();
    int firstLineIndex = 0;
    int lineIndex = 0;
    for (int start = 0, offset = 0; offset <= text.length(); offset++) {
      char character = offset == text.length() ? '\n' : text.charAt(offset);
      if (character == '\\' && offset + 1 < text.length()) {
        offset += text.startsWith("\r\n", offset + 1) ? 2 : 1;
        lineIndex += text.charAt(offset) == '\n' ? 1 : 0;
      } else if (character == delimiter || character == '\n') {
        boolean hasReturn = character == '\n' && offset > start && text.charAt(offset - 1) == '\r';
        fields.add(decodeField(text.substring(start, hasReturn ? offset - 1 : offset)));
        start = offset + 1;
        if (character == '\n') {
          if (firstLineIndex == 0) {
            isFirstTerminatorCrLf = hasReturn;
          } else if (offset < text.length() && hasReturn != isFirstTerminatorCrLf) {
            return lineIndex;
          }
          consumer.acceptLine(firstLineIndex, fields);
          fields = new ArrayList<>();
          firstLineIndex = ++lineIndex;
        }
      }
    }
    return -1;
  }

  /** Returns the offset after the last line feed of {@code text} that is not escaped, or 0. */
  static int findLastRecordEnd(String text) {
    int offset = text.lastIndexOf('\n');
    while (offset >= 0 && isEscapedLineFeed(text, offset)) {
      offset = text.lastIndexOf('\n', offset - 1);
    }
    return offset + 1;
  }

  /** MySQL escapes only the first character of the line terminator CR LF. */
  private static boolean isEscapedLineFeed(String text, int offset) {
    int terminatorOffset = text.startsWith("\r", offset - 1) ? offset - 1 : offset;
    return CsvDialect.countPrecedingBackslashes(text, terminatorOffset) % 2 == 1;
  }

  /** PostgreSQL ends a dump with {@code \.}. */
  private static String decodeField(String field) {
    if (field.equals("\\N") || field.equals("\\.")) {
      return "";
    }
    StringBuilder result = new StringBuilder(field.length());
    for (int offset = 0; offset < field.length(); offset++) {
      char character = field.charAt(offset);
      if (character == '\\' && offset + 1 < field.length()) {
        character = field.charAt(++offset);
        int letterIndex = ESCAPE_LETTERS.indexOf(character);
        character = letterIndex < 0 ? character : ESCAPED_CHARACTERS.charAt(letterIndex);
      }
      result.append(character);
    }
    return result.toString();
  }
}
