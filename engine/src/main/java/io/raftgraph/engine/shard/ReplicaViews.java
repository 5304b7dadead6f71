package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.graph.store.OffHeapCache;
import io.raftgraph.raft.RaftNode;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** What the replicas of a node publish to all of its loops. Thread-safe. */
public final class ReplicaViews {
  public static final Setting<Long> LIST_CACHE_SIZE =
      Setting.ofSize(
          "query.list_cache.size",
          "256MiB",
          "Native memory per node for recently read vertices, and the newest neighbors of edge lists.");
  private final AtomicReferenceArray<@Nullable ReplicaView> views;

  /** By shard; null unless this node has a current replica. */
  private final AtomicReferenceArray<@Nullable PublishedLog> logs;

  private final OffHeapCache listCache;

  ReplicaViews(Node node) {
    this.views =
        new AtomicReferenceArray<>(node.getControlLoop().getTopology().getMetadataShard() + 1);
    this.logs = new AtomicReferenceArray<>(views.length());
    this.listCache =
        new OffHeapCache(node.getConfig().settings().get(LIST_CACHE_SIZE), node.getLoops().size());
  }

  /**
   * Returns the cache that holds the {@link StoreCache} of all views. Each loop is one of its
   * writers.
   */
  public OffHeapCache getListCache() {
    return listCache;
  }

  public @Nullable ReplicaView get(int shard) {
    return views.get(shard);
  }

  /** Returns null unless this node has a current replica of {@code shard}. */
  public @Nullable PublishedLog findLog(int shard) {
    return logs.get(shard);
  }

  /** Sets {@code report} to this node's answer to a probe for {@code shard}. */
  public void sampleReport(LogReport report, int shard) {
    PublishedLog log = logs.get(shard);
    if (log == null) {
      report.clear();
    } else {
      log.sampleReport(report);
    }
  }

  /** Publishes or withdraws the log and the view of {@code replica}. Called on its loop. */
  void updateReplica(Replica replica, PublishedLog log) {
    int shard = replica.getShard();
    RaftNode raft = replica.getRaft();
    AppliedState applied = replica.getAppliedState();
    log.setLeaderTerm(raft.isLeaderReady() ? raft.term() : -1);
    logs.set(shard, raft.isCurrent() ? log : null);
    // A repair applies entries that are not in the log.
    boolean isReadable =
        raft.isCurrent()
            && !raft.isRepairing()
            && applied.getIndex() > 0
            && !replica.isMetadataGroup();
    ReplicaView view = views.get(shard);
    if (view != null
        && !(isReadable && view.getConfiguration().equals(applied.getConfiguration()))) {
      views.set(shard, null);
      view.revoke();
    }
    if (isReadable && views.get(shard) == null && replica.runOrQuarantine(applied::startSharing)) {
      views.set(shard, new ReplicaView(applied, log, listCache));
    }
  }
}
