package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After {@code force-leader}, the survivor holds the only copy of each new entry. */
class OnlyVoterRollbackTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rolledBackSurvivorLeadsOnlyInANewHistory(boolean isRebooted) {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      shard.simulation.clients.stopLoad();
      Machine survivor = cluster.getMachine(1);
      cluster.getOtherMachines(survivor).forEach(shard::stopNode);
      shard.scheduler.runFor(3 * SECOND_NS);
      shard.forceLeader(survivor);
      shard.runUntil(() -> shard.getReplica(survivor).isWritable());
      long historyId = shard.getReplica(survivor).getHistoryId();
      long backupIndex = shard.getReplica(survivor).getRaft().lastIndex();
      SimulatedFileSystem.Image backup = survivor.disk.captureImage();
      shard.sendWrite(survivor);
      shard.scheduler.runFor(SECOND_NS);
      assertThat(shard.getReplica(survivor).getAppliedIndex()).isGreaterThan(backupIndex);

      restoreDisk(shard, survivor, backup, isRebooted);
      assertThat(shard.getReplica(survivor).getRaft().isLeader()).isFalse();

      shard.forceLeader(survivor);
      shard.runUntil(() -> shard.getReplica(survivor).isWritable());
      assertThat(shard.getReplica(survivor).getHistoryId()).isNotEqualTo(historyId);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void copyFromBeforeTheEndOfARebuildDoesNotRepeatIt(boolean isOnlyPrepared, boolean isRebooted) {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      shard.simulation.clients.stopLoad();
      Machine survivor = cluster.getMachine(1);
      cluster.getOtherMachines(survivor).forEach(shard::stopNode);
      shard.scheduler.runFor(3 * SECOND_NS);
      var _ = BlockingCluster.send(survivor, RecoverySimulation.REQUEST, false);
      while (isOnlyPrepared
          ? survivor.process.getTopology().getPlanId() == 0
          : !(shard.getReplica(survivor).getRaft().isRebuilding()
              && shard.getReplica(survivor).getRaft().isHardStateDurable())) {
        shard.scheduler.runFor(20 * Scheduler.MICROSECOND_NS);
      }
      SimulatedFileSystem.Image backup = survivor.disk.captureImage();
      shard.runUntil(() -> shard.getReplica(survivor).isWritable());
      long historyId = shard.getReplica(survivor).getHistoryId();
      shard.sendWrite(survivor);
      shard.scheduler.runFor(SECOND_NS);

      restoreDisk(shard, survivor, backup, isRebooted);
      assertThat(shard.getReplica(survivor).getRaft().isLeader()).isFalse();

      shard.forceLeader(survivor);
      shard.runUntil(() -> shard.getReplica(survivor).isWritable());
      assertThat(shard.getReplica(survivor).getHistoryId()).isNotEqualTo(historyId);
    }
  }

  @Test
  void rebootedSurvivorKeepsItsHistoryAfterAConfirmation() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      shard.simulation.clients.stopLoad();
      Machine survivor = cluster.getMachine(1);
      cluster.getOtherMachines(survivor).forEach(shard::stopNode);
      shard.scheduler.runFor(3 * SECOND_NS);
      shard.forceLeader(survivor);
      long historyId = shard.getReplica(survivor).getHistoryId();
      cluster.cutPower(survivor, 0);
      shard.scheduler.runFor(10 * SECOND_NS);
      assertThat(shard.describeProblems(1)).contains("node 1 was rebooted");

      ScriptedShard.confirmDisk(cluster, survivor);

      shard.runUntil(() -> shard.getReplica(survivor).isWritable());
      assertThat(shard.getReplica(survivor).getHistoryId()).isEqualTo(historyId);
    }
  }

  private static void restoreDisk(
      ScriptedShard shard, Machine machine, SimulatedFileSystem.Image backup, boolean isRebooted) {
    shard.stopNode(machine);
    machine.disk.restoreImage(backup);
    if (isRebooted) {
      machine.witnessDisk.wipe();
    }
    shard.startNode(machine);
    shard.scheduler.runFor(10 * SECOND_NS);
  }
}
