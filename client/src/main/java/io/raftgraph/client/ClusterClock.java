package io.raftgraph.client;

/** Estimates cluster time from the last reported value and the monotonic clock. Thread-safe. */
final class ClusterClock {
  private static final long UNKNOWN = Long.MIN_VALUE;

  private volatile long offsetMs = UNKNOWN;

  void observeTime(long clusterTimeMs) {
    if (clusterTimeMs != 0) {
      offsetMs = clusterTimeMs - getMonotonicMs();
    }
  }

  /** Returns 0 until a node has reported the time. */
  long getClusterTimeMs() {
    long offset = offsetMs;
    return offset == UNKNOWN ? 0 : getMonotonicMs() + offset;
  }

  static long getMonotonicMs() {
    return System.nanoTime() / 1_000_000;
  }
}
