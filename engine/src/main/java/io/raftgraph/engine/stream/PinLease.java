package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.ResumeToken;

/**
 * Keeps the {@link SnapshotPin} of a subscription alive for as long as the subscription reads. A
 * failed renewal needs no handling: if the pin expires, a fetch reports {@code TOKEN_EXPIRED}.
 */
final class PinLease {
  private static final int RENEWALS_PER_LEASE = 6;

  private final EngineLoop loop;
  private final int shard;
  private final long pinId;
  private long nextRenewalNs;

  PinLease(EngineLoop loop, ResumeToken start) {
    this.loop = loop;
    this.shard = start.shard();
    this.pinId = SnapshotCursor.decode(start).pinId();
  }

  void renewIfDue() {
    if (loop.getNowNs() >= nextRenewalNs) {
      nextRenewalNs =
          loop.getNowNs()
              + loop.getSettings().get(StreamSettings.SNAPSHOT_LEASE).toNanos()
                  / RENEWALS_PER_LEASE;
      updatePin(true);
    }
  }

  /**
   * Frees the retention floor. The rows stay readable for one lease: some may still be in transit.
   */
  void release() {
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
