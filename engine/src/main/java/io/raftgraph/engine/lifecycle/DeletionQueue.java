package io.raftgraph.engine.lifecycle;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.graph.state.SystemValueListener;
import io.raftgraph.graph.state.UpdatedEdges;
import io.raftgraph.graph.store.Slice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the deletions that a shard's system values name, a few at a time, during one term.
 *
 * <p>A shard that took part in a failed step is blocked until it answers a probe. A deletion that
 * needs a blocked shard is suspended, and holds no slot meanwhile.
 */
final class DeletionQueue implements SystemValueListener {
  private static final int MAX_RUNNING_TASKS = 8;
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private record Wait(long deadlineNs, Waiter waiter) {}

  private record SuspendedKey(String key, int valueBytes) {}

  private final Replica leader;
  private final ShardState state;
  private final Mirrors mirrors;

  private final ArrayDeque<String> queuedKeys = new ArrayDeque<>();
  private final Map<String, List<Wait>> waitsByKeyPrefix = new TreeMap<>();

  /** Has an entry for each blocked shard. */
  private final Map<Integer, List<SuspendedKey>> suspendedKeysByShard = new HashMap<>();

  private long suspendedBytes;
  private int runningCount;
  private boolean isClosed;

  DeletionQueue(Replica leader, Mirrors mirrors) {
    this.mirrors = mirrors;
    this.leader = leader;
    this.state = leader.getState();
    state.addSystemValueListener(this);
    state.listSystemValues(Deletion.KEY_PREFIX).keySet().forEach(this::enqueueKey);
  }

  void awaitCompletion(String keyPrefix, long deadlineNs, Waiter waiter) {
    if (!state.hasSystemValues(keyPrefix)) {
      waiter.onReady();
      return;
    }
    List<Wait> waits = waitsByKeyPrefix.computeIfAbsent(keyPrefix, _ -> new ArrayList<>());
    waits.removeIf(wait -> leader.getLoop().getNowNs() - wait.deadlineNs > 0);
    waits.add(new Wait(deadlineNs, waiter));
  }

  @Override
  public void onSystemValueApplied(long index, String key, @Nullable SystemValue value) {
    if (!key.startsWith(Deletion.KEY_PREFIX)) {
      return;
    }
    if (value != null) {
      enqueueKey(key);
    } else {
      // The replica's applied index, which bookmarks use, includes this entry only afterwards.
      leader
          .getLoop()
          .runAtCycleEnd(() -> notifyWaiters(key.substring(0, key.lastIndexOf('/') + 1)));
    }
  }

  /** The end of leadership may abort a task's waiter before it closes this queue. */
  boolean isClosed() {
    return isClosed || !leader.isLeader();
  }

  void onTaskEnded() {
    runningCount--;
    startTasks();
  }

  boolean isBlocked(int shard) {
    return !suspendedKeysByShard.isEmpty() && suspendedKeysByShard.containsKey(shard);
  }

  /** Returns the size of the system values of the suspended deletions. */
  long getSuspendedBytes() {
    return suspendedBytes;
  }

  void blockShards(BitSet shards) {
    for (int shard : shards.stream().toArray()) {
      if (shard != leader.getShard() && !isBlocked(shard)) {
        suspendedKeysByShard.put(shard, new ArrayList<>());
        probeShard(shard);
      }
    }
  }

  /** Ends a task, and starts it again once {@code shard} is not blocked. */
  void suspendTask(String key, int shard) {
    List<SuspendedKey> keys = suspendedKeysByShard.get(shard);
    if (keys == null) {
      queuedKeys.add(key);
    } else {
      keys.add(new SuspendedKey(key, getValueBytes(key)));
      suspendedBytes += keys.getLast().valueBytes;
    }
    onTaskEnded();
  }

  void onTaskFailed(String key) {
    leader.getLoop().schedule(RETRY_DELAY_NS, () -> enqueueKey(key));
    onTaskEnded();
  }

  void close() {
    isClosed = true;
    state.removeSystemValueListener(this);
    waitsByKeyPrefix.values().forEach(waits -> waits.forEach(wait -> wait.waiter.onAborted()));
    waitsByKeyPrefix.clear();
  }

  /** An empty batch is answered once the shard has committed all that it has accepted. */
  private void probeShard(int shard) {
    if (isClosed()) {
      return;
    }
    EngineLoop loop = leader.getLoop();
    loop.getCalls()
        .callLeader(
            shard,
            MessageType.DELETE_EDGE_BATCH,
            loop.getNowNs() + Deletions.STEP_TIMEOUT_NS,
            ShardCall.of(
                new Slice()::writeDelimited,
                _ -> unblockShard(shard),
                _ -> loop.schedule(RETRY_DELAY_NS, () -> probeShard(shard))));
  }

  private void unblockShard(int shard) {
    if (isClosed) {
      return;
    }
    for (SuspendedKey suspended : requireNonNull(suspendedKeysByShard.remove(shard))) {
      suspendedBytes -= suspended.valueBytes;
      enqueueKey(suspended.key);
    }
  }

  private int getValueBytes(String key) {
    return requireNonNull(state.getSystemValue(key)).bytes().length;
  }

  private void notifyWaiters(String keyPrefix) {
    List<Wait> waits = waitsByKeyPrefix.get(keyPrefix);
    if (waits != null && !state.hasSystemValues(keyPrefix)) {
      waitsByKeyPrefix.remove(keyPrefix);
      waits.forEach(wait -> wait.waiter.onReady());
    }
  }

  private void enqueueKey(String key) {
    if (!UpdatedEdges.isEdgeKey(state, key)) {
      queuedKeys.add(key);
      startTasks();
    }
  }

  private void startTasks() {
    while (!isClosed && runningCount < MAX_RUNNING_TASKS && !queuedKeys.isEmpty()) {
      runningCount++;
      String key = queuedKeys.remove();
      leader.getLoop().runNextCycle(() -> startTask(key));
    }
  }

  private void startTask(String key) {
    if (!isClosed
        && !Deletions.createGuard(leader)
            .runStep(() -> new DeletionTask(this, leader, key, mirrors).runStep())) {
      onTaskFailed(key);
    }
  }
}
