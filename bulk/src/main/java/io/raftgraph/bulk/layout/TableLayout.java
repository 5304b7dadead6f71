package io.raftgraph.bulk.layout;

import io.raftgraph.bulk.column.Column;
import io.raftgraph.bulk.input.InvalidRowException;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.bulk.table.Table;
import io.raftgraph.protocol.v1.VertexId;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The roles of a table's columns.
 *
 * @param identityColumns the columns with the element's key or label, or the key of an endpoint
 * @param labelColumn one of {@code identityColumns}; null if all rows have one label
 * @param properties the columns that become properties
 */
public record TableLayout(
    Table table,
    ElementMapping element,
    List<Column> identityColumns,
    @Nullable Column labelColumn,
    List<Column> properties) {
  /** Reads the identity of a row's element. */
  public sealed interface ElementMapping {
    /** Accepts every well-formed row, and needs no index. */
    Function<Row, String> label();
  }

  /**
   * Maps rows to vertices.
   *
   * @param observer sees each well-formed row during analysis
   */
  public record VertexMapping(
      Function<Row, String> label, Function<Row, VertexId> id, Consumer<Row> observer)
      implements ElementMapping {}

  /**
   * Maps rows to edges.
   *
   * @param key null if keys are derived
   */
  public record EdgeMapping(
      Function<Row, VertexId> source,
      Function<Row, String> label,
      Function<Row, VertexId> target,
      @Nullable Column key)
      implements ElementMapping {}

  /** Returns the vertex whose key is the text of {@code column}, unless {@code row} is invalid. */
  public Optional<VertexId> findVertex(Row row, Column column) {
    try {
      Stream<VertexId> vertices =
          switch (element) {
            case VertexMapping vertex -> Stream.of(vertex.id.apply(row));
            case EdgeMapping edge ->
                column.equals(edge.key)
                    ? Stream.empty()
                    : Stream.of(edge.source.apply(row), edge.target.apply(row));
          };
      return vertices.filter(vertex -> vertex.getKey().equals(column.readText(row))).findFirst();
    } catch (InvalidRowException _) {
      return Optional.empty();
    }
  }

  public TableLayout withProperties(List<Column> newProperties) {
    return new TableLayout(table, element, identityColumns, labelColumn, newProperties);
  }
}
