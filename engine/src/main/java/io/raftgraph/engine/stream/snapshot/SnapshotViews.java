package io.raftgraph.engine.stream.snapshot;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.shard.AppliedState;
import io.raftgraph.engine.shard.Checkpoint;
import io.raftgraph.engine.shard.EntryListener;
import io.raftgraph.engine.shard.PinnedCheckpoints;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.store.Snapshot;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.segment.LogEntry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link SnapshotView} on each replica of a loop while a pin names its index. A view is the
 * mapped checkpoint file, and until that is written, the frozen graph that the checkpoint writes.
 */
public final class SnapshotViews implements EntryListener {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotViews.class);
  private static final long UPDATE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final SnapshotReads reads;
  private final Set<Replica> mappingReplicas = new HashSet<>();
  private final Map<Integer, Map<Long, SnapshotView>> viewsByShard = new HashMap<>();
  private final BitSet shardsWithChangedPins = new BitSet();

  private SnapshotViews(SnapshotReads reads) {
    this.reads = reads;
  }

  public static SnapshotViews install(EngineLoop loop, Replicas replicas) {
    SnapshotViews views = new SnapshotViews(new SnapshotReads(loop, replicas));
    replicas.addListener(views);
    loop.scheduleRepeating(
        UPDATE_INTERVAL_NS,
        () -> {
          views.reads.removeOldReads();
          replicas.getAll().forEach(views::updateViews);
        });
    return views;
  }

  public SnapshotReads getReads() {
    return reads;
  }

  /** Drops {@code view}, whose read found damage. Its file is then verified, and copied again. */
  public void discardView(Replica replica, SnapshotView view) {
    if (!replica.isClosed() && view.isFile() && getViews(replica).values().remove(view)) {
      view.release();
    }
  }

  /** Returns the views of {@code replica} by index, oldest first. */
  public Map<Long, SnapshotView> getViews(Replica replica) {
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
            (_, key, value) -> {
              // Another pin of an existing view needs no update, which would list all pins.
              if (key.startsWith(SystemKeys.SNAPSHOT_PIN_PREFIX)
                  && (value == null
                      || !getViews(replica).containsKey(SnapshotPin.decode(value).index()))) {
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
    Set<Long> pinnedIndexes = PinnedCheckpoints.listIndexes(replica.getState());
    Map<Long, SnapshotView> views = getViews(replica);
    for (long index : List.copyOf(views.keySet())) {
      if (!pinnedIndexes.contains(index)) {
        requireNonNull(views.remove(index)).release();
      }
    }
    AppliedState applied = replica.getAppliedState();
    SnapshotId latest = applied.getSnapshotId();
    List<Long> unmappedIndexes = new ArrayList<>();
    for (long index : pinnedIndexes) {
      SnapshotView view = views.get(index);
      if (view != null && view.isFile()) {
        continue;
      }
      Checkpoint pending = applied.findPendingCheckpoint(index);
      if (index == latest.index()) {
        Snapshot snapshot = replica.getState().getGraph().getSnapshot().retain();
        putView(replica, SnapshotView.wrapFile(replica, latest, snapshot));
      } else if (index < latest.index()) {
        unmappedIndexes.add(index);
      } else if (view == null && pending != null) {
        putView(replica, SnapshotView.retainCheckpoint(replica, pending));
      }
    }
    if (!unmappedIndexes.isEmpty() && mappingReplicas.add(replica)) {
      mapFiles(replica, unmappedIndexes);
    }
  }

  private void putView(Replica replica, SnapshotView view) {
    SnapshotView replaced = getViews(replica).put(view.getPosition().index(), view);
    if (replaced != null) {
      replaced.release();
    }
  }

  /** Maps the superseded files at {@code indexes} in turn. A missing one is still being copied. */
  private void mapFiles(Replica replica, List<Long> indexes) {
    if (indexes.isEmpty() || replica.isClosed()) {
      mappingReplicas.remove(replica);
      return;
    }
    long index = indexes.removeFirst();
    Platform platform = replica.getLoop().getNode().getPlatform();
    replica
        .getFileTasks()
        .run(
            () -> mapFile(platform, replica.getShardLog(), index),
            mapped -> {
              mapped.ifPresent(
                  file -> {
                    if (replica.isClosed()) {
                      file.snapshot().release();
                    } else {
                      putView(replica, SnapshotView.wrapFile(replica, file.id(), file.snapshot()));
                    }
                  });
              mapFiles(replica, indexes);
            },
            _ -> mapFiles(replica, indexes));
  }

  private record MappedFile(SnapshotId id, Snapshot snapshot) {}

  /** Deletes the file if it is damaged. Blocks. */
  private static Optional<MappedFile> mapFile(Platform platform, ShardLog log, long index) {
    SnapshotId id = log.getSnapshots().findByIndex(index);
    if (id == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(new MappedFile(id, AppliedState.mapSnapshot(platform, log, id)));
    } catch (CorruptFileException e) {
      LOG.warn("Found a {}; it will be copied from a peer", e.getMessage());
      log.getSnapshots().delete(id);
      return Optional.empty();
    }
  }
}
