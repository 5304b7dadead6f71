package io.raftgraph.engine.retention;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Lower bounds of the ages of one replica's log entries, by the monotonic clock. They decide where
 * logged times are wrong. A restart loses them, which only delays the expiry of those entries.
 */
final class EntryAges {
  private static final int SAMPLES_PER_RETENTION_TIME = 1000;

  /** The log held the entries through {@code lastIndex} at the monotonic time {@code timeNs}. */
  private record Sample(long timeNs, long lastIndex, boolean hasUnreliableTimes) {}

  /** The samples that are younger than the retention time, oldest first. */
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  private long expiredIndex;
  private long previousRetentionMs;
  private boolean hasUnreliableTimes;

  /**
   * Records the end of the log.
   *
   * @param isTimeReliable false if the positions since the last call may have too early a time
   */
  void recordEnd(long nowNs, long lastIndex, boolean isTimeReliable, long retentionMs) {
    long retentionNs = TimeUnit.MILLISECONDS.toNanos(retentionMs);
    if (retentionMs > previousRetentionMs) {
      expiredIndex = 0;
    }
    previousRetentionMs = retentionMs;
    hasUnreliableTimes |= !isTimeReliable;
    Sample last = samples.peekLast();
    if (last == null || nowNs - last.timeNs >= retentionNs / SAMPLES_PER_RETENTION_TIME) {
      samples.addLast(new Sample(nowNs, lastIndex, hasUnreliableTimes));
      hasUnreliableTimes = false;
    }
    while (!samples.isEmpty() && nowNs - samples.getFirst().timeNs >= retentionNs) {
      expiredIndex = samples.removeFirst().lastIndex;
    }
  }

  /** Returns the last index that the replica has held for the retention time. */
  long getExpiredIndex() {
    return expiredIndex;
  }

  /** Returns the last index through which the times of the positions may decide expiry. */
  long findLastReliableIndex() {
    long index = expiredIndex;
    for (Sample sample : samples) {
      if (sample.hasUnreliableTimes) {
        return index;
      }
      index = sample.lastIndex;
    }
    return hasUnreliableTimes ? index : Long.MAX_VALUE;
  }
}
