package io.raftgraph.cli.bulk;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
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
  public RowReader openRows(BufferedReader text) throws IOException {
    // A title need not be valid CSV. Empty lines replace it, so the parser's line numbers hold.
    PushbackReader rows = new PushbackReader(text, headerLine);
    for (int line = 0; line < headerLine && text.readLine() != null; line++) {
      rows.unread('\n');
    }
    Iterator<CsvRecord> records = parseRecords(rows, delimiter);
    return () -> {
      while (records.hasNext()) {
        CsvRecord record = records.next();
        List<String> fields = record.getFields();
        if (countUsedFields(fields) > 0) {
          return new Row(
              record.getStartingLineNumber(), fields, List.of(), findSyntaxError(fields));
        }
      }
      return null;
    };
  }

  private @Nullable String findSyntaxError(List<String> fields) {
    if (fields.size() < headers.size()
        || fields.size() > maxFieldCount
        || countUsedFields(fields) > headers.size()) {
      return "the row has " + fields.size() + " fields, but the header has " + headers.size();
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
      Iterator<CsvRecord> records = parseRecords(Reader.of(line), delimiter);
      return records.hasNext()
          ? records.next().getFields().stream().map(String::strip).toList()
          : List.of();
    } catch (CsvParseException _) {
      return List.of();
    }
  }

  private static Iterator<CsvRecord> parseRecords(Reader text, char delimiter) {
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
