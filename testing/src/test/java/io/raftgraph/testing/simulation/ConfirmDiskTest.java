package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.ConfirmDiskRequest;
import io.raftgraph.protocol.v1.ConfirmDiskResponse;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.raft.Role;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 is dead, and node 2 is rebooted. Only they hold the last saved writes. */
class ConfirmDiskTest {
  enum Loss {
    WIPE,
    ROLLBACK,
    QUARANTINE,
    DELETED_FILES,
    STALE_WITNESS
  }

  private final ScriptedShard shard =
      new ScriptedShard(
          Map.of(
              "checkpoint.log.size", "8KiB", "wal.file.size", "16KiB", "wal.reuse.size", "16KiB"));
  private final SimulatedCluster cluster = shard.cluster;
  private final Machine lagging = cluster.getMachine(1);
  private final Machine rebooted = cluster.getMachine(2);
  private final Machine dead = cluster.getMachine(3);

  @AfterEach
  void healAndCheckHistory() {
    shard.healAndCheck();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void confirmationRevivesTheShardWithAllSavedWrites(int rebootCount) {
    saveWritesAndKillVoter();
    long savedIndex = cluster.observer.getLastIndex(0);
    for (int i = 0; i < rebootCount; i++) {
      rebootNode();
      cluster.crashNode(rebooted, 0);
      shard.scheduler.runFor(SECOND_NS);
    }
    shard.scheduler.runFor(30 * SECOND_NS);
    assertThat(shard.getReplica(rebooted).getRaft().role()).isEqualTo(Role.RECOVERING);
    assertThat(describeRemedies())
        .contains("admin confirm-disk --node 2")
        .doesNotContain("force-leader");

    assertThat(confirmDisk(createRequest()).getConfirmedShardsList())
        .containsExactlyInAnyOrder(0, 1);
    shard.scheduler.runFor(2 * SECOND_NS);

    assertThat(shard.getReplica(lagging).getAppliedIndex()).isGreaterThan(savedIndex);
    assertThat(describeRemedies()).doesNotContain("confirm-disk");
    assertThat(confirmDisk(createRequest())).isEqualTo(ConfirmDiskResponse.getDefaultInstance());
  }

  @Test
  void confirmationSurvivesARestartButNotAnotherReboot() {
    saveWritesAndKillVoter();
    rebootNode();
    ConfirmDiskRequest request = createRequest();
    confirmDisk(request);
    shard.scheduler.runFor(SECOND_NS);
    cluster.crashNode(rebooted, 0);
    shard.scheduler.runFor(SECOND_NS);
    assertThat(shard.getReplica(rebooted).isCurrent()).isTrue();

    rebootNode();
    assertThatThrownBy(() -> confirmDisk(request)).hasMessageContaining("boot_id");
    assertThat(shard.getReplica(rebooted).isCurrent()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void detectedLossIsNotConfirmedEvenAfterAReboot(Loss loss) {
    SimulatedFileSystem.Image oldDisk = rebooted.disk.captureImage();
    SimulatedFileSystem.Image oldWitness = rebooted.witnessDisk.captureImage();
    if (loss == Loss.STALE_WITNESS) {
      rebootNode();
    }
    saveWritesAndKillVoter();
    rebooted.hasLostData = true;
    if (loss == Loss.QUARANTINE) {
      Replica replica = shard.getReplica(rebooted);
      rebooted.process.runOnLoop(
          replica.getLoop(),
          () -> replica.quarantine(new CorruptFileException("shards/0", "injected damage")));
    } else {
      cluster.crashNode(rebooted, 0);
      switch (loss) {
        case WIPE -> rebooted.disk.wipe();
        case DELETED_FILES -> {
          rebooted.disk.list("shards/0").forEach(name -> rebooted.disk.delete("shards/0/" + name));
          rebooted.disk.syncDirectory("shards/0");
          rebooted.witnessDisk.wipe();
        }
        default -> rebooted.disk.restoreImage(oldDisk);
      }
      if (loss == Loss.STALE_WITNESS) {
        rebooted.witnessDisk.restoreImage(oldWitness);
      }
    }
    shard.scheduler.runFor(3 * SECOND_NS);
    rebootNode();

    assertThat(confirmDisk(createRequest()).getRefusedShardsList()).contains(0);
    shard.scheduler.runFor(5 * SECOND_NS);
    assertThat(shard.getReplica(rebooted).isCurrent()).isFalse();
    assertThat(describeRemedies()).contains("force-leader");
  }

  @Test
  void replicaThatReachesNoOtherVoterIsNotConfirmed() {
    saveWritesAndKillVoter();
    shard.stopNode(lagging);
    rebootNode();

    assertThat(confirmDisk(createRequest()).getRefusedShardsList()).containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void recoveryFlagOfAnEarlierReleaseIsNotConfirmed() {
    saveWritesAndKillVoter();
    Replica replica = shard.getReplica(rebooted);
    byte[] hardState = replica.getShardLog().getHardState().clone();
    // Releases up to 0.3.0 stored a boolean before the stage.
    hardState[hardState.length - 2] = 1;
    replica.getRaft().stop();
    replica.getShardLog().appendHardState(hardState);
    rebooted.process.getEngine().getStorage().getLoop(replica.getLoop().getIndex()).flush();
    shard.scheduler.runFor(2 * SECOND_NS);
    rebootNode();

    assertThat(confirmDisk(createRequest()).getRefusedShardsList()).containsExactly(0);
  }

  @Test
  void unknownNodeIsRefused() {
    assertThatThrownBy(() -> confirmDisk(ConfirmDiskRequest.newBuilder().setNode(9).build()))
        .hasMessageContaining("node 9 is not in the cluster map");
  }

  private void saveWritesAndKillVoter() {
    shard.stopNode(lagging);
    shard.scheduler.runFor(4 * SECOND_NS);
    shard.stopNode(dead);
    // The pause keeps node 2 from sending these writes to the lagging node.
    rebooted.process.pause(SECOND_NS);
    shard.startNode(lagging);
    assertThat(shard.getReplica(lagging).getAppliedIndex())
        .isLessThan(cluster.observer.getLastIndex(0));
  }

  private void rebootNode() {
    cluster.cutPower(rebooted, 0);
    shard.scheduler.runFor(2 * SECOND_NS);
  }

  private StatusResponse getStatus() {
    return shard.call(2, StatusRequest.getDefaultInstance(), StatusResponse.parser());
  }

  private String describeRemedies() {
    return getStatus().getProblemsList().toString();
  }

  private ConfirmDiskRequest createRequest() {
    return ConfirmDiskRequest.newBuilder()
        .setNode(2)
        .setBootId(getStatus().getNodes(1).getBootId())
        .build();
  }

  private ConfirmDiskResponse confirmDisk(ConfirmDiskRequest request) {
    return shard.call(lagging.process == null ? 2 : 1, request, ConfirmDiskResponse.parser());
  }
}
