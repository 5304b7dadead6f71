package io.raftgraph.engine.admission;

import java.util.concurrent.TimeUnit;

/**
 * Counts the unanswered requests that started in the last one to two epochs. An older request is
 * most likely waiting for an unavailable shard, and must not displace the requests of healthy
 * shards. Confined to one loop.
 */
final class ActiveCount {
  static final long EPOCH_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final long epochNs;
  private long epoch;
  private int currentEpochCount;
  private int previousEpochCount;

  ActiveCount(long epochNs) {
    this.epochNs = epochNs;
  }

  int getCount(long nowNs) {
    advanceEpoch(nowNs);
    return currentEpochCount + previousEpochCount;
  }

  void addRequest(ScheduledRequest request, long nowNs) {
    advanceEpoch(nowNs);
    currentEpochCount++;
    request.timeNs = nowNs;
    request.activeCount = this;
  }

  void removeRequest(ScheduledRequest request) {
    request.activeCount = null;
    long startEpoch = request.timeNs / epochNs;
    if (startEpoch == epoch) {
      currentEpochCount--;
    } else if (startEpoch == epoch - 1) {
      previousEpochCount--;
    }
  }

  private void advanceEpoch(long nowNs) {
    long currentEpoch = nowNs / epochNs;
    if (currentEpoch != epoch) {
      previousEpochCount = currentEpoch == epoch + 1 ? currentEpochCount : 0;
      currentEpochCount = 0;
      epoch = currentEpoch;
    }
  }
}
