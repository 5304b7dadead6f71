package io.raftgraph.engine.stream.fetch;

import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.stream.position.GroupPositions;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.graph.state.SystemValueListener;
import io.raftgraph.protocol.ResumeToken;
import java.lang.invoke.VarHandle;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * What the subscriptions of any loop need to read a local replica without a fetch: its {@link
 * TailCache}, and copies of the state that a fetch checks. A read that is in doubt is declined, and
 * the fetch that follows decides. Only the replica's loop updates this object.
 */
public final class SharedTail implements SystemValueListener {
  private final ShardState state;
  private final long historyId;
  private final AtomicBoolean wasRead = new AtomicBoolean();
  private final TailCache cache;
  private final Map<String, Long> epochsByGroup = new ConcurrentHashMap<>();
  private final Queue<Runnable> listeners = new ConcurrentLinkedQueue<>();
  private volatile long floorSequence;

  /** A deadline, so that reads also stop if the replica's loop does. */
  private volatile long servingDeadlineNs;

  private SharedTail(Replica replica) {
    state = replica.getState();
    historyId = replica.getHistoryId();
    cache = new TailCache(replica.getAppliedIndex() + 1);
    floorSequence = RetentionFloor.read(state).sequence();
    state.listSystemValues(SystemKeys.GROUP_POSITION_PREFIX).forEach(this::updateEpoch);
  }

  /**
   * Returns an empty tail that observes the present state of {@code replica} until {@link #close}.
   */
  static SharedTail open(Replica replica) {
    SharedTail tail = new SharedTail(replica);
    tail.state.addSystemValueListener(tail);
    return tail;
  }

  void close() {
    state.removeSystemValueListener(this);
    servingDeadlineNs = 0;
    notifyListeners();
  }

  public void setReadFlag() {
    if (!wasRead.get()) {
      wasRead.set(true);
    }
  }

  /** Returns whether {@link #setReadFlag} was called since the last call of this method. */
  boolean clearReadFlag() {
    return wasRead.getAndSet(false);
  }

  long getHistoryId() {
    return historyId;
  }

  public TailCache getCache() {
    return cache;
  }

  void setServingDeadlineNs(long deadlineNs) {
    servingDeadlineNs = deadlineNs;
  }

  /** Returns whether a subscription at {@code position} may read the cache. */
  public boolean canServe(ResumeToken position, FetchOptions options, long nowNs) {
    return nowNs < servingDeadlineNs
        && position.historyId() == historyId
        && position.sequence() + 1 >= floorSequence
        && (options.group().isEmpty()
            || epochsByGroup.getOrDefault(options.group(), 0L) <= options.epoch());
  }

  /**
   * Runs {@code listener} once, on the replica's loop, after the next change. The caller must then
   * check {@link TailCache#getEndIndex} for a change that preceded this call.
   */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  void notifyListeners() {
    // Orders the cache's end index before the read of the listeners, so that no wake-up is lost.
    VarHandle.fullFence();
    for (int count = listeners.size(); count > 0; count--) {
      listeners.remove().run();
    }
  }

  @Override
  public void onSystemValueApplied(long index, String key, @Nullable SystemValue value) {
    if (key.equals(SystemKeys.RETENTION_FLOOR)) {
      floorSequence = RetentionFloor.read(state).sequence();
    } else if (key.startsWith(SystemKeys.GROUP_POSITION_PREFIX)) {
      updateEpoch(key, value);
    }
  }

  private void updateEpoch(String key, @Nullable SystemValue value) {
    epochsByGroup.compute(
        key.substring(SystemKeys.GROUP_POSITION_PREFIX.length()),
        (_, _) -> value == null ? null : GroupPositions.decodeEpoch(value));
  }
}
