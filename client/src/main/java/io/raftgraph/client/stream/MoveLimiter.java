package io.raftgraph.client.stream;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Limits how often a subscription leaves a working replica for a better one. The interval doubles
 * while moves recur, as they do when every replica is overloaded.
 */
final class MoveLimiter {
  private static final long MIN_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_INTERVAL_NS = TimeUnit.SECONDS.toNanos(32);

  /** A move within this many intervals of the previous one recurs. */
  private static final int RECURRENCE_INTERVAL_COUNT = 4;

  private long lastMoveNs;
  private long intervalNs;
  private OptionalLong lastIsolatedMoveNs = OptionalLong.empty();

  /**
   * Returns whether a move is allowed, and records it if so. An isolated node delivers nothing, so
   * the moves from such nodes have their own constant interval.
   */
  boolean tryMove(long nowNs, boolean isNodeIsolated) {
    if (isNodeIsolated) {
      if (lastIsolatedMoveNs.isPresent()
          && nowNs - lastIsolatedMoveNs.getAsLong() < MIN_INTERVAL_NS) {
        return false;
      }
      lastIsolatedMoveNs = OptionalLong.of(nowNs);
      return true;
    }
    long elapsedNs = intervalNs == 0 ? Long.MAX_VALUE : nowNs - lastMoveNs;
    if (elapsedNs < intervalNs) {
      return false;
    }
    boolean recurs = elapsedNs < RECURRENCE_INTERVAL_COUNT * intervalNs;
    intervalNs = recurs ? Math.min(2 * intervalNs, MAX_INTERVAL_NS) : MIN_INTERVAL_NS;
    lastMoveNs = nowNs;
    return true;
  }
}
