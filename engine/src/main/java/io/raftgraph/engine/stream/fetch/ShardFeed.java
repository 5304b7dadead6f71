package io.raftgraph.engine.stream.fetch;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.raft.Entry;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** The shared tail and the waiting fetches of one replica. Exists while the replica has readers. */
final class ShardFeed {
  private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

  /** How long one {@link #updateTail} allows reads of the tail. */
  private static final long SERVING_PERIOD_NS = 3 * FetchService.TICK_INTERVAL_NS;

  private final Replica replica;
  private final SharedStreamState sharedState;
  private final ArrayDeque<ChangeFetch> waitingFetches = new ArrayDeque<>();
  private final LogReads.ShardQueue historyQueue = new LogReads.ShardQueue();
  private final Runnable wakeTask = this::wakeReaders;
  private SharedTail tail;
  private long lastReadNs;
  private long nextSequence;
  private boolean isWakeScheduled;

  ShardFeed(Replica replica, SharedStreamState sharedState) {
    this.replica = replica;
    this.sharedState = sharedState;
    this.tail = publishTail();
  }

  Replica getReplica() {
    return replica;
  }

  TailCache getTailCache() {
    return tail.getCache();
  }

  LogReads.ShardQueue getHistoryQueue() {
    return historyQueue;
  }

  void recordRead() {
    lastReadNs = replica.getLoop().getNowNs();
  }

  boolean isIdle() {
    return waitingFetches.isEmpty() && replica.getLoop().getNowNs() - lastReadNs > IDLE_TIMEOUT_NS;
  }

  void addWaitingFetch(ChangeFetch fetch) {
    waitingFetches.add(fetch);
  }

  /** Allows or stops the reads of the shared tail. */
  void updateTail(boolean isServing) {
    if (tail.getHistoryId() != replica.getHistoryId()) {
      replaceTail();
    }
    if (tail.clearReadFlag() || !historyQueue.isEmpty()) {
      recordRead();
    }
    tail.setServingDeadlineNs(isServing ? replica.getLoop().getNowNs() + SERVING_PERIOD_NS : 0);
  }

  /** Starts again with an empty tail at the replica's present state. */
  void replaceTail() {
    tail.close();
    tail = publishTail();
  }

  void close() {
    sharedState.tailsByShard().set(replica.getShard(), null);
    tail.close();
  }

  void onEntryApplied(Entry entry, long cacheBytes) {
    if (entry.index() == getTailCache().getEndIndex()) {
      boolean isData = entry.type() == Entry.COMMAND;
      byte[] payload = isData ? EntryCompression.toPlainPayload(entry.payload()) : entry.payload();
      getTailCache().appendEntry(entry.term(), isData, payload, cacheBytes);
    } else {
      replaceTail();
    }
    boolean hasChanges = nextSequence != replica.getState().getNextSequence();
    nextSequence = replica.getState().getNextSequence();
    if (hasChanges && !isWakeScheduled) {
      isWakeScheduled = true;
      replica.getLoop().runAtCycleEnd(wakeTask);
    }
  }

  /**
   * Continues each waiting fetch. One that has neither a change nor a passed deadline waits again.
   */
  void runWaitingFetches() {
    for (int count = waitingFetches.size(); count > 0; count--) {
      waitingFetches.remove().run();
    }
  }

  private void wakeReaders() {
    isWakeScheduled = false;
    tail.notifyListeners();
    runWaitingFetches();
  }

  private SharedTail publishTail() {
    SharedTail newTail = SharedTail.open(replica);
    sharedState.tailsByShard().set(replica.getShard(), newTail);
    return newTail;
  }
}
