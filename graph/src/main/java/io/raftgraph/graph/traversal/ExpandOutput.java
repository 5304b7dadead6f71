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

  /** One partial aggregate per expanded vertex. */
  record PartialAggregates(AggregateRequest request) implements ExpandOutput {}
}
