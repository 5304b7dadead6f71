package io.raftgraph.engine.query.request;

import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.TimeOrders;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TimeOrder;

/** The defaults of a validated {@link Step}. */
public final class Steps {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  private Steps() {}

  public static long getLimit(Step step) {
    return step.hasLimit() ? Integer.toUnsignedLong(step.getLimit()) : NO_LIMIT;
  }

  public static int getMinHops(Step step) {
    return step.hasMinHops() ? step.getMinHops() : 1;
  }

  public static int getMaxHops(Step step) {
    return step.hasMaxHops() ? step.getMaxHops() : 1;
  }

  public static Step reverseDirection(Step step) {
    return switch (step.getDirection()) {
      case OUT -> step.toBuilder().setDirection(Direction.IN).build();
      case IN -> step.toBuilder().setDirection(Direction.OUT).build();
      default -> step;
    };
  }

  public static boolean hasTimeOrder(Step step) {
    return step.getTimeOrderValue() != TimeOrder.UNORDERED_VALUE;
  }

  /**
   * Returns the lowest rank of an edge of {@code next} that may follow {@code edge} of {@code
   * previous}.
   */
  public static long getNextRank(Step previous, EdgeListReader edge, Step next) {
    // The edges of a step without a time order may have no timestamps.
    return getNextRank(previous, hasTimeOrder(previous) ? edge.getTimestampMs() : 0, next);
  }

  public static long getNextRank(Step previous, long timestampMs, Step next) {
    return hasTimeOrder(previous)
        ? TimeOrders.getNextRank(next.getTimeOrder(), timestampMs)
        : TimeOrders.UNBOUNDED;
  }

  /** Returns whether {@code edge} of {@code step} has at least {@code minRank}. */
  public static boolean hasRank(Step step, EdgeListReader edge, long minRank) {
    return minRank == TimeOrders.UNBOUNDED || hasRank(step, edge.getTimestampMs(), minRank);
  }

  public static boolean hasRank(Step step, long timestampMs, long minRank) {
    return TimeOrders.getRank(step.getTimeOrder(), timestampMs) >= minRank;
  }
}
