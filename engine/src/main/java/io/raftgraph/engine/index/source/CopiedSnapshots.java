package io.raftgraph.engine.index.source;

import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.graph.store.Snapshot;
import io.raftgraph.storage.SnapshotId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the snapshot that each index node is copying mapped, so that the copy outlasts the shard's
 * checkpoints. A superseded file is freed after the last page, one lease after the latest, or once
 * retention has passed it, because it may then hold erased values. Owned by one loop.
 */
final class CopiedSnapshots implements ReplicaListener {
  private static final long LEASE_NS = TimeUnit.SECONDS.toNanos(30);
  private static final long EXPIRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** Holds one reference to {@code snapshot}. */
  record Copy(int nodeId, SnapshotId id, Snapshot snapshot, long expiryTimeNs) {}

  private record Key(int shard, int nodeId) {}

  private final EngineLoop loop;
  private final Map<Key, Copy> copies = new LinkedHashMap<>();

  CopiedSnapshots(EngineLoop loop, Replicas replicas) {
    this.loop = loop;
    replicas.addListener(this);
    loop.scheduleRepeating(
        EXPIRY_INTERVAL_NS,
        () -> removeCopies((key, copy) -> isExpired(copy, replicas.get(key.shard()))));
  }

  /** A copy of the latest snapshot continues even after its expiry. */
  private boolean isExpired(Copy copy, @Nullable Replica replica) {
    return replica == null
        || loop.getNowNs() > copy.expiryTimeNs()
        || RetentionFloor.read(replica.getState()).index() > copy.id().index() + 1;
  }

  /** Starts a copy of the latest snapshot of {@code replica}, in place of an earlier one. */
  Copy startCopy(Replica replica, int nodeId) {
    return putCopy(
        new Key(replica.getShard(), nodeId),
        replica.getAppliedState().getSnapshotId(),
        replica.getState().getGraph().getSnapshot());
  }

  /** Returns null unless {@code replica} still has the snapshot at {@code index}. */
  @Nullable Copy continueCopy(Replica replica, int nodeId, long index) {
    Key key = new Key(replica.getShard(), nodeId);
    Copy copy = copies.get(key);
    if (copy != null && copy.id().index() == index) {
      return putCopy(key, copy.id(), copy.snapshot());
    }
    return replica.getAppliedState().getSnapshotId().index() == index
        ? startCopy(replica, nodeId)
        : null;
  }

  /** Ignores a {@code copy} that a later request has replaced. */
  void endCopy(Copy copy) {
    removeCopies((_, other) -> other.equals(copy));
  }

  @Override
  public void onStateReplaced(Replica replica) {
    freeMemory(replica);
  }

  @Override
  public void onClosed(Replica replica) {
    freeMemory(replica);
  }

  @Override
  public void freeMemory(Replica replica) {
    removeCopies((key, _) -> key.shard() == replica.getShard());
  }

  private Copy putCopy(Key key, SnapshotId id, Snapshot snapshot) {
    Copy copy = new Copy(key.nodeId(), id, snapshot.retain(), loop.getNowNs() + LEASE_NS);
    Copy replaced = copies.put(key, copy);
    if (replaced != null) {
      releaseCopy(replaced);
    }
    return copy;
  }

  private void removeCopies(BiPredicate<Key, Copy> filter) {
    copies
        .entrySet()
        .removeIf(
            entry -> {
              boolean isRemoved = filter.test(entry.getKey(), entry.getValue());
              if (isRemoved) {
                releaseCopy(entry.getValue());
              }
              return isRemoved;
            });
  }

  /** The last reference unmaps the file, which can block. */
  private void releaseCopy(Copy copy) {
    loop.getNode().getPlatform().freeInBackground(copy.snapshot()::release);
  }
}
