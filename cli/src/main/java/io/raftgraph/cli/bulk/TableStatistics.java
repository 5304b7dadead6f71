package io.raftgraph.cli.bulk;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cli.CommandException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the first pass learns from consecutive rows of a table. */
final class TableStatistics {
  private final InputFile file;
  private final ValueParser parser;
  private final @Nullable Column timestamp;
  private final Map<Column, TypeInference> inferences = new LinkedHashMap<>();
  private boolean hasValidTimestamp;
  private @Nullable CommandException firstTimestampError;

  TableStatistics(
      InputFile file, ValueParser parser, List<Column> properties, @Nullable Column timestamp) {
    this.file = file;
    this.parser = parser;
    this.timestamp = timestamp;
    for (Column column : properties) {
      if (column.type() == null) {
        inferences.put(column, new TypeInference(parser, column.index()));
      }
    }
  }

  /** Adds a row that has no syntax error. */
  void addRow(Row row) {
    for (TypeInference inference : inferences.values()) {
      inference.addRow(row);
    }
    if (timestamp != null && !hasValidTimestamp) {
      checkTimestamp(timestamp, row);
    }
  }

  void addLaterRows(TableStatistics later) {
    inferences.forEach(
        (column, inference) ->
            inference.addLaterRows(requireNonNull(later.inferences.get(column))));
    hasValidTimestamp |= later.hasValidTimestamp;
    if (firstTimestampError == null) {
      firstTimestampError = later.firstTimestampError;
    }
  }

  /** Returns {@code properties} with their types, or throws if no row has a valid timestamp. */
  List<Column> chooseTypes(List<Column> properties, Consumer<String> warnings) {
    if (firstTimestampError != null && !hasValidTimestamp) {
      throw firstTimestampError;
    }
    List<Column> typedColumns = new ArrayList<>();
    for (Column column : properties) {
      TypeInference inference = inferences.get(column);
      typedColumns.add(
          inference == null
              ? column
              : new Column(
                  column.index(),
                  column.name(),
                  inference.chooseType(file, column.name(), warnings)));
    }
    return typedColumns;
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
