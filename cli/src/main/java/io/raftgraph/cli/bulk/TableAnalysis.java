package io.raftgraph.cli.bulk;

import static io.raftgraph.cli.bulk.InvalidRowException.quoteText;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first pass over a table: applies the options to its columns, counts rows and infers types.
 */
final class TableAnalysis {
  private final TableLayout layout;
  private final InputFile file;
  private final ValueParser parser;
  private final List<Column> properties;
  private @Nullable Column timestamp;

  /** {@code observedRows} are well-formed. Of edges, they are only the first and the last. */
  private record AnalyzedChunk(TableStatistics statistics, List<Row> observedRows) {}

  TableAnalysis(TableLayout layout, MappingOptions options) {
    this.layout = layout;
    file = layout.table().file();
    // JSON numbers always have a decimal point.
    parser =
        new ValueParser(
            layout.table() instanceof CsvTable ? options.decimalSeparator : null,
            options.epochUnit);
    List<Column> columns = new ArrayList<>(layout.properties());
    if (options.timestampColumn != null && layout.element() instanceof TableLayout.EdgeMapping) {
      timestamp = requireColumn(file, columns, options.timestampColumn);
      columns.remove(timestamp);
    }
    options.ignoredColumns.forEach(
        name -> Column.findByName(columns, name).ifPresent(columns::remove));
    options
        .getTypesByColumn()
        .forEach(
            (name, type) ->
                Column.findByName(columns, name)
                    .ifPresent(
                        column ->
                            columns.set(
                                columns.indexOf(column), new Column(column.index(), name, type))));
    checkDistinctNames(file, columns);
    properties = columns;
  }

  static Column requireColumn(InputFile file, List<Column> columns, String name) {
    return Column.findByName(columns, name)
        .orElseThrow(
            () ->
                file.createError(
                    "column "
                        + quoteText(name)
                        + " is not among "
                        + columns.stream().map(column -> quoteText(column.name())).toList()));
  }

  static void checkDistinctNames(InputFile file, List<Column> columns) {
    Set<String> names = new HashSet<>();
    for (Column column : columns) {
      if (!names.add(column.name())) {
        throw file.createError(
            "two columns are called " + quoteText(column.name()) + "; rename one");
      }
    }
  }

  ImportSource analyzeRows(Consumer<String> warnings) {
    if (layout.table() instanceof CsvTable table && table.headerLine() > 1) {
      warnings.accept(
          file.path() + ":" + table.headerLine() + ": the lines above this header are skipped");
    }

    TableStatistics statistics = new TableStatistics(file, parser, properties, timestamp);
    KeyWarnings keyWarnings = new KeyWarnings(layout);
    long rowCount =
        ParallelPass.mapFile(
            layout.table(),
            (rows, _) -> analyzeChunk(rows),
            chunk -> {
              statistics.addLaterRows(chunk.statistics);
              keyWarnings.addRows(chunk.observedRows);
              if (layout.element() instanceof TableLayout.VertexMapping vertices) {
                chunk.observedRows.forEach(vertices.observer());
              }
            });
    keyWarnings.reportWarnings(warnings);
    return new TableSource(
        new TableLayout(
            layout.table(), layout.element(), statistics.chooseTypes(properties, warnings)),
        timestamp,
        parser,
        rowCount);
  }

  private AnalyzedChunk analyzeChunk(List<Row> rows) {
    List<Row> wellFormedRows = rows.stream().filter(row -> row.syntaxError() == null).toList();
    TableStatistics statistics = new TableStatistics(file, parser, properties, timestamp);
    wellFormedRows.forEach(statistics::addRow);
    // The collector copies every row that waits for its chunk's turn.
    boolean needsAllRows =
        layout.element() instanceof TableLayout.VertexMapping || wellFormedRows.isEmpty();
    return new AnalyzedChunk(
        statistics,
        needsAllRows
            ? wellFormedRows
            : List.of(wellFormedRows.getFirst(), wellFormedRows.getLast()));
  }
}
