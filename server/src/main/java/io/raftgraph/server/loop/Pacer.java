package io.raftgraph.server.loop;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Spaces the iterations of a node's threads while it serves many concurrent requests. Thread-safe.
 *
 * <p>A thread that reacts to every message pays for a wake-up and several system calls per message.
 * With few requests in progress there is nothing to batch, and no thread waits. See
 * journal/batching.md.
 */
public final class Pacer {
  /** The unanswered requests of one loop from which the node counts as busy. */
  private static final int MIN_CONCURRENCY = 24;

  private static final long BUSY_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final long cycleIntervalNs;
  private volatile long busyUntilNs = System.nanoTime();

  public Pacer(Duration cycleInterval) {
    this.cycleIntervalNs = cycleInterval.toNanos();
  }

  public void reportConcurrency(long nowNs, int requestCount) {
    if (requestCount >= MIN_CONCURRENCY
        && cycleIntervalNs > 0
        && busyUntilNs - nowNs < BUSY_PERIOD_NS / 2) {
      busyUntilNs = nowNs + BUSY_PERIOD_NS;
    }
  }

  public boolean isBusy(long nowNs) {
    return busyUntilNs - nowNs > 0;
  }

  /**
   * Returns by how much a cycle of a busy node was shorter than {@code cycleCount} intervals;
   * negative if it was longer.
   */
  long getSpareNs(long startNs, long endNs, int cycleCount) {
    return isBusy(endNs)
        ? Math.max(cycleCount * cycleIntervalNs - (endNs - startNs), -4 * cycleIntervalNs)
        : 0;
  }

  /**
   * If the node is busy, sleeps until {@code cycleCount} intervals after {@code startNs}. Returns
   * the time.
   */
  public long pause(long startNs, int cycleCount) {
    long endNs = startNs + cycleCount * cycleIntervalNs;
    long nowNs = System.nanoTime();
    while (isBusy(nowNs) && endNs - nowNs > 0) {
      LockSupport.parkNanos(endNs - nowNs);
      nowNs = System.nanoTime();
    }
    return nowNs;
  }
}
