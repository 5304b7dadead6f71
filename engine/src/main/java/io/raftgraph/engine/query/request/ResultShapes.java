package io.raftgraph.engine.query.request;

import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.TraverseRequest;

/** What a request asks of its result. */
public final class ResultShapes {
  private ResultShapes() {}

  public static boolean hasSelection(TraverseRequest request) {
    return request.hasResultFilter() || request.getOrderByCount() > 0 || request.hasResultLimit();
  }

  public static boolean hasGroups(AggregateRequest request) {
    return request.getGroupByNeighbor() || hasKeyOtherThanNeighbor(request);
  }

  public static boolean hasKeyOtherThanNeighbor(AggregateRequest request) {
    return request.getGroupByStart()
        || request.getGroupByPrevious()
        || request.getGroupByHops()
        || request.getGroupByEdgePropertiesCount() > 0
        || request.getGroupByVertexPropertiesCount() > 0;
  }
}
