package io.raftgraph.engine.lifecycle;

import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.graph.state.SystemValueListener;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs the deletions that a shard's system values name, a few at a time, during one term. */
final class DeletionQueue implements SystemValueListener {
  private static final int MAX_RUNNING_TASKS = 8;
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private record Wait(long deadlineNs, Waiter waiter) {}

  private final Replica leader;
  private final ShardState state;
  private final Mirrors mirrors;
  private final ArrayDeque<String> queuedKeys = new ArrayDeque<>();
  private final Map<String, List<Wait>> waitsByKeyPrefix = new TreeMap<>();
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

  boolean isClosed() {
    return isClosed;
  }

  void onTaskEnded() {
    runningCount--;
    startTasks();
  }

  /** Frees the task's slot, so that a deletion that needs an unavailable shard blocks no other. */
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

  private void notifyWaiters(String keyPrefix) {
    List<Wait> waits = waitsByKeyPrefix.get(keyPrefix);
    if (waits != null && !state.hasSystemValues(keyPrefix)) {
      waitsByKeyPrefix.remove(keyPrefix);
      waits.forEach(wait -> wait.waiter.onReady());
    }
  }

  private void enqueueKey(String key) {
    queuedKeys.add(key);
    startTasks();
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
