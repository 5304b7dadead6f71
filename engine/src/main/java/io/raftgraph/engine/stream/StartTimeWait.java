package io.raftgraph.engine.stream;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.runtime.EngineLoop;
import java.util.concurrent.TimeUnit;

/**
 * Delays a start at a future {@code from_time_ms}, because no token can name its position before
 * that time has passed. Confined to its loop.
 */
public final class StartTimeWait {
  public static final long MAX_FUTURE_TIME_MS = TimeUnit.MINUTES.toMillis(1);

  /** Lets the entries of an earlier time commit, and covers the skew of the nodes' cluster time. */
  private static final long MARGIN_MS = 250;

  /** A jump of most clocks can end the wait early. */
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EngineLoop loop;
  private final ClusterClock clock;
  private boolean isCancelled;

  public StartTimeWait(EngineLoop loop, ClusterClock clock) {
    this.loop = loop;
    this.clock = clock;
  }

  /** Returns false for a time that the shards refuse, and while cluster time may be too early. */
  public boolean isPending(long timeMs) {
    long nowMs = clock.getTimeMs();
    return clock.getMaxLagMs() <= ClusterClock.TOLERANCE_MS
        && timeMs > nowMs - MARGIN_MS
        && timeMs <= nowMs + MAX_FUTURE_TIME_MS + ClusterClock.TOLERANCE_MS;
  }

  /** Runs {@code action} once {@code timeMs} is not pending. */
  public void awaitTime(long timeMs, Runnable action) {
    if (isCancelled) {
      return;
    }
    if (isPending(timeMs)) {
      loop.schedule(POLL_INTERVAL_NS, () -> awaitTime(timeMs, action));
    } else {
      action.run();
    }
  }

  /** Drops the actions that wait. */
  public void cancel() {
    isCancelled = true;
  }
}
