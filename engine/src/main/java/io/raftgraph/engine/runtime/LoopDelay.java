package io.raftgraph.engine.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Measures how long work waits for one loop. A <i>round</i> lasts from the loop's wake-up until it
 * has run everything that was queued by the end of that cycle. The delay is the length of the round
 * that is in progress at a random instant, which is 0 while the loop sleeps.
 *
 * <p>Utilization cannot replace this, because a loop with more load runs longer and more efficient
 * cycles: it is over 90% busy at half of its capacity. See journal/admission.md.
 *
 * <p>Owned by the loop; any thread may call {@link #getDelayNs}.
 */
final class LoopDelay {
  static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(25);

  /** A longer round counts as this long, so that one pause does not outweigh many periods. */
  private static final long MAX_ROUND_NS = TimeUnit.MILLISECONDS.toNanos(8);

  private static final long MAX_SAMPLE_AGE_NS = 4 * PERIOD_NS;
  private static final long NO_ROUND = -1;

  /** Of wall time, so it includes the time that other processes take. It excludes the poll. */
  private static final double MIN_SATURATED_SHARE = 0.85;

  private long roundStartNs = NO_ROUND;
  private double weightedSum;
  private long busyNs;
  private boolean isSaturated;
  private volatile long periodStartNs;
  private volatile long delayNs;

  /** Starts a round, unless one is in progress. */
  void beginRound(long nowNs) {
    if (roundStartNs == NO_ROUND) {
      roundStartNs = nowNs;
    }
  }

  void endRound(long nowNs) {
    long roundNs = roundStartNs == NO_ROUND ? 0 : nowNs - roundStartNs;
    roundStartNs = NO_ROUND;
    weightedSum += (double) roundNs * Math.min(roundNs, MAX_ROUND_NS);
    busyNs += roundNs;
    long elapsedNs = nowNs - periodStartNs;
    if (elapsedNs >= PERIOD_NS) {
      delayNs = (long) (weightedSum / elapsedNs);
      periodStartNs = nowNs;
      isSaturated = busyNs >= MIN_SATURATED_SHARE * elapsedNs;
      weightedSum = 0;
      busyNs = 0;
    }
  }

  /** Returns the delay in the last period, or 0 if the loop has ended no period lately. */
  long getDelayNs(long nowNs) {
    return nowNs - periodStartNs > MAX_SAMPLE_AGE_NS ? 0 : delayNs;
  }

  /** Like {@link #getDelayNs}, but 0 if the loop had time to spare. */
  long getSaturatedDelayNs(long nowNs) {
    if (roundStartNs != NO_ROUND && nowNs - roundStartNs > PERIOD_NS) {
      return MAX_ROUND_NS;
    }
    return isSaturated ? getDelayNs(nowNs) : 0;
  }
}
