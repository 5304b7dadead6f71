package io.raftgraph.engine.background;

import io.raftgraph.engine.runtime.Platform;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Creates the {@link BackgroundQueue}s of a node. The rate of a queue halves for each higher
 * priority that is using its whole rate, so no queue starves. Thread-safe. See
 * journal/background-scheduler.md.
 */
public final class BackgroundScheduler {
  /** From highest to lowest. */
  public enum Priority {
    /** A replica or a consumer waits for the work. */
    CATCH_UP,
    CHECKPOINT,
    /** Backfill and scrub. */
    MAINTENANCE
  }

  private final Platform platform;
  private final AtomicLongArray busyUntilNs = new AtomicLongArray(Priority.values().length);

  public BackgroundScheduler(Platform platform) {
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
    busyUntilNs.accumulateAndGet(priority.ordinal(), untilNs, Math::max);
  }

  int getRateDivisor(Priority priority, long nowNs) {
    int divisor = 1;
    for (int index = 0; index < priority.ordinal(); index++) {
      divisor *= nowNs < busyUntilNs.get(index) ? 2 : 1;
    }
    return divisor;
  }
}
