package io.raftgraph.bulk.layout;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bulk.column.ColumnType;
import io.raftgraph.bulk.column.DateParser;
import io.raftgraph.bulk.column.TimestampParser;
import io.raftgraph.bulk.table.CsvDialect;
import io.raftgraph.protocol.v1.VertexId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Says how the columns of an import become vertices and edges. Each component is the value of one
 * option of {@code raftgraph import}, which documents it.
 */
public record ColumnMapping(
    List<Path> edgeFiles,
    List<Path> vertexFiles,
    @Nullable String label,
    @Nullable VertexId source,
    @Nullable VertexId target,
    @Nullable String keyColumn,
    @Nullable String timestampColumn,
    TimestampParser.@Nullable EpochUnit epochUnit,
    boolean allowsSmallTimestamps,
    List<String> types,
    List<String> ignoredColumns,
    @Nullable Character decimalSeparator,
    @Nullable String vertexLabel,
    boolean prefixesIdSpaces,
    List<String> columnNames,
    CsvDialect.@Nullable Delimiter delimiter,
    CsvDialect.@Nullable Quoting quoting,
    List<String> nullMarkers,
    DateParser.@Nullable DateOrder dateOrder,
    @Nullable String batch,
    boolean matchesCopiedRows,
    List<String> verbatimColumns,
    List<String> primaryLabels,
    boolean usesEmptyKey) {
  /** Returns the files of {@code --edges} or {@code --vertices}. */
  public List<Path> getMappedFiles() {
    return edgeFiles.isEmpty() ? vertexFiles : edgeFiles;
  }

  /** Returns the columns that give identities and timestamps. */
  public List<String> getMappedColumns() {
    List<String> columns = new ArrayList<>();
    if (source != null && target != null) {
      columns.addAll(List.of(source.getKey(), target.getKey()));
    }
    Optional.ofNullable(keyColumn).ifPresent(columns::add);
    Optional.ofNullable(timestampColumn).ifPresent(columns::add);
    return columns;
  }

  public Map<String, ColumnType> getTypesByColumn() {
    Map<String, ColumnType> typesByColumn = new LinkedHashMap<>();
    for (String option : types) {
      typesByColumn.put(
          option.substring(0, option.lastIndexOf(':')), requireNonNull(parseType(option)));
    }
    return typesByColumn;
  }

  /**
   * Returns text that is equal for two invocations with one batch only if they convert rows alike.
   * Progress files store its hash.
   */
  public String describeConversion() {
    return Arrays.toString(
            new @Nullable Object[] {
              label,
              source,
              target,
              keyColumn,
              timestampColumn,
              epochUnit,
              types,
              ignoredColumns,
              decimalSeparator,
              vertexLabel,
              prefixesIdSpaces,
              columnNames,
              quoting,
              nullMarkers,
              dateOrder
            })
        + Objects.toString(delimiter, "")
        + (primaryLabels.isEmpty() ? "" : primaryLabels)
        + (usesEmptyKey ? "empty key" : "");
  }

  /** Returns the type of {@code COLUMN:TYPE}, or null if it is unknown. */
  public static @Nullable ColumnType parseType(String option) {
    return ColumnType.parseName(option.substring(option.lastIndexOf(':') + 1));
  }
}
