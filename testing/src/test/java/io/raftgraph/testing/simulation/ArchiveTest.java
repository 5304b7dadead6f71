package io.raftgraph.testing.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.ArchiveFormat;
import io.raftgraph.bulk.archive.backup.Archiver;
import io.raftgraph.bulk.archive.restore.AreaCaller;
import io.raftgraph.bulk.archive.restore.RestorePoint;
import io.raftgraph.bulk.archive.restore.Restorer;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.archive.RestoreArea;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.stream.fetch.SnapshotRows;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.DeleteVertex;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.VertexSchema;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveTest {
  private static final Duration RETENTION = Duration.ofSeconds(6);
  private static final Duration SNAPSHOT_INTERVAL = Duration.ofSeconds(3);
  private static final Archiver.Options OPTIONS =
      new Archiver.Options(RETENTION, SNAPSHOT_INTERVAL, 1 << 30);
  private static final Schema TYPED_SCHEMA =
      Schema.newBuilder()
          .putVertices(
              "account", VertexSchema.newBuilder().putProperties("risk", "integer").build())
          .build();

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
  void outageAcrossTheExpiryOfAnIdleShardsLastChangeLeavesNoGap() {
    try (BlockingCluster cluster = new BlockingCluster(8, Map.of("log.retention.time", "150s"))) {
      ArchiveOperator operator =
          new ArchiveOperator(
              cluster.cluster,
              new Archiver.Options(Duration.ofDays(1), Duration.ofDays(1), 1 << 30));
      catchUp(cluster, operator);
      putRisk(cluster, 1);
      cluster.runFor(Duration.ofSeconds(140));
      catchUp(cluster, operator);

      cluster.runFor(Duration.ofSeconds(40));
      catchUp(cluster, operator);

      assertThat(operator.gapCauses).isEmpty();
    }
  }

  @Test
  void electionInAnOutageAcrossTheExpiryOfTheLastChangeLeavesNoGap() {
    try (BlockingCluster cluster = new BlockingCluster(8, Map.of("log.retention.time", "200s"))) {
      ArchiveOperator operator =
          new ArchiveOperator(
              cluster.cluster,
              new Archiver.Options(Duration.ofDays(1), Duration.ofDays(1), 1 << 30));
      catchUp(cluster, operator);
      putRisk(cluster, 1);
      cluster.runFor(Duration.ofSeconds(170));
      catchUp(cluster, operator);

      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        cluster.crashNode(nodeId, Duration.ofSeconds(3));
        cluster.runFor(Duration.ofSeconds(6));
      }
      cluster.runFor(Duration.ofSeconds(60));
      catchUp(cluster, operator);

      assertThat(operator.gapCauses).isEmpty();
    }
  }

  @Test
  void archiveReturnsToTheMajorityOnceAMistakenPlanIsWiped() {
    try (BlockingCluster cluster = new BlockingCluster(9, Map.of())) {
      ArchiveOperator operator = new ArchiveOperator(cluster.cluster, OPTIONS);
      catchUp(cluster, operator);
      cluster.isolateNode(3);
      cluster.runFor(Duration.ofSeconds(10));
      cluster.forceLeader(3);
      operator.stopArchiver(false);
      catchUp(cluster, operator);
      catchUp(cluster, operator);
      long abandonedTimeMs = RestorePoint.findLatest(Archive.open(operator.store)).timeMs();

      // While the plan's member is only down, it may still have the history that counts.
      cluster.crashNode(3, Duration.ofHours(1));
      for (int round = 0; round < 5; round++) {
        operator.runSteps();
      }
      assertThat(operator.gapCauses).hasSize(1);
      cluster.healNetwork();
      ScriptedShard.wipeNode(cluster.cluster, cluster.cluster.getMachine(3));
      catchUp(cluster, operator);

      assertThat(operator.gapCauses).hasSize(2);
      Archive archive = Archive.open(operator.store);
      assertThat(RestorePoint.findLatest(archive).chain().chain().getPlanId()).isZero();
      assertThatThrownBy(() -> RestorePoint.findAt(archive, abandonedTimeMs))
          .hasMessageContaining("cannot restore");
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
      assertThat(standby.getCompleteTimeMs()).isEqualTo(point.timeMs());
      assertThat(
              standby
                  .createRestorer()
                  .restoreFiles(Archive.open(operator.store), point, Restorer.Mode.PROMOTION)
                  .getRestoreEpoch())
          .isGreaterThan(plan.getEpoch());
    }
  }

  @Test
  void archiveKeepsUpWithASurvivorWhoseLostPeersDropAllPackets() {
    try (BlockingCluster cluster = new BlockingCluster(3, Map.of())) {
      ArchiveOperator operator = new ArchiveOperator(cluster.cluster, OPTIONS);
      catchUp(cluster, operator);
      for (int nodeId : List.of(2, 3)) {
        cluster.crashNode(nodeId, Duration.ofHours(1));
        operator.silentAddresses.add(cluster.cluster.describeNode(nodeId).getGrpcAddress());
      }
      cluster.forceLeader(1);
      operator.runSteps();
      catchUp(cluster, operator);

      long startMs = cluster.getTrueTimeMs();
      for (int round = 0; round < 5; round++) {
        catchUp(cluster, operator);
      }

      assertThat(cluster.getTrueTimeMs() - startMs).as("simulated time").isLessThan(10_000);
    }
  }

  @Test
  void restoreToATimeBeforeARebuildDoesNotReuseItsEpoch() {
    try (BlockingCluster cluster = new BlockingCluster(3, Map.of())) {
      ArchiveOperator operator = new ArchiveOperator(cluster.cluster, OPTIONS);
      catchUp(cluster, operator);
      catchUp(cluster, operator);
      long beforeRebuildMs = RestorePoint.findLatest(Archive.open(operator.store)).timeMs();
      cluster.crashNode(2, Duration.ofHours(1));
      cluster.crashNode(3, Duration.ofHours(1));
      RecoveryPlan plan = cluster.forceLeader(1);
      cluster.wipeNodes(2, 3);
      catchUp(cluster, operator);

      Archive archive = Archive.open(operator.store);
      ClusterMap map =
          new RestoreOperator(cluster.cluster, operator.store, 3, 3)
              .createRestorer()
              .restoreFiles(
                  archive, RestorePoint.findAt(archive, beforeRebuildMs), Restorer.Mode.RESTORE);

      assertThat(map.getRestoreEpoch()).isGreaterThan(plan.getEpoch());
    }
  }

  @Test
  void cutLacksAValidatedSchemaUntilItHasTheCorrectionOfTheData() {
    try (BlockingCluster cluster = new BlockingCluster(5, Map.of())) {
      ArchiveOperator operator = new ArchiveOperator(cluster.cluster, OPTIONS);
      putRisk(cluster, "high");
      catchUp(cluster, operator);
      putRisk(cluster, 1);
      applySchema(cluster, TYPED_SCHEMA);

      operator.unreachableShard = 0;
      operator.runSteps();
      assertLatestState(operator, Schema.getDefaultInstance(), "high");

      operator.unreachableShard = -1;
      catchUp(cluster, operator);
      assertLatestState(operator, TYPED_SCHEMA, 1L);
    }
  }

  @Test
  void cutLacksAWriteUntilItHasTheSchemaThatPermitsIt() {
    try (BlockingCluster cluster = new BlockingCluster(6, Map.of())) {
      ArchiveOperator operator = new ArchiveOperator(cluster.cluster, OPTIONS);
      putRisk(cluster, 1);
      applySchema(cluster, TYPED_SCHEMA);
      catchUp(cluster, operator);
      operator.stopArchiver(false);
      applySchema(cluster, Schema.getDefaultInstance());
      putRisk(cluster, "high");

      operator.unreachableShard = BlockingCluster.SHARD_COUNT;
      operator.runSteps();
      assertLatestState(operator, TYPED_SCHEMA, 1L);

      operator.unreachableShard = -1;
      catchUp(cluster, operator);
      assertLatestState(operator, Schema.getDefaultInstance(), "high");
    }
  }

  /** Most clocks are 10 minutes ahead or behind for 3 minutes. */
  @ParameterizedTest
  @CsvSource({"10, true", "10, false", "-10, true", "-10, false"})
  void restoreAfterAnErrorOfClusterTimeIsExactOrRefused(int errorMinutes, boolean isFollowing) {
    try (BlockingCluster cluster = new BlockingCluster(7, Map.of())) {
      ArchiveOperator operator =
          new ArchiveOperator(
              cluster.cluster,
              new Archiver.Options(Duration.ofDays(1), Duration.ofDays(1), 1 << 30));
      catchUp(cluster, operator);
      Map<Long, Long> sequencesByTimeMs = new TreeMap<>();
      for (int minute = 0; minute < 20; minute++) {
        boolean isWrong = minute >= 2 && minute < 5;
        for (int nodeId = 1; nodeId <= BlockingCluster.NODE_COUNT; nodeId++) {
          cluster.setClockError(nodeId, Duration.ofMinutes(isWrong ? errorMinutes : 0));
        }
        cluster.runFor(Duration.ofSeconds(70));
        putRisk(cluster, minute);
        cluster.runFor(Duration.ofSeconds(1));
        if (!isWrong) {
          sequencesByTimeMs.put(cluster.getTrueTimeMs(), cluster.getChanges(0).size() + 1L);
        }
        if (isFollowing || minute >= 7) {
          operator.runSteps();
        }
      }
      catchUp(cluster, operator);

      Archive archive = Archive.open(operator.store);
      int restoredCount = 0;
      for (Map.Entry<Long, Long> expected : sequencesByTimeMs.entrySet()) {
        try {
          assertThat(
                  RestorePoint.findAt(archive, expected.getKey())
                      .ends()
                      .getFirst()
                      .getNextSequence())
              .isEqualTo(expected.getValue());
          restoredCount++;
        } catch (BulkException e) {
          assertThat(e).hasMessageContaining("cluster time went back");
        }
      }
      // Only the 10 minutes that cluster time has passed twice, and the outage, may be refused.
      assertThat(restoredCount).isGreaterThanOrEqualTo(isFollowing ? 8 : 5);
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

  private static void putRisk(BlockingCluster cluster, Object risk) {
    cluster.write(
        List.of(
            Mutations.putVertex(BlockingCluster.findVertex("account", 0), Map.of("risk", risk))));
  }

  private static void applySchema(BlockingCluster cluster, Schema schema) {
    var _ =
        cluster.call(
            ApplySchemaRequest.newBuilder().setSchema(schema).build(),
            ApplySchemaResponse.parser());
  }

  /** Stages the end of the archive, and checks its schema and the only vertex of shard 0. */
  private static void assertLatestState(ArchiveOperator operator, Schema schema, Object risk) {
    int shardCount = BlockingCluster.SHARD_COUNT;
    Archive archive = Archive.open(operator.store);
    Random random = new Random(1);
    ClusterMap map =
        Restorer.createMap(List.of(NodeInfo.newBuilder().setId(1).build()), shardCount, 1, random);
    try (RestoreArea area =
        new RestoreArea(
            new SimulatedFileSystem(), new Settings(Map.of(), Engine.SETTINGS), Runnable::run)) {
      new Restorer(new AreaCaller(_ -> area), map, _ -> "node", ArchiveOperator.TASKS, random)
          .stageFiles(archive, RestorePoint.findLatest(archive), Restorer.Mode.RESTORE);
      try (ShardState metadata = area.loadState(shardCount, shardCount);
          ShardState shard = area.loadState(0, shardCount)) {
        SystemValue value = metadata.getSystemValue(SystemKeys.SCHEMA_STATE);
        SchemaState state =
            value == null ? SchemaState.INITIAL : SchemaState.decode(new WireReader(value.bytes()));
        assertThat(state.accepted().getMessage()).isEqualTo(schema);
        RowCursor row = new RowCursor(shard.getGraph(), new byte[0]);
        assertThat(row.next()).isTrue();
        WireWriter output = new WireWriter();
        SnapshotRows.writeFields(row, output);
        assertThat(
                Elements.toMap(
                    Slice.of(output.toByteArray())
                        .parseMessage(SnapshotRow.parser())
                        .getAfter()
                        .getPropertiesList()))
            .isEqualTo(Map.of("risk", risk));
      }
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

  static void catchUp(BlockingCluster cluster, ArchiveOperator operator) {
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
