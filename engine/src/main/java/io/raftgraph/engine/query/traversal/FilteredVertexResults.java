package io.raftgraph.engine.query.traversal;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.operator.Hop;
import io.raftgraph.engine.query.operator.NeighborFilter;
import io.raftgraph.engine.query.result.ResultWriter;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.GetVertexOperator;
import io.raftgraph.protocol.v1.TraverseResponse;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@code vertices} after a last step with a {@code vertex_filter}. The filter has
 * already numbered the distinct neighbors and read their properties, so this needs no table and no
 * lookup.
 */
final class FilteredVertexResults implements Hop.EdgeVisitor {
  private final QueryExecution execution;
  private final NeighborFilter filter;
  private final @Nullable SliceTable excludedVertices;
  private final ResultWriter writer;
  private final boolean includesProperties;
  private final BitSet writtenIds = new BitSet();

  FilteredVertexResults(
      QueryExecution execution,
      TraversalPlan plan,
      NeighborFilter filter,
      @Nullable SliceTable excludedVertices) {
    this.excludedVertices = excludedVertices;
    this.execution = execution;
    this.filter = filter;
    this.writer =
        new ResultWriter(execution, TraverseResponse.VERTICES_FIELD_NUMBER, plan.selection);
    this.includesProperties = plan.vertexLookup != null;
  }

  void respond(Hop hop) {
    hop.forEachEdge(execution, this, writer);
  }

  @Override
  public void visitEdge(int vertexIndex, EdgeListReader edge) {
    int id = NeighborFilter.readId(edge);
    if (writtenIds.get(id)
        || (excludedVertices != null && excludedVertices.indexOf(edge.getNeighbor()) >= 0)) {
      return;
    }
    writtenIds.set(id);
    writer.beginElement();
    edge.getNeighbor().writeTo(execution.getResponse());
    if (includesProperties) {
      GetVertexOperator.writeVertexDetails(filter.getRecord(id), execution.getResponse());
    }
    writer.endElement();
  }
}
