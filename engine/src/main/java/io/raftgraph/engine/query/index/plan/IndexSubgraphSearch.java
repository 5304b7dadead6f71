package io.raftgraph.engine.query.index.plan;

import io.raftgraph.engine.query.index.operator.EdgeColumns;
import io.raftgraph.engine.query.index.operator.FallbackException;
import io.raftgraph.engine.query.index.operator.IndexHop;
import io.raftgraph.engine.query.index.operator.IndexProjection;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.engine.query.index.operator.IndexStep;
import io.raftgraph.engine.query.index.operator.LongTable;
import io.raftgraph.engine.query.index.operator.RowSelection;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.engine.query.operator.FilteredExpansion;
import io.raftgraph.engine.query.search.SubgraphPlan;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.SubgraphResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a {@link SubgraphRequest}; the counterpart of {@code SubgraphSearch}. */
final class IndexSubgraphSearch implements IndexPlan {
  private final SubgraphRequest request;
  private final long maxVertexCount;
  private final IndexStep step;
  private final IndexProjection projection;
  private final @Nullable RowSelection vertexProperties;

  IndexSubgraphSearch(SubgraphPlan plan, IndexLayout layout) {
    this.request = plan.getRequest();
    this.maxVertexCount = plan.getMaxVertexCount();
    this.step = new IndexStep(request.getStep(), layout);
    FallbackException.requireCovered(step.hasWholeEdges());
    this.projection = step.createProjection(request.getEdgePropertiesList());
    this.vertexProperties =
        RowSelection.forProjection(
            request.getIncludeVertexProperties(), request.getVertexPropertiesList(), layout);
  }

  @Override
  public boolean examinesFewerEdgesThanShards() {
    return FilteredExpansion.isNeeded(request.getStep());
  }

  @Override
  public void run(IndexSession session, List<Slice> startIds, List<TimeWindow> windows) {
    int start = session.getVertices().resolveVertex(startIds.getFirst());
    LongTable vertices = session.createTable(start);
    LongTable frontier = session.createTable(start);
    EdgeSet distinctEdges =
        request.getStep().getDirection() == Direction.BOTH ? new EdgeSet(session) : null;
    for (int hopCount = 0; frontier.size() > 0 && hopCount < request.getMaxHops(); hopCount++) {
      IndexHop hop =
          session.expand(
              step,
              step.selectWindow(windows, 0),
              frontier,
              hopCount == 0 ? Expansion.Input.START : Expansion.Input.VERTICES);
      frontier = addEdges(session, hop, vertices, distinctEdges);
    }
    ElementWriter.writeVertices(session, vertices, vertexProperties, false, null);
  }

  /**
   * Writes the edges of {@code hop}, and returns the neighbors that are new in {@code vertices}.
   */
  private LongTable addEdges(
      IndexSession session, IndexHop hop, LongTable vertices, @Nullable EdgeSet distinctEdges) {
    LongTable frontier = session.createTable();
    EdgeColumns edges = session.getEdges();
    ElementWriter writer = new ElementWriter(session, SubgraphResponse.EDGES_FIELD_NUMBER, null);
    edges.prefetchNeighborKeys(hop.getFirstEdge(), hop.getEndEdge());
    for (int edge = hop.getFirstEdge(); edge < hop.getEndEdge(); edge++) {
      int neighbor = edges.getNeighbor(edge);
      if (vertices.size() == maxVertexCount && !vertices.contains(neighbor)) {
        session.markTruncated();
        continue;
      }
      if (vertices.add(neighbor)) {
        frontier.intern(neighbor);
      }
      if (distinctEdges == null || distinctEdges.add(edge)) {
        writer.writeEdge(edge, projection);
      }
    }
    return frontier;
  }
}
