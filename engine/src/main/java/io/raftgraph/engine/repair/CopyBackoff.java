package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Reports the copies that a replica could not store, and delays their retries. Owned by one loop.
 */
final class CopyBackoff implements ReplicaListener {
  private static final long INITIAL_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long SMALL_COPY_MAX_DELAY_SECONDS = 4;

  /** The delay doubles until the failed attempts receive at most this much on average. */
  private static final long RETRY_BYTES_PER_SECOND = 2 << 20;

  private record Retry(long delayNs, long dueNs) {}

  private final EngineLoop loop;
  private final Map<Integer, Retry> retriesByShard = new HashMap<>();

  CopyBackoff(EngineLoop loop) {
    this.loop = loop;
  }

  boolean isDelayed(Replica replica) {
    Retry retry = retriesByShard.get(replica.getShard());
    return retry != null && loop.getNowNs() < retry.dueNs();
  }

  /** Records that the local error {@code cause} ended an attempt after {@code receivedBytes}. */
  void recordFailure(Replica replica, Exception cause, long receivedBytes) {
    if (replica.isClosed()) {
      return;
    }
    long maxDelayNs =
        TimeUnit.SECONDS.toNanos(
            Math.max(SMALL_COPY_MAX_DELAY_SECONDS, receivedBytes / RETRY_BYTES_PER_SECOND));
    Retry previous = retriesByShard.get(replica.getShard());
    long delayNs =
        previous == null
            ? INITIAL_DELAY_NS
            : Math.clamp(2 * previous.delayNs(), maxDelayNs / 8, maxDelayNs);
    retriesByShard.put(replica.getShard(), new Retry(delayNs, loop.getNowNs() + delayNs));
    loop.getNode().getFailures().recordCopyFailure(replica.getShard(), cause, delayNs);
  }

  void clearFailure(Replica replica) {
    if (retriesByShard.remove(replica.getShard()) != null) {
      loop.getNode().getFailures().clearCopyFailure(replica.getShard());
    }
  }

  @Override
  public void onClosed(Replica replica) {
    clearFailure(replica);
  }
}
