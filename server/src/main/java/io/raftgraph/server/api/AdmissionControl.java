package io.raftgraph.server.api;

import java.util.concurrent.TimeUnit;

/**
 * Bounds the unanswered requests of one loop. Confined to that loop.
 *
 * <p>Active requests, those started in the last one to two epochs, have a low limit, which keeps
 * their state in the CPU's cache when the loop is saturated. An older request is most likely
 * waiting for an unavailable shard. Like a queued one, it counts only against the high limits that
 * bound memory, so that it does not displace the requests of healthy shards.
 */
final class AdmissionControl {
  static final long EPOCH_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final int maxActiveCount;
  private final int maxPendingCount;
  private final long maxPendingBytes;
  private long epoch;
  private int currentEpochCount;
  private int previousEpochCount;
  private int pendingCount;
  private long pendingBytes;

  AdmissionControl(int maxActiveCount, int maxPendingCount, long maxPendingBytes) {
    this.maxActiveCount = maxActiveCount;
    this.maxPendingCount = maxPendingCount;
    this.maxPendingBytes = maxPendingBytes;
  }

  /**
   * Admits a request unless a memory limit is reached. A single request of any size is always
   * admitted.
   */
  boolean tryAdmit(int byteCount) {
    if (pendingCount >= maxPendingCount
        || (pendingCount > 0 && pendingBytes + byteCount > maxPendingBytes)) {
      return false;
    }
    pendingCount++;
    pendingBytes += byteCount;
    return true;
  }

  void release(int byteCount) {
    pendingCount--;
    pendingBytes -= byteCount;
  }

  /** Makes an admitted request active, unless too many are. */
  boolean tryActivate(long nowNs) {
    long currentEpoch = Math.floorDiv(nowNs, EPOCH_NS);
    if (currentEpoch != epoch) {
      previousEpochCount = currentEpoch == epoch + 1 ? currentEpochCount : 0;
      currentEpochCount = 0;
      epoch = currentEpoch;
    }
    if (currentEpochCount + previousEpochCount >= maxActiveCount) {
      return false;
    }
    currentEpochCount++;
    return true;
  }

  /** Ends an active request. The argument equals that of its {@link #tryActivate}. */
  void deactivate(long activationTimeNs) {
    long activationEpoch = Math.floorDiv(activationTimeNs, EPOCH_NS);
    if (activationEpoch == epoch) {
      currentEpochCount--;
    } else if (activationEpoch == epoch - 1) {
      previousEpochCount--;
    }
  }

  int getPendingCount() {
    return pendingCount;
  }
}
