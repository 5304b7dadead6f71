package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.raft.Configuration;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.Map;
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
    shard.stopNode(moved);
    SimulatedFileSystem.Image disk = moved.disk.captureImage();
    SimulatedFileSystem.Image witness = moved.witnessDisk.captureImage();
    moved.witnessDisk.wipe();
    moved.wallClockOffsetMs = secondMachineClockOffsetMs;
    shard.startNode(moved);
    shard.runUntil(() -> shard.getReplica(moved).isCurrent());

    shard.stopNode(lagging);
    long missedIndex = shard.getReplica(leader).getRaft().lastIndex() + 10;
    shard.runUntil(() -> shard.getReplica(leader).getAppliedIndex() >= missedIndex);
    shard.stopNode(leader);
    shard.stopNode(moved);
    moved.disk.restoreImage(disk);
    moved.witnessDisk.restoreImage(witness);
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
}
