package io.raftgraph.engine.query.operator;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.scatter.Records;
import io.raftgraph.engine.query.scatter.Scatter;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.GetVertexOperator;
import io.raftgraph.graph.traversal.Projection;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The operator that filters and reads the vertices of a table. Immutable. */
public final class VertexLookup {
  /** The estimated cost of a prefetched lookup, in units of reading one edge. */
  private static final long VERTEX_COST = 4;

  private final byte[] parameters;

  /** Encodes the operator. A null {@code propertyNames} selects all properties. */
  public VertexLookup(@Nullable Filter filter, @Nullable List<String> propertyNames) {
    WireWriter encoded = new WireWriter();
    GetVertexOperator.writeParameters(filter, propertyNames, false, encoded);
    this.parameters = encoded.toByteArray();
  }

  /** Returns the lookup of a response's vertex properties, or null if the request asks for none. */
  public static @Nullable VertexLookup forProjection(
      boolean includesProperties, List<String> propertyNames) {
    return includesProperties || !propertyNames.isEmpty()
        ? new VertexLookup(null, Projection.selectNamedOrAll(propertyNames))
        : null;
  }

  /** Returns a new table that holds {@code vertex}. */
  public static SliceTable createTable(QueryExecution execution, Slice vertex) {
    SliceTable table = execution.getBudget().createTable(1);
    table.add(vertex);
    return table;
  }

  /**
   * Reads one record of {@link GetVertexOperator} per vertex; it is empty if the filter rejects it.
   */
  public void readVertices(
      QueryExecution execution, SliceTable vertices, Consumer<Records> onComplete) {
    if (vertices.size() == 0) {
      onComplete.accept(new Records(0));
    } else if (execution.getBudget().needsPermit(vertices.size() * VERTEX_COST)) {
      execution.runAsLargeRead(() -> readVertices(execution, vertices, onComplete));
    } else {
      new Scatter(execution, vertices, false, parameters, onComplete).start(Scatter.SHARD_OF_ITEM);
    }
  }
}
