package io.raftgraph.engine.stream.subscription;

import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the large batches that the subscriptions of one loop fetch from other nodes at once, so
 * that the replies fit the send buffer of a peer link. Owned by that loop.
 */
final class LargeFetchQueue {
  private static final int SLOTS_PER_NODE = 8;
  private static final long MAX_FAST_FETCH_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final SequencedSet<Subscription> waitingSubscriptions = new LinkedHashSet<>();
  private final Map<Integer, Integer> fastNodesByShard = new HashMap<>();
  private int freeSlotCount;
  private boolean prefersSnapshot;

  LargeFetchQueue(int loopCount) {
    freeSlotCount = Math.max(1, SLOTS_PER_NODE / loopCount);
  }

  /** Calls {@link Subscription#fetchLargeBatch} once a slot is free. */
  void addSubscription(Subscription subscription) {
    waitingSubscriptions.add(subscription);
    startFetches();
  }

  void removeSubscription(Subscription subscription) {
    waitingSubscriptions.remove(subscription);
  }

  /**
   * Returns a replica that answers fast, or {@link Topology#NO_NODE}. A slow one would occupy all
   * slots.
   */
  int getFastNode(int shard) {
    return fastNodesByShard.getOrDefault(shard, Topology.NO_NODE);
  }

  /** Records a fetch that first tried {@code firstNode}, and that {@code lastNode} answered. */
  void recordFetch(int shard, int firstNode, int lastNode, long durationNs) {
    if (durationNs <= MAX_FAST_FETCH_NS) {
      fastNodesByShard.put(shard, lastNode);
    } else {
      fastNodesByShard.remove(shard, firstNode);
    }
  }

  void releaseSlot() {
    freeSlotCount++;
    startFetches();
  }

  /**
   * If {@code shard} is unavailable, its waiting subscriptions fetch without a slot, so that their
   * timeouts run concurrently and delay no other shard.
   */
  void releaseSlotAfterFailure(int shard, ErrorDetail error) {
    if (error.getCode() == ErrorCode.UNAVAILABLE) {
      for (Subscription subscription : List.copyOf(waitingSubscriptions)) {
        if (subscription.getShard() == shard && waitingSubscriptions.remove(subscription)) {
          subscription.fetchBatch();
        }
      }
    }
    releaseSlot();
  }

  void sendDueHeartbeats() {
    List.copyOf(waitingSubscriptions).forEach(Subscription::sendHeartbeatIfDue);
  }

  /**
   * Alternates between rows and changes, so that many readers of one kind do not delay the other.
   * Within a kind, the least recently served goes first, because one change wakes all its readers
   * in an arbitrary order.
   */
  private void startFetches() {
    while (freeSlotCount > 0 && !waitingSubscriptions.isEmpty()) {
      freeSlotCount--;
      Subscription next =
          Collections.min(
              waitingSubscriptions,
              Comparator.comparing(
                      (Subscription waiting) -> waiting.isInSnapshot() != prefersSnapshot)
                  .thenComparingLong(Subscription::getLastLargeFetchNs));
      waitingSubscriptions.remove(next);
      prefersSnapshot = !next.isInSnapshot();
      next.fetchLargeBatch();
    }
  }
}
