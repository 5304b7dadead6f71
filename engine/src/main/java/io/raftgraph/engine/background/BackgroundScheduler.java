package io.raftgraph.engine.background;

import io.raftgraph.engine.runtime.Platform;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongToDoubleFunction;

/**
 * Creates the {@link BackgroundQueue}s of a node. The rate of a queue halves for each higher level
 * that is using its whole rate, so no queue starves. Most queues also yield to live requests.
 * Thread-safe. See journal/background-scheduler.md.
 */
public final class BackgroundScheduler {
  /** From highest to lowest. */
  public enum Priority {
    /** A replica waits for the work. The caller adapts the rate to the load. */
    REPAIR(0, false),
    /** A consumer or an index waits for the work. */
    CATCH_UP(0, true),
    /** Must keep up with the writes, whose deltas would otherwise fill the memory. */
    CHECKPOINT(1, false),
    /** Backfill, scrub and validation. */
    MAINTENANCE(2, true);

    private final int level;
    private final boolean yieldsToLiveRequests;

    Priority(int level, boolean yieldsToLiveRequests) {
      this.level = level;
      this.yieldsToLiveRequests = yieldsToLiveRequests;
    }
  }

  private final LongToDoubleFunction getShare;
  private final Platform platform;
  private final AtomicLongArray busyUntilNs = new AtomicLongArray(Priority.values().length);

  /**
   * {@code getShare} maps the time to the share of their rates that the yielding queues may use.
   */
  public BackgroundScheduler(Platform platform, LongToDoubleFunction getShare) {
    this.getShare = getShare;
    this.platform = platform;
  }

  /** Returns a queue whose tasks may overlap. */
  public BackgroundQueue createQueue(Priority priority, long bytesPerSecond) {
    return new BackgroundQueue(this, platform, priority, bytesPerSecond, false);
  }

  /** Returns a queue whose tasks each end with {@link BackgroundQueue#finishTask}. */
  public BackgroundQueue createSerialQueue(Priority priority, long bytesPerSecond) {
    return new BackgroundQueue(this, platform, priority, bytesPerSecond, true);
  }

  void markBusy(Priority priority, long untilNs) {
    busyUntilNs.accumulateAndGet(priority.level, untilNs, Math::max);
  }

  double getShare(Priority priority, long nowNs) {
    return priority.yieldsToLiveRequests ? getShare.applyAsDouble(nowNs) : 1;
  }

  int getRateDivisor(Priority priority, long nowNs) {
    int divisor = 1;
    for (int index = 0; index < priority.level; index++) {
      divisor *= nowNs < busyUntilNs.get(index) ? 2 : 1;
    }
    return divisor;
  }
}
