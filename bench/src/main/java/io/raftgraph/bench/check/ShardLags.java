package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.SortedInts;

/**
 * The lags that one answer reported, by shard. Its data of a shard must include every change that
 * was saved that long before the read was sent. Reusable; not thread-safe.
 */
final class ShardLags {
  private static final int LAG_BITS = 8;

  /** Above {@link Variant#MAX_LAG_MS}, and stands for every greater lag. */
  private static final int LAG_MASK = (1 << LAG_BITS) - 1;

  private static final int[] NO_ENTRIES = {};

  /** In ascending order. */
  private int[] entries = NO_ENTRIES;

  private int maxLagMs;

  /** {@code lagMs} is unsigned. */
  static int encodeLag(int shard, long lagMs) {
    return (shard << LAG_BITS)
        | (Long.compareUnsigned(lagMs, LAG_MASK) < 0 ? (int) lagMs : LAG_MASK);
  }

  static int decodeLagMs(int entry) {
    return entry & LAG_MASK;
  }

  void setUniformLag(int lagMs) {
    entries = NO_ENTRIES;
    maxLagMs = lagMs;
  }

  void setEntries(int[] sortedEntries) {
    entries = sortedEntries;
    maxLagMs = 0;
    for (int entry : entries) {
      maxLagMs = Math.max(maxLagMs, decodeLagMs(entry));
    }
  }

  int getMaxLagMs() {
    return maxLagMs;
  }

  /** Returns the greatest lag for a shard that the answer does not list. */
  int getLagMs(int shard) {
    int index = SortedInts.findFirstAbove(entries, 0, entries.length, encodeLag(shard, 0) - 1);
    return index < entries.length && entries[index] >>> LAG_BITS == shard
        ? decodeLagMs(entries[index])
        : maxLagMs;
  }
}
