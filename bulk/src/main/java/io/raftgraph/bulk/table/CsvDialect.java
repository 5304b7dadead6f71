package io.raftgraph.bulk.table;

import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import io.raftgraph.bulk.input.ChunkReader;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The syntax of a delimited text file.
 *
 * @param quoting null for doubled quotes that the user has not confirmed
 */
public record CsvDialect(char delimiter, @Nullable Quoting quoting) {
  /** The supported field delimiters, in order of preference. */
  public enum Delimiter {
    COMMA(','),
    SEMICOLON(';'),
    TAB('\t'),
    PIPE('|');

    public final char character;

    Delimiter(char character) {
      this.character = character;
    }
  }

  /** How a quoted field escapes a quote. */
  public enum Quoting {
    DOUBLED,
    BACKSLASH,
    NONE,
    /** No field is quoted, and a backslash escapes the next character. */
    ESCAPED
  }

  /** Valid UTF-8 never decodes to a field that starts with a low surrogate. */
  private static final char UNUSED_QUOTE = Character.MIN_LOW_SURROGATE;

  private static final FieldModifier STRIP_UNQUOTED =
      new FieldModifier() {
        @Override
        public String modify(long line, int fieldIndex, boolean quoted, String field) {
          return quoted ? field : field.strip();
        }
      };

  public Iterator<CsvRecord> parseRecords(String text) {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .quoteCharacter(quoting == Quoting.NONE || quoting == Quoting.ESCAPED ? UNUSED_QUOTE : '"')
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false)
        .trimWhitespacesAroundQuotes(true)
        .build(
            CsvRecordHandler.of(handler -> handler.fieldModifier(STRIP_UNQUOTED)),
            quoting == Quoting.BACKSLASH ? replaceBackslashEscapes(text) : text)
        .iterator();
  }

  /** Returns how many of {@code lines} the first record spans, or 1 if it does not end in them. */
  public int countRecordLines(List<String> lines) {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < lines.size(); index++) {
      text.append(lines.get(index)).append('\n');
      if (findLastRecordEnd(text.toString()) == text.length()) {
        return index + 1;
      }
    }
    return 1;
  }

  /** Returns the offset after the last line end of {@code text} that is outside quotes, or 0. */
  int findLastRecordEnd(String text) {
    if (quoting == Quoting.ESCAPED) {
      return EscapedFields.findLastRecordEnd(text);
    }
    int recordEnd = 0;
    int offset = 0;
    for (int quote = findOpeningQuote(text, 0);
        quote >= 0;
        quote = findOpeningQuote(text, offset)) {
      recordEnd = Math.max(recordEnd, ChunkReader.findLastLineEnd(text, offset, quote));
      offset = skipQuotedField(text, quote);
    }
    return Math.max(recordEnd, ChunkReader.findLastLineEnd(text, offset, text.length()));
  }

  /**
   * Returns whether the field at {@code index} would be several whole rows if its quotes were text.
   * Programs that write tabs or pipes often quote nothing, so such files need less evidence.
   */
  boolean mayHideRows(List<String> fields, int index, int columnCount) {
    String field = fields.get(index);
    if (quoting != null
        || field.indexOf(delimiter) < 0
        || (field.indexOf('\n') < 0 && field.indexOf('\r') < 0)) {
      return false;
    }
    int[] delimiterCounts =
        ('"' + field + '"')
            .lines()
            .filter(line -> !line.isEmpty())
            .mapToInt(CharMatcher.is(delimiter)::countIn)
            .toArray();
    delimiterCounts[0] += index;
    delimiterCounts[delimiterCounts.length - 1] += fields.size() - 1 - index;
    long rowCount =
        Arrays.stream(delimiterCounts).filter(count -> count == columnCount - 1).count();
    return (delimiter == '\t' || delimiter == '|')
        ? rowCount >= 2
        : rowCount == delimiterCounts.length && (rowCount > 2 || columnCount > 3);
  }

  /** Passes the start and end offset of each quoted field, with its quotes, to {@code consumer}. */
  void forEachQuotedField(String text, BiConsumer<Integer, Integer> consumer) {
    int offset = 0;
    for (int quote = findOpeningQuote(text, 0);
        quote >= 0;
        quote = findOpeningQuote(text, offset)) {
      offset = skipQuotedField(text, quote);
      consumer.accept(quote, offset);
    }
  }

  private String replaceBackslashEscapes(String text) {
    StringBuilder result = new StringBuilder(text.length());
    int offset = 0;
    for (int quote = findOpeningQuote(text, 0);
        quote >= 0;
        quote = findOpeningQuote(text, offset)) {
      result.append(text, offset, quote);
      offset = skipQuotedField(text, quote);
      for (int index = quote; index < offset; index++) {
        if (isBackslashEscape(text, index)) {
          index++;
          result.append(text.charAt(index) == '"' ? "\"" : "");
        }
        result.append(text.charAt(index));
      }
    }
    return result.append(text, offset, text.length()).toString();
  }

  private static boolean isBackslashEscape(String text, int offset) {
    return text.startsWith("\\\"", offset) || text.startsWith("\\\\", offset);
  }

  private int findOpeningQuote(String text, int offset) {
    int quote = quoting == Quoting.NONE ? -1 : text.indexOf('"', offset);
    while (quote >= 0 && !isAtFieldStart(text, quote)) {
      quote = text.indexOf('"', quote + 1);
    }
    return quote;
  }

  private boolean isAtFieldStart(String text, int offset) {
    for (int index = offset - 1; index >= 0; index--) {
      char character = text.charAt(index);
      if (character == delimiter || character == '\n' || character == '\r') {
        return true;
      } else if (character > ' ') {
        return false;
      }
    }
    return true;
  }

  /** Returns the offset after the closing quote, or the length of {@code text} if it has none. */
  private int skipQuotedField(String text, int openingQuote) {
    int quote = text.indexOf('"', openingQuote + 1);
    while (quote >= 0) {
      if (quoting == Quoting.BACKSLASH && countPrecedingBackslashes(text, quote) % 2 == 1) {
        quote = text.indexOf('"', quote + 1);
      } else if (text.startsWith("\"", quote + 1)) {
        quote = text.indexOf('"', quote + 2);
      } else {
        return quote + 1;
      }
    }
    return text.length();
  }

  static int countPrecedingBackslashes(String text, int offset) {
    int count = 0;
    while (count < offset && text.charAt(offset - 1 - count) == '\\') {
      count++;
    }
    return count;
  }
}
