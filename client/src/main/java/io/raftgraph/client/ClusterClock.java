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

  ClusterClock() {
    this(ClusterClock::getMonotonicMs, System::currentTimeMillis);
  }

  ClusterClock(LongSupplier monotonicClockMs, LongSupplier wallClockMs) {
    this.monotonicClockMs = monotonicClockMs;
    this.wallClockMs = wallClockMs;
  }

  void observeTime(long clusterTimeMs) {
    if (clusterTimeMs != 0) {
      offsets =
          new Offsets(
              clusterTimeMs - monotonicClockMs.getAsLong(),
              clusterTimeMs - wallClockMs.getAsLong());
    }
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
