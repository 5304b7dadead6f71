package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.graph.store.OffHeapCache;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The {@link LeaderView} of each shard that a node leads. Thread-safe. */
public final class LeaderViews {
  public static final Setting<Long> LIST_CACHE_SIZE =
      Setting.ofSize(
          "query.list_cache.size",
          "256MiB",
          "Native memory per node for the newest neighbors of recently read edge lists.");
  private final AtomicReferenceArray<@Nullable LeaderView> views;

  private final OffHeapCache listCache;

  LeaderViews(Node node) {
    this.views =
        new AtomicReferenceArray<>(node.getControlLoop().getTopology().getMetadataShard() + 1);
    this.listCache =
        new OffHeapCache(node.getConfig().settings().get(LIST_CACHE_SIZE), node.getLoops().size());
  }

  /**
   * Returns the cache that holds the {@link ListHeads} of all views. Each loop is one of its
   * writers.
   */
  public OffHeapCache getListCache() {
    return listCache;
  }

  public @Nullable LeaderView get(int shard) {
    return views.get(shard);
  }

  /** Creates the view of {@code replica}, if it has none and may have one. Called on its loop. */
  void publish(Replica replica) {
    if (get(replica.getShard()) == null
        && LeaderView.canClaimLeadership(replica)
        && replica.runOrQuarantine(replica.getAppliedState()::startSharing)) {
      views.set(replica.getShard(), new LeaderView(replica, listCache));
    }
  }

  /**
   * Ends the view of {@code shard}, if any, and waits for its readers. Called on the shard's loop.
   */
  void revoke(int shard) {
    LeaderView view = views.getAndSet(shard, null);
    if (view != null) {
      view.revoke();
    }
  }
}
