package io.raftgraph.bulk.inference;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.column.Column;
import io.raftgraph.bulk.column.ColumnType;
import io.raftgraph.bulk.conversion.TableSource;
import io.raftgraph.bulk.conversion.ValueParser;
import io.raftgraph.bulk.input.FieldType;
import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.input.InvalidRowException;
import io.raftgraph.bulk.input.Row;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the first pass learns from consecutive rows of a table. */
public final class TableStatistics {
  private final InputFile file;
  private final ValueParser parser;
  private final @Nullable Column timestamp;
  private final Map<Column, TypeInference> inferences = new LinkedHashMap<>();
  private boolean hasValidTimestamp;
  private @Nullable BulkException firstTimestampError;

  public TableStatistics(
      InputFile file,
      ValueParser parser,
      List<Column> observedColumns,
      @Nullable Column timestamp) {
    this.file = file;
    this.parser = parser;
    this.timestamp = timestamp;
    for (Column column : observedColumns) {
      inferences.put(column, new TypeInference(file, parser, column));
    }
  }

  /** Adds a row that has no syntax error. */
  public void addRow(Row row) {
    for (TypeInference inference : inferences.values()) {
      inference.addRow(row);
    }
    if (timestamp != null && !hasValidTimestamp) {
      checkTimestamp(timestamp, row);
    }
  }

  public void addLaterRows(TableStatistics later) {
    inferences.forEach(
        (column, inference) ->
            inference.addLaterRows(requireNonNull(later.inferences.get(column))));
    hasValidTimestamp |= later.hasValidTimestamp;
    if (firstTimestampError == null) {
      firstTimestampError = later.firstTimestampError;
    }
  }

  /** Throws if the table has a timestamp column and no row has a valid timestamp. */
  public void requireValidTimestamp() {
    if (firstTimestampError != null && !hasValidTimestamp) {
      throw firstTimestampError;
    }
  }

  boolean mayHaveValues(Column column) {
    TypeInference inference = inferences.get(column);
    return inference == null || inference.hasValues();
  }

  /** See {@link TypeInference#chooseType}. */
  @Nullable ColumnType chooseType(
      Column column,
      @Nullable ColumnType givenType,
      Set<FieldType> knownTypes,
      Consumer<String> warnings) {
    TypeInference inference = inferences.get(column);
    return inference == null ? givenType : inference.chooseType(givenType, knownTypes, warnings);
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
