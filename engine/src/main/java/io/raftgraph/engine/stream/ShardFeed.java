package io.raftgraph.engine.stream;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.raft.Entry;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** The tail cache and the waiting fetches of one replica. Exists while the replica has readers. */
final class ShardFeed {
  private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

  private final Replica replica;
  private final TailCache tailCache = new TailCache();
  private final ArrayDeque<ChangeFetch> waitingFetches = new ArrayDeque<>();
  private final Runnable wakeTask = this::runWaitingFetches;
  private long lastFetchNs;
  private long nextSequence;
  private boolean isWakeScheduled;

  ShardFeed(Replica replica) {
    this.replica = replica;
  }

  Replica getReplica() {
    return replica;
  }

  TailCache getTailCache() {
    return tailCache;
  }

  void recordFetch() {
    lastFetchNs = replica.getLoop().getNowNs();
  }

  boolean isIdle() {
    return waitingFetches.isEmpty() && replica.getLoop().getNowNs() - lastFetchNs > IDLE_TIMEOUT_NS;
  }

  void addWaitingFetch(ChangeFetch fetch) {
    waitingFetches.add(fetch);
  }

  void onEntryApplied(Entry entry, long cacheBytes) {
    tailCache.appendEntry(
        entry.index(), entry.term(), entry.type() == Entry.COMMAND, entry.payload(), cacheBytes);
    boolean hasChanges = nextSequence != replica.getState().getNextSequence();
    nextSequence = replica.getState().getNextSequence();
    if (hasChanges && !isWakeScheduled && !waitingFetches.isEmpty()) {
      isWakeScheduled = true;
      replica.getLoop().runAtCycleEnd(wakeTask);
    }
  }

  /**
   * Continues each waiting fetch. One that has neither a change nor a passed deadline waits again.
   */
  void runWaitingFetches() {
    isWakeScheduled = false;
    for (int count = waitingFetches.size(); count > 0; count--) {
      waitingFetches.remove().run();
    }
  }
}
