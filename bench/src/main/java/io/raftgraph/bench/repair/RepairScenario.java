package io.raftgraph.bench.repair;

import io.raftgraph.protocol.v1.ReplicaStatus;
import io.raftgraph.protocol.v1.StatusResponse;
import java.util.Comparator;
import java.util.List;

/** The part of one rack that fails. */
public enum RepairScenario {
  /** The node with the fewest replicas, which is one in the default cluster. */
  REPLICA,
  /** The node with the most replicas. */
  NODE,
  RACK;

  List<Integer> selectNodes(List<Integer> rackNodeIds, StatusResponse status) {
    List<Integer> nodeIds =
        rackNodeIds.stream()
            .filter(nodeId -> !listReplicas(status, List.of(nodeId)).isEmpty())
            .sorted(Comparator.comparingInt(nodeId -> listReplicas(status, List.of(nodeId)).size()))
            .toList();
    return switch (this) {
      case REPLICA -> List.of(nodeIds.getFirst());
      case NODE -> List.of(nodeIds.getLast());
      case RACK -> rackNodeIds;
    };
  }

  static List<ReplicaStatus> listReplicas(StatusResponse status, List<Integer> nodeIds) {
    return status.getShardsList().stream()
        .flatMap(shard -> shard.getReplicasList().stream())
        .filter(replica -> nodeIds.contains(replica.getNode()))
        .toList();
  }
}
