package io.raftgraph.engine.runtime;

import io.raftgraph.protocol.wire.WireWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The messages of all loops for the peers that one loop writes to. That loop writes to all of them
 * together, once per interval, and at once after an interval without messages. So adding a batch
 * wakes no thread while traffic is dense. Thread-safe.
 */
final class SharedBatches {
  private static final int MIN_AUTOMATIC_PEER_COUNT = 8;
  private static final long AUTOMATIC_INTERVAL_PER_PEER_NS = TimeUnit.MICROSECONDS.toNanos(100);
  private static final long MAX_AUTOMATIC_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(3);

  private final EngineLoop loop;
  private final Runnable writeTask = this::writeBatches;
  private final Int2ObjectHashMap<MessageBatch> batchesByPeer = new Int2ObjectHashMap<>();
  private final ArrayDeque<MessageBatch> pendingBatches = new ArrayDeque<>();
  private boolean isWriteScheduled;

  // Confined to the loop.
  private int peerCount;
  private long intervalNs;

  SharedBatches(EngineLoop loop) {
    this.loop = loop;
    updateInterval();
    loop.getTopology()
        .addListener(
            new Topology.Listener() {
              @Override
              public void onMapChanged() {
                updateInterval();
              }
            });
  }

  /**
   * Returns an interval that allows a node about 10,000 writes per second. With few peers it is 0,
   * because the delay would cost more than the writes.
   */
  static long computeAutomaticIntervalNs(int peerCount) {
    return peerCount < MIN_AUTOMATIC_PEER_COUNT
        ? 0
        : Math.min(peerCount * AUTOMATIC_INTERVAL_PER_PEER_NS, MAX_AUTOMATIC_INTERVAL_NS);
  }

  /** Returns whether the loop shares its batches. Called on that loop. */
  boolean isEnabled() {
    return intervalNs > 0;
  }

  /** Moves the messages of {@code batch} to the shared batch for its peer. */
  void addBatch(MessageBatch batch) {
    if (appendMessages(batch.nodeId, batch.finish())) {
      loop.execute(writeTask);
    }
    batch.clear();
  }

  private void updateInterval() {
    peerCount = Math.max(1, loop.getTopology().getClusterMap().getNodesCount() - 1);
    intervalNs =
        loop.getSettings()
            .get(Messenger.BATCH_INTERVAL)
            .map(Duration::toNanos)
            .orElse(computeAutomaticIntervalNs(peerCount));
  }

  /** Returns whether the caller must schedule a write. */
  private synchronized boolean appendMessages(int peerId, WireWriter messages) {
    MessageBatch shared = batchesByPeer.get(peerId);
    if (shared == null || shared.size() >= MessageBatch.TARGET_BYTES) {
      if ((pendingBatches.size() - batchesByPeer.size()) * (long) MessageBatch.TARGET_BYTES
          >= Messenger.MAX_QUEUED_BYTES) {
        return false;
      }
      shared = new MessageBatch(peerId, -1, false);
      batchesByPeer.put(peerId, shared);
    }
    if (shared.size() == 0) {
      pendingBatches.add(shared);
    }
    shared.finish().writeRaw(messages.array(), 0, messages.size());
    boolean wasScheduled = isWriteScheduled;
    isWriteScheduled = true;
    return !wasScheduled;
  }

  private void writeBatches() {
    int batchCount;
    synchronized (this) {
      batchCount = pendingBatches.size();
      isWriteScheduled = batchCount > 0;
    }
    for (int index = 0; index < batchCount; index++) {
      MessageBatch batch;
      byte[] bytes;
      synchronized (this) {
        batch = pendingBatches.remove();
        bytes = batch.takeBytes();
      }
      loop.getMessenger().writeToPeer(batch.nodeId, false, bytes, bytes.length);
    }
    if (batchCount > 0) {
      // Traffic to only some of the loop's peers waits for only that share of the interval.
      int loopPeerCount = Math.max(1, peerCount / loop.getNode().getLoops().size());
      loop.schedule(intervalNs / loopPeerCount * Math.min(batchCount, loopPeerCount), writeTask);
    }
  }
}
