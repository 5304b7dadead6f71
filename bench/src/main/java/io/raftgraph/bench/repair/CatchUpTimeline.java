package io.raftgraph.bench.repair;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bench.cluster.ClusterStatuses;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ReplicaStatus;
import io.raftgraph.protocol.v1.StatusResponse;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The times at which the status first showed each stage of a catch-up. */
final class CatchUpTimeline {
  /** In the order in which they are reached. */
  enum Stage {
    FIRST_OPEN,
    ALL_OPEN,
    CURRENT,
    FULL_SERVICE
  }

  private final List<Integer> nodeIds;
  private final long normalLeadershipCount;
  private final Map<Stage, Duration> times = new EnumMap<>(Stage.class);
  private StatusResponse status = StatusResponse.getDefaultInstance();

  CatchUpTimeline(List<Integer> nodeIds, ClusterMap map) {
    this.nodeIds = nodeIds;
    // Just before the failure, a node may have led more or fewer shards than prefer it.
    this.normalLeadershipCount =
        map.getShardsList().stream().filter(shard -> nodeIds.contains(shard.getNodes(0))).count();
  }

  /**
   * Records a status that was received at {@code time}, and returns whether all stages are reached.
   */
  boolean addStatus(StatusResponse newStatus, Duration time) {
    status = newStatus;
    for (Stage stage : Stage.values()) {
      if (!times.containsKey(stage) && !isReached(stage)) {
        return false;
      }
      times.putIfAbsent(stage, time);
    }
    return true;
  }

  long getTimeMs(Stage stage) {
    return requireNonNull(times.get(stage)).toMillis();
  }

  /** Returns the sum of a counter over the restarted nodes, in the latest status. */
  double sumCounter(String name) {
    return status.getNodesList().stream()
        .filter(node -> nodeIds.contains(node.getId()))
        .mapToDouble(node -> node.getCountersOrDefault(name, 0))
        .sum();
  }

  private boolean isReached(Stage stage) {
    Stream<ReplicaStatus> replicas = RepairScenario.listReplicas(status, nodeIds).stream();
    return switch (stage) {
      case FIRST_OPEN -> replicas.anyMatch(replica -> replica.getAppliedIndex() > 0);
      case ALL_OPEN -> replicas.allMatch(replica -> replica.getAppliedIndex() > 0);
      case CURRENT -> ClusterStatuses.isFullyReplicated(status);
      case FULL_SERVICE ->
          ClusterStatuses.countLeaderships(status, nodeIds) >= normalLeadershipCount
              && !ClusterStatuses.isBuildingIndex(status);
    };
  }
}
