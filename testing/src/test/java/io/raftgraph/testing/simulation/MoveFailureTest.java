package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.LostGroup;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.raft.RaftNode;
import io.raftgraph.storage.segment.SegmentLog;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Moves the replica of node 1 to node 4, which is in the same rack. */
class MoveFailureTest {
  /** Each attempt of a membership change first checks for cancellation. */
  private static final class AttemptCounter implements RequestContext {
    int attemptCount;
    int responseCount;

    @Override
    public String getPrincipal() {
      return "";
    }

    @Override
    public boolean isRackLocal() {
      return false;
    }

    @Override
    public boolean isCancelled() {
      attemptCount++;
      return false;
    }

    @Override
    public void respond(byte[] encodedResponse, int offset, int length) {
      responseCount++;
    }

    @Override
    public void fail(ErrorDetail error) {
      throw new AssertionError(error);
    }
  }

  @Test
  void shardSurvivesTheLossOfTheRackOfAMoveDuringItsBackfill() {
    ScriptedShard shard = new ScriptedShard(ScriptedShard.SLOW_BACKFILL_SETTINGS);
    try (SimulatedCluster cluster = shard.cluster) {
      shard.simulation.clients.stopLoad();
      Machine destination = replaceNode(shard, 1);
      shard.runUntil(
          () ->
              destination.process != null
                  && destination.process.hasReplicaMatching(0, Replica::isCurrent));
      shard.scheduler.runFor(SECOND_NS);
      assertThat(shard.getReplica(destination).getLog().getFirstIndex()).isGreaterThan(1);

      shard.stopNode(cluster.getMachine(1));
      shard.stopNode(destination);

      assertThatShardCommits(shard);
    }
  }

  @Test
  void majorityNeverDependsOnTheReplacementOfADeadNode() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      shard.stopNode(cluster.getMachine(1));
      shard.scheduler.runFor(2 * SECOND_NS);
      Machine destination = replaceNode(shard, 1);
      runUntilVoter(shard, destination);

      shard.stopNode(destination);

      assertThatShardCommits(shard);
    }
  }

  @Test
  void shardSurvivesTheLossOfTheRackOfAMoveDuringThePromotion() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      Machine destination = replaceNode(shard, 1);
      runUntilVoter(shard, destination);

      shard.stopNode(cluster.getMachine(1));
      shard.stopNode(destination);

      assertThatShardCommits(shard);
    }
  }

  @Test
  void jointConfigurationElectsAndReadsWithoutTheRackOfItsMove() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      Machine destination = replaceNode(shard, 1);
      runUntilVoter(shard, destination);
      shard.stopNode(cluster.getMachine(1));
      shard.stopNode(destination);
      Machine machine = cluster.getMachine(2);
      while (Stream.of(machine, cluster.getMachine(3))
          .allMatch(
              survivor ->
                  shard
                      .getReplica(survivor)
                      .getRaft()
                      .committedConfiguration()
                      .exchangedVoters()
                      .isEmpty())) {
        assertThat(shard.scheduler.getNowNs()).isLessThan(30 * SECOND_NS);
        shard.scheduler.runFor(Scheduler.MICROSECOND_NS);
      }

      cluster.crashNode(machine, 0);
      cluster.crashNode(cluster.getMachine(3), 0);

      assertThatShardCommits(shard);
      assertThat(shard.getReplica(machine).getRaft().configuration().exchangedVoters())
          .containsExactly(1, 4);
      for (int nodeId : List.of(2, 3)) {
        GetRequest request =
            GetRequest.newBuilder().setVertex(Elements.createVertexId("account", "a")).build();
        assertThat(shard.call(nodeId, request, GetResponse.parser())).isNotNull();
      }
    }
  }

  @Test
  void drainOfARunningDestinationUndoesItsMove() {
    Map<String, String> settings = new TreeMap<>(ScriptedShard.SLOW_BACKFILL_SETTINGS);
    settings.put("repair.backfill.rate", "1KiB");
    ScriptedShard shard = new ScriptedShard(settings);
    try (SimulatedCluster cluster = shard.cluster) {
      shard.simulation.clients.stopLoad();
      Machine machine = cluster.getMachine(2);
      replaceNode(shard, 1);
      shard.scheduler.runFor(2 * SECOND_NS);
      assertThat(machine.process.getTopology().getPlacement(0).getJoiningNode()).isEqualTo(4);

      ScriptedShard.callSuccessfully(
          cluster, machine, MembershipChange.newBuilder().setUndrainNode(1).build());
      ScriptedShard.callSuccessfully(
          cluster, machine, MembershipChange.newBuilder().setDrainNode(4).build());
      shard.scheduler.runFor(3 * SECOND_NS);

      assertThat(machine.process.getTopology().getReplicaNodes(0)).containsOnly(1, 2, 3);
    }
  }

  @Test
  void undoOfAMoveThatTheShardHasFinishedKeepsTheRetainedLog() {
    Map<String, String> settings = new TreeMap<>(ScriptedShard.SLOW_BACKFILL_SETTINGS);
    settings.putAll(Map.of("raft.tail.size", "1KiB", "raft.replay.entries", "4"));
    try (BlockingCluster cluster = new BlockingCluster(1, 1, settings)) {
      cluster.runFor(Duration.ofSeconds(5));
      int metadataNode = cluster.findLeader(BlockingCluster.SHARD_COUNT).orElseThrow();
      int source = metadataNode % BlockingCluster.NODE_COUNT + 1;
      int destination = source % BlockingCluster.NODE_COUNT + 1;
      Topology topology =
          cluster.getReplica(metadataNode, BlockingCluster.SHARD_COUNT).getLoop().getTopology();
      cluster.setNetworkDelay(destination, Duration.ofMillis(20));
      changeMembership(cluster, metadataNode, MembershipChange.newBuilder().setDrainNode(source));
      Supplier<OptionalInt> findMovingShard =
          () ->
              IntStream.range(0, BlockingCluster.SHARD_COUNT)
                  .filter(shard -> topology.getPlacement(shard).getJoiningNode() == destination)
                  .findFirst();
      cluster.runUntil(() -> findMovingShard.get().isPresent());
      int shard = findMovingShard.get().orElseThrow();
      cluster.runUntil(
          () -> cluster.getReplica(source, shard).getRaft().configuration().isVoter(destination));
      cluster.crashNode(metadataNode, Duration.ofSeconds(60));
      cluster.runFor(Duration.ofSeconds(5));
      for (int count = 0; count < 200; count++) {
        cluster.call(
            destination,
            Mutations.createRequest(
                Mutations.putVertex(
                    BlockingCluster.findVertex("account", shard),
                    Map.of("text", new BigInteger(4000, new Random(count)).toString(36)))),
            WriteResponse.parser());
      }
      cluster.crashNode(destination, Duration.ofSeconds(80));
      cluster.runFor(Duration.ofSeconds(70));

      changeMembership(cluster, metadataNode, MembershipChange.newBuilder().setUndrainNode(source));
      changeMembership(
          cluster, metadataNode, MembershipChange.newBuilder().setDrainNode(destination));
      cluster.runFor(Duration.ofMinutes(3));

      int leader = cluster.findLeader(shard).orElseThrow();
      assertThat(leader).isNotEqualTo(destination);
      assertThat(cluster.getReplica(leader, shard).getLog().getFirstIndex()).isOne();
    }
  }

  private static void changeMembership(
      BlockingCluster cluster, int nodeId, MembershipChange.Builder change) {
    cluster.call(nodeId, change.build(), ClusterMap.parser());
  }

  @Test
  void changeWaitsForTheCommitOfAConcurrentOneWithoutPolling() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      shard.simulation.clients.stopLoad();
      shard.scheduler.runFor(SECOND_NS);
      cluster.getMachines().forEach(machine -> machine.diskDelayNs = SECOND_NS / 10);
      SimulatedProcess process = cluster.getMachine(1).process;
      EngineLoop loop = process.getLoops().getFirst();
      AttemptCounter counter = new AttemptCounter();
      MembershipChange change = MembershipChange.newBuilder().setUndrainNode(1).build();

      for (int count = 0; count < 2; count++) {
        process.runOnLoop(loop, () -> loop.getEndpoints().handle(change, counter));
      }
      shard.runUntil(() -> counter.responseCount == 2);

      assertThat(counter.attemptCount).isLessThan(10);
    }
  }

  @Test
  void moveStartsOnlyAfterItsDestinationHasAnswered() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      NodeInfo node = cluster.addMachine();
      Machine destination = cluster.getMachine(node.getId());
      shard.stopNode(destination);

      replaceNode(shard, 1, node);
      shard.scheduler.runFor(5 * SECOND_NS);

      assertThat(cluster.getMachine(2).process.getTopology().getReplicaNodes(0))
          .containsOnly(1, 2, 3);
      shard.startNode(destination);
      runUntilVoter(shard, destination);
    }
  }

  @Test
  void destinationWithADamagedSegmentVotesOnlyAfterItsRepair() {
    ScriptedShard shard = new ScriptedShard(ScriptedShard.SLOW_BACKFILL_SETTINGS);
    try (SimulatedCluster _ = shard.cluster) {
      shard.simulation.clients.stopLoad();
      Machine destination = replaceNode(shard, 1);
      runInShortStepsUntil(
          shard,
          () ->
              destination.process != null
                  && destination.process.hasReplicaMatching(
                      0,
                      replica ->
                          replica.getLog().getSegmentRanges().size() > 1
                              && replica.getLog().getFirstIndex() == 1));
      SegmentLog log = shard.corruptSealedSegments(destination);

      runUntilVoter(shard, destination);

      assertThat(log.getCorruptRanges()).isEmpty();
    }
  }

  @Test
  void undoDoesNotReplaceALearnerThatARebuildLeft() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      shard.simulation.clients.stopLoad();
      Machine source = cluster.getMachine(1);
      Machine survivor = cluster.getMachine(3);
      cluster.getOtherMachines(survivor).forEach(shard::stopNode);
      shard.forceLeader(survivor);
      ScriptedShard.wipeNode(cluster, source);
      shard.startNode(source);
      RaftNode raft = shard.getReplica(survivor).getRaft();
      shard.runUntil(() -> raft.configuration().isVoter(1));
      shard.scheduler.runFor(5 * SECOND_NS);
      Machine destination = replaceNode(shard, 1);
      // The metadata group must finish its move first, so that only it loses its majority.
      runInShortStepsUntil(
          shard, () -> destination.process != null && shard.getReplica(destination) != null);
      shard.getReplica(destination).getRaft().stop();
      RaftNode metadataRaft = survivor.process.findReplica(1).getRaft();
      shard.runUntil(() -> !metadataRaft.configuration().isVoter(1));
      assertThat(raft.configuration().isVoter(4)).isFalse();
      cluster.crashNode(destination, 0);
      runInShortStepsUntil(shard, () -> raft.configuration().isVoter(4));
      shard.stopNode(source);
      shard.stopNode(destination);
      shard.scheduler.runFor(5 * SECOND_NS);
      assertThat(raft.configuration().voters()).containsExactly(1, 3, 4);
      shard.startNode(source);
      assertThat(ScriptedShard.forceLeader(cluster, survivor).getLostGroupsList())
          .extracting(LostGroup::getShard)
          .containsExactly(1);

      shard.call(3, MembershipChange.newBuilder().setUndrainNode(1).build(), ClusterMap.parser());
      shard.call(3, MembershipChange.newBuilder().setDrainNode(4).build(), ClusterMap.parser());
      shard.scheduler.runFor(20 * SECOND_NS);

      assertThat(survivor.process.getTopology().getReplicaNodes(0)).containsOnly(1, 2, 3);
    }
  }

  @Test
  void moveFromADeadNodeNeverLeavesOneOfTwoVoters() {
    try (BlockingCluster cluster = new BlockingCluster(1, 2, Map.of())) {
      cluster.runFor(Duration.ofSeconds(5));
      // The nodes 1 and 3 share a rack.
      int leader = 2;
      RaftNode raft = cluster.getReplica(leader, 0).getRaft();
      int source = raft.configuration().isVoter(1) ? 1 : 3;
      int destination = source == 1 ? 3 : 1;
      changeMembership(
          cluster,
          leader,
          MembershipChange.newBuilder()
              .setPreferLeader(MembershipChange.PreferLeader.newBuilder().setNode(leader)));
      cluster.runUntil(raft::isLeader);
      cluster.setNetworkDelay(destination, Duration.ofMillis(100));
      changeMembership(cluster, leader, MembershipChange.newBuilder().setDrainNode(source));
      SimulatedProcess process = cluster.cluster.getMachine(destination).process;
      cluster.runUntil(() -> process.hasReplicaMatching(0, Replica::isCurrent));
      assertThat(raft.configuration().voters()).containsOnly(leader, source);

      // The leader detects the crash while the destination's confirmation is in transit.
      cluster.crashNode(source, Duration.ofSeconds(20));
      for (int stepIndex = 0; stepIndex < 100_000; stepIndex++) {
        cluster.runFor(Duration.ofNanos(50 * Scheduler.MICROSECOND_NS));
        assertThat(raft.configuration().voters()).hasSizeGreaterThan(1);
      }

      cluster.runFor(Duration.ofSeconds(30));
      assertThat(raft.committedConfiguration().members()).containsOnly(leader, destination);
    }
  }

  @Test
  void bothLostNodesAreReplacedAfterARebuild() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      Machine survivor = cluster.getMachine(3);
      cluster.getOtherMachines(survivor).forEach(shard::stopNode);
      shard.forceLeader(survivor);

      replaceNode(shard, 1);
      replaceNode(shard, 2);
      shard.scheduler.runFor(20 * SECOND_NS);

      for (int group : List.of(0, 1)) {
        assertThat(survivor.process.findReplica(group).getRaft().configuration().voters())
            .containsExactly(3, 4, 5);
        assertThat(survivor.process.getTopology().getReplicaNodes(group)).containsOnly(3, 4, 5);
      }
    }
  }

  private static Machine replaceNode(ScriptedShard shard, int nodeId) {
    return replaceNode(shard, nodeId, shard.cluster.addMachine());
  }

  private static Machine replaceNode(ScriptedShard shard, int nodeId, NodeInfo replacement) {
    SimulatedCluster cluster = shard.cluster;
    for (MembershipChange.Builder change :
        List.of(
            MembershipChange.newBuilder().setAddNode(replacement),
            MembershipChange.newBuilder().setDrainNode(nodeId))) {
      ScriptedShard.callSuccessfully(cluster, cluster.getMachine(3), change.build());
    }
    return cluster.getMachines().getLast();
  }

  /** Returns as soon as the log of node 2 or 3 makes {@code machine} a voter. */
  private static void runUntilVoter(ScriptedShard shard, Machine machine) {
    long deadlineNs = shard.scheduler.getNowNs() + 30 * SECOND_NS;
    while (List.of(2, 3).stream()
        .map(nodeId -> shard.getReplica(shard.cluster.getMachine(nodeId)))
        .noneMatch(replica -> replica.getRaft().configuration().isVoter(machine.nodeId))) {
      assertThat(shard.scheduler.getNowNs()).isLessThan(deadlineNs);
      shard.scheduler.runFor(50 * Scheduler.MICROSECOND_NS);
    }
  }

  /** Polls {@code condition} several times per network delay. */
  private static void runInShortStepsUntil(ScriptedShard shard, BooleanSupplier condition) {
    long deadlineNs = shard.scheduler.getNowNs() + 300 * SECOND_NS;
    while (!condition.getAsBoolean()) {
      assertThat(shard.scheduler.getNowNs()).isLessThan(deadlineNs);
      shard.scheduler.runFor(50 * Scheduler.MICROSECOND_NS);
    }
  }

  private static void assertThatShardCommits(ScriptedShard shard) {
    Machine machine = shard.cluster.getMachine(2);
    shard.scheduler.runFor(5 * SECOND_NS);
    long index = shard.getReplica(machine).getAppliedIndex();
    shard.sendWrite(machine);
    shard.scheduler.runFor(SECOND_NS);
    assertThat(shard.getReplica(machine).getAppliedIndex()).isGreaterThan(index);
  }
}
