package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import io.raftgraph.protocol.v1.ForceLeaderResponse;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery plans and membership changes that meet a live leader, another plan or a delay. */
class FenceTest {
  private static final int PREPARE_TYPE_ID = 152;
  private static final int CHANGE_MEMBERSHIP_TYPE_ID = 40;
  private static final int MESSAGE_PREFIX_BYTES = 8;

  private final ScriptedShard shard = new ScriptedShard(Map.of());
  @AutoClose private final SimulatedCluster cluster = shard.cluster;

  @Test
  void planIsRefusedWhileTheReachableReplicasAreAMajority() {
    cluster.network.cutReplication((senderId, receiverId) -> senderId == 3 || receiverId == 3);
    shard.scheduler.runFor(10 * SECOND_NS);

    assertThatThrownBy(() -> shard.forceLeader(cluster.getMachine(3)))
        .hasMessageContaining("no group has lost");
  }

  @Test
  void requestWithoutConfirmationOnlyDescribesThePlan() {
    Machine survivor = cluster.getMachine(3);
    cluster.getOtherMachines(survivor).forEach(shard::stopNode);

    assertThatThrownBy(
            () ->
                shard.call(
                    3, ForceLeaderRequest.getDefaultInstance(), ForceLeaderResponse.parser()))
        .hasMessageContainingAll("INVALID_ARGUMENT", "[1, 2]", "rebuilds shard 0", "tokens");
    shard.healAndCheck();
  }

  @Test
  void repeatedRequestReturnsTheSamePlan() {
    Machine survivor = cluster.getMachine(3);
    cluster.getOtherMachines(survivor).forEach(shard::stopNode);

    assertThat(ScriptedShard.forceLeader(cluster, survivor))
        .isEqualTo(ScriptedShard.forceLeader(cluster, survivor));
  }

  @Test
  void lateCopyOfAPlanIsRefusedAndARepeatedRequestReplacesIt() {
    Machine member = addNode();
    shard.stopNode(cluster.getMachine(1));
    shard.stopNode(cluster.getMachine(2));
    List<Runnable> lateCopies = holdCalls(3, 4, PREPARE_TYPE_ID);
    assertThatThrownBy(() -> shard.forceLeader(cluster.getMachine(3)))
        .hasMessageContaining("interrupted");
    shard.scheduler.runFor(5 * SECOND_NS);

    assertThat(lateCopies).isNotEmpty();
    lateCopies.forEach(Runnable::run);
    shard.scheduler.runFor(SECOND_NS);

    assertThat(shard.describeProblems(3))
        .contains("Node 3 has stopped replicas")
        .doesNotContain("Node 4 has stopped");
    assertThat(ScriptedShard.forceLeader(cluster, member).getMembersList()).containsExactly(3, 4);
  }

  @Test
  void concurrentRequestsNeverSplitTheMembers() {
    Machine member = addNode();
    shard.stopNode(cluster.getMachine(1));
    shard.stopNode(cluster.getMachine(2));
    List<CompletableFuture<byte[]>> responses =
        Stream.of(member, cluster.getMachine(3))
            .map(machine -> BlockingCluster.send(machine, RecoverySimulation.REQUEST, false))
            .toList();
    shard.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));

    assertThat(ScriptedShard.forceLeader(cluster, member).getMembersList()).containsExactly(3, 4);
  }

  @Test
  void lateCopyOfAMembershipChangeUndoesNoLaterOne() {
    int leaderId = shard.getReplica(cluster.getMachine(1)).getLoop().getTopology().getLeader(1);
    int otherId = leaderId % 3 + 1;
    List<Runnable> lateCopies = holdCalls(otherId, leaderId, CHANGE_MEMBERSHIP_TYPE_ID);
    assertThatThrownBy(() -> preferLeader(otherId, 2)).isNotNull();
    preferLeader(leaderId, 3);

    assertThat(lateCopies).isNotEmpty();
    lateCopies.forEach(Runnable::run);
    shard.scheduler.runFor(SECOND_NS);

    assertThat(cluster.findNewestTopology().orElseThrow().getPreferredLeader(0)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3_600_000})
  void laterOfTwoIndependentPlansKeepsServingAndTheEarlierStops(long clockErrorMs) {
    Machine first = cluster.getMachine(3);
    first.wallClockOffsetMs = clockErrorMs;
    Machine second = cluster.getMachine(1);
    cluster.getOtherMachines(first).forEach(shard::stopNode);
    shard.forceLeader(first);
    shard.stopNode(first);
    shard.startNode(second);
    shard.forceLeader(second);
    long historyId = shard.getReplica(second).getHistoryId();

    shard.startNode(first);
    shard.scheduler.runFor(10 * SECOND_NS);

    assertThat(shard.getReplica(second).isLeader()).isTrue();
    assertThat(shard.getReplica(second).getHistoryId())
        .isEqualTo(historyId)
        .isNotEqualTo(shard.getReplica(first).getHistoryId());
    assertThat(shard.getReplica(first).isCurrent()).isFalse();
    assertThat(shard.describeProblems(3)).contains("Node 3 is fenced");
    assertThat(shard.describeProblems(1)).contains("refuses the nodes [3]");
  }

  @Test
  void nodesOfTwoIndependentPlansThatStartTogetherDoNotBothServe() {
    List<Machine> survivors = List.of(cluster.getMachine(3), cluster.getMachine(1));
    cluster.getMachines().forEach(shard::stopNode);
    for (Machine survivor : survivors) {
      shard.startNode(survivor);
      shard.forceLeader(survivor);
      shard.stopNode(survivor);
    }

    // Each notice is then older than the difference between the two starts.
    survivors.forEach(survivor -> survivor.extraNetworkDelayNs = SECOND_NS / 4);
    survivors.forEach(survivor -> survivor.downUntilNs = 0);
    shard.scheduler.runFor(10 * SECOND_NS);

    assertThat(survivors)
        .anyMatch(survivor -> shard.describeProblems(survivor.nodeId).contains("is fenced"));
  }

  @Test
  void lostMajorityThatReturnsServesNothingAndKeepsItsLogs() {
    Machine survivor = cluster.getMachine(3);
    Map<Machine, Long> appliedIndexes =
        cluster.getMachines().stream()
            .collect(
                toMap(machine -> machine, machine -> shard.getReplica(machine).getAppliedIndex()));
    // A replica may apply an entry that the other two have committed before it has synced it.
    shard.scheduler.runFor(SECOND_NS / 10);
    cluster.getOtherMachines(survivor).forEach(shard::stopNode);
    shard.forceLeader(survivor);

    cluster.getOtherMachines(survivor).forEach(shard::startNode);
    shard.scheduler.runFor(10 * SECOND_NS);

    for (Machine machine : cluster.getOtherMachines(survivor)) {
      assertThat(shard.getReplica(machine).isCurrent()).isFalse();
      assertThat(shard.getReplica(machine).getRaft().lastIndex())
          .isGreaterThanOrEqualTo(appliedIndexes.get(machine));
    }
    assertThatThrownBy(() -> shard.forceLeader(cluster.getMachine(1)))
        .hasMessageContaining("is fenced");
    VertexId vertex = BlockingCluster.findVertex("account", 0);
    String bookmark =
        shard
            .call(
                3,
                Mutations.createRequest(Mutations.putVertex(vertex, Map.of())),
                WriteResponse.parser())
            .getBookmark();
    GetRequest read =
        GetRequest.newBuilder()
            .setVertex(vertex)
            .setConsistency(Consistency.FOLLOWER)
            .setBookmark(bookmark)
            .build();
    assertThatThrownBy(() -> shard.call(1, read, GetResponse.parser()))
        .hasMessageStartingWith("UNAVAILABLE");

    // It has not yet heard of the plan after this start.
    var _ = cluster.network.isolateMachine(cluster.getMachine(1));
    shard.stopNode(cluster.getMachine(1));
    shard.scheduler.runFor(SECOND_NS);
    shard.startNode(cluster.getMachine(1));
    assertThatThrownBy(() -> shard.call(1, read, GetResponse.parser()))
        .hasMessageContainingAll("UNAVAILABLE", "may have missed");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -60_000, 60_000})
  void planOfAnIsolatedNodeDoesNotStopTheMajority(long clockErrorMs) {
    Machine isolated = cluster.getMachine(3);
    isolated.wallClockOffsetMs = clockErrorMs;
    Runnable healNetwork = cluster.network.isolateMachine(isolated);
    shard.forceLeader(isolated);
    healNetwork.run();
    shard.scheduler.runFor(5 * SECOND_NS);
    cluster.crashNode(cluster.getMachine(1), 0);
    shard.scheduler.runFor(10 * SECOND_NS);

    assertThat(cluster.getOtherMachines(isolated))
        .map(shard::getReplica)
        .allMatch(replica -> replica.isCurrent() && HistoryEpochs.getEpoch(replica.getTerm()) == 0)
        .anyMatch(Replica::isLeader);
    assertThat(shard.describeProblems(1)).contains("refuses the nodes [3]");
  }

  @Test
  void restartBeforeAMistakenPlanIsKnownDoesNotStopTheMajority() {
    Machine isolated = cluster.getMachine(3);
    Runnable healNetwork = cluster.network.isolateMachine(isolated);
    shard.forceLeader(isolated);
    cluster.crashNode(cluster.getMachine(1), 0);
    shard.scheduler.runFor(10 * SECOND_NS);
    healNetwork.run();
    shard.scheduler.runFor(10 * SECOND_NS);

    assertThat(cluster.getOtherMachines(isolated))
        .map(shard::getReplica)
        .allMatch(Replica::isCurrent)
        .anyMatch(Replica::isLeader);
  }

  @Test
  void nodeThatStartsInReachOfAMistakenPlanServesAfterItsNextRestart() {
    Machine isolated = cluster.getMachine(3);
    Machine restarted = cluster.getMachine(1);
    Runnable healNetwork = cluster.network.isolateMachine(isolated);
    shard.forceLeader(isolated);
    shard.stopNode(restarted);
    shard.scheduler.runFor(5 * SECOND_NS);
    healNetwork.run();
    shard.startNode(restarted);
    shard.scheduler.runFor(5 * SECOND_NS);
    assertThat(shard.describeProblems(1)).contains("Node 1 is fenced");

    shard.stopNode(isolated);
    cluster.getOtherMachines(isolated).forEach(machine -> cluster.crashNode(machine, 0));
    shard.scheduler.runFor(10 * SECOND_NS);

    assertThat(cluster.getOtherMachines(isolated))
        .map(shard::getReplica)
        .allMatch(Replica::isCurrent)
        .anyMatch(Replica::isLeader);
  }

  @Test
  void lostMajorityThatStartsJustBeforeTheSurvivorServesNothing() {
    Machine survivor = cluster.getMachine(3);
    cluster.getOtherMachines(survivor).forEach(shard::stopNode);
    shard.forceLeader(survivor);
    shard.stopNode(survivor);

    cluster.getOtherMachines(survivor).forEach(shard::startNode);
    shard.scheduler.runFor(SECOND_NS);
    shard.startNode(survivor);
    shard.scheduler.runFor(5 * SECOND_NS);

    assertThat(cluster.getOtherMachines(survivor))
        .map(shard::getReplica)
        .noneMatch(Replica::isCurrent);
    assertThat(shard.getReplica(survivor).isLeader()).isTrue();
  }

  @Test
  void fencedSurvivorOfAnotherPlanDoesNotStopANodeThatJoinsLater() {
    Machine first = cluster.getMachine(3);
    cluster.getOtherMachines(first).forEach(shard::stopNode);
    shard.forceLeader(first);
    shard.stopNode(first);
    shard.startNode(cluster.getMachine(1));
    shard.forceLeader(cluster.getMachine(1));
    shard.startNode(first);
    shard.scheduler.runFor(10 * SECOND_NS);

    ScriptedShard.wipeNode(cluster, cluster.getMachine(2));
    shard.startNode(cluster.getMachine(2));
    shard.scheduler.runFor(10 * SECOND_NS);

    assertThat(shard.getReplica(cluster.getMachine(2)).isCurrent()).isTrue();
  }

  @Test
  void nodesThatHaveMissedAPlanRefuseItsBookmarksWithARetryableError() {
    Machine survivor = cluster.getMachine(3);
    cluster.getOtherMachines(survivor).forEach(shard::stopNode);
    shard.forceLeader(survivor);
    VertexId vertex = BlockingCluster.findVertex("account", 0);
    String bookmark =
        shard
            .call(
                3,
                Mutations.createRequest(Mutations.putVertex(vertex, Map.of())),
                WriteResponse.parser())
            .getBookmark();
    shard.simulation.clients.stopLoad();
    var _ = cluster.network.isolateMachine(survivor);
    cluster.getOtherMachines(survivor).forEach(shard::startNode);
    shard.scheduler.runFor(2 * SECOND_NS);

    GetRequest read =
        GetRequest.newBuilder()
            .setVertex(vertex)
            .setConsistency(Consistency.FOLLOWER)
            .setBookmark(bookmark)
            .build();
    assertThatThrownBy(() -> shard.call(1, read, GetResponse.parser()))
        .hasMessageContainingAll("UNAVAILABLE", "may have missed");
  }

  @ParameterizedTest
  @EnumSource(names = {"LEADER", "FOLLOWER"})
  void returningLeaderAnswersNoReadBeforeItHearsOfThePlan(Consistency consistency) {
    Machine leader = shard.findLeader();
    Machine survivor = cluster.getOtherMachines(leader).getFirst();
    cluster.getOtherMachines(survivor).forEach(shard::stopNode);
    shard.forceLeader(survivor);
    var _ = cluster.network.isolateMachine(leader);
    shard.startNode(leader);

    GetRequest read =
        GetRequest.newBuilder()
            .setVertex(BlockingCluster.findVertex("account", 0))
            .setConsistency(consistency)
            .build();
    assertThatThrownBy(() -> shard.call(leader.nodeId, read, GetResponse.parser()))
        .isInstanceOf(RaftGraphException.class);
  }

  @Test
  @ExpectedFailure(
      "a majority that is only cut off acknowledges writes that the rebuilt shard lacks")
  void writesOfAMajorityThatIsCutOffReachTheRebuiltShard() {
    Machine isolated = cluster.getMachine(3);
    var _ = cluster.network.isolateMachine(isolated);
    shard.forceLeader(isolated);
    shard.simulation.clients.stopLoad();
    VertexId vertex = BlockingCluster.findVertex("account", 0);
    shard.call(
        1, Mutations.createRequest(Mutations.putVertex(vertex, Map.of())), WriteResponse.parser());
    shard.scheduler.runFor(10 * SECOND_NS);

    assertThat(
            shard
                .call(3, GetRequest.newBuilder().setVertex(vertex).build(), GetResponse.parser())
                .getFound())
        .isTrue();
  }

  @Test
  void memberThatARivalPlanHasFencedServesOnceItStartsItsOwnPlan() {
    Machine member = addNode();
    shard.stopNode(cluster.getMachine(1));
    shard.stopNode(cluster.getMachine(2));
    var _ = BlockingCluster.send(member, RecoverySimulation.REQUEST, false);
    Node node = cluster.getMachine(3).process.getEngine().getNode();
    cluster.scheduler.scheduleWhen(
        () -> cluster.getMachine(3).disk.exists("recovery-plans"),
        10 * SECOND_NS,
        () -> node.setFenced(true));
    shard.scheduler.runFor(10 * SECOND_NS);

    assertThat(node.isFenced()).isFalse();
    assertThat(shard.getReplica(cluster.getMachine(3)).isLeader()).isTrue();
  }

  @Test
  void statusNamesARunningRebuild() {
    Machine survivor = cluster.getMachine(3);
    cluster.getOtherMachines(survivor).forEach(shard::stopNode);
    var _ = BlockingCluster.send(survivor, RecoverySimulation.REQUEST, false);
    List<CompletableFuture<byte[]>> responses = new ArrayList<>();
    cluster.scheduler.scheduleWhen(
        () -> shard.getReplica(survivor).getRaft().isRebuilding(),
        10 * SECOND_NS,
        () ->
            responses.add(
                BlockingCluster.send(survivor, StatusRequest.getDefaultInstance(), false)));
    shard.scheduler.runFor(10 * SECOND_NS);

    assertThat(
            BlockingCluster.parseResponse(responses.getFirst(), StatusResponse.parser()).toString())
        .contains("has finished the rebuild")
        .doesNotContain("permanently lost");
    assertThat(shard.describeProblems(3)).doesNotContain("rebuild");
  }

  private Machine addNode() {
    NodeInfo node = cluster.addMachine();
    ScriptedShard.callSuccessfully(
        cluster, cluster.getMachine(3), MembershipChange.newBuilder().setAddNode(node).build());
    shard.scheduler.runFor(2 * SECOND_NS);
    return cluster.getMachine(node.getId());
  }

  /** Drops the calls with {@code callTypeId}, and collects actions that deliver them. */
  private List<Runnable> holdCalls(int senderId, int receiverId, int callTypeId) {
    List<Runnable> deliveries = new ArrayList<>();
    SimulatedProcess receiver = cluster.getMachine(receiverId).process;
    EngineLoop loop = receiver.getLoops().getFirst();
    cluster.network.observer =
        (nodeId, typeId, body) -> {
          if (nodeId != senderId || typeId != MessageType.CALL.id()) {
            return;
          }
          byte[] batch =
              Arrays.copyOfRange(
                  body.array(),
                  body.position() - MESSAGE_PREFIX_BYTES,
                  body.position() + body.remaining());
          body.readLong();
          body.readVarint();
          if (body.readByte() == callTypeId) {
            shard.scheduler.schedule(0, cluster.network.cutLink(senderId, receiverId));
            deliveries.add(
                () ->
                    receiver.runOnLoop(loop, () -> loop.receive(senderId, batch, 0, batch.length)));
          }
        };
    return deliveries;
  }

  private void preferLeader(int nodeId, int preferredId) {
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change.getPreferLeaderBuilder().setNode(preferredId);
    shard.call(nodeId, change.build(), ClusterMap.parser());
  }
}
