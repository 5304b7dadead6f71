package io.raftgraph.cli.bulk;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the delimiter and the columns of a delimited text file.
 *
 * @param columnNames empty if the file has a header row
 */
record CsvHeaderSearch(
    InputFile file, CsvDialect.@Nullable Quoting quoting, List<String> columnNames) {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_HEADER_LINE = 100;

  /**
   * Finds the first line and a delimiter that give fields which satisfy {@code isHeader}.
   *
   * @param expectation describes such a header, for the error message
   */
  CsvTable findTable(Predicate<List<String>> isHeader, String expectation) {
    List<String> lines = file.runPass(text -> text.lines().limit(MAX_HEADER_LINE).toList());
    List<CsvTable> candidates = splitLines(lines);
    if (!columnNames.isEmpty()) {
      if (!isHeader.test(columnNames)) {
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
    CsvTable best =
        Collections.max(
            matches,
            Comparator.comparingLong(
                line ->
                    matches.stream()
                        .filter(other -> other.dialect().equals(line.dialect()))
                        .count()));
    return new CsvTable(
        file, best.dialect(), commentCount, false, columnNames, best.maxFieldCount());
  }

  private List<CsvTable> splitLines(List<String> lines) {
    List<CsvTable> candidates = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      for (char delimiter : DELIMITERS) {
        CsvDialect dialect = new CsvDialect(delimiter, quoting);
        List<String> fields = splitLine(lines.get(index), dialect);
        candidates.add(
            new CsvTable(
                file,
                dialect,
                index,
                true,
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
