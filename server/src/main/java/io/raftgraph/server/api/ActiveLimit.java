package io.raftgraph.server.api;

import java.util.concurrent.TimeUnit;

/**
 * Bounds the requests that started in the last one to two epochs, which keeps their state in the
 * CPU's cache when the loop is saturated. An older request is most likely waiting for an
 * unavailable shard, and must not displace the requests of healthy shards. Confined to one loop.
 */
final class ActiveLimit {
  static final long EPOCH_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long SPARE_CAPACITY_DIVISOR = 3;

  private final long maxActiveCount;
  private long epoch;
  private int currentEpochCount;
  private int previousEpochCount;

  ActiveLimit(long maxActiveCount) {
    this.maxActiveCount = maxActiveCount;
  }

  /** Makes an admitted request active, unless too many are. */
  boolean tryActivate(long nowNs) {
    if (countActiveRequests(nowNs) >= maxActiveCount) {
      return false;
    }
    currentEpochCount++;
    return true;
  }

  /** Returns whether so few requests are active that another one hardly delays them. */
  boolean hasSpareCapacity(long nowNs) {
    return SPARE_CAPACITY_DIVISOR * countActiveRequests(nowNs) < maxActiveCount;
  }

  private int countActiveRequests(long nowNs) {
    long currentEpoch = Math.floorDiv(nowNs, EPOCH_NS);
    if (currentEpoch != epoch) {
      previousEpochCount = currentEpoch == epoch + 1 ? currentEpochCount : 0;
      currentEpochCount = 0;
      epoch = currentEpoch;
    }
    return currentEpochCount + previousEpochCount;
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
}
