package io.raftgraph.graph.traversal;

import io.raftgraph.protocol.v1.AggregateRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an expansion returns for the edges that it selects. */
public sealed interface ExpandOutput {
  /** Only the neighbor of each edge. */
  record Neighbors() implements ExpandOutput {}

  /**
   * Whole edges.
   *
   * @param propertyNames the properties to return; null for all
   */
  record Edges(@Nullable List<String> propertyNames) implements ExpandOutput {}

  /** Only the neighbor and the timestamp of each edge. */
  record Timestamps() implements ExpandOutput {}

  /**
   * One record of {@link AggregateRecords} per expanded vertex.
   *
   * @param isPerNeighbor whether it has a partial aggregate per neighbor, instead of one for all
   */
  record PartialAggregates(AggregateRequest request, boolean isPerNeighbor)
      implements ExpandOutput {
    public PartialAggregates(AggregateRequest request) {
      this(request, request.getGroupByNeighbor());
    }

    public boolean listsNeighbors() {
      return isPerNeighbor || request.getCountVertices();
    }
  }
}
