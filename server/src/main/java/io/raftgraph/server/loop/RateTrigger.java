package io.raftgraph.server.loop;

import java.util.concurrent.TimeUnit;

/**
 * Decides from a node's request rate whether to pace it, however few requests are unanswered. Owned
 * by the thread that samples the load.
 *
 * <p>Quick requests can use most of the CPUs on wake-ups and packets without ever queuing. Pacing
 * then halves their cost. But it would throttle callers that wait for each response, so it ends
 * when the rate falls.
 */
final class RateTrigger {
  /** Per second. Below this, a cycle has nothing to share. */
  private static final double MIN_REQUEST_RATE = 1000;

  /** Below this, the CPUs have time to spare, and latency matters more. */
  private static final double MIN_UTILIZATION = 0.5;

  private static final double MIN_REMAINING_RATE_SHARE = 0.7;
  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(3);
  private static final long SMOOTHING_TIME_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Lets the smoothed rate settle, so that a later fall shows. */
  private static final long ENTRY_DELAY_NS = 3 * SMOOTHING_TIME_NS;

  private double requestRate;

  /** The rate at which pacing began, or 0 while it is off. */
  private double initialRate;

  private long remainingDelayNs = ENTRY_DELAY_NS;

  /**
   * Adds a period of {@code elapsedNs}, in which the loops used {@code utilization} of their CPUs.
   */
  void addSample(long elapsedNs, long requestCount, double utilization) {
    double sampleRate = requestCount * 1e9 / elapsedNs;
    requestRate += (sampleRate - requestRate) * Math.min(1, (double) elapsedNs / SMOOTHING_TIME_NS);
    remainingDelayNs = Math.max(0, remainingDelayNs - elapsedNs);

    if (isActive()) {
      if (requestRate < MIN_REMAINING_RATE_SHARE * initialRate) {
        initialRate = 0;
        remainingDelayNs = RETRY_DELAY_NS;
      }
    } else if (requestRate < MIN_REQUEST_RATE || utilization < MIN_UTILIZATION) {
      remainingDelayNs = Math.max(remainingDelayNs, ENTRY_DELAY_NS);
    } else if (remainingDelayNs == 0) {
      initialRate = requestRate;
    }
  }

  boolean isActive() {
    return initialRate > 0;
  }
}
