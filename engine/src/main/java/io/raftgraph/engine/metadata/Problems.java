package io.raftgraph.engine.metadata;

import io.raftgraph.engine.clock.ClockProblems;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.ReplicaStatuses;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.NodeStatus;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.protocol.v1.ReplicaStatus;
import io.raftgraph.protocol.v1.ShardStatus;
import io.raftgraph.protocol.v1.StatusResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Derives from a cluster's status what is wrong and what an operator should do. */
final class Problems {
  private static final int MAX_LISTED_SHARDS = 8;

  private Problems() {}

  static List<Problem> findProblems(StatusResponse status, Topology topology) {
    List<Problem> problems = new ArrayList<>();
    addShardProblem(
        problems,
        status,
        Problem.Severity.CRITICAL,
        shard -> shard.getLeader() == 0 && !hasRole(shard, ReplicaStatus.Role.RECOVERING),
        "no leader, so writes and leader reads are refused",
        "Restart or reconnect the unreachable nodes.");
    addShardProblem(
        problems,
        status,
        Problem.Severity.CRITICAL,
        shard ->
            shard.getLeader() == 0
                && hasRole(shard, ReplicaStatus.Role.RECOVERING)
                && !isBeingRebuilt(shard)
                && !awaitsConfirmation(shard)
                && findRebootedOnlyVoter(shard).isEmpty(),
        "no leader, and a replica that was rebooted or lost data waits for all other replicas",
        "Restart the unreachable nodes. If they or most of the shard's disks are permanently lost, `raftgraph admin force-leader` rebuilds the shard from its best remaining replica, and loses the saved writes that this lacks.");
    addShardProblem(
        problems,
        status,
        Problem.Severity.CRITICAL,
        Problems::isBeingRebuilt,
        "no leader until `admin force-leader` has finished the rebuild",
        "Wait. A rebuild reads all other shards, so restart the nodes of any that has no leader for another reason.");
    if (status.getMetadataGroup().getLeader() == 0) {
      problems.add(
          createProblem(
              Problem.Severity.WARNING,
              "The metadata group has no leader: membership, credentials and consumer groups cannot change.",
              "Restart or reconnect the unreachable nodes."));
    }
    for (NodeStatus node : status.getNodesList()) {
      problems.addAll(node.getProblemsList());
      findConfirmationProblem(status, node.getId()).ifPresent(problems::add);
      findOnlyVoterProblem(status, node.getId()).ifPresent(problems::add);
      if (node.getRelayedPeersCount() > 0) {
        problems.add(
            createProblem(
                Problem.Severity.WARNING,
                "Node %d reaches the nodes %s only through another node."
                    .formatted(node.getId(), node.getRelayedPeersList()),
                "Repair the network between them before stopping a node."));
      }
      addShardProblem(
          problems,
          status,
          Problem.Severity.WARNING,
          shard ->
              shard.getLeader() != 0
                  && shard.getReplicasList().stream()
                      .anyMatch(
                          replica ->
                              replica.getNode() == node.getId()
                                  && replica.getLagging()
                                  && ReplicaStatuses.isActiveVoter(replica)),
          "the replica on node " + node.getId() + " lags behind its leader",
          "If this lasts, check the disk and the network of that node. Run `raftgraph admin safe-to-stop` before stopping a node.");
      addShardProblem(
          problems,
          status,
          Problem.Severity.WARNING,
          shard ->
              shard.getReplicasList().stream()
                  .anyMatch(
                      replica ->
                          replica.getNode() == node.getId()
                              && replica.getRole() == ReplicaStatus.Role.SUSPENDED),
          "the replica on node "
              + node.getId()
              + " is suspended for lack of disk or memory, and counts as down",
          "Free disk space on that node, or raise its `memory.limit`; the replica returns once its repair fits. After `node.dead.timeout` it is rebuilt on another node, if there is one.");
      if (!node.getReachable()) {
        problems.add(
            createProblem(
                Problem.Severity.WARNING,
                "Node " + node.getId() + " is unreachable.",
                "Restart it, or run `raftgraph admin replace-node` if its machine is lost."));
      }
    }
    addShardProblem(
        problems,
        status,
        Problem.Severity.WARNING,
        shard ->
            shard.getLeader() != 0
                && (hasRole(shard, ReplicaStatus.Role.RECOVERING)
                    || shard.getReplicasList().stream().anyMatch(ReplicaStatus::hasRepair)),
        "a replica is catching up",
        "Wait, and run `raftgraph admin safe-to-stop` before stopping a node.");
    addShardProblem(
        problems,
        status,
        Problem.Severity.WARNING,
        shard -> shard.getReplicasList().stream().anyMatch(ReplicaStatus::getBackfilling),
        "a replica is still copying the retained log",
        "Wait, or raise `repair.backfill.rate`; free space if its disk is near `disk.reserve`. Run `raftgraph admin safe-to-stop` before stopping or replacing a node.");
    addShardProblem(
        problems,
        status,
        Problem.Severity.WARNING,
        shard -> topology.getPlacement(shard.getShard()).getJoiningNode() != Topology.NO_NODE,
        "a replica is moving to another node",
        "Wait. A move resumes by itself after a failure.");
    problems.addAll(findRackProblems(topology));
    findUpgradeProblem(status).ifPresent(problems::add);
    problems.addAll(ClockProblems.findProblems(status));
    return problems;
  }

  /**
   * Returns whether {@code group} lacks a voter and a leader, and confirmations would give it a
   * majority.
   */
  private static boolean awaitsConfirmation(ShardStatus group) {
    long voterCount =
        group.getReplicasList().stream()
            .filter(
                replica ->
                    replica.getConfirmable()
                        || replica.getRole() == ReplicaStatus.Role.FOLLOWER
                        || replica.getRole() == ReplicaStatus.Role.CANDIDATE)
            .count();
    return group.getLeader() == 0
        && hasRole(group, ReplicaStatus.Role.UNREACHABLE)
        && group.getReplicasList().stream().anyMatch(ReplicaStatus::getConfirmable)
        && 2 * voterCount > group.getReplicasCount();
  }

  private static Optional<Problem> findConfirmationProblem(StatusResponse status, int nodeId) {
    Predicate<ShardStatus> isAffected =
        group ->
            awaitsConfirmation(group)
                && group.getReplicasList().stream()
                    .anyMatch(replica -> replica.getNode() == nodeId && replica.getConfirmable());
    String groups = describeGroups(status, isAffected);
    if (groups.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        createProblem(
            Problem.Severity.CRITICAL,
            "%s: no leader, because node %d was rebooted and waits for all other replicas."
                .formatted(groups, nodeId),
            "Restart the unreachable nodes. If they stay down, and the data directory of node %1$d was not restored, replaced or moved, `raftgraph admin confirm-disk --node %1$d` continues without them and loses nothing."
                .formatted(nodeId)));
  }

  private static Optional<Integer> findRebootedOnlyVoter(ShardStatus group) {
    return group.getReplicasList().stream()
        .filter(replica -> replica.getOnlyVoter() && replica.getConfirmable())
        .map(ReplicaStatus::getNode)
        .findAny();
  }

  private static Optional<Problem> findOnlyVoterProblem(StatusResponse status, int nodeId) {
    String groups =
        describeGroups(status, group -> findRebootedOnlyVoter(group).equals(Optional.of(nodeId)));
    return groups.isEmpty()
        ? Optional.empty()
        : Optional.of(
            createProblem(
                Problem.Severity.CRITICAL,
                "%s: no leader, because node %d was rebooted and has the only copy, which may be outdated."
                    .formatted(groups, nodeId),
                "If the data directory of node %1$d was not restored, replaced or moved, run `raftgraph admin confirm-disk --node %1$d`. Otherwise `raftgraph admin force-leader` continues without the writes that it lacks."
                    .formatted(nodeId)));
  }

  private static String describeGroups(StatusResponse status, Predicate<ShardStatus> isAffected) {
    List<Integer> shards =
        status.getShardsList().stream().filter(isAffected).map(ShardStatus::getShard).toList();
    return describeGroups(shards, isAffected.test(status.getMetadataGroup()));
  }

  private static String describeGroups(List<Integer> shards, boolean includesMetadataGroup) {
    if (shards.isEmpty()) {
      return includesMetadataGroup ? "The metadata group" : "";
    }
    return describeShards(shards) + (includesMetadataGroup ? " and the metadata group" : "");
  }

  private static Optional<Problem> findUpgradeProblem(StatusResponse status) {
    List<Integer> upgradedNodes =
        status.getNodesList().stream()
            .filter(node -> node.getMaxFeatureLevel() > status.getFeatureLevel())
            .map(NodeStatus::getId)
            .toList();
    if (upgradedNodes.isEmpty()) {
      return Optional.empty();
    }
    boolean isComplete = upgradedNodes.size() == status.getNodesCount();
    return Optional.of(
        createProblem(
            Problem.Severity.WARNING,
            "An upgrade is not finalized: the cluster has feature level %d, and %s support a higher one."
                .formatted(
                    status.getFeatureLevel(),
                    isComplete ? "all nodes" : "the nodes " + upgradedNodes),
            (isComplete ? "Run" : "Upgrade the other nodes, and run")
                + " `raftgraph admin finalize` once you no longer need a rollback."));
  }

  private static boolean isBeingRebuilt(ShardStatus shard) {
    return shard.getReplicasList().stream().anyMatch(ReplicaStatus::getRebuilding);
  }

  /** A cluster in one rack has declared no failure domains, and so has no such problem. */
  private static List<Problem> findRackProblems(Topology topology) {
    Map<String, Set<Integer>> nodesByRack =
        topology.getClusterMap().getNodesList().stream()
            .filter(node -> !node.getExcludesReplicas())
            .collect(
                Collectors.groupingBy(
                    NodeInfo::getRack,
                    TreeMap::new,
                    Collectors.mapping(NodeInfo::getId, Collectors.toSet())));
    List<Problem> problems = new ArrayList<>();
    nodesByRack.forEach(
        (rack, nodeIds) -> {
          IntPredicate isAffected =
              shard -> dependsOnRack(topology.getPlacement(shard).getNodesList(), nodeIds);
          List<Integer> shards =
              IntStream.range(0, topology.getShardCount()).filter(isAffected).boxed().toList();
          String groups = describeGroups(shards, isAffected.test(topology.getMetadataShard()));
          if (!groups.isEmpty() && nodesByRack.size() > 1) {
            problems.add(
                createProblem(
                    Problem.Severity.WARNING,
                    groups + ": the loss of the rack " + rack + " would leave no majority.",
                    "Add nodes in further racks, and run `raftgraph admin rebalance`."));
          }
        });
    return problems;
  }

  /** A group that depends on one node gains nothing from another placement. */
  private static boolean dependsOnRack(List<Integer> voters, Set<Integer> rackNodes) {
    long count = voters.stream().filter(rackNodes::contains).count();
    return count > 1 && 2 * count >= voters.size();
  }

  static String describeShards(List<Integer> shards) {
    String listed =
        shards.stream()
            .limit(MAX_LISTED_SHARDS)
            .map(String::valueOf)
            .collect(Collectors.joining(", "));
    return (shards.size() == 1 ? "Shard " : "Shards ")
        + listed
        + (shards.size() > MAX_LISTED_SHARDS
            ? " and " + (shards.size() - MAX_LISTED_SHARDS) + " more"
            : "");
  }

  private static void addShardProblem(
      List<Problem> problems,
      StatusResponse status,
      Problem.Severity severity,
      Predicate<ShardStatus> isAffected,
      String description,
      String remedy) {
    List<Integer> shards =
        status.getShardsList().stream().filter(isAffected).map(ShardStatus::getShard).toList();
    if (!shards.isEmpty()) {
      problems.add(
          createProblem(severity, describeShards(shards) + ": " + description + ".", remedy));
    }
  }

  private static boolean hasRole(ShardStatus shard, ReplicaStatus.Role role) {
    return shard.getReplicasList().stream().anyMatch(replica -> replica.getRole() == role);
  }

  private static Problem createProblem(
      Problem.Severity severity, String description, String remedy) {
    return Problem.newBuilder()
        .setSeverity(severity)
        .setDescription(description)
        .setRemedy(remedy)
        .build();
  }
}
