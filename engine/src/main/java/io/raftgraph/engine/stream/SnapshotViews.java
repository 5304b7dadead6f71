package io.raftgraph.engine.stream;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.shard.Checkpoint;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.segment.LogEntry;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Keeps a {@link SnapshotView} on each replica of a loop while a pin names its index. All replicas
 * freeze and checkpoint at that index, so a bootstrap resumes on any of them, and after a restart.
 */
final class SnapshotViews implements ReplicaListener {
  private final Map<Integer, Map<Long, SnapshotView>> viewsByShard = new HashMap<>();
  private final BitSet shardsWithChangedPins = new BitSet();

  /** Returns the views of {@code replica} by index, oldest first. */
  Map<Long, SnapshotView> getViews(Replica replica) {
    return viewsByShard.computeIfAbsent(replica.getShard(), _ -> new TreeMap<>());
  }

  @Override
  public void onOpened(Replica replica) {
    onStateReplaced(replica);
  }

  @Override
  public void onStateReplaced(Replica replica) {
    replica
        .getState()
        .addSystemValueListener(
            (_, key, _) -> {
              if (key.startsWith(SnapshotPin.KEY_PREFIX)) {
                shardsWithChangedPins.set(replica.getShard());
              }
            });
    updateViews(replica);
  }

  @Override
  public void onEntryApplied(Replica replica, Entry entry) {
    updateViewsIfPinsChanged(replica);
  }

  @Override
  public void onEntriesCopied(Replica replica, Supplier<List<LogEntry>> entries) {
    updateViewsIfPinsChanged(replica);
  }

  private void updateViewsIfPinsChanged(Replica replica) {
    if (shardsWithChangedPins.get(replica.getShard())) {
      shardsWithChangedPins.clear(replica.getShard());
      updateViews(replica);
    }
  }

  @Override
  public void onClosed(Replica replica) {
    freeMemory(replica);
  }

  @Override
  public void freeMemory(Replica replica) {
    getViews(replica).values().forEach(SnapshotView::release);
    viewsByShard.remove(replica.getShard());
  }

  private void updateViews(Replica replica) {
    Set<Long> pinnedIndexes = new TreeSet<>();
    replica
        .getState()
        .listSystemValues(SnapshotPin.KEY_PREFIX)
        .values()
        .forEach(value -> pinnedIndexes.add(SnapshotPin.decode(value).index()));
    Map<Long, SnapshotView> views = getViews(replica);
    for (long index : List.copyOf(views.keySet())) {
      if (!pinnedIndexes.contains(index)) {
        requireNonNull(views.remove(index)).release();
      }
    }
    Checkpoint pending = replica.getAppliedState().getPendingCheckpoint();
    for (long index : pinnedIndexes) {
      if (index == replica.getAppliedState().getSnapshotId().index()) {
        views.computeIfAbsent(index, _ -> SnapshotView.retainSnapshot(replica));
      } else if (index == replica.getAppliedIndex()) {
        views.computeIfAbsent(index, _ -> SnapshotView.freezeGraph(replica));
      } else if (pending != null && index == pending.id().index()) {
        // The replay of a restart has passed the pin before this listener saw the replica.
        views.computeIfAbsent(index, _ -> SnapshotView.retainCheckpoint(replica, pending));
      }
    }
  }
}
