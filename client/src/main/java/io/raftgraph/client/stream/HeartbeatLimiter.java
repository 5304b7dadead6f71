package io.raftgraph.client.stream;

import java.util.concurrent.TimeUnit;

/**
 * Limits the heartbeats that reach a handler that is behind. Shards take turns with one batch each,
 * so the heartbeats of idle shards could otherwise take nearly all its time.
 */
final class HeartbeatLimiter {
  private static final int BACKLOG_BATCH_COUNT = 3;
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_INTERVAL_NS = TimeUnit.MINUTES.toNanos(5);
  private static final int BATCHES_PER_HEARTBEAT = 4;
  private static final int MAX_CREDIT = 4096;

  private long backlogEndNs = System.nanoTime();

  /** Batches of a backlog add to it, and heartbeats use it up. */
  private int credit;

  void recordQueueLength(int batchCount) {
    if (batchCount >= BACKLOG_BATCH_COUNT) {
      backlogEndNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
      credit = Math.min(credit + 1, MAX_CREDIT);
    }
  }

  /** {@code lastBatchNs} is when the handler finished the last batch of the heartbeat's shard. */
  boolean tryPassHeartbeat(long lastBatchNs) {
    long nowNs = System.nanoTime();
    if (nowNs - lastBatchNs >= MAX_INTERVAL_NS) {
      return true;
    }
    if (nowNs - lastBatchNs < INTERVAL_NS || credit < BATCHES_PER_HEARTBEAT) {
      return false;
    }
    credit -= BATCHES_PER_HEARTBEAT;
    return true;
  }

  boolean hasBacklog() {
    return System.nanoTime() - backlogEndNs < 0;
  }
}
