package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.raft.Configuration;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One follower reboots while the disk of the other hangs. */
class StalledPeerDiskTest {
  private final ScriptedShard shard = new ScriptedShard(Map.of());
  private final Machine leader = shard.findLeader();
  private final Machine stalled = shard.cluster.getOtherMachines(leader).getFirst();
  private final Machine rebooted = shard.cluster.getOtherMachines(leader).getLast();
  private SimulatedFileSystem.Image oldDisk;
  private SimulatedFileSystem.Image oldWitness;

  @BeforeEach
  void rebootDuringStall() {
    setStalled(true);
    shard.stopNode(rebooted);
    oldDisk = rebooted.disk.captureImage();
    oldWitness = rebooted.witnessDisk.captureImage();
    rebooted.witnessDisk.wipe();
    shard.startNode(rebooted);
    long index = shard.getReplica(leader).getRaft().lastIndex() + 3;
    assertThat(
            shard.scheduler.runUntil(
                () -> shard.getReplica(leader).getAppliedIndex() > index, 10 * SECOND_NS))
        .as("the leader commits with the rebooted node")
        .isTrue();
  }

  @Test
  void oldDirectoryFormsNoMajorityWithThePeerThatCouldNotSaveTheGeneration() {
    shard.cluster.getMachines().forEach(shard::stopNode);
    stalled.disk.losePower(shard.scheduler.getRandom());
    stalled.witnessDisk.wipe();
    setStalled(false);
    rebooted.disk.restoreImage(oldDisk);
    rebooted.witnessDisk.restoreImage(oldWitness);
    shard.startNode(stalled);
    shard.startNode(rebooted);
    shard.scheduler.runFor(10 * SECOND_NS);
    assertThat(shard.getReplica(rebooted).getRaft().leaderId()).isEqualTo(Configuration.NO_NODE);

    // The former leader has rebooted too, and only the stalled peer hears it.
    shard.stopNode(rebooted);
    leader.witnessDisk.wipe();
    shard.startNode(leader);
    shard.runUntil(() -> shard.getReplica(stalled).getRaft().getAwaitedVoters().isEmpty());
    shard.stopNode(leader);
    shard.startNode(rebooted);
    shard.scheduler.runFor(3 * SECOND_NS);

    assertThat(shard.getReplica(rebooted).isCurrent()).isFalse();
    shard.healAndCheck();
  }

  @Test
  void shardConvergesAfterTheStall() {
    assertThat(shard.getReplica(rebooted).isCurrent()).isTrue();
    setStalled(false);
    shard.healAndCheck();
  }

  private void setStalled(boolean isStalled) {
    stalled.stallsBackgroundTasks = isStalled;
    stalled.stallsWalSyncs = isStalled;
  }
}
