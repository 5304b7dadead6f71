package io.raftgraph.engine.membership;

import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.ShardPlacement;
import io.raftgraph.raft.HistoryEpochs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A working copy of the cluster map, with the counts that placement decisions need. The last
 * placement is the metadata group's.
 */
final class MapEditor {
  private final ClusterMap original;
  private final Map<Integer, NodeInfo> nodesById = new LinkedHashMap<>();
  private final List<ShardPlacement> placements;
  private final Map<Integer, Integer> replicaCounts = new HashMap<>();
  private final Map<Integer, Integer> leaderCounts = new HashMap<>();
  private final Map<Integer, Integer> incomingMoveCounts = new HashMap<>();
  private final SortedSet<Integer> removedNodes;
  private boolean isRebalancing;
  private List<Integer> awaitedNodes;
  private int featureLevel;

  MapEditor(ClusterMap original) {
    this.original = original;
    this.isRebalancing = original.getRebalancing();
    this.awaitedNodes = original.getAwaitedNodesList();
    this.featureLevel = original.getFeatureLevel();
    this.removedNodes = new TreeSet<>(original.getRemovedNodesList());
    original.getNodesList().forEach(this::putNode);
    placements = new ArrayList<>(original.getShardsList());
    placements.add(original.getMetadataGroup());
    for (int shard = 0; shard < placements.size(); shard++) {
      updateCounts(shard, 1);
    }
  }

  /** Returns the voters of {@code placement} after its move, in order of preference. */
  static List<Integer> getTargetNodes(ShardPlacement placement) {
    return placement.getNodesList().stream()
        .map(nodeId -> nodeId == placement.getLeavingNode() ? placement.getJoiningNode() : nodeId)
        .toList();
  }

  /**
   * Raises the versions in {@code map} into the {@code epoch} of a recovery plan, like terms. The
   * map then supersedes every earlier one, including those that a lost metadata group had assigned.
   */
  static ClusterMap advanceToEpoch(ClusterMap map, int epoch) {
    long version = HistoryEpochs.getFirstTerm(epoch);
    if (map.getVersion() >= version) {
      return map;
    }
    ClusterMap.Builder builder = map.toBuilder().setVersion(version);
    builder.getShardsBuilderList().forEach(placement -> placement.setVersion(version));
    builder.getMetadataGroupBuilder().setVersion(version);
    return builder.build();
  }

  Collection<NodeInfo> getNodes() {
    return nodesById.values();
  }

  boolean hasNode(int nodeId) {
    return nodesById.containsKey(nodeId);
  }

  NodeInfo getNode(int nodeId) {
    NodeInfo node = nodesById.get(nodeId);
    if (node == null) {
      throw new RaftGraphException(ErrorCode.INVALID_ARGUMENT, "the cluster has no node " + nodeId);
    }
    return node;
  }

  void putNode(NodeInfo node) {
    nodesById.put(node.getId(), node);
    removedNodes.remove(node.getId());
  }

  void removeNode(int nodeId) {
    if (nodesById.remove(nodeId) != null) {
      removedNodes.add(nodeId);
    }
  }

  boolean isRemoved(int nodeId) {
    return removedNodes.contains(nodeId);
  }

  int getShardCount() {
    return original.getShardsCount();
  }

  List<ShardPlacement> getPlacements() {
    return placements;
  }

  void setPlacement(int shard, ShardPlacement.Builder placement) {
    if (!placement.build().equals(placements.get(shard))) {
      updateCounts(shard, -1);
      placements.set(shard, placement.setVersion(original.getVersion() + 1).build());
      updateCounts(shard, 1);
    }
  }

  /**
   * The destination becomes the leaving node, and the shard's leader restores the earlier members.
   * It keeps its replica until then, because it may already vote.
   */
  void undoMove(int shard) {
    ShardPlacement placement = placements.get(shard);
    setPlacement(shard, placement.toBuilder().setLeavingNode(placement.getJoiningNode()));
  }

  void preferLeader(int shard, int nodeId) {
    ShardPlacement placement = placements.get(shard);
    List<Integer> nodes = new ArrayList<>(placement.getNodesList());
    Collections.swap(nodes, 0, nodes.indexOf(nodeId));
    setPlacement(shard, placement.toBuilder().clearNodes().addAllNodes(nodes));
  }

  /** Returns the graph replicas of {@code nodeId} once all moves are complete. */
  int getReplicaCount(int nodeId) {
    return replicaCounts.getOrDefault(nodeId, 0);
  }

  int getLeaderCount(int nodeId) {
    return leaderCounts.getOrDefault(nodeId, 0);
  }

  int getIncomingMoveCount(int nodeId) {
    return incomingMoveCounts.getOrDefault(nodeId, 0);
  }

  /**
   * Returns the nodes that can take the replica of {@code leavingNode} without reducing the shard's
   * number of racks.
   */
  Stream<NodeInfo> findDestinations(ShardPlacement placement, int leavingNode) {
    Set<String> otherRacks =
        placement.getNodesList().stream()
            .filter(nodeId -> nodeId != leavingNode)
            .map(nodeId -> getNode(nodeId).getRack())
            .collect(Collectors.toSet());
    boolean sharesRack = otherRacks.contains(getNode(leavingNode).getRack());
    return getNodes().stream()
        .filter(
            node ->
                !node.getDraining()
                    && !node.getExcludesReplicas()
                    && !placement.getNodesList().contains(node.getId())
                    && (sharesRack || !otherRacks.contains(node.getRack())));
  }

  /** Throws CONDITION_FAILED unless every node of the map is in {@code promisedNodes}. */
  void raiseFeatureLevel(int level, List<Integer> promisedNodes) {
    List<Integer> missingNodes =
        nodesById.keySet().stream().filter(id -> !promisedNodes.contains(id)).toList();
    if (level > featureLevel && !missingNodes.isEmpty()) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED, "the nodes " + missingNodes + " were added meanwhile");
    }
    featureLevel = Math.max(featureLevel, level);
  }

  boolean isRebalancing() {
    return isRebalancing;
  }

  List<Integer> getAwaitedNodes() {
    return awaitedNodes;
  }

  void setRebalancing(boolean isRebalancing) {
    this.isRebalancing = isRebalancing;
    awaitedNodes = List.of();
  }

  /** Ends the rebalancing, or suspends it until one of {@code nodeIds} returns. */
  void finishRebalancing(List<Integer> nodeIds) {
    isRebalancing = !nodeIds.isEmpty();
    awaitedNodes = nodeIds;
  }

  /** Returns the edited map. Its version is the original's if nothing changed. */
  ClusterMap build() {
    ClusterMap edited =
        original.toBuilder()
            .clearNodes()
            .addAllNodes(getNodes())
            .clearShards()
            .addAllShards(placements.subList(0, getShardCount()))
            .setMetadataGroup(placements.getLast())
            .setFeatureLevel(featureLevel)
            .setRebalancing(isRebalancing)
            .clearAwaitedNodes()
            .addAllAwaitedNodes(awaitedNodes)
            .clearRemovedNodes()
            .addAllRemovedNodes(removedNodes)
            .build();
    return edited.equals(original)
        ? original
        : edited.toBuilder().setVersion(original.getVersion() + 1).build();
  }

  private void updateCounts(int shard, int change) {
    ShardPlacement placement = placements.get(shard);
    incomingMoveCounts.merge(placement.getJoiningNode(), change, Integer::sum);
    if (shard < getShardCount()) {
      List<Integer> nodes = getTargetNodes(placement);
      nodes.forEach(nodeId -> replicaCounts.merge(nodeId, change, Integer::sum));
      leaderCounts.merge(nodes.getFirst(), change, Integer::sum);
    }
  }
}
