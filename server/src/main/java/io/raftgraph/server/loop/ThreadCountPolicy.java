package io.raftgraph.server.loop;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the fewest threads that keep up with a busy node's loops. The count divides the number of
 * loops, so that the threads have equal shares. A node that is not busy uses all threads, because
 * only a thread with one loop can block until its input arrives.
 */
final class ThreadCountPolicy {
  /** The share of its time that a thread works, above which threads are added. */
  private static final double MAX_WORK_SHARE = 0.8;

  /** Threads are merged if their shares add up to less. Merging also saves work. */
  private static final double MERGED_WORK_SHARE = 0.75;

  private static final double SATURATED_AWAKE_SHARE = 0.9;
  private static final long SMOOTHING_TIME_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MERGE_DELAY_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long NOT_BUSY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final double[] workShares;
  private int threadCount;
  private long mergeableNs;
  private long notBusyNs;

  ThreadCountPolicy(int loopCount) {
    workShares = new double[loopCount];
    threadCount = loopCount;
  }

  /**
   * Returns a thread's share of work. Time in which it lacks a CPU counts only if it hardly sleeps,
   * because on a contended machine more threads mostly add wake-ups.
   */
  static double computeWorkShare(double cpuShare, double awakeShare) {
    return cpuShare
        + 2 * Math.clamp(awakeShare - SATURATED_AWAKE_SHARE, 0, 1 - SATURATED_AWAKE_SHARE);
  }

  /** Returns the thread count, given each thread's share of work in the last {@code elapsedNs}. */
  int addSample(long elapsedNs, boolean isBusy, double[] samples) {
    double weight = Math.min(1, (double) elapsedNs / SMOOTHING_TIME_NS);
    double sum = 0;
    double max = 0;
    for (int index = 0; index < workShares.length; index++) {
      workShares[index] += weight * (samples[index] - workShares[index]);
      sum += workShares[index];
      max = Math.max(max, workShares[index]);
    }
    notBusyNs = isBusy ? 0 : notBusyNs + elapsedNs;
    boolean isMergeable = isBusy && sum / findNextCount(-1) < MERGED_WORK_SHARE;
    mergeableNs = isMergeable ? mergeableNs + elapsedNs : Math.max(0, mergeableNs - 2 * elapsedNs);
    if (notBusyNs >= NOT_BUSY_DELAY_NS) {
      setThreadCount(workShares.length, sum);
    } else if (max > MAX_WORK_SHARE) {
      setThreadCount(findNextCount(1), sum);
    } else if (mergeableNs >= MERGE_DELAY_NS) {
      setThreadCount(findNextCount(-1), sum);
    }
    return threadCount;
  }

  private void setThreadCount(int count, double workShareSum) {
    threadCount = count;
    mergeableNs = 0;
    Arrays.setAll(workShares, index -> index < count ? workShareSum / count : 0);
  }

  /** Returns the next divisor of the loop count in the direction {@code step}, if there is one. */
  private int findNextCount(int step) {
    for (int count = threadCount + step; count >= 1 && count <= workShares.length; count += step) {
      if (workShares.length % count == 0) {
        return count;
      }
    }
    return threadCount;
  }
}
