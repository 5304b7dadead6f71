package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.Topology;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The {@link LeaderView} of each shard that a node leads. Thread-safe. */
public final class LeaderViews {
  private final AtomicReferenceArray<@Nullable LeaderView> views;

  LeaderViews(Topology topology) {
    this.views = new AtomicReferenceArray<>(topology.getMetadataShard() + 1);
  }

  public @Nullable LeaderView get(int shard) {
    return views.get(shard);
  }

  /** Creates the view of {@code replica}, if it has none and may have one. Called on its loop. */
  void publish(Replica replica) {
    if (get(replica.getShard()) == null
        && LeaderView.canClaimLeadership(replica)
        && replica.runOrQuarantine(replica.getState().getGraph()::applyQueue)) {
      views.set(replica.getShard(), new LeaderView(replica));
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
