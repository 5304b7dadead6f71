package io.raftgraph.engine.shard;

import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.OffHeapCache;
import io.raftgraph.graph.traversal.StoreCache;
import io.raftgraph.raft.Configuration;

/**
 * What any loop of a node may read of a current replica, in any role, while one configuration is
 * its last applied one.
 */
public final class ReplicaView {
  private final AppliedState applied;
  private final PublishedLog log;
  private final GraphStore graph;
  private final Configuration configuration;
  private final StoreCache cache;
  private volatile boolean isRevoked;

  ReplicaView(AppliedState applied, PublishedLog log, OffHeapCache listCache) {
    this.applied = applied;
    this.log = log;
    this.graph = applied.getState().getGraph();
    this.configuration = applied.getConfiguration();
    this.cache = new StoreCache(graph, listCache);
  }

  /** Starts a read, unless the view is revoked or its owner is applying a large entry. */
  public boolean tryBeginRead() {
    if (!applied.tryBeginRead()) {
      return false;
    }
    if (isRevoked) {
      applied.endRead();
      return false;
    }
    return true;
  }

  public void endRead() {
    applied.endRead();
  }

  /** Returns the graph. Other loops may use it only during a read. */
  public GraphStore getGraph() {
    return graph;
  }

  /**
   * Returns the cached heads and rows. An entry is current if the view is not revoked after its
   * use.
   */
  public StoreCache getCache() {
    return cache;
  }

  public boolean isRevoked() {
    return isRevoked;
  }

  /** Returns the index that the graph and the cache reflect. */
  public long getAppliedIndex() {
    return applied.getSharedIndex();
  }

  public PublishedLog getLog() {
    return log;
  }

  public Configuration getConfiguration() {
    return configuration;
  }

  void revoke() {
    isRevoked = true;
    applied.stopSharing();
    cache.close();
    log.notifyListeners();
  }
}
