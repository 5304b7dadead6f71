package io.raftgraph.testing.process;

import static io.raftgraph.testing.process.RepairFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.RepairProgress;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** P7: a lagging replica catches up from its peers' files, whatever fails meanwhile. */
class RepairIT {
  @TempDir Path directory;

  @Test
  void laggingReplicaCopiesSegmentsMostlyFromTheFollowerUnderLoad() {
    try (RepairFixture fixture = new RepairFixture(directory, "repair.chunk.size=1KiB");
        CheckedLoad load = new CheckedLoad(fixture.cluster, 11)) {
      int leader = fixture.cluster.awaitPreferredLeader(0);
      int receiver = leader % 3 + 1;
      fixture.cluster.killNodes(receiver);
      load.awaitProgress();
      fixture.cluster.startNodes(receiver);
      fixture.awaitEqualDigests();

      assertThat(load.stopAndCheck()).isPositive();
      assertThat(fixture.getCounter(receiver, "repair.received.bytes")).isPositive();
      // The load's deletes can cause a checkpoint, whose snapshot may be cheaper to copy.
      int follower = receiver % 3 + 1;
      assertThat(fixture.getCounter(receiver, "repair.snapshots"))
          .isLessThanOrEqualTo(
              fixture.getCounter(leader, "checkpoints")
                  + fixture.getCounter(follower, "checkpoints"));
      // A slow follower is avoided as a source, and a slow leader is replaced.
      if (fixture.getCounter(follower, "node.slow.periods")
              + fixture.getCounter(leader, "node.slow.periods")
          == 0) {
        // The leader also takes over while the follower's replies are much slower than its own.
        // That depends on the machine, so RepairSourceTest bounds those bytes in virtual time.
        double divertedBytes = fixture.getCounter(receiver, "repair.diverted.bytes");
        assertThat(fixture.getCounter(leader, "repair.sent.bytes") - divertedBytes)
            .isLessThan(
                (fixture.getCounter(receiver, "repair.received.bytes") - divertedBytes) / 2);
      }
    }
  }

  @Test
  void emptyDiskGetsASnapshotAndThenTheRetainedHistory() throws IOException {
    try (RepairFixture fixture =
        new RepairFixture(directory, "checkpoint.log.size=256KiB", "repair.compression=all")) {
      fixture.writeVertices(300);
      fixture.installCheckpoint();
      fixture.cluster.killNodes(3);
      fixture.cluster.getDisk(3).wipe();
      fixture.writeVertices(20);
      fixture.cluster.startNodes(3);

      fixture.assertAllReplicasHoldAllWrites();
      assertThat(fixture.getCounter(3, "repair.snapshots")).isPositive();
      assertThat(fixture.getCounter(3, "repair.received.bytes")).isLessThan(300 * 4096 / 2);
      waitUntil(
          "the first segment is backfilled",
          () -> !fixture.listFiles(3, "shards/0", "00001.segment").isEmpty());
      assertThat(fixture.listFiles(3, "shards/0", ".segment").getFirst())
          .hasSameBinaryContentAs(fixture.listFiles(1, "shards/0", ".segment").getFirst());
    }
  }

  @Test
  void transferSurvivesTheReceiverTheLeaderAndRetention() {
    try (RepairFixture fixture =
        new RepairFixture(
            directory, "repair.rate=1MiB", "log.retention.time=1s", "checkpoint.log.size=256KiB")) {
      TestCluster cluster = fixture.cluster;
      int leader = cluster.awaitPreferredLeader(0);
      int follower = leader % 3 + 1;
      int receiver = follower % 3 + 1;
      cluster.killNodes(receiver);
      // The latest snapshot then has about 14 MB or more, so its transfer outlasts the faults.
      fixture.writeVertices(5000);
      waitUntil(
          "the missed entries are deleted",
          () ->
              fixture.listFiles(leader, "shards/0", "00001.segment").isEmpty()
                  && fixture.listFiles(follower, "shards/0", "00001.segment").isEmpty());
      cluster.startNodes(receiver);
      awaitTransferProgress(fixture, receiver);

      cluster.killNodes(receiver);
      cluster.startNodes(receiver);
      fixture.awaitCounter(receiver, "repair.resumed.bytes");
      cluster
          .runCommand("admin", "transfer-leader", "--shard=0", "--node=" + follower)
          .requireSuccess();
      fixture.writeVertices(40);
      awaitTransferProgress(fixture, receiver);
      // The former leader is now the main source.
      awaitSource(fixture, receiver, leader);

      // Both peers have sent chunks, so both keep the snapshot after their next checkpoint.
      cluster.killNodes(receiver);
      writeUntilNewSnapshots(fixture, leader, follower);
      cluster.startNodes(receiver);
      fixture.awaitCounter(receiver, "repair.resumed.bytes");
      awaitSource(fixture, receiver, leader);
      cluster.killNodes(leader);
      double sentBytes = fixture.getCounter(follower, "repair.sent.bytes");
      assertThat(fixture.getCounter(receiver, "repair.snapshots")).isZero();
      fixture.awaitCounter(receiver, "repair.source.failures");
      fixture.awaitCounter(receiver, "repair.snapshots");
      assertThat(fixture.getCounter(follower, "repair.sent.bytes")).isGreaterThan(sentBytes);
      fixture.writeVertices(4);

      cluster.startNodes(leader);
      fixture.assertAllReplicasHoldAllWrites();
    }
  }

  @Test
  void segmentTransferSurvivesTheReceiverAndTheLeader() {
    try (RepairFixture fixture = new RepairFixture(directory, "repair.rate=1MiB")) {
      TestCluster cluster = fixture.cluster;
      int leader = cluster.awaitPreferredLeader(0);
      int receiver = leader % 3 + 1;
      cluster.killNodes(receiver);
      fixture.writeVertices(2000);

      cluster.startNodes(receiver);
      awaitTransferProgress(fixture, receiver);
      cluster.killNodes(receiver);
      cluster.startNodes(receiver);
      awaitTransferProgress(fixture, receiver);
      cluster.killNodes(leader);

      // This write needs the receiver for its majority.
      fixture.writeVertices(4);
      cluster.startNodes(leader);
      fixture.assertAllReplicasHoldAllWrites();
      assertThat(fixture.getCounter(receiver, "repair.snapshots")).isZero();
    }
  }

  @Test
  void transferEndsAlthoughItsFilesExpireUnderContinuousWrites() {
    try (RepairFixture fixture =
        new RepairFixture(
            directory,
            "repair.rate=1MiB",
            "log.retention.size=64KiB",
            "checkpoint.log.size=64KiB")) {
      fixture.cluster.killNodes(3);
      fixture.writeVertices(1000);
      fixture.awaitCounter(1, "retention.truncations");
      fixture.awaitCounter(2, "retention.truncations");
      fixture.cluster.startNodes(3);
      waitUntil(
          "the repair ends",
          () -> {
            fixture.writeVertices(8);
            return fixture.getCounter(3, "repair.snapshots") > 0
                && !fixture.getReplica(3).hasRepair();
          });

      fixture.assertAllReplicasHoldAllWrites();
    }
  }

  private static void writeUntilNewSnapshots(RepairFixture fixture, int leader, int follower) {
    long appliedIndex = fixture.getReplica(leader).getAppliedIndex();
    waitUntil(
        "both sources have a snapshot after index " + appliedIndex,
        () -> {
          fixture.writeVertices(100);
          return fixture.getReplica(leader).getSnapshotIndex() > appliedIndex
              && fixture.getReplica(follower).getSnapshotIndex() > appliedIndex;
        });
  }

  private static void awaitSource(RepairFixture fixture, int receiver, int source) {
    waitUntil(
        "node " + source + " is a source",
        () -> fixture.getReplica(receiver).getRepair().getSourcesList().contains(source));
  }

  private static void awaitTransferProgress(RepairFixture fixture, int receiver) {
    waitUntil(
        "status shows a transfer in progress",
        () -> {
          RepairProgress progress = fixture.getReplica(receiver).getRepair();
          return progress.getCopiedBytes() > 512 << 10
              && progress.getSourcesCount() > 0
              && progress.getRemainingMs() > 0;
        });
  }
}
