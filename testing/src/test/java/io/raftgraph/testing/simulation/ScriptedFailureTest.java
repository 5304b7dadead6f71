package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.raft.RaftNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Failures that were reported against similar systems, scripted on one shard of three nodes under
 * load. Each test ends with the healed phase and all history checks.
 */
class ScriptedFailureTest {
  private static final long SECOND_NS = Scheduler.SECOND_NS;
  private static final long UNTIL_HEALED_NS = 1000 * SECOND_NS;
  private static final long DELAY_NS = 500 * Scheduler.MICROSECOND_NS;
  private static final Map<String, String> SETTINGS =
      Map.of(
          "raft.tail.size", "1KiB",
          "raft.replay.entries", "4",
          "log.segment.size", "4KiB",
          "log.retention.size", "8KiB",
          "wal.file.size", "16KiB",
          "wal.reuse.size", "32KiB",
          "checkpoint.log.size", "8KiB");

  private final Scheduler scheduler = new Scheduler(new SplittableRandom(1));
  private final Coverage coverage = new Coverage();
  private final Simulation simulation =
      new Simulation(
          scheduler,
          new Profile(3, 1, 3, 4, 3, DELAY_NS, DELAY_NS, SECOND_NS, List.of(), SETTINGS),
          coverage);
  private final SimulatedCluster cluster = simulation.cluster;
  private Machine leader;
  private Machine follower;
  private Machine otherFollower;

  @BeforeEach
  void findRoles() {
    scheduler.runFor(2 * SECOND_NS);
    leader = findLeaders().getFirst();
    follower = cluster.getOtherMachines(leader).getFirst();
    otherFollower = cluster.getOtherMachines(leader).getLast();
  }

  @AfterEach
  void healAndCheck() {
    try (simulation) {
      simulation.healAndCheck();
    }
  }

  @Test
  void powerLossOfAllReplicasRightAfterAcknowledgementLosesNothing() {
    for (int round = 0; round < 20; round++) {
      List<Message> results = new ArrayList<>();
      simulation.clients.sendOnce(
          findLeaders().getFirst().process,
          createWrite(),
          operation -> {
            results.add(operation.result());
            cluster.getMachines().forEach(machine -> cluster.cutPower(machine, 0));
          });
      scheduler.runFor(5 * SECOND_NS);
      assertThat(results).singleElement().isInstanceOf(WriteResponse.class);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"WIPED_DISK", "ROLLED_BACK_DISK"})
  void holderThatLostWriteAndLaggingReplicaElectNobody(Fault damage) {
    simulation.faults.damage.takeBackup(follower);
    cluster.crashNode(otherFollower, SECOND_NS);
    assertThat(callNode(leader, createWrite())).isInstanceOf(WriteResponse.class);
    cluster.crashNode(leader, UNTIL_HEALED_NS);
    assertThat(simulation.faults.injectFault(damage, follower, 1)).isTrue();

    assertThat(scheduler.runUntil(() -> !findLeaders().isEmpty(), 10 * SECOND_NS)).isFalse();
    assertThat(((ErrorDetail) callNode(otherFollower, createWrite())).getCode())
        .isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void bitFlipInAnyFileIsNeverServed() {
    follower.hasFlippedBit = true;
    for (int fileIndex = 0;
        fileIndex < follower.disk.getFilePaths().size() && fileIndex < 20;
        fileIndex++) {
      cluster.crashNode(follower, 0);
      follower.disk.flipRandomBit(
          follower.disk.getFilePaths().get(fileIndex), scheduler.getRandom());
      scheduler.runFor(SECOND_NS);
      runUntil(() -> follower.process.hasReplicaMatching(0, Replica::isCurrent));
    }
  }

  @Test
  void crashAtEachStepOfWalReuseLeavesNoHole() {
    for (int mutationCount = 0; mutationCount < 80; mutationCount++) {
      follower.disk.scheduleCrash(mutationCount);
      SimulatedProcess process = follower.process;
      runUntil(() -> !process.isAlive() && follower.process != null);
    }

    assertThat(coverage.getCounts()).doesNotContainKey("raftgraph.replicas.quarantined");
  }

  @Test
  void powerLossAtEachStepOfSnapshotRecyclingDamagesNoSnapshot() {
    for (int mutationCount = 0; mutationCount < 16; mutationCount++) {
      runUntil(() -> follower.process != null);
      SimulatedProcess process = follower.process;
      follower.disk.scheduleCrashAtRename("recycled", mutationCount);
      runUntil(() -> !process.isAlive());
      cluster.cutPower(follower, 0);
      assertThat(follower.disk.list("shards/0")).anyMatch(name -> name.endsWith(".snapshot"));
    }
    assertThat(coverage.getCounts()).doesNotContainKey("raftgraph.replicas.quarantined");
  }

  @Test
  void snapshotIsDeletedAfterAFailedSyncOfItsRetirement() {
    List<String> earlierNames = follower.disk.list("recycled");
    List<String> retiredNames = new ArrayList<>();
    follower.disk.setFailingSyncDirectories(
        directory ->
            directory.equals("shards/0")
                && retiredNames.isEmpty()
                && retiredNames.addAll(
                    follower.disk.list("recycled").stream()
                        .filter(name -> !earlierNames.contains(name))
                        .toList()));
    runUntil(() -> !retiredNames.isEmpty());

    runUntil(() -> Collections.disjoint(follower.disk.list("recycled"), retiredNames));
  }

  @Test
  void fullDisksRefuseWritesUntilSpaceReturns() {
    for (Machine machine : cluster.getMachines()) {
      simulation.faults.injectFault(Fault.FULL_DISK, machine, UNTIL_HEALED_NS);
    }
    scheduler.runFor(3 * SECOND_NS);

    assertThat(((ErrorDetail) callNode(leader, createWrite())).getCode())
        .isEqualTo(ErrorCode.STORAGE_FULL);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 30, 100, 300, 1000, 1100, 3000})
  void leaderReadsContinueAfterAMajorityOfDisksHasFilled(int delayMs) {
    fillDisk(leader);
    scheduler.runFor(delayMs * Scheduler.MILLISECOND_NS);
    fillDisk(follower);
    scheduler.runFor(20 * SECOND_NS);

    Message read =
        simulation.clients.workload.createReadsOfAllElements(Consistency.LEADER).getFirst();
    for (Machine machine : cluster.getMachines()) {
      assertThat(callNode(machine, read)).isInstanceOf(GetResponse.class);
      assertThat(((ErrorDetail) callNode(machine, createWrite())).getCode())
          .isEqualTo(ErrorCode.STORAGE_FULL);
    }
  }

  @Test
  void fullDisksThatPreventAnElectionAreReportedAsStorageFull() {
    cluster.getMachines().forEach(this::fillDisk);
    // Elections use up the rest of the WAL files.
    for (int round = 0; round < 200 && !findLeaders().isEmpty(); round++) {
      cluster.network.resetConnections(findLeaders().getFirst());
      scheduler.runFor(3 * SECOND_NS);
    }

    assertThat(findLeaders()).isEmpty();
    for (Machine machine : cluster.getMachines()) {
      assertThat(((ErrorDetail) callNode(machine, createWrite())).getCode())
          .isEqualTo(ErrorCode.STORAGE_FULL);
    }
  }

  @Test
  void throughputHoldsWhileANodeReturnsAfterTenMinutes() {
    cluster.crashNode(follower, 600 * SECOND_NS);
    long steadyWritesPerSecond = countSuccessfulWrites(600 * SECOND_NS) / 600;

    for (int second = 0; second < 10; second++) {
      assertThat(countSuccessfulWrites(SECOND_NS)).isGreaterThan(steadyWritesPerSecond / 2);
    }
    assertThat(coverage.getCounts()).containsKey("replica.state_replaced");
    assertThat(follower.process.findReplica(0).getLagMs()).isLessThan(1000);
  }

  @Test
  void snapshotIsInstalledOverConflictingUncommittedTail() {
    simulation.faults.injectFault(Fault.ISOLATION, leader, 20 * SECOND_NS);
    assertThat(callNode(leader, createWrite())).isInstanceOf(ErrorDetail.class);
    RaftNode raft = leader.process.findReplica(0).getRaft();
    assertThat(raft.lastIndex()).isGreaterThan(raft.commitIndex());

    runUntil(() -> coverage.getCounts().containsKey("replica.state_replaced"));
  }

  @Test
  void pausedOldLeaderServesNoStaleRead() {
    leader.process.pause(3 * SECOND_NS);
    simulation.faults.injectFault(Fault.ISOLATION, leader, UNTIL_HEALED_NS);
    scheduler.runFor(5 * SECOND_NS / 2);
    assertThat(callNode(follower, createWrite())).isInstanceOf(WriteResponse.class);
    assertThat(findLeaders()).hasSize(2);

    Message read =
        simulation.clients.workload.createReadsOfAllElements(Consistency.LEADER).getFirst();
    assertThat(callNode(leader, read)).isInstanceOf(ErrorDetail.class);
    assertThat(callNode(follower, read)).isInstanceOf(GetResponse.class);
  }

  @Test
  void retryAfterLeaderDiedBeforeReplyingIsDuplicate() {
    simulation.clients.stopLoad();
    scheduler.runFor(SECOND_NS);
    Message write = createWrite();
    simulation.faults.injectFault(Fault.SLOW_DISK, leader, UNTIL_HEALED_NS);
    leader.diskDelayNs = UNTIL_HEALED_NS;
    assertThat(callNode(leader, write)).isInstanceOf(ErrorDetail.class);
    cluster.crashNode(leader, UNTIL_HEALED_NS);

    assertThat(((WriteResponse) callNode(follower, write)).getDuplicate()).isTrue();
  }

  @Test
  void leadershipLeavesSlowDiskUntilItRecovers() {
    leader.diskDelayNs = SECOND_NS / 3;
    scheduler.runFor(3 * SECOND_NS);
    assertThat(scheduler.runUntil(() -> findLeaders().contains(leader), 15 * SECOND_NS)).isFalse();

    leader.diskDelayNs = DELAY_NS;
    runUntil(() -> findLeaders().contains(leader));
  }

  @Test
  void requestsAreRelayedAroundOneBrokenLink() {
    Runnable restoreLink = cluster.network.cutLink(leader.nodeId, follower.nodeId);
    scheduler.runFor(10 * SECOND_NS);
    Message result = callNode(follower, createWrite());
    restoreLink.run();

    assertThat(result).isInstanceOf(WriteResponse.class);
  }

  private void fillDisk(Machine machine) {
    simulation.faults.injectFault(Fault.FULL_DISK, machine, UNTIL_HEALED_NS);
    machine.disk.setCapacityBytes(0);
  }

  private long countSuccessfulWrites(long durationNs) {
    long initialCount = coverage.getCounts().get("write.ok");
    scheduler.runFor(durationNs);
    return coverage.getCounts().get("write.ok") - initialCount;
  }

  private Message createWrite() {
    return simulation.clients.workload.createWritesOfAllVertices().getFirst();
  }

  private Message callNode(Machine machine, Message request) {
    List<Message> results = new ArrayList<>();
    simulation.clients.sendOnce(
        machine.process, request, operation -> results.add(operation.result()));
    runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  private void runUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, 60 * SECOND_NS)).isTrue();
  }

  private List<Machine> findLeaders() {
    return cluster.getProcesses().stream()
        .filter(process -> process.hasReplicaMatching(0, Replica::isLeader))
        .map(process -> process.machine)
        .toList();
  }
}
