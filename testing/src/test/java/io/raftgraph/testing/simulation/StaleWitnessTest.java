package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.raft.Configuration;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import io.raftgraph.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P10: a node returns to a machine that still has its old disk and the matching witness. */
class StaleWitnessTest {
  @ParameterizedTest
  @ValueSource(longs = {0, -60_000})
  void peerRefusesTheWitnessOfAnEarlierMachine(long secondMachineClockOffsetMs) {
    ScriptedShard shard = new ScriptedShard(Map.of());
    Machine leader = shard.findLeader();
    Machine lagging = shard.cluster.getOtherMachines(leader).getFirst();
    Machine moved = shard.cluster.getOtherMachines(leader).getLast();
    Runnable restoreFirstMachine = stopAndCapture(shard, moved);
    moved.witnessDisk.wipe();
    moved.wallClockOffsetMs = secondMachineClockOffsetMs;
    shard.startNode(moved);
    shard.runUntil(() -> shard.getReplica(moved).isCurrent());

    shard.stopNode(lagging);
    long missedIndex = shard.getReplica(leader).getRaft().lastIndex() + 10;
    shard.runUntil(() -> shard.getReplica(leader).getAppliedIndex() >= missedIndex);
    shard.stopNode(leader);
    shard.stopNode(moved);
    restoreFirstMachine.run();
    moved.wallClockOffsetMs = 0;
    shard.startNode(lagging);

    for (int startCount = 0; startCount < 2; startCount++) {
      shard.stopNode(moved);
      shard.startNode(moved);
      shard.scheduler.runFor(3 * SECOND_NS);
      assertThat(shard.getReplica(moved).isCurrent()).isFalse();
      assertThat(shard.getReplica(lagging).getRaft().leaderId()).isEqualTo(Configuration.NO_NODE);
    }
    shard.healAndCheck();
  }

  @Test
  void suspendedLeaderDoesNotContinueWithoutTheWritesOfAnEmptiedMajority() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      VertexId vertex = BlockingCluster.findVertex("account", 0);
      cluster.write(List.of(Mutations.putVertex(vertex, Map.of("risk", 1))));
      cluster.runFor(Duration.ofSeconds(5));
      Machine leader = cluster.cluster.getMachine(cluster.findLeader(0).orElseThrow());
      List<Machine> followers = cluster.cluster.getOtherMachines(leader);
      Duration suspension = Duration.ofSeconds(30);
      // No message with the later term waits in its socket.
      cluster.isolateNode(leader.nodeId);
      cluster.pauseNode(leader.nodeId, suspension);
      leader.process.advanceClock(-suspension.toNanos());
      leader.wallClockOffsetMs -= suspension.toMillis();
      cluster.runFor(Duration.ofSeconds(10));
      cluster.call(
          followers.getFirst().nodeId,
          Mutations.createRequest(Mutations.putVertex(vertex, Map.of("risk", 2))),
          WriteResponse.parser());

      followers.forEach(follower -> ScriptedShard.wipeNode(cluster.cluster, follower));
      cluster.runFor(Duration.ofSeconds(10));
      cluster.healNetwork();
      cluster.runFor(Duration.ofSeconds(40));

      assertThat(cluster.findLeader(0)).isEmpty();
    }
  }

  @Test
  @ExpectedFailure("a machine that is reverted with its memory counts as current")
  void revertedMachineElectsNoLeaderThatLacksSavedWrites() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      Machine leader = shard.findLeader();
      Machine lagging = cluster.getOtherMachines(leader).getFirst();
      Machine reverted = cluster.getOtherMachines(leader).getLast();
      shard.stopNode(lagging);
      Runnable revertMachine = stopAndCapture(shard, reverted);
      shard.startNode(reverted);
      shard.scheduler.runFor(5 * SECOND_NS);

      shard.stopNode(leader);
      shard.stopNode(reverted);
      revertMachine.run();

      assertThatNodesElectNoLeader(shard, List.of(lagging, reverted));
    }
  }

  @Test
  @ExpectedFailure("a majority that returns to its former machines together counts as current")
  void staleMajorityElectsNoLeader() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      List<Machine> moved = cluster.getOtherMachines(cluster.getMachine(1));
      List<Runnable> restorations =
          moved.stream().map(machine -> stopAndCapture(shard, machine)).toList();
      moved.forEach(machine -> machine.witnessDisk.wipe());
      moved.forEach(shard::startNode);
      shard.scheduler.runFor(5 * SECOND_NS);

      cluster.getMachines().forEach(shard::stopNode);
      restorations.forEach(Runnable::run);

      assertThatNodesElectNoLeader(shard, moved);
    }
  }

  @Test
  @ExpectedFailure("a rebooted node waits for a dead one, although two intact disks run")
  void rebootedNodeAndOnePeerElectALeader() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      shard.stopNode(cluster.getMachine(3));
      cluster.cutPower(cluster.getMachine(2), SECOND_NS);
      shard.scheduler.runFor(30 * SECOND_NS);

      assertThat(shard.getReplica(cluster.getMachine(1)).getRaft().leaderId())
          .isNotEqualTo(Configuration.NO_NODE);
    }
  }

  private static void assertThatNodesElectNoLeader(ScriptedShard shard, List<Machine> machines) {
    machines.forEach(shard::startNode);
    shard.scheduler.runFor(5 * SECOND_NS);
    assertThat(machines).noneMatch(machine -> shard.getReplica(machine).isLeader());
  }

  @Test
  void rebootedPeerLearnsOfTheLaterMachineFromTheThirdVoter() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    Machine leader = shard.findLeader();
    Machine rebooted = shard.cluster.getOtherMachines(leader).getFirst();
    Machine moved = shard.cluster.getOtherMachines(leader).getLast();
    Runnable restoreFirstMachine = stopAndCapture(shard, moved);
    moved.witnessDisk.wipe();
    shard.startNode(moved);
    shard.runUntil(() -> shard.getReplica(moved).isCurrent());
    Runnable restoreSecondMachine = stopAndCapture(shard, moved);

    // Only the rebooted peer hears the first machine.
    shard.stopNode(rebooted);
    rebooted.witnessDisk.wipe();
    rebooted.disk.delete("generations");
    rebooted.disk.delete("generations.copy");
    shard.stopNode(leader);
    restoreFirstMachine.run();
    shard.startNode(moved);
    shard.startNode(rebooted);
    shard.runUntil(
        () ->
            shard.getReplica(rebooted).getRaft().getAwaitedVoters().equals(List.of(leader.nodeId)));
    shard.stopNode(moved);
    shard.scheduler.runFor(SECOND_NS);
    shard.startNode(leader);
    shard.runUntil(() -> shard.getReplica(rebooted).getRaft().getAwaitedVoters().isEmpty());
    shard.stopNode(leader);

    shard.startNode(moved);
    shard.scheduler.runFor(3 * SECOND_NS);
    assertThat(shard.getReplica(moved).isCurrent()).isFalse();

    shard.stopNode(moved);
    restoreSecondMachine.run();
    shard.healAndCheck();
  }

  @Test
  void peersRefuseTheEarlierMachineAfterTheyAllRebooted() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    Machine moved = shard.cluster.getOtherMachines(shard.findLeader()).getLast();
    List<Machine> peers = shard.cluster.getOtherMachines(moved);
    Runnable restoreFirstMachine = stopAndCapture(shard, moved);
    moved.witnessDisk.wipe();
    shard.startNode(moved);
    shard.runUntil(() -> shard.getReplica(moved).isCurrent());
    shard.scheduler.runFor(SECOND_NS);

    shard.stopNode(moved);
    for (Machine peer : peers) {
      shard.stopNode(peer);
      peer.witnessDisk.wipe();
    }
    restoreFirstMachine.run();
    shard.startNode(peers.getFirst());
    shard.startNode(moved);
    shard.scheduler.runFor(3 * SECOND_NS);

    assertThat(shard.getReplica(moved).isCurrent()).isFalse();
    shard.healAndCheck();
  }

  @Test
  void recoveryWaitsUntilThePeersHaveStoredItsGeneration() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    Machine moved = shard.cluster.getOtherMachines(shard.findLeader()).getLast();
    List<Machine> peers = shard.cluster.getOtherMachines(moved);
    shard.stopNode(moved);
    moved.witnessDisk.wipe();
    peers.forEach(peer -> peer.stallsBackgroundTasks = true);

    shard.startNode(moved);
    shard.scheduler.runFor(2 * SECOND_NS);

    assertThat(shard.getReplica(moved).getRaft().getAwaitedVoters()).hasSize(2);
    peers.forEach(peer -> peer.stallsBackgroundTasks = false);
    shard.healAndCheck();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peersRefuseTheEarlierMachineAfterAPowerLossAtTheEndOfItsRecovery(boolean isFileDamaged) {
    ScriptedShard shard = new ScriptedShard(Map.of());
    Machine moved = shard.cluster.getOtherMachines(shard.findLeader()).getLast();
    List<Machine> peers = shard.cluster.getOtherMachines(moved);
    Runnable restoreFirstMachine = stopAndCapture(shard, moved);
    moved.witnessDisk.wipe();
    shard.startNode(moved);
    for (int stepCount = 0;
        stepCount < 10_000 && !shard.getReplica(moved).isCurrent();
        stepCount++) {
      shard.scheduler.runFor(Scheduler.MILLISECOND_NS);
    }
    assertThat(shard.getReplica(moved).isCurrent()).isTrue();

    shard.stopNode(moved);
    for (Machine peer : peers) {
      shard.stopNode(peer);
      peer.disk.losePower(shard.scheduler.getRandom());
      peer.witnessDisk.wipe();
    }
    if (isFileDamaged) {
      peers.getFirst().disk.flipBit("generations", 9);
    }
    restoreFirstMachine.run();
    shard.startNode(peers.getFirst());
    shard.startNode(moved);
    shard.scheduler.runFor(3 * SECOND_NS);

    assertThat(shard.getReplica(moved).isCurrent()).isFalse();
    shard.healAndCheck();
  }

  /** Stops the node, and returns an action that restores its present disk and witness. */
  private static Runnable stopAndCapture(ScriptedShard shard, Machine machine) {
    shard.stopNode(machine);
    SimulatedFileSystem.Image disk = machine.disk.captureImage();
    SimulatedFileSystem.Image witness = machine.witnessDisk.captureImage();
    return () -> {
      machine.disk.restoreImage(disk);
      machine.witnessDisk.restoreImage(witness);
    };
  }
}
