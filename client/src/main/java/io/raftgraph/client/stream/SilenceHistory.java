package io.raftgraph.client.stream;

import java.util.concurrent.TimeUnit;

/**
 * One consumer's recent timeouts on one node. Repeated timeouts lengthen the next, because a large
 * response on a slow network also looks like silence.
 */
final class SilenceHistory {
  private static final long MIN_GRACE_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long AVOIDANCE_PERIOD_NS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_DOUBLING_COUNT = 8;

  /** Covers the attempts on the other replicas between two attempts on this node. */
  private static final int REMEMBERED_GRACE_PERIODS = 16;

  private int timeoutCount;
  private long lastTimeoutNs;

  void recordTimeout(long nowNs) {
    timeoutCount = countRecentTimeouts(nowNs) + 1;
    lastTimeoutNs = nowNs;
  }

  boolean isAvoided(long nowNs) {
    return timeoutCount > 0 && nowNs - lastTimeoutNs < AVOIDANCE_PERIOD_NS;
  }

  /** Returns how long a response may be overdue. */
  long getGracePeriodNs(long nowNs) {
    return computeGracePeriodNs(countRecentTimeouts(nowNs));
  }

  private int countRecentTimeouts(long nowNs) {
    long expiryNs =
        AVOIDANCE_PERIOD_NS + REMEMBERED_GRACE_PERIODS * computeGracePeriodNs(timeoutCount);
    return nowNs - lastTimeoutNs < expiryNs ? timeoutCount : 0;
  }

  private static long computeGracePeriodNs(int timeoutCount) {
    return MIN_GRACE_PERIOD_NS << Math.min(timeoutCount, MAX_DOUBLING_COUNT);
  }
}
