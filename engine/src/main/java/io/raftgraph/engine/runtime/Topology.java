package io.raftgraph.engine.runtime;

import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.ShardPlacement;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One loop's view of the cluster: the map, the last known leaders, and which peers are connected.
 * Only hints for routing.
 */
public final class Topology {
  /** The node id that means "none". */
  public static final int NO_NODE = 0;

  /** Receives changes of the topology on the loop's thread. */
  public interface Listener {
    default void onMapChanged() {}

    /** Called when a leader of a newer term becomes known. */
    default void onLeaderChanged(int shard) {}

    default void onPeerConnected(int nodeId) {}

    /** Called when the connection to {@code nodeId} closed; messages in transit may be lost. */
    default void onPeerDisconnected(int nodeId) {}
  }

  private final List<Listener> listeners = new ArrayList<>();
  private final BitSet disconnectedNodes = new BitSet();
  private final int[] leaders;
  private final long[] leaderTerms;
  private final int[] preferredLeaders;
  private volatile ClusterMap clusterMap;
  private long planId;
  private long termSum;

  Topology(ClusterMap clusterMap) {
    this.clusterMap = clusterMap;
    this.planId = RecoveryPlans.getPlanId(clusterMap);
    this.leaders = new int[clusterMap.getShardsCount() + 1];
    this.leaderTerms = new long[leaders.length];
    this.preferredLeaders = new int[leaders.length];
    updatePreferredLeaders();
  }

  private void updatePreferredLeaders() {
    Arrays.setAll(preferredLeaders, shard -> getPlacement(shard).getNodes(0));
  }

  /**
   * Orders two nodes by the map's preference for leading {@code shard}. A node without a voting
   * replica is last.
   */
  public int comparePreference(int shard, int nodeId, int otherNodeId) {
    List<Integer> nodes = getPlacement(shard).getNodesList();
    return Integer.compareUnsigned(nodes.indexOf(nodeId), nodes.indexOf(otherNodeId));
  }

  public int getPreferredLeader(int shard) {
    return preferredLeaders[shard];
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  /** Returns the nodes whose peer address has the same host name as that of {@code nodeId}. */
  public Set<Integer> listNodesOnHostOf(int nodeId) {
    return clusterMap.getNodesList().stream()
        .collect(
            Collectors.groupingBy(
                node -> node.getPeerAddress().replaceFirst(":\\d+$", ""),
                Collectors.mapping(NodeInfo::getId, Collectors.toSet())))
        .values()
        .stream()
        .filter(nodeIds -> nodeIds.contains(nodeId))
        .findAny()
        .orElse(Set.of(nodeId));
  }

  /** Returns the other nodes that share a shard or the metadata group with {@code nodeId}. */
  public BitSet listShardPeers(int nodeId) {
    BitSet peerIds = new BitSet();
    for (int shard = 0; shard <= getMetadataShard(); shard++) {
      List<Integer> nodeIds = getReplicaNodes(shard);
      if (nodeIds.contains(nodeId)) {
        nodeIds.forEach(peerIds::set);
      }
    }
    peerIds.clear(nodeId);
    return peerIds;
  }

  public ClusterMap getClusterMap() {
    return clusterMap;
  }

  /** Returns the feature level, which limits the messages that this loop may send. Thread-safe. */
  public int getFeatureLevel() {
    return FeatureRange.getLevel(clusterMap);
  }

  /** Returns the id of the recovery plan that this loop runs, or 0. */
  public long getPlanId() {
    return planId;
  }

  /** Returns the id that bookmarks name. A restore or a recovery plan changes it. */
  public long getBookmarkHistoryId() {
    return clusterMap.getHistoryId() + planId;
  }

  /** Returns whether an operator is draining, removing or replacing {@code nodeId}. */
  public boolean isDraining(int nodeId) {
    return getClusterMap().getNodesList().stream()
        .anyMatch(node -> node.getId() == nodeId && node.getDraining());
  }

  /** Returns the number of graph shards, which never changes. */
  public int getShardCount() {
    return leaders.length - 1;
  }

  /** Returns {@code shard}, or throws {@code INVALID_ARGUMENT} if it is not a graph shard. */
  public int checkShard(int shard) {
    if (shard < 0 || shard >= getShardCount()) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "shard "
              + Integer.toUnsignedString(shard)
              + " does not exist; shards are 0 to "
              + (getShardCount() - 1));
    }
    return shard;
  }

  /** Returns the shard number of the metadata group, which follows the graph shards. */
  public int getMetadataShard() {
    return getShardCount();
  }

  public ShardPlacement getPlacement(int shard) {
    return shard == getMetadataShard()
        ? clusterMap.getMetadataGroup()
        : clusterMap.getShards(shard);
  }

  /** Returns the nodes that hold a replica of {@code shard}, including one that is joining. */
  public List<Integer> getReplicaNodes(int shard) {
    ShardPlacement placement = getPlacement(shard);
    if (placement.getJoiningNode() == NO_NODE) {
      return placement.getNodesList();
    }
    List<Integer> nodes = new ArrayList<>(placement.getNodesList());
    nodes.add(placement.getJoiningNode());
    return nodes;
  }

  /**
   * Returns the last known leader of {@code shard}, or {@link #NO_NODE} if there is none or it is
   * disconnected.
   */
  public int getLeader(int shard) {
    return isConnected(leaders[shard]) ? leaders[shard] : NO_NODE;
  }

  /** Returns a number that rises when the map or a leader changes, and converges across nodes. */
  public long getRoutingVersion() {
    return clusterMap.getVersion() + termSum;
  }

  /** Returns false from a disconnect notice for {@code nodeId} until the next connect notice. */
  public boolean isConnected(int nodeId) {
    return !disconnectedNodes.get(nodeId);
  }

  /** Returns the term of the last known leader of {@code shard}, or 0. */
  public long getLeaderTerm(int shard) {
    return leaderTerms[shard];
  }

  public void updateMap(ClusterMap newMap) {
    if (newMap.getVersion() > clusterMap.getVersion()
        || newMap.getRecoveryPlansCount() > clusterMap.getRecoveryPlansCount()) {
      clusterMap = newMap;
      planId = RecoveryPlans.getPlanId(newMap);
      updatePreferredLeaders();
      listeners.forEach(Listener::onMapChanged);
    }
  }

  public void updateLeader(int shard, int leader, long term) {
    if (leader != NO_NODE && term > leaderTerms[shard]) {
      termSum += term - leaderTerms[shard];
      leaderTerms[shard] = term;
      leaders[shard] = leader;
      listeners.forEach(listener -> listener.onLeaderChanged(shard));
    }
  }

  /** Writes the last known leader of {@code shard}, for {@link #readLeader} on another node. */
  public void writeLeader(int shard, WireWriter output) {
    output.writeVarint(leaders[shard]).writeVarint(leaderTerms[shard]);
  }

  public void readLeader(int shard, WireReader input) {
    updateLeader(shard, input.readVarint32(), input.readVarint());
  }

  public void markConnected(int nodeId) {
    disconnectedNodes.clear(nodeId);
    listeners.forEach(listener -> listener.onPeerConnected(nodeId));
  }

  public void markDisconnected(int nodeId) {
    disconnectedNodes.set(nodeId);
    listeners.forEach(listener -> listener.onPeerDisconnected(nodeId));
  }
}
