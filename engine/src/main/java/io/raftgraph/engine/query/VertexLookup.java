package io.raftgraph.engine.query;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.GetVertexOperator;
import io.raftgraph.graph.traversal.Projection;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.function.Consumer;

/** The operators that read the vertices of a table. */
final class VertexLookup {
  private VertexLookup() {}

  /** Returns a new table that holds {@code vertex}. */
  static SliceTable createTable(QueryExecution execution, VertexId vertex) {
    SliceTable table = execution.getBudget().createTable(1);
    table.add(Slice.of(vertex.toByteArray()));
    return table;
  }

  /** Evaluates {@code filter}. The record of a vertex is empty if the filter rejects it. */
  static void filterVertices(
      QueryExecution execution, SliceTable vertices, Filter filter, Consumer<Records> onComplete) {
    Consumer<WireWriter> operator =
        output -> GetVertexOperator.writeParameters(filter, List.of(), false, output);
    new Scatter(execution, vertices, false, operator, onComplete).start(Scatter.SHARD_OF_ITEM);
  }

  /** Writes the response's {@code vertices} field, with the requested properties, and responds. */
  static void respondWithVertices(
      QueryExecution execution,
      SliceTable vertices,
      boolean includesProperties,
      List<String> propertyNames) {
    if (!includesProperties && propertyNames.isEmpty()) {
      writeIds(execution, vertices);
      return;
    }
    Consumer<WireWriter> operator =
        output ->
            GetVertexOperator.writeParameters(
                null, Projection.selectNamedOrAll(propertyNames), false, output);
    new Scatter(
            execution,
            vertices,
            false,
            operator,
            records -> writeVertices(execution, vertices, records))
        .start(Scatter.SHARD_OF_ITEM);
  }

  private static void writeIds(QueryExecution execution, SliceTable vertices) {
    execution.runSlices(
        new QueryExecution.SlicedWork() {
          private int index;

          @Override
          public boolean runSlice(int maxCount) {
            int endIndex = Math.min(vertices.size(), index + maxCount);
            vertices.writeVertexFields(index, endIndex, execution.getResponse());
            index = endIndex;
            return index < vertices.size();
          }
        },
        execution::respond);
  }

  private static void writeVertices(
      QueryExecution execution, SliceTable vertices, Records details) {
    WireWriter response = execution.getResponse();
    execution.forEachIndex(
        vertices.size(),
        index -> {
          int start = response.beginDelimitedField(TraverseResponse.VERTICES_FIELD_NUMBER);
          vertices.get(index).writeTo(response);
          GetVertexOperator.writeVertexDetails(details.get(index), response);
          response.endDelimited(start);
        },
        execution::respond);
  }
}
