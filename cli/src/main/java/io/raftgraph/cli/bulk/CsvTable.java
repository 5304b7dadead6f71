package io.raftgraph.cli.bulk;

import com.google.common.base.Throwables;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A delimited text file.
 *
 * @param headers the column names, without the empty ones that trailing delimiters produce
 * @param maxFieldCount the number of fields of the header, with those
 */
record CsvTable(
    InputFile file, char delimiter, int headerLine, List<String> headers, int maxFieldCount)
    implements Table {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_HEADER_LINE = 100;
  private static final Pattern LINE_NUMBER = Pattern.compile("(?<=line )\\d+");
  private static final FieldModifier STRIP_UNQUOTED =
      new FieldModifier() {
        @Override
        public String modify(long line, int fieldIndex, boolean quoted, String field) {
          return quoted ? field : field.strip();
        }
      };

  /**
   * Finds the first line and a delimiter that give fields which satisfy {@code isHeader}.
   *
   * @param expectation describes such a header, for the error message
   */
  static CsvTable findHeader(InputFile file, Predicate<List<String>> isHeader, String expectation) {
    List<CsvTable> candidates = file.runPass(text -> splitFirstLines(file, text));
    // A line with one field may be a title that equals a column name.
    return candidates.stream()
        .filter(candidate -> isHeader.test(candidate.headers))
        .min(
            Comparator.comparing((CsvTable candidate) -> candidate.headers.size() == 1)
                .thenComparingInt(CsvTable::headerLine)
                .thenComparingInt(candidate -> -candidate.headers.size()))
        .orElseThrow(
            () ->
                file.createError(
                    "found no header with " + expectation + describeLikelyHeader(candidates)));
  }

  @Override
  public ChunkReader openChunks(BufferedInputStream content) throws IOException {
    // A title need not be valid CSV, so it is skipped by lines.
    for (int line = 0; line < headerLine; line++) {
      InputFile.skipLine(content);
    }
    return new ChunkReader(file, content, headerLine + 1L, this::findLastRecordEnd);
  }

  @Override
  public List<Row> parseRows(TextChunk chunk) {
    long lineOffset = chunk.firstLine() - 1;
    List<Row> rows = new ArrayList<>();
    if (chunk.text().indexOf('"') < 0) {
      UnquotedFields.splitLines(
          chunk.text(),
          delimiter,
          (lineIndex, fields) -> addRow(chunk.firstLine() + lineIndex, fields, rows));
      return rows;
    }
    try {
      for (Iterator<CsvRecord> records = parseRecords(chunk.text(), delimiter);
          records.hasNext(); ) {
        CsvRecord record = records.next();
        addRow(lineOffset + record.getStartingLineNumber(), record.getFields(), rows);
      }
    } catch (CsvParseException e) {
      throw file.createError(
          "invalid CSV: "
              + LINE_NUMBER
                  .matcher(String.valueOf(Throwables.getRootCause(e).getMessage()))
                  .replaceAll(
                      number -> Long.toString(lineOffset + Long.parseLong(number.group()))));
    }
    return rows;
  }

  /** Returns the offset after the last line end of {@code text} that is outside quotes, or 0. */
  int findLastRecordEnd(String text) {
    int recordEnd = 0;
    int offset = 0;
    for (int quote = text.indexOf('"'); quote >= 0; quote = text.indexOf('"', offset)) {
      recordEnd = Math.max(recordEnd, ChunkReader.findLastLineEnd(text, offset, quote));
      offset = isAtFieldStart(text, quote) ? skipQuotedField(text, quote) : quote + 1;
    }
    return Math.max(recordEnd, ChunkReader.findLastLineEnd(text, offset, text.length()));
  }

  private void addRow(long line, List<String> fields, List<Row> rows) {
    int usedFieldCount = countUsedFields(fields);
    if (usedFieldCount > 0) {
      rows.add(new Row(line, fields, List.of(), findSyntaxError(fields, usedFieldCount)));
    }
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
  private static int skipQuotedField(String text, int openingQuote) {
    int quote = text.indexOf('"', openingQuote + 1);
    while (quote >= 0 && text.startsWith("\"", quote + 1)) {
      quote = text.indexOf('"', quote + 2);
    }
    return quote < 0 ? text.length() : quote + 1;
  }

  private @Nullable String findSyntaxError(List<String> fields, int usedFieldCount) {
    if (fields.size() < headers.size()
        || fields.size() > maxFieldCount
        || usedFieldCount > headers.size()) {
      return "the header has " + headers.size() + " fields, but the row has " + fields.size();
    }
    boolean repeatsHeader =
        fields.getFirst().equals(headers.getFirst())
            && fields.subList(0, headers.size()).equals(headers);
    return repeatsHeader ? "the row repeats the header" : null;
  }

  private static List<CsvTable> splitFirstLines(InputFile file, BufferedReader text) {
    List<String> lines = text.lines().limit(MAX_HEADER_LINE).toList();
    List<CsvTable> candidates = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      for (char delimiter : DELIMITERS) {
        List<String> fields = splitLine(lines.get(index), delimiter);
        candidates.add(
            new CsvTable(
                file,
                delimiter,
                index + 1,
                fields.subList(0, countUsedFields(fields)),
                fields.size()));
      }
    }
    return candidates;
  }

  private static List<String> splitLine(String line, char delimiter) {
    try {
      Iterator<CsvRecord> records = parseRecords(line, delimiter);
      return records.hasNext()
          ? records.next().getFields().stream().map(String::strip).toList()
          : List.of();
    } catch (CsvParseException _) {
      return List.of();
    }
  }

  private static Iterator<CsvRecord> parseRecords(String text, char delimiter) {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false)
        .trimWhitespacesAroundQuotes(true)
        .build(CsvRecordHandler.of(handler -> handler.fieldModifier(STRIP_UNQUOTED)), text)
        .iterator();
  }

  private static int countUsedFields(List<String> fields) {
    int count = fields.size();
    while (count > 0 && fields.get(count - 1).isEmpty()) {
      count--;
    }
    return count;
  }

  private static String describeLikelyHeader(List<CsvTable> candidates) {
    CsvTable widest =
        Collections.max(candidates, Comparator.comparingInt(table -> table.headers.size()));
    return "; line "
        + widest.headerLine
        + " has "
        + widest.headers.stream().map(InvalidRowException::quoteText).toList();
  }
}
