package io.raftgraph.bulk.table;

import io.raftgraph.bulk.input.TextChunk;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Refuses a file whose unquoted fields may have the escapes of a text dump. A backslash that no
 * dump writes, as in {@code C:\Windows}, shows that all are text.
 */
final class DumpEscapeCheck {
  private static final String ESCAPED_CHARACTERS = "\\0bfnrtvZ'\r\n";

  private final CsvTable table;
  private final AtomicLong firstEscapeLine = new AtomicLong(Long.MAX_VALUE);
  private volatile boolean hasOtherBackslash;

  DumpEscapeCheck(CsvTable table) {
    this.table = table;
  }

  /** Thread-safe. */
  void examineChunk(TextChunk chunk) {
    String text = chunk.text();
    if (hasOtherBackslash || text.indexOf('\\') < 0) {
      return;
    }
    StringBuilder unquoted = new StringBuilder(text);
    table
        .dialect()
        .forEachQuotedField(
            text, (start, end) -> unquoted.replace(start, end, "q".repeat(end - start)));
    int firstOffset = text.length();
    for (int offset = unquoted.indexOf("\\");
        offset >= 0;
        offset = unquoted.indexOf("\\", offset + 2)) {
      char next = offset + 1 < text.length() ? text.charAt(offset + 1) : ' ';
      if (next == table.dialect().delimiter() || ESCAPED_CHARACTERS.indexOf(next) >= 0) {
        firstOffset = Math.min(firstOffset, offset);
      } else if (!(next == 'N' || next == '.')
          || !isFieldBoundary(text, offset - 1)
          || !isFieldBoundary(text, offset + 2)) {
        hasOtherBackslash = true;
        return;
      }
    }
    if (firstOffset < text.length()) {
      firstEscapeLine.accumulateAndGet(
          chunk.firstLine() + text.substring(0, firstOffset + 1).lines().count() - 1, Math::min);
    }
  }

  void requireNoEscapes() {
    if (firstEscapeLine.get() < Long.MAX_VALUE && !hasOtherBackslash) {
      throw table
          .file()
          .createError(
              firstEscapeLine.get(),
              "an unquoted field has a backslash that may be an escape; add --quoting escaped if this is a text dump of PostgreSQL or MySQL, or --quoting doubled if backslashes are text");
    }
  }

  private boolean isFieldBoundary(String text, int offset) {
    return offset < 0
        || offset >= text.length()
        || text.charAt(offset) <= ' '
        || text.charAt(offset) == table.dialect().delimiter();
  }
}
