package io.raftgraph.engine.query.index.plan;

import io.raftgraph.engine.query.index.operator.FallbackException;
import io.raftgraph.engine.query.index.operator.FallbackReason;
import io.raftgraph.engine.query.index.operator.IndexProjection;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.Projection;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.IndexedEdgeCursor;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;

/** Answers a {@link GetRequest} for an edge by a search of its source's list. */
final class IndexEdgeGet implements IndexPlan {
  private final IndexedLabel label;
  private final Slice targetId;
  private final Slice key;
  private final IndexProjection projection;

  IndexEdgeGet(GetRequest request, IndexLayout layout) {
    GetRequest.EdgeId edge = request.getEdge();
    IndexedLabel found = layout.findEdgeLabel(Slice.of(edge.getLabel()));
    if (found == null || !found.isWhole() || !found.hasDirection(EdgeDirection.OUT)) {
      throw new FallbackException(FallbackReason.UNCOVERED);
    }
    this.label = found;
    this.targetId = Slice.of(edge.getTarget().toByteArray());
    this.key = Slice.of(edge.getKey());
    this.projection =
        new IndexProjection(
            Projection.selectNamedOrAll(request.getPropertiesList()), layout.getEdgeLabels());
  }

  @Override
  public boolean examinesFewerEdgesThanShards() {
    return false;
  }

  @Override
  public void run(IndexSession session, List<Slice> startIds, List<TimeWindow> windows) {
    int source = session.getVertices().resolveVertex(startIds.getFirst());
    int target = session.getVertices().resolveVertex(targetId);
    session.getVertices().requireCoverage(source);
    IndexedEdgeCursor list = new IndexedEdgeCursor(session.getReader());
    list.open(
        Math.max(source, IndexReader.NO_VERTEX),
        label,
        EdgeDirection.OUT,
        Long.MIN_VALUE,
        Long.MAX_VALUE);
    while (target >= 0 && list.next()) {
      session.getBudget().addCost(1);
      if (list.neighbor() == target && list.key().equals(key)) {
        WireWriter response = session.getResponse();
        response.writeVarintField(GetResponse.FOUND_FIELD_NUMBER, 1);
        projection.writeProperties(
            list, label, GetResponse.PROPERTIES_FIELD_NUMBER, session.getCompactResponse());
        response.writeVarintField(GetResponse.VERSION_FIELD_NUMBER, list.version());
        response.writeVarintField(GetResponse.TIMESTAMP_MS_FIELD_NUMBER, list.timestampMs());
        return;
      }
    }
    if (list.getOmittedEdges().getCount() > 0) {
      throw new FallbackException(FallbackReason.OLDER_EDGES);
    }
  }
}
