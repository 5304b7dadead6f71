package io.raftgraph.graph.traversal;

import io.raftgraph.protocol.v1.TimeOrder;

/**
 * Reduces every {@link TimeOrder} to a rising one. The <em>rank</em> of a timestamp is the
 * timestamp itself, or its bitwise complement minus 1 if the order falls, so ranks never fall along
 * a path. No timestamp, and so no rank, is {@link Long#MAX_VALUE}. The argument of {@link
 * ExpandOperator} is the lowest rank that continues a path.
 */
public final class TimeOrders {
  /** The lowest rank that continues a path without a timestamp to compare with. */
  public static final long UNBOUNDED = Long.MIN_VALUE;

  private TimeOrders() {}

  public static boolean isFalling(TimeOrder order) {
    return order == TimeOrder.FALLING || order == TimeOrder.FALLING_OR_EQUAL;
  }

  public static boolean isStrict(TimeOrder order) {
    return order == TimeOrder.RISING || order == TimeOrder.FALLING;
  }

  /** Returns the beginning of the part of a window that has at least {@code minRank}. */
  public static long narrowFromMs(boolean isFalling, long fromMs, long minRank) {
    return isFalling ? fromMs : Math.max(fromMs, minRank);
  }

  /** Returns the exclusive end of the part of a window that has at least {@code minRank}. */
  public static long narrowToMs(boolean isFalling, long toMs, long minRank) {
    return isFalling ? Math.min(toMs, ~minRank) : toMs;
  }

  public static long getRank(TimeOrder order, long timestampMs) {
    return isFalling(order) ? ~timestampMs - 1 : timestampMs;
  }

  /** Returns the lowest rank of an edge that may follow one with {@code timestampMs}. */
  public static long getNextRank(TimeOrder order, long timestampMs) {
    if (order == TimeOrder.UNORDERED) {
      return UNBOUNDED;
    }
    long rank = getRank(order, timestampMs);
    return isStrict(order) ? rank + 1 : rank;
  }
}
