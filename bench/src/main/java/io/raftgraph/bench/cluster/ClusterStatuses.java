package io.raftgraph.bench.cluster;

import io.raftgraph.protocol.ReplicaStatuses;
import io.raftgraph.protocol.v1.NodeStatus;
import io.raftgraph.protocol.v1.ReplicaStatus;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.TraversalIndexStatus;
import java.util.List;

/** Reads what the benchmarks need from a cluster's status. */
public final class ClusterStatuses {
  /**
   * The replicas of a loaded cluster report at slightly different times, so they never look equal.
   */
  private static final long MAX_CURRENT_LAG_ENTRIES = 200;

  private ClusterStatuses() {}

  /** Returns whether every shard has a leader and all its replicas follow the live log. */
  public static boolean isFullyReplicated(StatusResponse status) {
    return status.getShardsList().stream()
        .allMatch(
            shard ->
                shard.getLeader() != 0
                    && shard.getReplicasList().stream().allMatch(ClusterStatuses::isCurrent));
  }

  /** Returns the number of shards whose leader is one of {@code nodeIds}. */
  public static long countLeaderships(StatusResponse status, List<Integer> nodeIds) {
    return status.getShardsList().stream()
        .filter(shard -> nodeIds.contains(shard.getLeader()))
        .count();
  }

  /**
   * Returns the fewest shards that {@code nodeIds} lead if the leaderships are spread evenly over
   * the nodes that hold replicas.
   */
  public static long computeEvenLeadershipCount(StatusResponse status, List<Integer> nodeIds) {
    List<Integer> replicaNodeIds =
        status.getShardsList().stream()
            .flatMap(shard -> shard.getReplicasList().stream())
            .map(ReplicaStatus::getNode)
            .distinct()
            .toList();
    return replicaNodeIds.stream().filter(nodeIds::contains).count()
        * (status.getShardsCount() / replicaNodeIds.size());
  }

  /** Returns the reachable index nodes. */
  public static List<NodeStatus> listIndexNodes(StatusResponse status) {
    return status.getNodesList().stream().filter(NodeStatus::hasTraversalIndex).toList();
  }

  /** Returns whether a reachable node is still building its traversal index. */
  public static boolean isBuildingIndex(StatusResponse status) {
    return listIndexNodes(status).stream()
        .anyMatch(
            node -> node.getTraversalIndex().getState() == TraversalIndexStatus.State.BUILDING);
  }

  /** Returns the highest applied sequence of each shard. */
  public static long[] getLastSequences(StatusResponse status) {
    return status.getShardsList().stream()
        .mapToLong(
            shard ->
                shard.getReplicasList().stream()
                    .mapToLong(ReplicaStatus::getSequence)
                    .max()
                    .orElse(0))
        .toArray();
  }

  private static boolean isCurrent(ReplicaStatus replica) {
    return ReplicaStatuses.isActiveVoter(replica)
        && replica.getLagEntries() <= MAX_CURRENT_LAG_ENTRIES;
  }
}
