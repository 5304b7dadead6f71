package io.raftgraph.engine.membership;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.engine.metadata.Placement;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.ShardPlacement;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MovePlannerTest {
  @ParameterizedTest
  @CsvSource({"3, 64", "6, 64", "30, 64", "300, 1024"})
  void newClusterIsEvenAndSpansAllRacks(int nodeCount, int shardCount) {
    assertEvenAcrossRacks(createMap(nodeCount, shardCount));
  }

  @Test
  void rebalanceSpreadsReplicasAndLeadersOverAddedNodes() {
    ClusterMap result = completeAllMoves(addNodes(3, 3).build(), Set.of());

    assertThat(result.getRebalancing()).isFalse();
    assertEvenAcrossRacks(result);
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 4", "9, 1"})
  void noShardMovesAllItsReplicasToAddedNodes(int oldNodeCount, int moveLimit) {
    MapEditor map = addNodes(oldNodeCount, 3);

    ClusterMap result = completeAllMoves(map.build(), Set.of(), moveLimit);

    assertEvenAcrossRacks(result);
    assertThat(result.getShardsList())
        .allMatch(shard -> shard.getNodesList().stream().anyMatch(id -> id <= oldNodeCount));
  }

  @Test
  void postponedMovesKeepTheRebalancingActive() {
    ClusterMap initial = addNodes(3, 3).build();

    assertThat(completeAllMoves(initial, Set.of(), 0)).isEqualTo(initial);
  }

  @Test
  void replicasOfDeadNodeIgnoreTheRebalancingLimit() {
    MapEditor result = new MapEditor(completeAllMoves(createMap(6, 64), Set.of(1), 0));

    assertThat(result.getReplicaCount(1)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"2, 8", "2, 64", "3, 7", "10, 64", "10, 256"})
  void rebalanceExtendsEveryGroupToAnAddedRack(int nodesPerRack, int shardCount) {
    ClusterMap result = addThirdRack(nodesPerRack, nodesPerRack, shardCount, 3);

    assertThat(result.getRebalancing()).isFalse();
    assertEvenAcrossRacks(result);
  }

  @ParameterizedTest
  @CsvSource({"3, 8", "3, 64", "4, 7", "10, 64", "10, 256"})
  void addedRackLeavesNoRackWithThreeOfFiveReplicas(int nodesPerRack, int shardCount) {
    ClusterMap result = addThirdRack(nodesPerRack, nodesPerRack, shardCount, 5);

    assertThat(result.getRebalancing()).isFalse();
    assertTwoReplicasPerRackAtMost(result);
  }

  @Test
  void rebalanceGivesNoRackThreeOfFiveReplicas() {
    MapEditor map = new MapEditor(createMap(6, 64, 5));
    MembershipChanges.applyChange(
        map, MembershipChange.newBuilder().setAddNode(createNode(7)).build());
    map.setRebalancing(true);

    ClusterMap result = completeAllMoves(map.build(), Set.of());

    assertThat(new MapEditor(result).getReplicaCount(7)).isGreaterThan(40);
    assertTwoReplicasPerRackAtMost(result);
  }

  @Test
  void deadNodeGivesNoRackThreeOfFiveReplicas() {
    assertTwoReplicasPerRackAtMost(completeAllMoves(createMap(9, 64, 5), Set.of(1)));
  }

  @Test
  void singleNodeOfAnAddedRackIsNotOverloaded() {
    MapEditor result = new MapEditor(addThirdRack(10, 1, 70, 3));

    assertThat(result.isRebalancing()).isFalse();
    assertThat(result.getReplicaCount(3)).isBetween(10, 11);
  }

  @Test
  void suspendedRebalanceKeepsAPreferredLeaderUntilItsNodeReturns() {
    MapEditor map = new MapEditor(createMap(3, 3));
    map.setRebalancing(true);
    MovePlanner planner = new MovePlanner(map, nodeId -> nodeId != 3, _ -> false, _ -> 4);
    planner.planMoves();
    for (int shard = 0; shard < 3; shard++) {
      map.preferLeader(shard, 2);
    }

    planner.planMoves();

    assertThat(map.getLeaderCount(2)).isEqualTo(3);
    assertEvenAcrossRacks(completeAllMoves(map.build(), Set.of()));
  }

  @Test
  void replicasOfDeadNodeAreRebuiltInItsRack() {
    MapEditor result = new MapEditor(completeAllMoves(createMap(6, 64), Set.of(1)));

    assertThat(result.getReplicaCount(1)).isZero();
    assertThat(result.getReplicaCount(4)).isEqualTo(64);
  }

  @Test
  void replicasOfDeadRackAreNotMoved() {
    ClusterMap map = createMap(6, 64);

    assertThat(completeAllMoves(map, Set.of(1, 4))).isEqualTo(map);
  }

  @Test
  void updateOfANodesAddressesKeepsItsDrain() {
    MapEditor map = new MapEditor(createMap(6, 8));
    MembershipChanges.applyChange(map, MembershipChange.newBuilder().setDrainNode(1).build());

    MembershipChanges.applyChange(
        map, MembershipChange.newBuilder().setUpdateNode(createNode(1)).build());

    assertThat(map.getNode(1).getDraining()).isTrue();
  }

  @Test
  void drainOfLastNodeOfRackIsRefused() {
    MapEditor map = new MapEditor(createMap(4, 8));

    assertThatThrownBy(
            () ->
                MembershipChanges.applyChange(
                    map, MembershipChange.newBuilder().setDrainNode(2).build()))
        .hasMessageContaining("first add a node to rack 'rack-2'");
  }

  @Test
  void removalOfNodeWithReplicasIsRefused() {
    MapEditor map = new MapEditor(createMap(6, 8));

    assertThatThrownBy(
            () ->
                MembershipChanges.applyChange(
                    map, MembershipChange.newBuilder().setRemoveNode(2).build()))
        .hasMessageContaining("drain it first");
  }

  /** Returns the rebalanced map of two racks and {@code addedNodeCount} nodes in a third. */
  private static ClusterMap addThirdRack(
      int nodesPerRack, int addedNodeCount, int shardCount, int replicaCount) {
    MapEditor map =
        new MapEditor(
            Placement.createMap(
                IntStream.rangeClosed(1, 3 * nodesPerRack)
                    .filter(nodeId -> nodeId % 3 != 0)
                    .mapToObj(MovePlannerTest::createNode)
                    .toList(),
                shardCount,
                replicaCount,
                new Random(1)));
    for (int index = 1; index <= addedNodeCount; index++) {
      MembershipChanges.applyChange(
          map, MembershipChange.newBuilder().setAddNode(createNode(3 * index)).build());
    }
    map.setRebalancing(true);
    return completeAllMoves(map.build(), Set.of());
  }

  /** Returns a map of 64 shards that has begun to rebalance. */
  private static MapEditor addNodes(int oldNodeCount, int addedNodeCount) {
    MapEditor map = new MapEditor(createMap(oldNodeCount, 64));
    for (int index = 1; index <= addedNodeCount; index++) {
      MembershipChanges.applyChange(
          map, MembershipChange.newBuilder().setAddNode(createNode(oldNodeCount + index)).build());
    }
    map.setRebalancing(true);
    return map;
  }

  private static ClusterMap completeAllMoves(ClusterMap initial, Set<Integer> deadNodes) {
    return completeAllMoves(initial, deadNodes, MovePlanner.MAX_INCOMING_MOVES_PER_NODE);
  }

  private static ClusterMap completeAllMoves(
      ClusterMap initial, Set<Integer> deadNodes, int moveLimit) {
    MapEditor map = new MapEditor(initial);
    new MovePlanner(map, nodeId -> !deadNodes.contains(nodeId), deadNodes::contains, _ -> moveLimit)
        .planMoves();
    for (int shard = 0; shard < map.getPlacements().size(); shard++) {
      ShardPlacement placement = map.getPlacements().get(shard);
      if (placement.getJoiningNode() != 0) {
        map.setPlacement(
            shard, ShardPlacement.newBuilder().addAllNodes(MapEditor.getTargetNodes(placement)));
      }
    }
    return map.build().equals(initial)
        ? initial
        : completeAllMoves(map.build(), deadNodes, moveLimit);
  }

  private static void assertTwoReplicasPerRackAtMost(ClusterMap clusterMap) {
    MapEditor map = new MapEditor(clusterMap);
    for (ShardPlacement placement : map.getPlacements()) {
      assertThat(
              placement.getNodesList().stream()
                  .collect(groupingBy(nodeId -> map.getNode(nodeId).getRack(), counting()))
                  .values())
          .allMatch(replicaCount -> replicaCount <= 2);
    }
  }

  private static void assertEvenAcrossRacks(ClusterMap clusterMap) {
    MapEditor map = new MapEditor(clusterMap);
    for (ShardPlacement placement : map.getPlacements()) {
      assertThat(
              placement.getNodesList().stream()
                  .map(nodeId -> map.getNode(nodeId).getRack())
                  .distinct())
          .hasSize(3);
    }
    int leadersPerNode = map.getShardCount() / map.getNodes().size();
    int replicasPerNode = 3 * map.getShardCount() / map.getNodes().size();
    for (NodeInfo node : map.getNodes()) {
      assertThat(map.getLeaderCount(node.getId())).isBetween(leadersPerNode, leadersPerNode + 1);
      assertThat(map.getReplicaCount(node.getId())).isBetween(replicasPerNode, replicasPerNode + 1);
    }
  }

  private static ClusterMap createMap(int nodeCount, int shardCount) {
    return createMap(nodeCount, shardCount, 3);
  }

  private static ClusterMap createMap(int nodeCount, int shardCount, int replicaCount) {
    return Placement.createMap(
        IntStream.rangeClosed(1, nodeCount).mapToObj(MovePlannerTest::createNode).toList(),
        shardCount,
        replicaCount,
        new Random(1));
  }

  private static NodeInfo createNode(int nodeId) {
    return NodeInfo.newBuilder()
        .setId(nodeId)
        .setRack("rack-" + nodeId % 3)
        .setGrpcAddress("host" + nodeId + ":1")
        .setPeerAddress("host" + nodeId + ":2")
        .build();
  }
}
