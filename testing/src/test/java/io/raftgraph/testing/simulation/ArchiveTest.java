package io.raftgraph.testing.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.ArchiveFormat;
import io.raftgraph.bulk.archive.backup.Archiver;
import io.raftgraph.bulk.archive.restore.RestorePoint;
import io.raftgraph.client.Mutations;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.protocol.v1.DeleteVertex;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.protocol.v1.VertexId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ArchiveTest {
  private static final Duration RETENTION = Duration.ofSeconds(6);
  private static final Duration SNAPSHOT_INTERVAL = Duration.ofSeconds(3);
  private static final Archiver.Options OPTIONS =
      new Archiver.Options(RETENTION, SNAPSHOT_INTERVAL, 1 << 30);

  @Test
  void erasedValueLeavesTheArchiveAfterTheRetentionAndOneSnapshotInterval() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      ArchiveOperator operator = new ArchiveOperator(cluster.cluster, OPTIONS);
      VertexId vertex = BlockingCluster.findVertex("account", 1);
      cluster.write(List.of(Mutations.putVertex(vertex, Map.of("email", "secret@example.com"))));
      catchUp(cluster, operator);
      cluster.write(List.of(Mutations.putVertex(vertex, Map.of("email", "secret@example.org"))));
      cluster.write(
          List.of(
              Mutation.newBuilder()
                  .setDeleteVertex(DeleteVertex.newBuilder().setVertex(vertex).setErase(true))
                  .build()));

      followFor(RETENTION.minusSeconds(1), cluster, operator);
      assertThat(findObjectsContaining(operator, "secret@example.com")).isNotEmpty();
      assertThat(findObjectsContaining(operator, "secret@example.org")).isNotEmpty();
      followFor(SNAPSHOT_INTERVAL.plusSeconds(3), cluster, operator);

      assertThat(findObjectsContaining(operator, "secret@")).isEmpty();
      Archive archive = Archive.open(operator.store);
      assertThat(
              RestorePoint.findAt(archive, cluster.getTrueTimeMs() - RETENTION.toMillis()).timeMs())
          .isPositive();
    }
  }

  @Test
  void expiredLogIsAGapAfterWhichANewChainStarts() {
    try (BlockingCluster cluster =
        new BlockingCluster(2, Map.of("log.retention.size", "4KiB", "log.segment.size", "1KiB"))) {
      ArchiveOperator operator = new ArchiveOperator(cluster.cluster, OPTIONS);
      catchUp(cluster, operator);
      catchUp(cluster, operator);
      long beforeGapMs = RestorePoint.findLatest(Archive.open(operator.store)).timeMs();
      operator.stopArchiver(true);
      for (int number = 0; number < 100; number++) {
        cluster.write(
            List.of(
                Mutations.putVertex(
                    BlockingCluster.findVertex("account", 0),
                    Map.of("note", "x".repeat(200) + number))));
        cluster.runFor(Duration.ofMillis(100));
      }
      // The copy of a snapshot holds the log after it for two minutes.
      cluster.runFor(Duration.ofSeconds(130));
      long inGapMs = cluster.getTrueTimeMs() - 1000;

      catchUp(cluster, operator);

      assertThat(operator.gapCauses).singleElement().asString().contains("no longer retains");
      Archive archive = Archive.open(operator.store);
      assertThat(archive.manifest().getChains(1).getGapCause())
          .isEqualTo(operator.gapCauses.getFirst());
      assertThat(RestorePoint.findAt(archive, beforeGapMs).chain().chain().getNumber())
          .isEqualTo(1);
      assertThatThrownBy(() -> RestorePoint.findAt(archive, inGapMs))
          .hasMessageContaining(", and ");
      followFor(RETENTION, cluster, operator);
      assertThat(operator.store.listNames(ArchiveFormat.CHAINS)).hasSize(1);
    }
  }

  @Test
  void rebuildStartsANewChainThatRestoresInALaterEpoch() {
    try (BlockingCluster cluster = new BlockingCluster(3, Map.of())) {
      ArchiveOperator operator = new ArchiveOperator(cluster.cluster, OPTIONS);
      RestoreOperator standby = new RestoreOperator(cluster.cluster, operator.store, 3, 3);
      putEdge(cluster, "before");
      catchUp(cluster, operator);
      standby.followArchive();
      cluster.crashNode(2, Duration.ofHours(1));
      cluster.crashNode(3, Duration.ofHours(1));
      RecoveryPlan plan = cluster.forceLeader(1);
      cluster.wipeNodes(2, 3);

      catchUp(cluster, operator);
      putEdge(cluster, "after");
      catchUp(cluster, operator);
      standby.followArchive();

      assertThat(operator.gapCauses).singleElement().asString().contains("force-leader");
      RestorePoint point = RestorePoint.findLatest(Archive.open(operator.store));
      assertThat(point.getNextEpoch()).isEqualTo(plan.getEpoch() + 1);
      assertThat(standby.getCompleteTimeMs()).isEqualTo(point.timeMs());
    }
  }

  @Test
  void archiverReadsFromFollowers() {
    try (BlockingCluster cluster = new BlockingCluster(4, Map.of())) {
      cluster.runFor(Duration.ofSeconds(5));
      putEdge(cluster, "edge");
      catchUp(cluster, new ArchiveOperator(cluster.cluster, OPTIONS));

      assertThat(Convergence.sumCounters(cluster.cluster, "raftgraph.repair.sent.bytes"))
          .isPositive();
      assertThat(Convergence.sumCounters(cluster.cluster, "raftgraph.repair.leader.sent.bytes"))
          .isZero();
    }
  }

  private static void putEdge(BlockingCluster cluster, String key) {
    cluster.write(
        List.of(
            Mutations.putEdge(
                BlockingCluster.findVertex("account", 0),
                "paid",
                BlockingCluster.findVertex("account", 1),
                key,
                Map.of())));
  }

  private static void catchUp(BlockingCluster cluster, ArchiveOperator operator) {
    long timeMs = cluster.getTrueTimeMs() + 100;
    while (!operator.hasReached(timeMs)) {
      assertThat(cluster.getTrueTimeMs()).as("simulated time").isLessThan(timeMs + 60_000);
      cluster.runFor(Duration.ofMillis(100));
      operator.runSteps();
    }
  }

  private static void followFor(
      Duration duration, BlockingCluster cluster, ArchiveOperator operator) {
    for (long endMs = cluster.getTrueTimeMs() + duration.toMillis();
        cluster.getTrueTimeMs() < endMs; ) {
      catchUp(cluster, operator);
      operator.pruneArchive();
    }
  }

  private static List<String> findObjectsContaining(ArchiveOperator operator, String text) {
    return operator.disk.captureImage().files().entrySet().stream()
        .filter(
            file -> {
              byte[] content =
                  file.getKey().contains("/log/")
                      ? ArchiveFormat.decodeObject(
                              file.getKey(), file.getValue(), Increment.parser())
                          .toByteArray()
                      : file.getValue();
              return new String(content, ISO_8859_1).contains(text);
            })
        .map(Map.Entry::getKey)
        .toList();
  }
}
