package io.raftgraph.engine.runtime;

import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.wire.WireReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The received calls whose work waits in a queue of one loop. While its queue advances, each caller
 * gets {@link MessageType#CALL_QUEUED} and does not repeat the call. A call is dropped when its
 * caller cancels it, repeats it or disconnects, and after {@link #MAX_SILENCE_NS} without such a
 * notice. Owned by that loop. See journal/reconnect-storm.md.
 */
final class QueuedCalls {
  /** Above the default of {@code stream.subscriptions.max}, which one loop may serve alone. */
  static final int MAX_CALL_COUNT = 1 << 16;

  /** Well below the time after which {@link ShardCalls} repeats a silent call. */
  private static final long NOTICE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long SCAN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);

  /** The last attempt of a call with a timeout of 5 s starts this long before the deadline. */
  private static final long MAX_SILENCE_NS = TimeUnit.SECONDS.toNanos(2);

  /** Identifies all attempts of one call. */
  record Key(int nodeId, int loopIndex, long callId) {}

  private static final class Entry {
    final Caller caller;
    final BooleanSupplier isQueueAdvancing;
    final Runnable onDropped;
    long dueTimeNs;
    long expiryTimeNs;

    Entry(Caller caller, BooleanSupplier isQueueAdvancing, Runnable onDropped) {
      this.caller = caller;
      this.isQueueAdvancing = isQueueAdvancing;
      this.onDropped = onDropped;
    }
  }

  private final EngineLoop loop;

  /** In the order of {@link Entry#dueTimeNs}. */
  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

  private boolean isScanScheduled;

  QueuedCalls(EngineLoop loop) {
    this.loop = loop;
    loop.getMessenger().register(MessageType.CANCEL_CALL, this::onCancel);
  }

  /** Returns whether this node and {@code nodeId} may exchange notices and cancellations. */
  boolean supportsNotices(int nodeId) {
    return nodeId == loop.getNodeId()
        || loop.getTopology().getFeatureLevel() >= MessageType.CALL_QUEUED.featureLevel();
  }

  /** See {@link Caller#tryEnterQueue}. */
  boolean tryAddCall(Caller caller, BooleanSupplier isQueueAdvancing, Runnable onDropped) {
    Entry other = entries.get(caller.getKey());
    if (other != null) {
      if (other.caller.getAttempt() > caller.getAttempt()) {
        return false;
      }
      dropEntry(other);
    }
    if (entries.size() >= MAX_CALL_COUNT) {
      caller.fail(
          ErrorCode.OVERLOADED,
          MAX_CALL_COUNT + " reads wait on node " + loop.getNodeId() + "; retry later");
      return false;
    }
    Entry entry = new Entry(caller, isQueueAdvancing, onDropped);
    entry.expiryTimeNs = loop.getNowNs() + MAX_SILENCE_NS;
    appendEntry(entry);
    scheduleScan();
    return true;
  }

  /** Requires that {@code caller} was added and not dropped. */
  void removeCall(Caller caller) {
    entries.remove(caller.getKey());
  }

  void dropCallsOf(int nodeId) {
    List<Entry> dropped =
        entries.values().stream().filter(entry -> entry.caller.getNodeId() == nodeId).toList();
    dropped.forEach(this::dropEntry);
  }

  private void onCancel(int senderNode, int senderLoop, int shard, WireReader body) {
    Entry entry = entries.get(new Key(senderNode, senderLoop, body.readLong()));
    if (entry != null && entry.caller.getAttempt() == body.readVarint32()) {
      dropEntry(entry);
    }
  }

  private void dropEntry(Entry entry) {
    entry.caller.leaveQueue();
    entry.onDropped.run();
  }

  private void appendEntry(Entry entry) {
    entry.dueTimeNs = loop.getNowNs() + NOTICE_INTERVAL_NS;
    entries.putLast(entry.caller.getKey(), entry);
  }

  private void scheduleScan() {
    if (isScanScheduled || entries.isEmpty()) {
      return;
    }
    isScanScheduled = true;
    loop.schedule(
        SCAN_INTERVAL_NS,
        () -> {
          visitDueEntries();
          isScanScheduled = false;
          scheduleScan();
        });
  }

  private void visitDueEntries() {
    long nowNs = loop.getNowNs();
    while (!entries.isEmpty() && entries.firstEntry().getValue().dueTimeNs <= nowNs) {
      Entry entry = entries.firstEntry().getValue();
      appendEntry(entry);
      if (entry.caller.acceptsNotices() && entry.isQueueAdvancing.getAsBoolean()) {
        entry.expiryTimeNs = nowNs + MAX_SILENCE_NS;
        entry.caller.sendQueuedNotice();
      } else if (nowNs >= entry.expiryTimeNs) {
        dropEntry(entry);
        entry.caller.redirect();
      }
    }
  }
}
