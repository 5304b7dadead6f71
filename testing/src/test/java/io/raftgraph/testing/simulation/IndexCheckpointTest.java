package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.BlockingCluster.SHARD_COUNT;
import static io.raftgraph.testing.simulation.IndexedCluster.INDEX_NODE;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When the checkpoints of the traversal index are replaced, and which disk space they use. */
class IndexCheckpointTest {
  private static final VertexId VERTEX = BlockingCluster.findVertex("account", 0);
  private static final long RESERVE_BYTES = 64 << 20;
  private static final String DIRECTORY = "traversal-index";

  private final Random random = new Random(1);

  @Test
  void checkpointsAreDeletedBeforeReplicasReachTheReserve() {
    try (BlockingCluster cluster =
        new BlockingCluster(1, Map.of("node.traversal_index", "true", "disk.reserve", "64MiB"))) {
      var _ =
          cluster.call(
              ApplySchemaRequest.newBuilder().setSchema(IndexedCluster.SCHEMA).build(),
              ApplySchemaResponse.parser());
      SimulatedFileSystem disk = cluster.cluster.getMachine(1).disk;
      cluster.runFor(Duration.ofSeconds(3));
      assertThat(disk.list(DIRECTORY)).hasSize(SHARD_COUNT);

      setFreeBytes(disk, RESERVE_BYTES * 3 / 2);
      cluster.runFor(Duration.ofSeconds(3));
      assertThat(disk.list(DIRECTORY)).isEmpty();
      assertThat(listProblems(cluster))
          .singleElement()
          .asString()
          .contains("Node 1 lacks the disk space", "5 of 5 shards");

      disk.setForeignBytes(0);
      cluster.runFor(Duration.ofSeconds(3));
      assertThat(disk.list(DIRECTORY)).hasSize(SHARD_COUNT);
      assertThat(listProblems(cluster)).isEmpty();
    }
  }

  @Test
  void checkpointsLeaveTheSpaceThatSuspendedReplicasNeed() {
    long reserveBytes = 4 << 20;
    try (BlockingCluster cluster =
        new BlockingCluster(1, Map.of("node.traversal_index", "true", "disk.reserve", "4MiB"))) {
      var _ =
          cluster.call(
              ApplySchemaRequest.newBuilder().setSchema(IndexedCluster.SCHEMA).build(),
              ApplySchemaResponse.parser());
      SimulatedFileSystem disk = cluster.cluster.getMachine(3).disk;
      long foreignBytes = disk.getFreeBytes() - reserveBytes * 3 / 4;
      disk.setForeignBytes(foreignBytes);
      cluster.runUntil(() -> countSuspendedReplicas(cluster, 3) == SHARD_COUNT);
      cluster.runFor(Duration.ofSeconds(3));
      // The replicas miss about 15 MiB, and the checkpoints would have the same size.
      for (int index = 0; index < 150; index++) {
        putWriter(cluster, VertexId.newBuilder(VERTEX).setKey("a" + index).build(), 100 << 10);
      }
      cluster.runFor(Duration.ofSeconds(3));

      // Each step alone is too small for the replicas.
      for (int step = 1; step <= 6; step++) {
        disk.setForeignBytes(foreignBytes - step * reserveBytes);
        cluster.runFor(Duration.ofSeconds(3));
      }

      assertThat(countSuspendedReplicas(cluster, 3)).isZero();
    }
  }

  @Test
  void checkpointIsReplacedWithoutSpaceForTwoCopies() {
    try (IndexedCluster indexed =
        new IndexedCluster(Map.of("disk.reserve", "64MiB", "index.checkpoint.interval", "20s"))) {
      // About 6 MiB in each part.
      for (int index = 0; index < 60 * SHARD_COUNT; index++) {
        putWriter(
            indexed.cluster, VertexId.newBuilder(VERTEX).setKey("a" + index).build(), 100 << 10);
      }
      indexed.applySchema(IndexedCluster.SCHEMA);
      indexed.cluster.runUntil(() -> indexed.getCount("checkpoint.writes") == SHARD_COUNT);
      SimulatedFileSystem disk = indexed.indexMachine.disk;
      setFreeBytes(disk, RESERVE_BYTES + (5 << 20));

      indexed.putVertex(VERTEX, 1);
      indexed.cluster.runUntil(
          () -> {
            assertThat(disk.getFreeBytes()).isGreaterThanOrEqualTo(RESERVE_BYTES);
            return indexed.getCount("checkpoint.writes") > SHARD_COUNT;
          });

      assertThat(indexed.listFiles()).hasSize(SHARD_COUNT);
      assertThat(listProblems(indexed.cluster)).isEmpty();
    }
  }

  @Test
  void checkpointsOutlastAnOutageOfHalfOfTheRetainedLog() {
    Map<String, String> settings =
        Map.of(
            "log.retention.size", "256KiB",
            "log.segment.size", "8KiB",
            "checkpoint.log.size", "16KiB");
    try (IndexedCluster indexed = new IndexedCluster(settings)) {
      // The snapshot must be larger than the log, which the index would otherwise not replay.
      for (int index = 0; index < 10 * SHARD_COUNT; index++) {
        putWriter(
            indexed.cluster, VertexId.newBuilder(VERTEX).setKey("a" + index).build(), 50 << 10);
      }
      indexed.applySchema(IndexedCluster.SCHEMA);
      overwriteVertex(indexed, 400);
      long retainedCount =
          indexed.cluster.cluster.observer.getLastIndex(0) - getFloorIndex(indexed);
      assertThat(retainedCount).isLessThan(300);

      // A checkpoint that was replaced only at the floor would not outlast all of these.
      for (int round = 0; round < 3; round++) {
        overwriteVertex(indexed, retainedCount / 4);
        indexed.cluster.crashNode(INDEX_NODE, Duration.ofHours(1));
        overwriteVertex(indexed, retainedCount / 2);
        // Retention deletes the segments with a delay.
        indexed.cluster.runFor(Duration.ofSeconds(60));
        // The replicas also have their newest entries in memory.
        IntStream.rangeClosed(1, 3).forEach(indexed.cluster::restartNode);
        indexed.cluster.runUntil(() -> indexed.cluster.findLeader(0).isPresent());
        indexed.indexMachine.downUntilNs = 0;
        indexed.awaitReady();

        assertThat(indexed.getCount("checkpoint.loads")).isEqualTo(SHARD_COUNT);
        assertThat(indexed.getCount("snapshot.copies")).isZero();
      }
    }
  }

  private void overwriteVertex(IndexedCluster indexed, long writeCount) {
    for (int count = 0; count < writeCount; count++) {
      putWriter(indexed.cluster, VERTEX, 1 << 10);
      indexed.cluster.runFor(Duration.ofMillis(200));
    }
  }

  /** The value is random, so that it does not compress. */
  private void putWriter(BlockingCluster cluster, VertexId vertex, int length) {
    String writer = new String(random.ints(length, '!', '~').toArray(), 0, length);
    cluster.write(List.of(Mutations.putVertex(vertex, Map.of("writer", writer))));
  }

  private static long getFloorIndex(IndexedCluster indexed) {
    return RetentionFloor.read(indexed.cluster.getReplica(1, 0).getState()).index();
  }

  private static long countSuspendedReplicas(BlockingCluster cluster, int nodeId) {
    return IntStream.range(0, SHARD_COUNT)
        .filter(shard -> cluster.getReplica(nodeId, shard).getRaft().isSuspendedForCapacity())
        .count();
  }

  private static void setFreeBytes(SimulatedFileSystem disk, long freeBytes) {
    disk.setForeignBytes(disk.getFreeBytes() - freeBytes);
  }

  private static List<String> listProblems(BlockingCluster cluster) {
    return cluster
        .call(StatusRequest.getDefaultInstance(), StatusResponse.parser())
        .getProblemsList()
        .stream()
        .map(Problem::getDescription)
        .toList();
  }
}
