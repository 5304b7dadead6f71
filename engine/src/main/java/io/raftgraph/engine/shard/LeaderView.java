package io.raftgraph.engine.shard;

import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.OffHeapCache;
import io.raftgraph.graph.traversal.ListHeads;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.RaftNode;

/**
 * What any loop of a node may read of a replica that leads, within one term and one configuration.
 *
 * <p>The owner applies a committed entry before it sends any message that reveals the commit. So
 * the view has every write that anybody can have seen.
 */
public final class LeaderView {
  private final AppliedState applied;
  private final GraphStore graph;
  private final byte[] claim;

  private final ListHeads listHeads;

  private volatile boolean isRevoked;

  LeaderView(Replica replica, OffHeapCache listCache) {
    this.applied = replica.getAppliedState();
    this.graph = replica.getState().getGraph();
    this.claim = encodeClaim(replica);
    this.listHeads = new ListHeads(graph, listCache);
  }

  /**
   * Returns whether {@code replica} may have a view. A new leader, and one whose voters are
   * changing, confirm reads by ReadIndex instead.
   */
  static boolean canClaimLeadership(Replica replica) {
    RaftNode raft = replica.getRaft();
    return raft.isLeaderReady()
        && !replica.isMetadataGroup()
        && !replica.isClosed()
        && raft.isCurrent()
        && replica.getAppliedIndex() >= raft.configuration().index();
  }

  /** Starts a read, unless the view is revoked or its owner is applying a large entry. */
  public boolean tryBeginRead() {
    if (!graph.tryBeginSharedRead()) {
      return false;
    }
    if (isRevoked) {
      graph.endSharedRead();
      return false;
    }
    return true;
  }

  public void endRead() {
    graph.endSharedRead();
  }

  /** Returns the graph. Other loops may use it only during a read. */
  public GraphStore getGraph() {
    return graph;
  }

  /** Returns the cached list heads, which any loop may use without a read. */
  public ListHeads getListHeads() {
    return listHeads;
  }

  /** Returns the index that the graph and the cached list heads reflect. */
  public long getAppliedIndex() {
    return applied.getSharedIndex();
  }

  /**
   * Returns varints: the shard, the term, the required number of confirmations, and the other
   * voters.
   */
  public byte[] getClaim() {
    return claim;
  }

  void revoke() {
    isRevoked = true;
    applied.stopSharing();
    listHeads.close();
  }

  private static byte[] encodeClaim(Replica replica) {
    Configuration configuration = replica.getRaft().configuration();
    int leader = replica.getLoop().getNodeId();
    WireWriter output =
        new WireWriter().writeVarint(replica.getShard()).writeVarint(replica.getTerm());
    output.writeVarint(configuration.quorumSize() - (configuration.isVoter(leader) ? 1L : 0L));
    configuration.voters().stream().filter(voter -> voter != leader).forEach(output::writeVarint);
    return output.toByteArray();
  }
}
