package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.ConfirmDiskRequest;
import io.raftgraph.protocol.v1.ConfirmDiskResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.SafeToStopRequest;
import io.raftgraph.protocol.v1.SafeToStopResponse;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.UpdateRetentionRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.raft.Role;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas whose node is short of disk or memory. {@link SuspensionChecker} runs in each test. */
class SuspensionTest {
  private static final long UNTIL_HEALED_NS = 1000 * SECOND_NS;
  private static final long RESERVE_BYTES = 1L << 30;
  private static final Map<String, String> SETTINGS = Map.of("disk.reserve", "1GiB");

  @ParameterizedTest
  @EnumSource(names = {"LOW_DISK_SPACE", "FULL_DISK", "LOW_MEMORY"})
  void shardAcceptsPutsTwoSecondsAfterItsLeaderRunsShort(Fault fault) {
    ScriptedShard shard = new ScriptedShard(SETTINGS);
    Machine machine = shard.findLeader();
    shard.simulation.faults.injectFault(fault, machine, UNTIL_HEALED_NS);
    shard.scheduler.runFor(2 * SECOND_NS);

    for (int i = 0; i < 20; i++) {
      assertThat(sendPut(shard, machine.nodeId)).isInstanceOf(WriteResponse.class);
      assertThat(shard.getReplica(machine).getRaft().role()).isEqualTo(Role.SUSPENDED);
      shard.scheduler.runFor(SECOND_NS / 2);
    }
    assertThat(shard.sumCounters("raftgraph.replica.suspensions")).isOne();
    shard.healAndCheck();
  }

  @Test
  void pauseOfASuspendedNodeRefusesNoPut() {
    ScriptedShard shard = new ScriptedShard(SETTINGS);
    suspendReplica(shard, 3);
    shard.cluster.getMachine(3).process.pause(2 * SECOND_NS);

    assertPutsSucceedFor(shard, 4 * SECOND_NS);
    assertThat(shard.sumCounters("raftgraph.replica.suspensions")).isEqualTo(2);
    shard.healAndCheck();
  }

  @Test
  void fullNodeThatIsLoadingItsReplicaRefusesNoPut() {
    ScriptedShard shard = new ScriptedShard(SETTINGS);
    Machine machine = shard.cluster.getMachine(3);
    suspendReplica(shard, 3);
    machine.stallsBulkTasks = true;
    shard.cluster.crashNode(machine, 0);

    assertPutsSucceedFor(shard, 4 * SECOND_NS);
    assertThat(shard.getReplica(machine)).isNull();
    machine.stallsBulkTasks = false;
    shard.healAndCheck();
  }

  @Test
  void suspendedReplicaCountsAsDownForTheOperator() {
    ScriptedShard shard = new ScriptedShard(SETTINGS);
    suspendReplica(shard, 3);

    assertThat(isSafeToStop(shard, 2)).isFalse();
    assertThat(isSafeToStop(shard, 3)).isTrue();
    assertThat(shard.describeProblems(1)).contains("Shard 0: the replica on node 3 is suspended");
    shard.healAndCheck();
  }

  @ParameterizedTest
  @ValueSource(strings = {"crashed", "paused", "stalled"})
  void replicaResumesWhenItsShardNeedsItForAMajority(String failure) {
    ScriptedShard shard = new ScriptedShard(SETTINGS);
    suspendReplica(shard, 3);
    int healthyNode = shard.findLeader().nodeId;
    Machine failed = shard.cluster.getMachine(3 - healthyNode);
    switch (failure) {
      case "crashed" -> shard.stopNode(failed);
      case "paused" -> failed.process.pause(10 * SECOND_NS);
      default -> failed.stallsWalSyncs = true;
    }
    shard.scheduler.runFor(4 * SECOND_NS);

    // Without writes, a stalled disk is no reason to resume.
    for (int i = 0; i < 10 && !(sendDelete(shard, healthyNode) instanceof WriteResponse); i++) {
      assertThat(i).as("failed deletes").isLessThan(failure.equals("stalled") ? 5 : 0);
    }
    assertThat(shard.getReplica(shard.cluster.getMachine(3)).isCurrent()).isTrue();
    failed.stallsWalSyncs = false;
    shard.healAndCheck();
  }

  @Test
  void neededFollowerAtItsMemoryLimitRefusesPutsUntilTheOtherReturns() {
    ScriptedShard shard = new ScriptedShard(SETTINGS);
    Machine leader = shard.findLeader();
    Machine full = shard.cluster.getOtherMachines(leader).getFirst();
    Machine failed = shard.cluster.getOtherMachines(leader).getLast();
    shard.simulation.faults.injectFault(Fault.LOW_MEMORY, full, UNTIL_HEALED_NS);
    shard.scheduler.runFor(3 * SECOND_NS);
    shard.stopNode(failed);
    shard.scheduler.runFor(4 * SECOND_NS);

    ErrorDetail refusal = (ErrorDetail) sendPut(shard, leader.nodeId);
    assertThat(refusal.getCode()).isEqualTo(ErrorCode.STORAGE_FULL);
    assertThat(refusal.getMessage()).contains(full.toString(), "memory.limit");

    shard.startNode(failed);
    shard.scheduler.runFor(4 * SECOND_NS);
    assertThat(sendPut(shard, leader.nodeId)).isInstanceOf(WriteResponse.class);
    shard.healAndCheck();
  }

  /** It cannot catch up while it is suspended, so its recovery lasts as long as the shortage. */
  @Test
  void replicaThatRebootedWhileSuspendedVotesAfterConfirmDisk() {
    ScriptedShard shard = new ScriptedShard(SETTINGS);
    Machine full = shard.cluster.getMachine(3);
    suspendReplica(shard, 3);
    shard.scheduler.runFor(20 * SECOND_NS);
    shard.cluster.cutPower(full, 0);
    shard.scheduler.runFor(10 * SECOND_NS);
    shard.stopNode(shard.cluster.getMachine(2));
    shard.scheduler.runFor(10 * SECOND_NS);

    StatusResponse status =
        shard.call(1, StatusRequest.getDefaultInstance(), StatusResponse.parser());
    assertThat(status.getProblemsList().toString()).contains("admin confirm-disk --node 3");
    shard.call(
        1,
        ConfirmDiskRequest.newBuilder()
            .setNode(3)
            .setBootId(status.getNodes(2).getBootId())
            .build(),
        ConfirmDiskResponse.parser());
    shard.scheduler.runFor(5 * SECOND_NS);

    assertThat(sendDelete(shard, 1)).isInstanceOf(WriteResponse.class);
    shard.healAndCheck();
  }

  @Test
  void suspendedReplicaAnswersTheTermQueryOfARebootedVoter() {
    Simulation simulation = startSimulation(5, 5, SETTINGS);
    try (simulation) {
      SimulatedCluster cluster = simulation.cluster;
      setFreeBytes(cluster.getMachine(5), RESERVE_BYTES / 2);
      cluster.scheduler.runFor(3 * SECOND_NS);
      cluster.cutPower(cluster.getMachine(4), 0);
      cluster.scheduler.runFor(5 * SECOND_NS);

      assertThat(cluster.getMachine(4).process.findReplica(0).isCurrent()).isTrue();
      assertThat(cluster.getMachine(5).process.findReplica(0).getRaft().role())
          .isEqualTo(Role.SUSPENDED);
      setFreeBytes(cluster.getMachine(5), 10 * RESERVE_BYTES);
      simulation.healAndCheck();
    }
  }

  @Test
  void nodesThatFillTogetherKeepAllReplicasAndAcceptOnlyDeletes() {
    ScriptedShard shard = new ScriptedShard(SETTINGS);
    List<Machine> machines = shard.cluster.getMachines();
    machines.forEach(machine -> setFreeBytes(machine, 3 * RESERVE_BYTES / 2));
    shard.scheduler.runFor(2 * SECOND_NS);

    for (Machine machine : machines) {
      setFreeBytes(machine, RESERVE_BYTES / 2);
      shard.scheduler.runFor(3 * SECOND_NS);
      assertThat(((ErrorDetail) sendPut(shard, 1)).getCode()).isEqualTo(ErrorCode.STORAGE_FULL);
      assertThat(sendDelete(shard, 1)).isInstanceOf(WriteResponse.class);
    }
    assertThat(shard.sumCounters("raftgraph.replica.suspensions")).isZero();
    machines.forEach(machine -> setFreeBytes(machine, 10 * RESERVE_BYTES));
    shard.healAndCheck();
  }

  @Test
  void replicaReturnsOnlyOnceItsRepairFits() {
    ScriptedShard shard = new ScriptedShard(SETTINGS);
    Machine machine = shard.cluster.getMachine(3);
    suspendReplica(shard, 3);
    shard.scheduler.runFor(10 * SECOND_NS);
    long missedBytes =
        shard.getReplica(shard.findLeader()).getLog().getEnd().offset()
            - shard.getReplica(machine).getLog().getEnd().offset();

    setFreeBytes(machine, RESERVE_BYTES + RESERVE_BYTES / 4 + missedBytes / 2);
    shard.scheduler.runFor(2 * SECOND_NS);
    assertThat(shard.getReplica(machine).getRaft().role()).isEqualTo(Role.SUSPENDED);
    assertThat(sendPut(shard, 1)).isInstanceOf(WriteResponse.class);

    setFreeBytes(machine, RESERVE_BYTES + RESERVE_BYTES / 4 + 2 * missedBytes);
    shard.scheduler.runFor(2 * SECOND_NS);
    assertThat(shard.getReplica(machine).isCaughtUp(500)).isTrue();
    assertThat(shard.sumCounters("raftgraph.replica.suspensions")).isOne();
    shard.healAndCheck();
  }

  @Test
  void replicaThatIsShortOfMemoryWritesACheckpointByItself() {
    ScriptedShard shard = new ScriptedShard(SETTINGS);
    Machine machine = shard.cluster.getMachine(3);

    machine.settings = shard.cluster.overrideSettings(Map.of("memory.limit", "1B"));
    shard.cluster.crashNode(machine, 0);
    shard.runUntil(
        () ->
            machine.process != null
                && machine.process.hasReplicaMatching(
                    0, opened -> opened.getRaft().role() == Role.SUSPENDED));
    Replica replica = shard.getReplica(machine);
    shard.scheduler.runFor(3 * SECOND_NS);

    assertThat(replica.getAppliedState().getSnapshotId().index())
        .isEqualTo(replica.getAppliedIndex());
    machine.settings = null;
    shard.cluster.crashNode(machine, 0);
    shard.healAndCheck();
  }

  @Test
  void suspendedReplicaDeletesTheSegmentsThatItsShardHasExpired() {
    ScriptedShard shard =
        new ScriptedShard(
            Map.of(
                "log.segment.size",
                "4KiB",
                "checkpoint.log.size",
                "8KiB",
                "stream.snapshot.lease",
                "3s",
                "stream.snapshot.time.max",
                "6s"));
    Machine machine = shard.cluster.getMachine(3);
    suspendReplica(shard, 3);
    assertThat(shard.getReplica(machine).getLog().getFirstIndex()).isOne();

    UpdateRetentionRequest.Builder request = UpdateRetentionRequest.newBuilder();
    request.getPolicyBuilder().setSizeBytes(4096);
    assertThat(sendRequest(shard, 1, request.build())).isNotInstanceOf(ErrorDetail.class);
    // The snapshots of the consumers hold the floor until they expire.
    shard.scheduler.runFor(10 * SECOND_NS);

    assertThat(shard.getReplica(machine).getRaft().role()).isEqualTo(Role.SUSPENDED);
    assertThat(shard.getReplica(machine).getLog().getFirstIndex()).isGreaterThan(1);
    shard.healAndCheck();
  }

  @Test
  void writesThatASuspendedReplicaDoesNotStoreExpireNoChange() {
    try (BlockingCluster cluster =
        new BlockingCluster(1, Map.of("log.retention.size", "auto", "disk.reserve", "8MiB"))) {
      Machine machine = cluster.cluster.getMachine(3);
      setFreeBytes(machine, 4 << 20);
      cluster.runFor(Duration.ofSeconds(3));
      setFreeBytes(machine, 9 << 20);
      for (int i = 0; i < 80; i++) {
        cluster.call(
            Mutations.createRequest(
                Mutations.putVertex(
                    BlockingCluster.findVertex("account", 0),
                    Map.of("memo", i + "m".repeat(16_000)))),
            WriteResponse.parser());
        cluster.runFor(Duration.ofSeconds(9));
      }

      assertThat(cluster.getReplica(3, 0).getRaft().role()).isEqualTo(Role.SUSPENDED);
      assertThat(RetentionFloor.read(cluster.getReplica(1, 0).getState()).sequence()).isOne();
    }
  }

  @Test
  void replicaIsRebuiltElsewhereAfterTheDeadNodeTimeout() {
    Simulation simulation =
        startSimulation(4, 3, Map.of("disk.reserve", "1GiB", "node.dead.timeout", "10s"));
    try (simulation) {
      SimulatedCluster cluster = simulation.cluster;
      int nodeId = listReplicaNodes(cluster).getFirst();
      setFreeBytes(cluster.getMachine(nodeId), RESERVE_BYTES / 2);
      cluster.scheduler.runFor(9 * SECOND_NS);
      assertThat(listReplicaNodes(cluster)).hasSize(3).contains(nodeId);

      cluster.scheduler.runFor(10 * SECOND_NS);
      assertThat(listReplicaNodes(cluster)).hasSize(3).doesNotContain(nodeId);
      assertThat(cluster.getMachine(nodeId).process.findReplica(0)).isNull();
      simulation.healAndCheck();
    }
  }

  @Test
  void quarantineWaitsForSpaceInsteadOfHaltingTheNode() {
    ScriptedShard shard = new ScriptedShard(Map.of("checkpoint.log.size", "8KiB"));
    Machine machine = shard.cluster.getMachine(3);
    SimulatedProcess process = machine.process;
    Replica replica = shard.getReplica(machine);
    machine.disk.setRefusesRenames(true);
    process.runOnNode(
        () ->
            replica
                .getLoop()
                .execute(
                    () ->
                        replica.quarantine(
                            new CorruptFileException("shards/0", "injected damage"))));
    shard.scheduler.runFor(3 * SECOND_NS);
    assertThat(machine.process).isSameAs(process);
    assertThat(shard.getReplica(machine)).isNull();

    machine.disk.setRefusesRenames(false);
    shard.runUntil(() -> process.hasReplicaMatching(0, Replica::isCurrent));
    assertThat(machine.process).isSameAs(process);
    shard.healAndCheck();
  }

  private static Simulation startSimulation(
      int nodeCount, int replicaCount, Map<String, String> settings) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(1));
    long delayNs = 500 * Scheduler.MICROSECOND_NS;
    Simulation simulation =
        new Simulation(
            scheduler,
            new Profile(
                nodeCount, 1, replicaCount, 4, 2, delayNs, delayNs, SECOND_NS, List.of(), settings),
            new Coverage());
    scheduler.runFor(2 * SECOND_NS);
    return simulation;
  }

  private static List<Integer> listReplicaNodes(SimulatedCluster cluster) {
    return cluster.findNewestTopology().orElseThrow().getReplicaNodes(0);
  }

  private static void suspendReplica(ScriptedShard shard, int nodeId) {
    Machine machine = shard.cluster.getMachine(nodeId);
    shard.simulation.faults.injectFault(Fault.LOW_DISK_SPACE, machine, UNTIL_HEALED_NS);
    shard.scheduler.runFor(3 * SECOND_NS);
    assertThat(shard.getReplica(machine).getRaft().role()).isEqualTo(Role.SUSPENDED);
  }

  private static void assertPutsSucceedFor(ScriptedShard shard, long durationNs) {
    long endNs = shard.scheduler.getNowNs() + durationNs;
    while (shard.scheduler.getNowNs() < endNs) {
      assertThat(sendPut(shard, 1)).isInstanceOf(WriteResponse.class);
    }
  }

  private static void setFreeBytes(Machine machine, long freeBytes) {
    machine.disk.setForeignBytes(
        SimulatedFileSystem.DEFAULT_CAPACITY_BYTES - machine.disk.getUsedBytes() - freeBytes);
  }

  private static boolean isSafeToStop(ScriptedShard shard, int nodeId) {
    return shard
        .call(
            1, SafeToStopRequest.newBuilder().addNodes(nodeId).build(), SafeToStopResponse.parser())
        .getSafe();
  }

  private static Object sendPut(ScriptedShard shard, int nodeId) {
    return sendRequest(
        shard, nodeId, shard.simulation.clients.workload.createWritesOfAllVertices().getFirst());
  }

  private static Object sendDelete(ScriptedShard shard, int nodeId) {
    WriteRequest.Builder request =
        WriteRequest.newBuilder()
            .setRequestId("delete-" + shard.scheduler.getNowNs())
            .setTimeoutMs(500);
    request
        .addMutationsBuilder()
        .getDeleteVertexBuilder()
        .setVertex(Elements.createVertexId("absent", "a"));
    return sendRequest(shard, nodeId, request.build());
  }

  private static Object sendRequest(ScriptedShard shard, int nodeId, Message request) {
    List<Object> results = new ArrayList<>();
    shard.simulation.clients.sendOnce(
        shard.cluster.getMachine(nodeId).process,
        request,
        operation -> results.add(operation.result()));
    shard.runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }
}
