package io.raftgraph.engine.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepairPlanTest {
  private static final int ENTRY_BYTES = 100;

  @Test
  void shortLagCopiesOnlyTheLog() {
    RepairPlan plan =
        RepairPlan.choose(
            List.of(createManifest(false, 1000, createPosition(990), createOffer(995))),
            990,
            1,
            false);
    assertThat(plan).isEqualTo(new RepairPlan(null, 1000, 10 * ENTRY_BYTES));
  }

  @Test
  void longLagOrDeletedLogCopiesTheSnapshot() {
    assertThat(
            RepairPlan.choose(
                    List.of(createManifest(false, 1000, createPosition(10), createOffer(995))),
                    10,
                    1,
                    false)
                .snapshot())
        .isNotNull();
    assertThat(
            RepairPlan.choose(
                    List.of(createManifest(false, 1000, null, createOffer(995))), 990, 1, false)
                .snapshot())
        .isNotNull();
  }

  @Test
  void slightlyOlderSnapshotOfAFollowerSparesTheLeader() {
    List<Manifest> manifests =
        List.of(
            createManifest(true, 1000, null, createOffer(995)),
            createManifest(false, 1000, null, createOffer(950)));
    assertThat(RepairPlan.choose(manifests, 0, 1, false).snapshot().getId().index()).isEqualTo(950);
  }

  @Test
  void leaderSendsItsSnapshotIfItWouldAlsoSendTheLog() {
    Manifest leader = createManifest(true, 1000, createPosition(700), createOffer(995));
    Manifest follower = createManifest(false, 1000, createPosition(700), createOffer(600));

    assertThat(RepairPlan.choose(List.of(leader), 700, 1, false).snapshot()).isNotNull();
    assertThat(RepairPlan.choose(List.of(leader, follower), 700, 1, false).snapshot()).isNull();
  }

  @Test
  void secondSnapshotIsNotTakenWhileTheLogIsAvailable() {
    Manifest manifest = createManifest(false, 1000, createPosition(10), createOffer(995));
    assertThat(RepairPlan.choose(List.of(manifest), 10, 1, true).snapshot()).isNull();
  }

  @Test
  void compressedLogWithManyChangesYieldsToTheSnapshot() {
    Manifest manifest =
        new Manifest(
            2,
            false,
            0,
            createPosition(1000),
            createPosition(990),
            List.of(),
            createOffer(995),
            500,
            false,
            List.of());

    assertThat(RepairPlan.choose(List.of(manifest), 990, 1, false).snapshot()).isNotNull();
  }

  @Test
  void peerThatIsNotAheadOffersNoPlan() {
    assertThat(
            RepairPlan.choose(
                List.of(createManifest(false, 500, createPosition(500), createOffer(400))),
                500,
                1,
                false))
        .isNull();
  }

  private static Manifest createManifest(
      boolean isLeader, long lastIndex, LogPosition requested, Manifest.SnapshotOffer snapshot) {
    return new Manifest(
        isLeader ? 1 : 2,
        isLeader,
        0,
        createPosition(lastIndex),
        requested,
        List.of(),
        snapshot,
        0,
        false,
        List.of());
  }

  private static LogPosition createPosition(long index) {
    return new LogPosition(index, 1, 0, index * ENTRY_BYTES);
  }

  private static Manifest.SnapshotOffer createOffer(long index) {
    try (ChecksummedFileWriter writer =
        new ChecksummedFileWriter(new SimulatedFileSystem(), "snapshot", 1000)) {
      writer.write(new byte[200 * ENTRY_BYTES]);
      return new Manifest.SnapshotOffer(createPosition(index), writer.commit());
    }
  }
}
