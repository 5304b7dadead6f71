package io.raftgraph.engine.recovery;

import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.LostGroup;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.HistoryEpochs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Derives a recovery plan from the reports of the nodes that have answered a survey. */
final class Planner {
  /** Orders the logs of a group as a Raft election does. */
  static final Comparator<LostGroup> LOG_ORDER =
      Comparator.comparingLong(LostGroup::getLastTerm).thenComparingLong(LostGroup::getLastIndex);

  private final ClusterMap map;
  private final SortedMap<Integer, NodeReport> reportsByNode;
  private final Map<Integer, List<NodeReport.ReplicaReport>> replicasByShard;
  private final List<Integer> lostShards;

  Planner(ClusterMap map, SortedMap<Integer, NodeReport> reportsByNode) {
    this.map = map;
    this.reportsByNode = reportsByNode;
    replicasByShard =
        reportsByNode.values().stream()
            .flatMap(report -> report.replicas().stream())
            .collect(Collectors.groupingBy(replica -> replica.log().getShard()));
    lostShards =
        IntStream.rangeClosed(0, map.getShardsCount())
            .filter(shard -> !isIntact(getReplicas(shard)))
            .boxed()
            .toList();
  }

  /** Returns why a later survey may give another plan, if it may. */
  Optional<String> findTransientState() {
    long newestVersion =
        reportsByNode.values().stream().mapToLong(NodeReport::offeredVersion).max().orElse(0);
    for (Map.Entry<Integer, NodeReport> entry : reportsByNode.entrySet()) {
      NodeReport report = entry.getValue();
      if (report.isLoading()) {
        return Optional.of("node %d is loading its replicas".formatted(entry.getKey()));
      }
      if (report.mapVersion() != map.getVersion()
          || (isMetadataLost() && report.cacheVersion() < newestVersion)) {
        return Optional.of(
            "node %d does not have the metadata of the other nodes".formatted(entry.getKey()));
      }
    }
    return lostShards.stream()
        .flatMap(shard -> getReplicas(shard).stream())
        .filter(replica -> replica.leaderId() != Configuration.NO_NODE)
        .findFirst()
        .map(
            replica ->
                "node %d still has node %d as the leader of shard %d"
                    .formatted(replica.getNodeId(), replica.leaderId(), replica.log().getShard()));
  }

  /** Returns false if every group is intact or being rebuilt, and no plan was interrupted. */
  boolean isPlanNeeded() {
    return reportsByNode.values().stream().anyMatch(NodeReport::hasPreparedPlan)
        || lostShards.stream()
            .anyMatch(
                shard ->
                    getReplicas(shard).stream()
                        .noneMatch(NodeReport.ReplicaReport::isBeingRebuilt));
  }

  /** Returns the plan, in which {@code operatorName} is the credential of the request. */
  RecoveryPlan createPlan(
      long id, long wallTimeMs, String operatorName, IntPredicate credentialWitnesses) {
    int epoch =
        1 + reportsByNode.values().stream().mapToInt(NodeReport::highestEpoch).max().orElse(0);
    if (epoch > HistoryEpochs.MAX_EPOCH) {
      throw new RaftGraphException(
          ErrorCode.LIMIT_EXCEEDED, "the cluster has used all its epochs; restore a backup");
    }
    long timeMs =
        reportsByNode.values().stream()
            .mapToLong(report -> report.latestPlanTimeMs() + 1)
            .reduce(wallTimeMs, Math::max);
    RecoveryPlan.Builder plan =
        RecoveryPlan.newBuilder()
            .setId(id)
            .setPredecessorId(RecoveryPlans.getPlanId(map))
            .setEpoch(epoch)
            .setTimeMs(timeMs)
            .addAllMembers(reportsByNode.keySet())
            .setOperatorName(operatorName)
            .setRevokesTokens(isMetadataLost() && mayHaveMissedRevocation(credentialWitnesses));
    for (int shard : lostShards) {
      plan.addLostGroups(
          findBestReplica(getReplicas(shard))
              .map(NodeReport.ReplicaReport::log)
              .orElseGet(() -> createEmptyGroup(shard)));
    }
    return plan.build();
  }

  static String describePlan(RecoveryPlan plan, ClusterMap map) {
    List<String> lines = new ArrayList<>();
    lines.add("The cluster continues with the nodes %s.".formatted(plan.getMembersList()));
    List<Integer> fencedNodes =
        map.getNodesList().stream()
            .map(NodeInfo::getId)
            .filter(nodeId -> !plan.getMembersList().contains(nodeId))
            .toList();
    if (!fencedNodes.isEmpty()) {
      lines.add("The nodes %s can return only with empty data directories.".formatted(fencedNodes));
    }
    for (LostGroup group : plan.getLostGroupsList()) {
      String name =
          group.getShard() == map.getShardsCount()
              ? "the metadata group"
              : "shard " + group.getShard();
      lines.add(
          group.getLastIndex() == 0
              ? "Node %d rebuilds %s WITHOUT A REPLICA.".formatted(group.getSurvivor(), name)
              : "Node %d rebuilds %s from its log through index %d."
                  .formatted(group.getSurvivor(), name, group.getLastIndex()));
    }
    if (rebuildsMetadata(plan, map)) {
      lines.add(
          plan.getRevokesTokens()
              ? "Retention and all TTLs are suspended, and all access tokens except that of this request are revoked."
              : "Retention and all TTLs are suspended.");
    }
    return String.join("\n", lines);
  }

  private static boolean rebuildsMetadata(RecoveryPlan plan, ClusterMap map) {
    return RecoveryPlans.findGroup(plan, map.getShardsCount()).isPresent();
  }

  /** Uses the configuration in the best log, because the map may lack a finished move. */
  private boolean isIntact(List<NodeReport.ReplicaReport> replicas) {
    Configuration configuration =
        findBestReplica(replicas)
            .map(NodeReport.ReplicaReport::configuration)
            .orElse(Configuration.EMPTY);
    boolean hasLeader =
        replicas.stream().anyMatch(replica -> replica.leaderId() == replica.getNodeId());
    return configuration.hasQuorum(
        nodeId ->
            replicas.stream()
                .anyMatch(
                    replica -> replica.getNodeId() == nodeId && (replica.canVote() || hasLeader)));
  }

  private static Optional<NodeReport.ReplicaReport> findBestReplica(
      List<NodeReport.ReplicaReport> replicas) {
    return replicas.stream().max(Comparator.comparing(NodeReport.ReplicaReport::log, LOG_ORDER));
  }

  private LostGroup createEmptyGroup(int shard) {
    List<Integer> members = List.copyOf(reportsByNode.keySet());
    return LostGroup.newBuilder()
        .setShard(shard)
        .setSurvivor(members.get(shard % members.size()))
        .build();
  }

  /**
   * A revocation is acknowledged once a majority of all nodes has cached it. An emptied, restored
   * or rebooted node may have been one of them.
   */
  private boolean mayHaveMissedRevocation(IntPredicate credentialWitnesses) {
    long cacheCount =
        reportsByNode.entrySet().stream()
            .filter(entry -> credentialWitnesses.test(entry.getKey()))
            .map(Map.Entry::getValue)
            .filter(
                report -> report.replicas().stream().noneMatch(NodeReport.ReplicaReport::isJoining))
            .count();
    return 2 * cacheCount < map.getNodesCount();
  }

  private boolean isMetadataLost() {
    return lostShards.contains(map.getShardsCount());
  }

  private List<NodeReport.ReplicaReport> getReplicas(int shard) {
    return replicasByShard.getOrDefault(shard, List.of());
  }
}
