package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

  private PinLease(EngineLoop loop, int shard, long pinId) {
    this.loop = loop;
    this.shard = shard;
    this.pinId = pinId;
  }

  /** Returns null if {@code token} names no pin. */
  static @Nullable PinLease fromToken(EngineLoop loop, ResumeToken token) {
    long pinId = getPinId(token);
    return pinId == 0 ? null : new PinLease(loop, token.shard(), pinId);
  }

  long getPinId() {
    return pinId;
  }

  void renewOnce(Runnable onDone, Consumer<ErrorDetail> onFailure) {
    updatePin(true, onDone, onFailure);
  }

  void renewUntilStopped() {
    if (!isStopped) {
      renewOnce(() -> {}, _ -> {});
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
   * Lets a new snapshot evict this one. Otherwise the rows and the log stay for one lease, because
   * the consumer may still buffer batches, and then renews the pin itself.
   */
  void release() {
    stopRenewals();
    updatePin(false, () -> {}, _ -> {});
  }

  private void updatePin(boolean isActive, Runnable onDone, Consumer<ErrorDetail> onFailure) {
    StreamCalls.callLeader(
        loop,
        shard,
        StreamCalls.UPDATE_PIN,
        output -> output.writeLong(pinId).writeBoolean(isActive),
        _ -> onDone.run(),
        onFailure);
  }

  /** Returns the pin that {@code token} names, or 0. */
  static long getPinId(ResumeToken token) {
    return token.isInSnapshot() ? SnapshotCursor.decode(token).pinId() : token.catchUpPinId();
  }
}
