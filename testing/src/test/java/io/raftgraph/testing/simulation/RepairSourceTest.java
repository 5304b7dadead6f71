package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.segment.LogPosition;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files and the sources that a lagging replica chooses if its peers are healthy. */
class RepairSourceTest {
  private static final double LOG_BYTE_COST = 1.5;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void laggingReplicaCopiesTheCheaperFilesMostlyFromTheFollowerUnderLoad(int outageSeconds) {
    ScriptedShard shard =
        new ScriptedShard(Map.of("repair.chunk.size", "1KiB", "repair.compression", "none"));
    Machine leader = shard.findLeader();
    Machine receiver = shard.cluster.getOtherMachines(leader).getLast();
    LogPosition receiverEnd = shard.getReplica(receiver).getLog().getEnd();
    shard.stopNode(receiver);
    shard.scheduler.runFor(outageSeconds * SECOND_NS);
    shard.startNode(receiver);

    shard.runUntil(
        () ->
            getCounter(receiver, "received.bytes") > 0
                && !shard.getReplica(receiver).getRaft().isRepairing());

    // The load's deletes cause checkpoints. One during the outage can be cheaper than the log.
    if (getCounter(receiver, "snapshots") > 0) {
      assertThat(outageSeconds).as("no checkpoint is due within the first second").isGreaterThan(1);
      Replica replica = shard.getReplica(receiver);
      SnapshotId id = replica.getAppliedState().getSnapshotId();
      LogPosition position =
          shard
              .getReplica(leader)
              .getLog()
              .findPosition(candidate -> candidate.index() <= id.index());
      String path = replica.getShardLog().getSnapshots().getPath(id);
      assertThat((double) receiver.disk.captureImage().files().get(path).length)
          .isLessThan(LOG_BYTE_COST * (position.offset() - receiverEnd.offset()));
    }
    assertThat(getCounter(leader, "sent.bytes"))
        .isLessThan(getCounter(receiver, "received.bytes") / 2);
    shard.healAndCheck();
  }

  @Test
  void followerWhoseManifestIsLateStillSendsMostOfTheCopy() {
    ScriptedShard shard =
        new ScriptedShard(
            Map.of(
                "repair.chunk.size", "1KiB", "repair.compression", "none", "repair.rate", "64KiB"));
    Machine leader = shard.findLeader();
    Machine follower = shard.cluster.getOtherMachines(leader).getFirst();
    Machine receiver = shard.cluster.getOtherMachines(leader).getLast();
    shard.stopNode(receiver);
    shard.scheduler.runFor(SECOND_NS);
    shard.simulation.clients.stopLoad();
    follower.stallsBackgroundTasks = true;
    shard.startNode(receiver);
    shard.runUntil(() -> getCounter(receiver, "received.bytes") > 0);
    follower.stallsBackgroundTasks = false;

    shard.runUntil(() -> !shard.getReplica(receiver).getRaft().isRepairing());

    assertThat(getCounter(leader, "sent.bytes"))
        .isLessThan(getCounter(receiver, "received.bytes") / 2);
    shard.healAndCheck();
  }

  @Test
  void followerThatConnectsLateStillSendsMostOfTheCopy() {
    ScriptedShard shard =
        new ScriptedShard(
            Map.of(
                "repair.chunk.size", "1KiB", "repair.compression", "none", "repair.rate", "64KiB"));
    Machine leader = shard.findLeader();
    Machine follower = shard.cluster.getOtherMachines(leader).getFirst();
    Machine receiver = shard.cluster.getOtherMachines(leader).getLast();
    shard.stopNode(receiver);
    shard.scheduler.runFor(3 * SECOND_NS);
    shard.simulation.clients.stopLoad();
    Runnable restoreLink = shard.cluster.network.cutLink(receiver.nodeId, follower.nodeId);
    shard.startNode(receiver);
    shard.runUntil(() -> getCounter(receiver, "received.bytes") > 0);
    restoreLink.run();

    shard.runUntil(() -> !shard.getReplica(receiver).getRaft().isRepairing());

    assertThat(getCounter(leader, "sent.bytes"))
        .isLessThan(getCounter(receiver, "received.bytes") / 2);
    shard.healAndCheck();
  }

  private static double getCounter(Machine machine, String name) {
    return machine.process.getMeterRegistry().counter("raftgraph.repair." + name).count();
  }
}
