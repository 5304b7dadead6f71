package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.ResumeToken;
import java.util.concurrent.TimeUnit;

/**
 * Renews the {@link SnapshotPin} of an open subscription. It does so by timer: a slow consumer can
 * spend longer than a lease on the batches in its transport's buffers. A failed renewal needs no
 * handling, because a fetch reports {@code TOKEN_EXPIRED} if the pin expires.
 */
final class PinLease {
  private static final int RENEWALS_PER_LEASE = 6;
  private static final long MIN_RENEWAL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EngineLoop loop;
  private final int shard;
  private final long pinId;
  private boolean isStopped;

  PinLease(EngineLoop loop, ResumeToken start) {
    this.loop = loop;
    this.shard = start.shard();
    this.pinId = SnapshotCursor.decode(start).pinId();
  }

  void renewUntilStopped() {
    if (!isStopped) {
      updatePin(true);
      long leaseNs = loop.getSettings().get(StreamSettings.SNAPSHOT_LEASE).toNanos();
      loop.schedule(
          Math.max(MIN_RENEWAL_INTERVAL_NS, leaseNs / RENEWALS_PER_LEASE), this::renewUntilStopped);
    }
  }

  /** Lets the pin expire, unless the consumer resumes in time. */
  void stopRenewals() {
    isStopped = true;
  }

  /**
   * Frees the retention floor. The rows stay readable for one lease: some may still be in transit.
   */
  void release() {
    stopRenewals();
    updatePin(false);
  }

  private void updatePin(boolean isActive) {
    StreamCalls.callLeader(
        loop,
        shard,
        StreamCalls.UPDATE_PIN,
        output -> output.writeLong(pinId).writeBoolean(isActive),
        _ -> {},
        _ -> {});
  }
}
