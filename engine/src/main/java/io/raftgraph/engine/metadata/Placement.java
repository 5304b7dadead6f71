package io.raftgraph.engine.metadata;

import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.ShardPlacement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Computes the placement of a new cluster. */
public final class Placement {
  public static final int MAX_SHARD_COUNT = 4096;
  public static final int MAX_NODE_ID = 65_535;

  private final List<NodeInfo> nodes;
  private final int replicaCount;
  private final Map<NodeInfo, Integer> replicaCounts = new HashMap<>();

  /** For each (leader, follower), the number of shards that have both. */
  private final Map<List<NodeInfo>, Integer> pairCounts = new HashMap<>();

  /** For each (rack, node), the number of shards that the node leads when the rack fails. */
  private final Map<Map.Entry<String, NodeInfo>, Integer> successorCounts = new HashMap<>();

  private Placement(List<NodeInfo> nodes, int replicaCount) {
    this.nodes = nodes;
    this.replicaCount = replicaCount;
  }

  /**
   * Returns a map in which each shard spans as many racks as possible, and replicas, leaders and
   * the successors of a failed rack's leaders are spread evenly.
   *
   * @throws RaftGraphException with INVALID_ARGUMENT if the arguments allow no cluster
   */
  public static ClusterMap createMap(
      List<NodeInfo> nodes, int shardCount, int replicaCount, RandomGenerator random) {
    checkRange("the shard count", shardCount, MAX_SHARD_COUNT);
    List<NodeInfo> holders = nodes.stream().filter(node -> !node.getExcludesReplicas()).toList();
    checkRange("the replica count", replicaCount, holders.size());
    checkNodeIds(nodes);
    Placement placement = new Placement(holders, replicaCount);
    for (int shard = 0; shard < shardCount; shard++) {
      placement.replicaCounts.merge(holders.get(shard % holders.size()), 1, Integer::sum);
    }
    ClusterMap.Builder map =
        ClusterMap.newBuilder()
            .setClusterId(random.nextLong())
            .setHistoryId(random.nextLong())
            .setVersion(1)
            .setReplicaCount(replicaCount)
            .addAllNodes(nodes);
    for (int shard = 0; shard < shardCount; shard++) {
      map.addShards(placement.placeShard(shard));
    }
    return map.setMetadataGroup(placement.placeShard(shardCount)).build();
  }

  /** Throws INVALID_ARGUMENT unless the ids of {@code nodes} are distinct and in range. */
  public static void checkNodeIds(List<NodeInfo> nodes) {
    Set<Integer> ids = new HashSet<>();
    for (NodeInfo node : nodes) {
      checkRange("a node id", node.getId(), MAX_NODE_ID);
      if (!ids.add(node.getId())) {
        throw new RaftGraphException(
            ErrorCode.INVALID_ARGUMENT, "two nodes have the id " + node.getId());
      }
    }
  }

  /**
   * Returns whether {@code nodeId} holds or is receiving a replica of a shard or of the metadata
   * group.
   */
  public static boolean holdsReplica(ClusterMap map, int nodeId) {
    return Stream.concat(map.getShardsList().stream(), Stream.of(map.getMetadataGroup()))
        .anyMatch(
            placement ->
                placement.getNodesList().contains(nodeId) || placement.getJoiningNode() == nodeId);
  }

  private static void checkRange(String name, int value, int maxValue) {
    if (value < 1 || value > maxValue) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT, name + " is " + value + "; it must be from 1 to " + maxValue);
    }
  }

  private ShardPlacement placeShard(int shard) {
    NodeInfo leader = nodes.get(shard % nodes.size());
    List<NodeInfo> members = new ArrayList<>(List.of(leader));
    while (members.size() < replicaCount) {
      NodeInfo follower =
          nodes.stream()
              .filter(node -> !members.contains(node))
              .min(
                  Comparator.<NodeInfo>comparingLong(
                          node ->
                              members.stream()
                                  .filter(member -> member.getRack().equals(node.getRack()))
                                  .count())
                      .thenComparingInt(node -> replicaCounts.getOrDefault(node, 0))
                      .thenComparingInt(node -> pairCounts.getOrDefault(List.of(leader, node), 0)))
              .orElseThrow();
      replicaCounts.merge(follower, 1, Integer::sum);
      pairCounts.merge(List.of(leader, follower), 1, Integer::sum);
      members.add(follower);
    }
    if (replicaCount > 1) {
      members
          .subList(1, replicaCount)
          .sort(
              Comparator.comparingInt(
                  node -> successorCounts.getOrDefault(Map.entry(leader.getRack(), node), 0)));
      successorCounts.merge(Map.entry(leader.getRack(), members.get(1)), 1, Integer::sum);
    }
    return ShardPlacement.newBuilder()
        .addAllNodes(members.stream().map(NodeInfo::getId).toList())
        .build();
  }
}
