package io.raftgraph.client.stream;

import java.util.concurrent.TimeUnit;

/**
 * Limits the heartbeats that reach a handler that is behind. Shards take turns with one token each,
 * so the heartbeats of idle shards could otherwise take nearly all its time.
 */
final class HeartbeatLimiter {
  private static final int BACKLOG_BATCH_COUNT = 3;
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private long backlogEndNs = System.nanoTime();

  void recordQueueLength(int batchCount) {
    if (batchCount >= BACKLOG_BATCH_COUNT) {
      backlogEndNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
    }
  }

  /** {@code lastBatchNs} is when the handler finished the last batch of the heartbeat's shard. */
  boolean canSkipHeartbeat(long lastBatchNs) {
    long nowNs = System.nanoTime();
    return nowNs - backlogEndNs < 0 && nowNs - lastBatchNs < INTERVAL_NS;
  }
}
