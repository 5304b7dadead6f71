package io.raftgraph.engine.membership;

import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.ShardPlacement;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Decides the next moves: first off dead and draining nodes, then into further racks, then toward
 * even replica and leader counts.
 */
final class MovePlanner {
  static final int MAX_INCOMING_MOVES_PER_NODE = 4;

  private final MapEditor map;
  private final IntPredicate isResponsive;
  private final IntPredicate isDead;
  private final IntUnaryOperator getRebalancingLimit;
  private boolean hasPostponedMove;

  /**
   * {@code getRebalancingLimit} maps a node id to the number of incoming moves from which no
   * rebalancing move to that node starts. Moves off dead and draining nodes ignore it.
   */
  MovePlanner(
      MapEditor map,
      IntPredicate isResponsive,
      IntPredicate isDead,
      IntUnaryOperator getRebalancingLimit) {
    this.map = map;
    this.isResponsive = isResponsive;
    this.isDead = isDead;
    this.getRebalancingLimit = getRebalancingLimit;
  }

  void planMoves() {
    for (int shard = 0; shard < map.getPlacements().size(); shard++) {
      abandonStalledMove(shard);
      for (int nodeId : map.getPlacements().get(shard).getNodesList()) {
        if (mustEvacuate(nodeId)) {
          startMove(shard, nodeId, Integer.MAX_VALUE, Integer.MIN_VALUE);
        }
      }
    }
    boolean isSuspended =
        !map.getAwaitedNodes().isEmpty()
            && map.getAwaitedNodes().stream().allMatch(this::isAwaited);
    if (map.isRebalancing() && !isSuspended) {
      rebalance();
    }
  }

  private boolean isAwaited(int nodeId) {
    return map.hasNode(nodeId) && !isResponsive.test(nodeId) && !mustEvacuate(nodeId);
  }

  private boolean mustEvacuate(int nodeId) {
    NodeInfo node = map.getNode(nodeId);
    return node.getDraining() || node.getExcludesReplicas() || isDead.test(nodeId);
  }

  /** The move to a running node is left to its shard's leader, which knows whether that votes. */
  private void abandonStalledMove(int shard) {
    ShardPlacement placement = map.getPlacements().get(shard);
    int joiningNode = placement.getJoiningNode();
    if (joiningNode != Topology.NO_NODE
        && mustEvacuate(joiningNode)
        && !isResponsive.test(joiningNode)) {
      map.undoMove(shard);
    }
  }

  private void rebalance() {
    hasPostponedMove = false;
    spreadAcrossRacks();
    for (int shard : listShardsByDescendingLoad()) {
      for (int nodeId : map.getPlacements().get(shard).getNodesList()) {
        startMove(shard, nodeId, map.getReplicaCount(nodeId) - 2, 0);
      }
    }
    if (!hasPostponedMove
        && map.getPlacements().stream()
            .allMatch(placement -> placement.getJoiningNode() == Topology.NO_NODE)) {
      boolean hasShifted = true;
      while (hasShifted) {
        hasShifted =
            map.getNodes().stream()
                .anyMatch(
                    node ->
                        shiftLeadership(
                            node.getId(), map.getLeaderCount(node.getId()) - 2, new HashSet<>()));
      }
      map.finishRebalancing(
          map.getNodes().stream().map(NodeInfo::getId).filter(this::isAwaited).toList());
    } else {
      map.setRebalancing(true);
    }
  }

  /**
   * Sorts the data shards by the replica counts of their nodes. In a fixed order, the first shards
   * would move all their replicas to new nodes, whose JVMs are too cold to lead or form a majority.
   */
  private List<Integer> listShardsByDescendingLoad() {
    return IntStream.range(0, map.getShardCount())
        .boxed()
        .sorted(
            Comparator.comparingInt(
                shard ->
                    -map.getPlacements().get(shard).getNodesList().stream()
                        .mapToInt(map::getReplicaCount)
                        .sum()))
        .toList();
  }

  /**
   * Moves replicas out of the rack that holds most of their group. A destination may exceed the
   * average replica count only by one, so that a small rack does not receive every shard.
   */
  private void spreadAcrossRacks() {
    int nodeCount =
        (int) map.getNodes().stream().filter(node -> !mustEvacuate(node.getId())).count();
    for (int shard = 0; shard < map.getPlacements().size(); shard++) {
      List<Integer> voters = map.getPlacements().get(shard).getNodesList();
      int maxReplicaCount =
          shard == map.getShardCount()
              ? Integer.MAX_VALUE
              : Math.ceilDiv(voters.size() * map.getShardCount(), Math.max(1, nodeCount));
      int leavingNode =
          Collections.max(
              voters.reversed(), Comparator.comparingInt(nodeId -> countInRackOf(voters, nodeId)));
      startMove(shard, leavingNode, maxReplicaCount, 1);
    }
  }

  private int countInRackOf(List<Integer> voters, int nodeId) {
    String rack = map.getNode(nodeId).getRack();
    return (int) voters.stream().filter(id -> map.getNode(id).getRack().equals(rack)).count();
  }

  /**
   * Moves the replica to the least loaded destination, if that has at most {@code maxReplicaCount}
   * replicas. A move's rack gain is the number of other voters in the old rack minus that in the
   * new one. It is at least {@code minRackGain}, and negative only if it must be.
   */
  private void startMove(int shard, int leavingNode, int maxReplicaCount, int minRackGain) {
    ShardPlacement placement = map.getPlacements().get(shard);
    if (placement.getJoiningNode() == Topology.NO_NODE) {
      List<Integer> otherVoters =
          placement.getNodesList().stream().filter(nodeId -> nodeId != leavingNode).toList();
      int oldRackCount = countInRackOf(otherVoters, leavingNode);
      IntUnaryOperator getRackGain = nodeId -> oldRackCount - countInRackOf(otherVoters, nodeId);
      map.findDestinations(placement, leavingNode)
          .map(NodeInfo::getId)
          .filter(
              nodeId -> isResponsive.test(nodeId) && getRackGain.applyAsInt(nodeId) >= minRackGain)
          .min(
              Comparator.comparing((Integer nodeId) -> getRackGain.applyAsInt(nodeId) < 0)
                  .thenComparingInt(map::getReplicaCount)
                  .thenComparingInt(map::getIncomingMoveCount))
          .filter(nodeId -> map.getReplicaCount(nodeId) <= maxReplicaCount)
          .ifPresent(nodeId -> startOrPostponeMove(shard, leavingNode, nodeId));
    }
  }

  private void startOrPostponeMove(int shard, int leavingNode, int joiningNode) {
    int moveLimit =
        mustEvacuate(leavingNode)
            ? MAX_INCOMING_MOVES_PER_NODE
            : getRebalancingLimit.applyAsInt(joiningNode);
    if (map.getIncomingMoveCount(joiningNode) >= moveLimit) {
      hasPostponedMove = true;
    } else {
      map.setPlacement(
          shard,
          map.getPlacements().get(shard).toBuilder()
              .setJoiningNode(joiningNode)
              .setLeavingNode(leavingNode));
    }
  }

  /**
   * Passes one leadership from {@code nodeId}, along a chain of shards, to a node that leads at
   * most {@code maxLeaderCount}.
   */
  private boolean shiftLeadership(int nodeId, int maxLeaderCount, Set<Integer> visitedNodes) {
    if (!visitedNodes.add(nodeId)
        || map.getNodes().stream()
            .noneMatch(
                node ->
                    map.getReplicaCount(node.getId()) > 0
                        && map.getLeaderCount(node.getId()) <= maxLeaderCount)) {
      return false;
    }
    for (int shard = 0; shard < map.getShardCount(); shard++) {
      List<Integer> nodes = map.getPlacements().get(shard).getNodesList();
      for (int rank = 1; nodes.getFirst() == nodeId && rank < nodes.size(); rank++) {
        int follower = nodes.get(rank);
        if (map.getLeaderCount(follower) <= maxLeaderCount
            || shiftLeadership(follower, maxLeaderCount, visitedNodes)) {
          map.preferLeader(shard, follower);
          return true;
        }
      }
    }
    return false;
  }
}
