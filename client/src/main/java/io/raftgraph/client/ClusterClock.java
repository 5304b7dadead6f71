package io.raftgraph.client;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Estimates cluster time from the last reported value and the monotonic clock. Thread-safe. */
final class ClusterClock {
  private static final long MAX_CLOCK_DIVERGENCE_MS = 2000;

  /** Cluster time minus each local clock. */
  private record Offsets(long monotonicMs, long wallMs) {}

  private final LongSupplier monotonicClockMs;
  private final LongSupplier wallClockMs;
  private volatile @Nullable Offsets offsets;

  /** The first of the latest reports that were far behind the estimate and agreed. */
  private @Nullable Offsets lateOffsets;

  private long lateReportTimeMs;

  ClusterClock() {
    this(ClusterClock::getMonotonicMs, System::currentTimeMillis);
  }

  ClusterClock(LongSupplier monotonicClockMs, LongSupplier wallClockMs) {
    this.monotonicClockMs = monotonicClockMs;
    this.wallClockMs = wallClockMs;
  }

  /**
   * Must be called on the client's loop. A report far behind the estimate may have waited in a
   * socket while this process was paused, so it counts only when a later one confirms it.
   */
  void observeTime(long clusterTimeMs) {
    if (clusterTimeMs == 0) {
      return;
    }
    long nowMs = monotonicClockMs.getAsLong();
    Offsets reported = new Offsets(clusterTimeMs - nowMs, clusterTimeMs - wallClockMs.getAsLong());
    Offsets current = offsets;
    if (current != null && current.monotonicMs - reported.monotonicMs > MAX_CLOCK_DIVERGENCE_MS) {
      if (lateOffsets == null
          || Math.abs(lateOffsets.monotonicMs - reported.monotonicMs)
              > MAX_CLOCK_DIVERGENCE_MS / 2) {
        lateOffsets = reported;
        lateReportTimeMs = nowMs;
      }
      if (nowMs - lateReportTimeMs < MAX_CLOCK_DIVERGENCE_MS) {
        return;
      }
    }
    lateOffsets = null;
    offsets = reported;
  }

  /**
   * Returns a supplier of a positive lower bound of the present cluster time, which also uses the
   * reports that arrive until it is called.
   */
  LongSupplier captureTime() {
    long monotonicMs = monotonicClockMs.getAsLong();
    long wallMs = wallClockMs.getAsLong();
    return () -> {
      Offsets current = offsets;
      return current == null
          ? 1
          : Math.max(1, Math.min(monotonicMs + current.monotonicMs, wallMs + current.wallMs));
    };
  }

  /**
   * Returns 0 until a node has reported the time, and again after the machine was suspended: the
   * monotonic clock stops meanwhile, so a new write would be refused as an old retry.
   */
  long getClusterTimeMs() {
    Offsets current = offsets;
    if (current == null) {
      return 0;
    }
    long timeMs = monotonicClockMs.getAsLong() + current.monotonicMs;
    return wallClockMs.getAsLong() + current.wallMs - timeMs > MAX_CLOCK_DIVERGENCE_MS ? 0 : timeMs;
  }

  static long getMonotonicMs() {
    return System.nanoTime() / 1_000_000;
  }
}
