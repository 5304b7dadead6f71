package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.ConfirmDiskRequest;
import io.raftgraph.protocol.v1.ConfirmDiskResponse;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import io.raftgraph.testing.ExpectedFailure;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a dead leader and a rebooted follower have saved a write, and the follower is confirmed. */
class FalseConfirmationTest {
  private static final int SHARD = 0;
  private static final String VALUE = "the value of the last saved write";
  private static final Duration DOWNTIME = Duration.ofHours(1);

  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, Map.of());
  private final Machine leader =
      cluster.cluster.getMachine(cluster.findLeader(SHARD).orElseThrow());
  private final Machine lagging = cluster.cluster.getOtherMachines(leader).getFirst();
  private final Machine rebooted = cluster.cluster.getOtherMachines(leader).getLast();
  private SimulatedFileSystem.Image earlierDisk;
  private long savedIndex;

  @BeforeEach
  void saveWriteAndStopAllNodes() {
    cluster.runFor(Duration.ofSeconds(5));
    cluster.crashNode(lagging.nodeId, DOWNTIME);
    cluster.runFor(Duration.ofSeconds(5));
    earlierDisk = rebooted.disk.captureImage();
    cluster.call(
        leader.nodeId,
        Mutations.createRequest(
            Mutations.putVertex(
                BlockingCluster.findVertex("account", SHARD), Map.of("note", VALUE))),
        WriteResponse.parser());
    savedIndex = cluster.getReplica(leader.nodeId, SHARD).getAppliedIndex();
    cluster.crashNode(leader.nodeId, DOWNTIME);
    cluster.cluster.cutPower(rebooted, DOWNTIME.toNanos());
  }

  @Test
  void intactDiskKeepsTheWrite() {
    assertThat(confirmDisk().getConfirmedShardsList()).contains(SHARD);
    assertThat(cluster.getReplica(rebooted.nodeId, SHARD).getRaft().lastIndex())
        .isGreaterThanOrEqualTo(savedIndex);
  }

  @Test
  @ExpectedFailure("confirm-disk accepts a directory that was restored before a reboot")
  void restoredDiskIsRefused() {
    rebooted.disk.restoreImage(earlierDisk);

    assertRefusedOrComplete();
  }

  /** The offsets are those of the six fields of the frame's header, and of its body. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4, 8, 16, 24, 28, 32})
  void damagedLastWalFrameIsRefused(int offsetInFrame) {
    rebooted
        .disk
        .captureImage()
        .files()
        .forEach(
            (path, content) -> {
              int offset = new String(content, StandardCharsets.ISO_8859_1).indexOf(VALUE);
              if (path.endsWith(".wal") && offset >= 0) {
                long frameOffset = (long) offset - offset % FileSystem.BLOCK_SIZE;
                rebooted.disk.flipBit(path, (frameOffset + offsetInFrame) * Byte.SIZE);
              }
            });

    assertRefusedOrComplete();
  }

  private void assertRefusedOrComplete() {
    rebooted.hasLostData = true;
    if (confirmDisk().getConfirmedShardsList().contains(SHARD)) {
      assertThat(cluster.getReplica(rebooted.nodeId, SHARD).getRaft().lastIndex())
          .as("the last index of the confirmed replica")
          .isGreaterThanOrEqualTo(savedIndex);
    }
  }

  private ConfirmDiskResponse confirmDisk() {
    lagging.downUntilNs = 0;
    rebooted.downUntilNs = 0;
    cluster.runFor(Duration.ofSeconds(5));
    StatusResponse status =
        cluster.call(rebooted.nodeId, StatusRequest.getDefaultInstance(), StatusResponse.parser());
    return cluster.call(
        rebooted.nodeId,
        ConfirmDiskRequest.newBuilder()
            .setNode(rebooted.nodeId)
            .setBootId(status.getNodes(rebooted.nodeId - 1).getBootId())
            .build(),
        ConfirmDiskResponse.parser());
  }
}
