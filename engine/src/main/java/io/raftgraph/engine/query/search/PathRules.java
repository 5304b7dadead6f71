package io.raftgraph.engine.query.search;

import io.raftgraph.engine.query.operator.FilteredExpansion;
import io.raftgraph.graph.traversal.TimeOrders;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TimeOrder;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Which paths a validated {@link FindPathsRequest} accepts, wherever the search runs. Immutable.
 */
public final class PathRules {
  private final FindPathsRequest request;
  private final TimeOrder order;
  private final boolean isCycle;
  private final boolean isUndirectedCycle;
  private final boolean prunesPaths;

  PathRules(FindPathsRequest request) {
    this.request = request;
    this.order = request.getStep().getTimeOrder();
    this.isCycle = request.getCycle() || request.getTarget().equals(request.getStart());
    this.isUndirectedCycle = isCycle && request.getStep().getDirection() == Direction.BOTH;
    // An undirected cycle must not return over its first edge, so its continuations depend on it.
    // A strict order lets that edge continue a path only if it changed during the search.
    this.prunesPaths =
        request.getMaxPaths() <= 1
            && request.getMinHops() <= 1
            && !request.hasMaxDurationMs()
            && (!isUndirectedCycle || TimeOrders.isStrict(order));
  }

  public static void writeOutcome(boolean hasFoundPath, boolean isTruncated, WireWriter response) {
    int outcomeWithoutPath =
        isTruncated
            ? FindPathsResponse.Outcome.UNKNOWN_VALUE
            : FindPathsResponse.Outcome.NOT_FOUND_VALUE;
    response.writeVarintField(
        FindPathsResponse.OUTCOME_FIELD_NUMBER,
        hasFoundPath ? FindPathsResponse.Outcome.FOUND_VALUE : outcomeWithoutPath);
  }

  public boolean isCycle() {
    return isCycle;
  }

  /**
   * Returns whether any one shortest path will do. A path is then dropped when its end was already
   * reached with no more hops and no higher rank of {@link TimeOrders}, because every continuation
   * of it also continues the other path.
   */
  public boolean prunesPaths() {
    return prunesPaths;
  }

  /**
   * Returns whether the search may run from both ends: any one shortest path will do, and the step
   * selects an edge alike from both of its ends.
   */
  public boolean isBidirectional() {
    Step step = request.getStep();
    return request.hasTarget()
        && !isCycle
        && prunesPaths
        && order == TimeOrder.UNORDERED
        && !step.hasNeighbors()
        && !step.hasLimit()
        && !step.hasMaxDegree()
        && !FilteredExpansion.isNeeded(step)
        && step.getVertexLabelsCount() == 0;
  }

  /**
   * Returns whether a path that reaches its goal in {@code hopCount} hops may use one edge twice.
   */
  public boolean mayRepeatEdge(int hopCount) {
    return isUndirectedCycle && hopCount == 2;
  }

  public boolean isLongEnough(int hopCount) {
    return hopCount >= request.getMinHops();
  }

  public boolean hasFoundEnough(int pathCount) {
    return pathCount >= Math.max(1, request.getMaxPaths());
  }

  /** Returns the lowest rank of an edge that may follow one with {@code timestampMs}. */
  public long getNextRank(long timestampMs) {
    return TimeOrders.getNextRank(order, timestampMs);
  }

  /** Returns whether an edge with {@code timestampMs} continues a path of at least one edge. */
  public boolean continuesInTime(long firstTimestampMs, long lastTimestampMs, long timestampMs) {
    long rank = TimeOrders.getRank(order, timestampMs);
    long durationMs = rank - TimeOrders.getRank(order, firstTimestampMs);
    return rank >= getNextRank(lastTimestampMs)
        && (!request.hasMaxDurationMs()
            || Long.compareUnsigned(durationMs, request.getMaxDurationMs()) <= 0);
  }
}
