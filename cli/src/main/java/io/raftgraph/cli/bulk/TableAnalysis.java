package io.raftgraph.cli.bulk;

import static io.raftgraph.cli.bulk.InvalidRowException.quoteText;

import io.raftgraph.cli.CommandException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private final Map<Column, TypeInference> inferences = new LinkedHashMap<>();
  private @Nullable Column timestamp;
  private boolean hasValidTimestamp;
  private @Nullable CommandException firstTimestampError;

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
    for (Column column : properties) {
      if (column.type() == null) {
        inferences.put(column, new TypeInference(parser, column.index()));
      }
    }
    long rowCount = file.runPass(text -> readRows(layout.table().openRows(text)));
    if (firstTimestampError != null && !hasValidTimestamp) {
      throw firstTimestampError;
    }
    inferences.forEach(
        (column, inference) ->
            properties.set(
                properties.indexOf(column),
                new Column(
                    column.index(),
                    column.name(),
                    inference.chooseType(file, column.name(), warnings))));
    return new TableSource(
        new TableLayout(layout.table(), layout.element(), properties), timestamp, parser, rowCount);
  }

  private long readRows(RowReader rows) throws IOException {
    long rowCount = 0;
    for (Row row = rows.readRow(); row != null; row = rows.readRow()) {
      rowCount++;
      if (row.syntaxError() != null) {
        continue;
      }
      for (TypeInference inference : inferences.values()) {
        inference.addRow(row);
      }
      if (layout.element() instanceof TableLayout.VertexMapping vertices) {
        vertices.observer().accept(row);
      }
      if (timestamp != null && !hasValidTimestamp) {
        checkTimestamp(timestamp, row);
      }
    }
    return rowCount;
  }

  private void checkTimestamp(Column column, Row row) {
    try {
      TableSource.readTimestamp(column, row, parser);
      hasValidTimestamp = true;
    } catch (InvalidRowException e) {
      if (firstTimestampError == null) {
        firstTimestampError = file.createError(row.line(), e.getReason());
      }
    }
  }
}
