package io.raftgraph.engine.query.request;

import io.raftgraph.graph.traversal.Aggregator;
import io.raftgraph.protocol.v1.AggregateRequest;
import java.util.List;
import java.util.stream.Stream;

/** What a validated {@link AggregateRequest} reads. */
public final class AggregateRequests {
  private AggregateRequests() {}

  public static List<String> getEdgePropertyNames(AggregateRequest request) {
    return Stream.of(
            request.getSumList(),
            request.getMinList(),
            request.getMaxList(),
            request.getGroupByEdgePropertiesList())
        .flatMap(List::stream)
        .toList();
  }

  public static boolean readsNeighbors(AggregateRequest request) {
    return request.hasNeighborEdges() || readsVertexProperties(request);
  }

  public static boolean readsVertexProperties(AggregateRequest request) {
    return request.getVertexSumCount()
            + request.getVertexMinCount()
            + request.getVertexMaxCount()
            + request.getGroupByVertexPropertiesCount()
        > 0;
  }

  public static List<String> getVertexPropertyNames(AggregateRequest request) {
    return Stream.of(
            request.getVertexSumList(),
            request.getVertexMinList(),
            request.getVertexMaxList(),
            request.getGroupByVertexPropertiesList())
        .flatMap(List::stream)
        .toList();
  }

  /** Returns an aggregator of {@code vertex_sum}, {@code vertex_min} and {@code vertex_max}. */
  public static Aggregator createVertexAggregator(AggregateRequest request) {
    return Aggregator.create(
        AggregateRequest.newBuilder()
            .addAllSum(request.getVertexSumList())
            .addAllMin(request.getVertexMinList())
            .addAllMax(request.getVertexMaxList())
            .build(),
        "neighbor");
  }

  /** Returns the aggregates of {@code neighbor_edges} as a request of their own. */
  public static AggregateRequest convertNeighborEdges(AggregateRequest.NeighborEdges request) {
    return AggregateRequest.newBuilder()
        .addAllSum(request.getSumList())
        .addAllMin(request.getMinList())
        .addAllMax(request.getMaxList())
        .build();
  }
}
