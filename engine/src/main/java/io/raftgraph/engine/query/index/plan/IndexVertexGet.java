package io.raftgraph.engine.query.index.plan;

import io.raftgraph.engine.query.index.operator.FallbackException;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.engine.query.index.operator.RowReader;
import io.raftgraph.engine.query.index.operator.RowSelection;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;

/** Answers a {@link GetRequest} for named properties of a vertex. */
final class IndexVertexGet implements IndexPlan {
  private final RowSelection properties;

  IndexVertexGet(GetRequest request, IndexLayout layout) {
    // Degrees, like a request without names, cover what the index does not store.
    FallbackException.requireCovered(
        request.getPropertiesCount() > 0 && !request.getIncludeDegrees());
    this.properties = RowSelection.forNames(request.getPropertiesList(), layout);
  }

  @Override
  public boolean examinesFewerEdgesThanShards() {
    return false;
  }

  @Override
  public void run(IndexSession session, List<Slice> startIds, List<TimeWindow> windows) {
    RowReader rows = session.getRows();
    if (rows.findRow(session.getVertices().resolveVertex(startIds.getFirst()), properties)) {
      WireWriter response = session.getResponse();
      response.writeVarintField(GetResponse.FOUND_FIELD_NUMBER, 1);
      rows.writeProperties(
          properties, GetResponse.PROPERTIES_FIELD_NUMBER, session.getCompactResponse());
      response.writeVarintField(GetResponse.VERSION_FIELD_NUMBER, rows.getVersion());
    }
  }
}
