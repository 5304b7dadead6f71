package io.raftgraph.server.api;

import java.util.concurrent.TimeUnit;

/**
 * Bounds the unanswered requests of one loop. Confined to that loop.
 *
 * <p>Active requests, those of the last one to two epochs, have a low limit, which keeps queues
 * short when the CPU is saturated. An older request is most likely waiting for an unavailable
 * shard. It counts only against the high limits that bound memory, so that it does not displace the
 * requests of healthy shards.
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
   * Admits a request unless a limit is reached. A single request of any size is always admitted.
   */
  boolean tryAdmit(long nowNs, int byteCount) {
    long currentEpoch = Math.floorDiv(nowNs, EPOCH_NS);
    if (currentEpoch != epoch) {
      previousEpochCount = currentEpoch == epoch + 1 ? currentEpochCount : 0;
      currentEpochCount = 0;
      epoch = currentEpoch;
    }
    if (currentEpochCount + previousEpochCount >= maxActiveCount
        || pendingCount >= maxPendingCount
        || (pendingCount > 0 && pendingBytes + byteCount > maxPendingBytes)) {
      return false;
    }
    currentEpochCount++;
    pendingCount++;
    pendingBytes += byteCount;
    return true;
  }

  /** Releases a request. The arguments equal those of its {@link #tryAdmit}. */
  void release(long admissionTimeNs, int byteCount) {
    long admissionEpoch = Math.floorDiv(admissionTimeNs, EPOCH_NS);
    if (admissionEpoch == epoch) {
      currentEpochCount--;
    } else if (admissionEpoch == epoch - 1) {
      previousEpochCount--;
    }
    pendingCount--;
    pendingBytes -= byteCount;
  }

  int getPendingCount() {
    return pendingCount;
  }
}
