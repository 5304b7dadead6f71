package io.raftgraph.bulk.layout;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.input.InvalidRowException;
import io.raftgraph.bulk.table.CsvDialect;
import io.raftgraph.bulk.table.CsvDialect.Delimiter;
import io.raftgraph.bulk.table.CsvTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the delimiter and the columns of a delimited text file. */
public record CsvHeaderSearch(
    InputFile file, CsvDialect.@Nullable Quoting quoting, ColumnMapping options) {
  /** A few invalid rows must not decide between two delimiters that fit all the others. */
  private static final double MIN_AMBIGUOUS_LINE_RATIO = 0.75;

  private static final int MAX_HEADER_LINE = 100;
  private static final int MAX_HEADER_LINE_COUNT = 50;

  /**
   * Finds the first line and a delimiter that give fields which satisfy {@code isHeader}.
   *
   * @param expectation describes such a header, for the error message
   */
  CsvTable findTable(Predicate<List<String>> isHeader, String expectation) {
    List<String> lines = file.runPass(text -> text.lines().limit(MAX_HEADER_LINE).toList());
    List<CsvTable> candidates = splitLines(lines);
    if (!options.columnNames().isEmpty()) {
      if (!isHeader.test(options.columnNames())) {
        throw file.createError("--columns must include " + expectation);
      }
      return createHeaderlessTable(lines, candidates);
    }
    // A line with one field may be a title that equals a column name.
    return candidates.stream()
        .filter(candidate -> isHeader.test(candidate.headers()))
        .min(
            Comparator.comparing((CsvTable candidate) -> candidate.headers().size() == 1)
                .thenComparingInt(CsvTable::skippedLineCount)
                .thenComparingInt(candidate -> -candidate.headers().size()))
        .orElseThrow(
            () ->
                file.createError(
                    "found no header with "
                        + expectation
                        + describeWidestLine(candidates)
                        + "; if the file has no header row, name its columns with --columns"));
  }

  /** Chooses the delimiter with which the most lines have one field per column. */
  private CsvTable createHeaderlessTable(List<String> lines, List<CsvTable> candidates) {
    List<String> columnNames = options.columnNames();
    int commentCount = (int) lines.stream().takeWhile(line -> line.startsWith("# ")).count();
    List<CsvTable> matches =
        candidates.stream()
            .filter(
                line ->
                    line.skippedLineCount() >= commentCount
                        && line.headers().size() <= columnNames.size()
                        && line.maxFieldCount() >= columnNames.size())
            .toList();
    if (matches.isEmpty()) {
      throw file.createError(
          "--columns names " + columnNames.size() + " columns" + describeWidestLine(candidates));
    }
    Map<Delimiter, Long> lineCounts = new EnumMap<>(Delimiter.class);
    for (Delimiter delimiter : Delimiter.values()) {
      lineCounts.put(
          delimiter,
          matches.stream()
              .filter(line -> line.dialect().delimiter() == delimiter.character)
              .count());
    }
    char delimiter = chooseDelimiter(lineCounts).character;
    CsvTable best =
        matches.stream()
            .filter(line -> line.dialect().delimiter() == delimiter)
            .findFirst()
            .orElseThrow();
    return new CsvTable(file, best.dialect(), commentCount, 0, columnNames, best.maxFieldCount());
  }

  private Delimiter chooseDelimiter(Map<Delimiter, Long> lineCounts) {
    // A single column has no delimiter, so the one that occurs least is right.
    double minLineCount =
        Collections.max(lineCounts.values())
            * (options.columnNames().size() == 1 ? 1 : MIN_AMBIGUOUS_LINE_RATIO);
    List<Delimiter> delimiters = new ArrayList<>(lineCounts.keySet());
    delimiters.removeIf(delimiter -> lineCounts.getOrDefault(delimiter, 0L) < minLineCount);
    if (delimiters.size() > 1 && options.columnNames().size() > 1) {
      throw file.createError(
          "the rows have %d fields with each of the delimiters %s; choose one with --delimiter"
              .formatted(
                  options.columnNames().size(), delimiters.toString().toLowerCase(Locale.ROOT)));
    }
    return delimiters.getFirst();
  }

  private List<CsvTable> splitLines(List<String> lines) {
    List<Delimiter> delimiters =
        options.delimiter() == null ? List.of(Delimiter.values()) : List.of(options.delimiter());
    List<CsvTable> candidates = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      for (Delimiter delimiter : delimiters) {
        CsvDialect dialect = new CsvDialect(delimiter.character, quoting);
        int lineCount =
            dialect.countRecordLines(
                lines.subList(index, Math.min(lines.size(), index + MAX_HEADER_LINE_COUNT)));
        List<String> fields =
            splitLine(String.join("\n", lines.subList(index, index + lineCount)), dialect);
        candidates.add(
            new CsvTable(
                file,
                dialect,
                index,
                lineCount,
                fields.subList(0, CsvTable.countUsedFields(fields)),
                fields.size()));
      }
    }
    return candidates;
  }

  private static List<String> splitLine(String line, CsvDialect dialect) {
    try {
      Iterator<CsvRecord> records = dialect.parseRecords(line);
      return records.hasNext()
          ? records.next().getFields().stream().map(String::strip).toList()
          : List.of();
    } catch (CsvParseException _) {
      return List.of();
    }
  }

  private static String describeWidestLine(List<CsvTable> candidates) {
    CsvTable widest =
        Collections.max(candidates, Comparator.comparingInt(table -> table.headers().size()));
    return "; line "
        + (widest.skippedLineCount() + 1)
        + " has "
        + widest.headers().stream().map(InvalidRowException::quoteText).toList();
  }
}
