package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.segment.LogPosition;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.Random;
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
    try (Outage outage = new Outage()) {
      outage.follower.stallsBackgroundTasks = true;
      outage.startRepair();
      outage.follower.stallsBackgroundTasks = false;

      outage.assertFollowerSendsMostOfTheLog();
    }
  }

  @Test
  void followerThatConnectsLateStillSendsMostOfTheCopy() {
    try (Outage outage = new Outage()) {
      Runnable restoreLink =
          outage.cluster.cluster.network.cutLink(outage.receiver.nodeId, outage.follower.nodeId);
      outage.startRepair();
      restoreLink.run();

      outage.assertFollowerSendsMostOfTheLog();
    }
  }

  /** {@code RepairIT} leaves out the diverted bytes, so this test bounds them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followerSendsMostOfTheLogDuringWritesAlthoughItStallsOnce(boolean isStalled) {
    try (Outage outage = new Outage()) {
      outage.startRepairDuringWrites();
      outage.follower.stallsBackgroundTasks = isStalled;
      outage.writeVertices(8);
      outage.follower.stallsBackgroundTasks = false;
      outage.writeVertices(Outage.WRITE_COUNT);

      assertThat(getCounter(outage.receiver, "diverted.bytes") > 0).isEqualTo(isStalled);
      outage.assertFollowerSendsMostOfTheLog();
    }
  }

  /** A stopped receiver has missed writes. The random load is absent, as it causes checkpoints. */
  private static final class Outage implements AutoCloseable {
    static final int WRITE_COUNT = 300;

    final BlockingCluster cluster =
        new BlockingCluster(
            1,
            Map.of(
                "raft.tail.size", "1KiB",
                "raft.replay.entries", "4",
                "repair.chunk.size", "1KiB",
                "repair.compression", "none",
                "repair.rate", "64KiB"));
    final Machine leader = cluster.cluster.getMachine(cluster.findLeader(0).orElseThrow());
    final Machine follower = cluster.cluster.getOtherMachines(leader).getFirst();
    final Machine receiver = cluster.cluster.getOtherMachines(leader).getLast();
    private final Random random = new Random(1);

    Outage() {
      cluster.runFor(Duration.ofSeconds(3));
      cluster.crashNode(receiver.nodeId, Duration.ofHours(1));
      writeVertices(WRITE_COUNT);
    }

    /** Writes about 30 KB per second, which do not compress. */
    void writeVertices(int count) {
      byte[] padding = new byte[750];
      for (int index = 0; index < count; index++) {
        random.nextBytes(padding);
        Mutation put =
            Mutations.putVertex(
                BlockingCluster.findVertex("padded", 0),
                Map.of("padding", Base64.getEncoder().encodeToString(padding)));
        var _ = cluster.send(leader.nodeId, Mutations.createRequest(put));
        cluster.runFor(Duration.ofMillis(33));
      }
    }

    /** Without recent writes, no source counts as too slow. */
    void startRepair() {
      cluster.runFor(Duration.ofSeconds(10));
      receiver.downUntilNs = 0;
      cluster.runUntil(this::hasReceivedBytes);
    }

    private boolean hasReceivedBytes() {
      return receiver.process != null && getCounter(receiver, "received.bytes") > 0;
    }

    void startRepairDuringWrites() {
      receiver.downUntilNs = 0;
      for (int count = 0; !hasReceivedBytes(); count++) {
        assertThat(count).as("the writes before the repair starts").isLessThan(WRITE_COUNT);
        writeVertices(1);
      }
    }

    void assertFollowerSendsMostOfTheLog() {
      cluster.runUntil(() -> Convergence.findUnmetConditions(cluster.cluster).isEmpty());
      Convergence.checkDigests(cluster.cluster);
      assertThat(getCounter(receiver, "snapshots")).isZero();
      assertThat(getCounter(leader, "sent.bytes"))
          .isLessThan(getCounter(receiver, "received.bytes") / 2);
    }

    @Override
    public void close() {
      cluster.close();
    }
  }

  private static double getCounter(Machine machine, String name) {
    return machine.process.getMeterRegistry().counter("raftgraph.repair." + name).count();
  }
}
