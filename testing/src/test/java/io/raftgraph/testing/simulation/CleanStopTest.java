package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** P10: a node stops cleanly while another is down. */
class CleanStopTest {
  private final ScriptedShard shard = new ScriptedShard(Map.of());
  private final Machine holder = shard.cluster.getMachine(1);
  private final Machine stopped = shard.cluster.getMachine(2);
  private final Machine failed = shard.cluster.getMachine(3);

  @AfterEach
  void healAndCheck() {
    shard.healAndCheck();
  }

  @Test
  void bothSurvivorsRebootInTurnWithoutTheFailedNode() {
    failNode();
    for (Machine machine : shard.cluster.getOtherMachines(failed)) {
      stopCleanly(machine);
      reboot(machine);
      shard.startNode(machine);
      awaitCommits(machine);
    }
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void recordDoesNotConfirmADiskThatWasRolledBackToIt(boolean rebootsFirst, boolean isHolderCut) {
    failNode();
    stopCleanly(stopped);
    SimulatedFileSystem.Image image = stopped.disk.captureImage();
    if (rebootsFirst) {
      reboot(stopped);
    }
    if (isHolderCut) {
      Runnable healNetwork = shard.cluster.network.isolateMachine(holder);
      shard.startNode(failed);
      shard.startNode(stopped);
      assertStaysRecovering();
      healNetwork.run();
    }
    shard.startNode(stopped);
    awaitCommits(stopped);

    shard.stopNode(failed);
    shard.stopNode(stopped);
    stopped.disk.restoreImage(image);
    reboot(stopped);
    shard.startNode(stopped);
    assertStaysRecovering();
  }

  @Test
  void restartWithAWitnessNeedsNoMemoryOfTheHolder() {
    failNode();
    stopCleanly(stopped);
    shard.stopNode(holder);

    shard.startNode(holder);
    shard.startNode(stopped);
    awaitCommits(stopped);
  }

  @Test
  void anyMajorityResumesAfterAllNodesStoppedCleanly() {
    stopCleanly(failed);
    stopCleanly(stopped);
    stopCleanly(holder);

    shard.startNode(failed);
    shard.startNode(stopped);
    awaitCommits(stopped);
  }

  private void failNode() {
    shard.stopNode(failed);
    awaitCommits(holder);
    shard.scheduler.runFor(SECOND_NS);
  }

  private void stopCleanly(Machine machine) {
    AtomicBoolean isRecorded = new AtomicBoolean();
    machine.process.runOnNode(
        () -> machine.process.getEngine().recordCleanStop(() -> isRecorded.set(true)));
    shard.runUntil(isRecorded::get);
    shard.stopNode(machine);
    shard.scheduler.runFor(SECOND_NS);
  }

  private void reboot(Machine machine) {
    machine.disk.losePower(shard.scheduler.getRandom());
    machine.witnessDisk.wipe();
  }

  private void awaitCommits(Machine machine) {
    shard.runUntil(() -> shard.getReplica(machine).isCurrent());
    long index = shard.getReplica(machine).getRaft().lastIndex() + 10;
    shard.runUntil(() -> shard.getReplica(machine).getAppliedIndex() >= index);
  }

  private void assertStaysRecovering() {
    shard.scheduler.runFor(3 * SECOND_NS);
    assertThat(shard.getReplica(stopped).isCurrent()).isFalse();
  }
}
