package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.LostGroup;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.raft.RaftNode;
import io.raftgraph.testing.history.History;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebuilds shards of five nodes from a survivor that has missed writes. */
class ShardRebuildTest {
  private static final Duration UNTIL_WIPED = Duration.ofDays(1);

  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, 5, 3, Map.of());
  private final Topology topology = cluster.cluster.findNewestTopology().orElseThrow();
  private final List<Integer> nodes = topology.getReplicaNodes(0);
  private final int survivor = nodes.get(2);
  private final int intactShard = findIntactShard();
  private final VertexId lost = BlockingCluster.findVertex("account", 0);
  private final VertexId intact = BlockingCluster.findVertex("account", intactShard);

  @Test
  void intactShardWinsInBothDirectionsAndLogsNoChange() {
    putEdges("deleted", "secret");
    putEdges("updated", "secret");
    stopSurvivor();
    putEdges("created", "new");
    putEdges("updated", "new");
    write(
        Mutations.deleteEdge(lost, "paid", intact, "deleted"),
        Mutations.deleteEdge(intact, "paid", lost, "deleted"));
    List<Change> intactChanges = cluster.getChanges(intactShard);
    List<String> expectedHalves = listHalves(0);

    rebuildOnSurvivor();

    assertThat(listHalves(0)).hasSize(4).isEqualTo(expectedHalves);
    assertThat(cluster.getChanges(intactShard)).isEqualTo(intactChanges);
    assertThat(cluster.getChanges(0))
        .as("a lost write may have erased the values")
        .noneMatch(change -> change.getBefore().toString().contains("secret"));
    putEdges("updated", "later");
    checkHalves();
  }

  @Test
  void majorityThatReturnsEmptyWaitsForTheRebuild() {
    stopSurvivor();
    putEdges("kept", "value");
    List<String> expectedHalves = listHalves(0);
    loseMajority();
    for (int nodeId : nodes.subList(0, 2)) {
      Machine machine = cluster.cluster.getMachine(nodeId);
      ScriptedShard.wipeNode(cluster.cluster, machine);
      machine.downUntilNs = 0;
    }
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(cluster.findLeader(0)).isEmpty();

    assertThat(cluster.forceLeader(survivor).getMembersList()).hasSize(5);

    assertThat(listHalves(0)).isEqualTo(expectedHalves);
    cluster.runUntil(() -> Convergence.findUnmetConditions(cluster.cluster).isEmpty());
    checkHalves();
  }

  @Test
  void erasureInTheIntactShardSurvivesAndRecreatesNoVertex() {
    putEdges("erased", "secret");
    stopSurvivor();
    write(Mutations.withErasure(Mutations.deleteVertex(intact)));

    rebuildOnSurvivor();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(listHalves(0)).isEmpty();
    assertThat(read(intact).getFound()).isFalse();
  }

  @Test
  void deleteAndPutThatWaitForTheLostShardEndAfterItsRebuild() {
    putEdges("known", "old");
    stopSurvivor();
    putEdges("missed", "old");
    loseMajority();
    assertThatThrownBy(() -> write(Mutations.deleteVertex(intact)))
        .hasMessageStartingWith("OUTCOME_UNKNOWN");
    assertThatThrownBy(() -> write(Mutations.putEdge(intact, "paid", lost, "later", Map.of())))
        .hasMessageStartingWith("OUTCOME_UNKNOWN");

    cluster.forceLeader(survivor);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(listHalves(0)).singleElement().asString().startsWith("IN later");
    checkHalves();
  }

  @Test
  void timeWindowSelectsByTheTimestampOfTheAcknowledgedPut() {
    write(Mutations.putEdge(lost, "paid", intact, "moved", 1000, Map.of()));
    stopSurvivor();
    write(Mutations.putEdge(lost, "paid", intact, "moved", 3000, Map.of()));
    rebuildOnSurvivor();
    Mutation.Builder delete =
        Mutations.deleteEdges(intact, DeleteEdges.Direction.IN, List.of()).toBuilder();

    delete.getDeleteEdgesBuilder().setToMs(2000);
    write(delete.build());
    assertThat(listHalves(0)).hasSize(1);
    delete.getDeleteEdgesBuilder().setToMs(4000);
    write(delete.build());
    assertThat(listHalves(0)).isEmpty();
  }

  @Test
  void rebuildCopiesManyPagesWhileTheIntactShardIsWritten() {
    stopSurvivor();
    for (int batch = 0; batch < 20; batch++) {
      int firstKey = 1000 * batch;
      write(
          IntStream.range(firstKey, firstKey + 1000)
              .mapToObj(key -> Mutations.putEdge(intact, "paid", lost, "k" + key, Map.of()))
              .toArray(Mutation[]::new));
    }
    loseMajority();
    var _ = cluster.send(survivor, RecoverySimulation.REQUEST);
    cluster.runUntil(() -> cluster.getReplica(survivor, 0).getRaft().isRebuilding());
    int writeCount = 0;
    for (; !cluster.getReplica(survivor, 0).isLeader(); writeCount++) {
      // A new timestamp moves the edge across the scan's position.
      var _ =
          cluster.send(
              survivor,
              Mutations.createRequest(
                  Mutations.putEdge(
                      intact, "paid", lost, "k" + writeCount, cluster.getTrueTimeMs(), Map.of()),
                  Mutations.deleteEdge(intact, "paid", lost, "k" + (19_999 - writeCount))));
      cluster.runFor(Duration.ofNanos(300_000));
    }

    assertThat(writeCount).isGreaterThan(5);
    assertThat(listHalves(0)).hasSizeGreaterThan(19_000);
    checkHalves();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostShardWithTheLaterMirrorsWins(boolean isSourceAhead) {
    try (BlockingCluster small = new BlockingCluster(1, Map.of())) {
      VertexId source = BlockingCluster.findVertex("account", 0);
      VertexId target = BlockingCluster.findVertex("account", 1);
      small.getReplica(3, isSourceAhead ? 1 : 0).getRaft().stop();
      small.runFor(Duration.ofSeconds(5));
      small.write(List.of(Mutations.putEdge(source, "paid", target, "kept", Map.of())));
      small.runFor(Duration.ofSeconds(1));
      small.crashNode(1, UNTIL_WIPED);
      small.crashNode(2, UNTIL_WIPED);
      small.restartNode(3);

      small.forceLeader(3);

      assertThat(small.getReplica(3, 0).getState().getGraph().getEdgeCount(EdgeDirection.OUT))
          .isEqualTo(1);
      assertThat(small.getReplica(3, 1).getState().getGraph().getEdgeCount(EdgeDirection.IN))
          .isEqualTo(1);
    }
  }

  @Test
  void lostShardStreamsNoEdgeAgainThatAnotherLostShardWins() {
    try (BlockingCluster small = new BlockingCluster(1, Map.of())) {
      VertexId source = BlockingCluster.findVertex("account", 0);
      VertexId target = BlockingCluster.findVertex("account", 1);
      small.runFor(Duration.ofSeconds(5));
      int follower = small.findLeader(0).orElseThrow() % 3 + 1;
      RaftNode raft = small.getReplica(follower, 0).getRaft();
      long putIndex = raft.lastIndex() + 1;
      // The follower saves the put, but never learns that it is committed.
      small.cluster.scheduler.scheduleWhen(
          () -> raft.lastIndex() >= putIndex, Scheduler.SECOND_NS, raft::stop);
      small.write(List.of(Mutations.putEdge(source, "paid", target, "kept", Map.of())));
      small.runFor(Duration.ofSeconds(3));
      assertThat(raft.commitIndex()).isLessThan(putIndex);
      small
          .cluster
          .getOtherMachines(small.cluster.getMachine(follower))
          .forEach(machine -> small.crashNode(machine.nodeId, UNTIL_WIPED));
      small.restartNode(follower);

      small.forceLeader(follower);

      assertThat(small.getChanges(0))
          .filteredOn(change -> change.getOperation() == Change.Operation.PUT_OUT_EDGE)
          .hasSize(1);
    }
  }

  @Test
  void unconfirmedWriteOfTheSurvivorDoesNotShareItsVersionWithALostWrite() {
    int leader = cluster.findLeader(0).orElseThrow();
    int follower = nodes.stream().filter(nodeId -> nodeId != leader).findFirst().orElseThrow();
    cluster.isolateNode(leader);
    WriteRequest unconfirmed =
        Mutations.createRequest(Mutations.putVertex(lost, Map.of("by", "survivor"))).toBuilder()
            .setRequestId("unconfirmed")
            .setRequestIdIsUnique(true)
            .build();
    assertThatThrownBy(() -> cluster.call(leader, unconfirmed, WriteResponse.parser()))
        .hasMessageStartingWith("OUTCOME_UNKNOWN");
    long lostVersion =
        cluster
            .call(
                follower,
                Mutations.createRequest(Mutations.putVertex(lost, Map.of("by", "majority"))),
                WriteResponse.parser())
            .getResults(0)
            .getVersion();

    cluster.forceLeader(leader);

    GetResponse vertex =
        cluster.call(leader, GetRequest.newBuilder().setVertex(lost).build(), GetResponse.parser());
    assertThat(vertex.toString()).contains("survivor");
    assertThat(vertex.getVersion()).isGreaterThan(lostVersion);
    assertThatThrownBy(() -> cluster.call(leader, unconfirmed, WriteResponse.parser()))
        .hasMessageContaining("before admin force-leader");
  }

  @Test
  void retryOfALostRequestIsRefusedAndOfALaterOneIsDeduplicated() {
    stopSurvivor();
    WriteRequest.Builder request =
        Mutations.createRequest(Mutations.putEdge(lost, "paid", intact, "k", Map.of())).toBuilder()
            .setRequestId("lost")
            .setRequestIdIsUnique(true)
            .setFirstAttemptTimeMs(cluster.getTrueTimeMs());
    cluster.call(nodes.getFirst(), request.build(), WriteResponse.parser());
    rebuildOnSurvivor();

    assertThatThrownBy(() -> cluster.call(survivor, request.build(), WriteResponse.parser()))
        .hasMessageStartingWith("OUTCOME_UNKNOWN");
    request.setRequestId("later").setFirstAttemptTimeMs(cluster.getTrueTimeMs());
    assertThat(cluster.call(survivor, request.build(), WriteResponse.parser()).getDuplicate())
        .isFalse();
    assertThat(cluster.call(survivor, request.build(), WriteResponse.parser()).getDuplicate())
        .isTrue();
  }

  @Test
  void shardWithoutAReplicaRegainsItsSharedEdgesAndItsNodes() {

    int otherShard =
        IntStream.range(0, BlockingCluster.SHARD_COUNT)
            .filter(
                shard ->
                    topology.getReplicaNodes(shard).stream().filter(nodes::contains).count() <= 2)
            .findFirst()
            .orElseThrow();
    write(
        Mutations.putEdge(
            lost, "paid", BlockingCluster.findVertex("account", otherShard), "kept", Map.of()));
    List<String> expectedHalves = listHalves(0);
    nodes.forEach(nodeId -> cluster.crashNode(nodeId, UNTIL_WIPED));

    RecoveryPlan plan =
        cluster.forceLeader(
            IntStream.rangeClosed(1, 5)
                .filter(nodeId -> !nodes.contains(nodeId))
                .findFirst()
                .orElseThrow());
    cluster.wipeNodes(nodes.get(0), nodes.get(1), nodes.get(2));

    assertThat(plan.getLostGroups(0).getLastIndex()).isZero();
    assertThat(listHalves(0)).isEqualTo(expectedHalves);
    checkHalves();
  }

  @Test
  void powerLossAtAnyPointOfTheRecoveryLosesNoSharedEdge() {
    for (int step = 0; step < 40; step++) {
      ShardRebuildTest trial = new ShardRebuildTest();
      try (BlockingCluster _ = trial.cluster) {
        trial.interruptRecovery(Duration.ofNanos(400_000L * step));
      }
    }
  }

  @Test
  void powerLossAtAnyPointOfAMembersDiscardNeverMixesHistories() {
    for (int step = 0; step < 60; step++) {
      try (BlockingCluster trial =
          new BlockingCluster(
              step, 5, 5, Map.of("log.segment.size", "4KiB", "checkpoint.log.size", "8KiB"))) {
        interruptDiscard(trial, Duration.ofNanos(20_000L * step));
      }
    }
  }

  private void interruptDiscard(BlockingCluster trial, Duration delay) {
    for (int index = 0; index < 20; index++) {
      trial.write(
          List.of(
              Mutations.putEdge(
                  lost, "paid", intact, "k" + index, Map.of("padding", "x".repeat(1000)))));
    }
    trial.runFor(Duration.ofSeconds(1));
    IntStream.of(1, 2, 3).forEach(nodeId -> trial.crashNode(nodeId, UNTIL_WIPED));
    List<Replica> replicas = List.of(trial.getReplica(4, 0), trial.getReplica(5, 0));
    var _ = trial.send(4, RecoverySimulation.REQUEST);
    assertThat(
            trial.cluster.scheduler.runUntil(
                () -> replicas.stream().anyMatch(Replica::isClosed), 60 * Scheduler.SECOND_NS))
        .isTrue();
    trial.runFor(delay);
    IntStream.of(4, 5)
        .forEach(nodeId -> trial.cluster.cutPower(trial.cluster.getMachine(nodeId), 0));
    trial.runFor(Duration.ofSeconds(3));
    // A rebooted only voter waits for this, and an unfinished rebuild for a repeated command.
    IntStream.of(4, 5).forEach(trial::confirmDisk);
    var _ = trial.send(4, RecoverySimulation.REQUEST);
    trial.runFor(Duration.ofSeconds(5));

    trial.wipeNodes(1, 2, 3);

    assertThat(trial.getReplica(5, 0).getState().getGraph().getEdgeCount(EdgeDirection.OUT))
        .isEqualTo(20);
    Convergence.checkDigests(trial.cluster);
    Convergence.checkSegments(trial.cluster);
  }

  private void interruptRecovery(Duration delay) {
    stopSurvivor();
    putEdges("kept", "value");
    List<String> expectedHalves = listHalves(0);
    loseMajority();
    Machine machine = cluster.cluster.getMachine(survivor);
    var _ = cluster.send(survivor, RecoverySimulation.REQUEST);
    cluster.runUntil(() -> machine.disk.exists("recovery-plans"));
    cluster.runFor(delay);
    cluster.cluster.cutPower(machine, 0);
    cluster.runFor(Duration.ofSeconds(1));

    cluster.forceLeader(survivor);
    cluster.wipeNodes(nodes.get(0), nodes.get(1));

    assertThat(listHalves(0)).isEqualTo(expectedHalves);
    checkHalves();
  }

  /** Returns a shard that keeps its majority without the two lost nodes. */
  private int findIntactShard() {
    return IntStream.range(0, BlockingCluster.SHARD_COUNT)
        .filter(
            shard ->
                topology.getReplicaNodes(shard).stream()
                        .filter(nodes.subList(0, 2)::contains)
                        .count()
                    < 2)
        .findFirst()
        .orElseThrow();
  }

  private void stopSurvivor() {
    cluster.runFor(Duration.ofSeconds(1));
    cluster.crashNode(survivor, UNTIL_WIPED);
    cluster.runFor(Duration.ofSeconds(3));
  }

  private void loseMajority() {
    cluster.cluster.getMachine(survivor).downUntilNs = 0;
    nodes.subList(0, 2).forEach(nodeId -> cluster.crashNode(nodeId, UNTIL_WIPED));
    cluster.runFor(Duration.ofSeconds(3));
  }

  private void rebuildOnSurvivor() {
    loseMajority();
    assertThat(cluster.forceLeader(survivor).getLostGroupsList())
        .extracting(LostGroup::getShard)
        .contains(0)
        .doesNotContain(intactShard);
  }

  private void putEdges(String key, String note) {
    write(
        Mutations.putEdge(lost, "paid", intact, key, Map.of("note", note)),
        Mutations.putEdge(intact, "paid", lost, key, Map.of("note", note)));
  }

  private void write(Mutation... mutations) {
    cluster.call(findRunningNode(), Mutations.createRequest(mutations), WriteResponse.parser());
  }

  private GetResponse read(VertexId vertex) {
    return cluster.call(
        findRunningNode(), GetRequest.newBuilder().setVertex(vertex).build(), GetResponse.parser());
  }

  private int findRunningNode() {
    return cluster.cluster.getProcesses().getFirst().machine.nodeId;
  }

  private List<String> listHalves(int shard) {
    cluster.runUntil(() -> cluster.findLeader(shard).isPresent());
    List<String> halves = new ArrayList<>();
    RowCursor row =
        new RowCursor(
            cluster
                .getReplica(cluster.findLeader(shard).orElseThrow(), shard)
                .getState()
                .getGraph(),
            new byte[0]);
    while (row.next()) {
      if (!row.isVertex()) {
        halves.add(
            "%s %s %d %d %d"
                .formatted(
                    row.direction(),
                    row.key().toUtf8String(),
                    row.version(),
                    row.timestampMs(),
                    row.properties().hash64()));
      }
    }
    return halves;
  }

  private void checkHalves() {
    cluster.runFor(Duration.ofSeconds(2));
    RebuildChecker.checkHistories(cluster.cluster, new History(() -> 0));
  }
}
