package io.raftgraph.cli.bulk;

import io.raftgraph.protocol.v1.VertexId;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The roles of a table's columns.
 *
 * @param keyColumns the columns with the key of the element or of an endpoint
 * @param properties the columns that do not identify the element
 */
record TableLayout(
    Table table, ElementMapping element, List<Column> keyColumns, List<Column> properties) {
  /** Reads the identity of a row's element. */
  sealed interface ElementMapping {}

  /**
   * Maps rows to vertices.
   *
   * @param observer sees each well-formed row during analysis
   */
  record VertexMapping(Function<Row, VertexId> id, Consumer<Row> observer)
      implements ElementMapping {}

  /**
   * Maps rows to edges.
   *
   * @param key null if keys are derived
   */
  record EdgeMapping(
      Function<Row, VertexId> source,
      Function<Row, String> label,
      Function<Row, VertexId> target,
      @Nullable Column key)
      implements ElementMapping {}
}
