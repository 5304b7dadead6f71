package io.raftgraph.engine.index.source;

import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.shard.EntryListener;
import io.raftgraph.engine.shard.NodeReplicas;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.segment.LogEntry;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link RecentEntries} of a node's replicas, and the layouts that they serve. Thread-safe. */
public final class FeedSource implements EntryListener {
  private static final long FLOOR_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_LAYOUT_COUNT = 4;

  /** A layout with its fingerprint, which is expensive to compute. */
  record Declaration(IndexLayout layout, long fingerprint) {}

  private final AtomicReferenceArray<@Nullable RecentEntries> entriesByShard;
  private volatile boolean hasDeclaredIndex;

  /** Newest first. Index nodes adopt a new layout one after another. */
  private volatile List<Declaration> declarations = List.of();

  public FeedSource(Node node, NodeReplicas replicas) {
    entriesByShard =
        new AtomicReferenceArray<>(node.getControlLoop().getTopology().getShardCount());
    for (EngineLoop loop : node.getLoops()) {
      Replicas loopReplicas = replicas.get(loop);
      loopReplicas.addListener(this);
      ProbeHandler.install(loop.getMessenger(), replicas.getViews(), this);
      loop.scheduleRepeating(
          FLOOR_INTERVAL_NS, () -> loopReplicas.getAll().forEach(this::updateFloor));
    }
  }

  public void setLayout(IndexLayout layout) {
    hasDeclaredIndex = !layout.isEmpty();
    addLayout(layout);
  }

  /** Lets probes name {@code layout} by its fingerprint. */
  synchronized void addLayout(IndexLayout layout) {
    if (declarations.stream().noneMatch(known -> known.layout().equals(layout))) {
      declarations =
          Stream.concat(
                  Stream.of(new Declaration(layout, layout.getFingerprint())),
                  declarations.stream())
              .limit(MAX_LAYOUT_COUNT)
              .toList();
    }
  }

  /** Returns null unless this node serves the layout with {@code fingerprint}. */
  @Nullable Declaration findDeclaration(long fingerprint) {
    for (Declaration declaration : declarations) {
      if (declaration.fingerprint() == fingerprint) {
        return declaration;
      }
    }
    return null;
  }

  int getShardCount() {
    return entriesByShard.length();
  }

  /** Returns null unless this node has a replica of {@code shard}. */
  @Nullable RecentEntries findEntries(int shard) {
    return shard < entriesByShard.length() ? entriesByShard.get(shard) : null;
  }

  @Override
  public void onOpened(Replica replica) {
    if (!replica.isMetadataGroup()) {
      entriesByShard.set(replica.getShard(), new RecentEntries());
      onStateReplaced(replica);
    }
  }

  @Override
  public void onClosed(Replica replica) {
    if (!replica.isMetadataGroup()) {
      entriesByShard.set(replica.getShard(), null);
    }
  }

  @Override
  public void onEntryCommitted(Replica replica, Entry entry) {
    RecentEntries entries = findEntries(replica.getShard());
    if (entries != null && !hasDeclaredIndex) {
      entries.restartAfter(entry.index(), entry.term());
    } else if (entries != null) {
      entries.appendEntry(entry);
    }
  }

  @Override
  public void onEntriesCopied(Replica replica, Supplier<List<LogEntry>> entries) {
    onStateReplaced(replica);
  }

  @Override
  public void onStateReplaced(Replica replica) {
    RecentEntries entries = findEntries(replica.getShard());
    if (entries != null) {
      entries.restartAfter(replica.getAppliedIndex(), replica.getAppliedState().getTerm());
    }
  }

  private void updateFloor(Replica replica) {
    RecentEntries entries = findEntries(replica.getShard());
    if (entries != null && hasDeclaredIndex) {
      entries.setFloorIndex(RetentionFloor.read(replica.getState()).index());
    }
  }
}
