package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.TraversalIndexStatus;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A build of the index ends however slowly its pages arrive. */
class IndexTransferTest {
  private static final int SHARD_COUNT = 32;
  private static final int VALUE_BYTES = 8 << 10;
  private static final int EDGE_COUNT = 16 * SHARD_COUNT;

  /** Each edge has two halves. */
  private static final long LOG_BYTES = 2L * EDGE_COUNT * VALUE_BYTES;

  private static final long BYTES_PER_SECOND = 192 << 10;

  @Test
  void buildBehindASlowLinkUsesTheLinkForProgress() {
    Map<String, String> settings = Map.of("index.page.size", "64KiB");
    try (BlockingCluster cluster = createCluster(settings)) {
      cluster.cluster.network.bulkBytesPerSecond = BYTES_PER_SECOND;

      assertBuildEnds(cluster, Duration.ofSeconds(LOG_BYTES / BYTES_PER_SECOND));
    }
  }

  @Test
  void buildAtALowRateUsesTheRateForProgress() {
    long ratePerSource = BYTES_PER_SECOND / BlockingCluster.NODE_COUNT;
    Map<String, String> settings =
        Map.of("index.page.size", "64KiB", "index.build.rate", ratePerSource / 1024 + "KiB");
    try (BlockingCluster cluster = createCluster(settings)) {
      assertBuildEnds(cluster, Duration.ofSeconds(2 * LOG_BYTES / BYTES_PER_SECOND));
    }
  }

  /**
   * A round trip spans many probes. The replicas hold all of the smaller backlog for reports, and
   * half of the larger one.
   */
  @ParameterizedTest
  @CsvSource({"150, 6", "600, 1"})
  void reportsDoNotRepeatABacklogWithEveryProbe(int edgeCount, double maxCopyCount) {
    try (IndexedCluster indexed = new IndexedCluster(Map.of("index.page.size", "256KiB"))) {
      BlockingCluster cluster = indexed.cluster;
      indexed.applySchema(IndexedCluster.SCHEMA);
      cluster.isolateNode(IndexedCluster.INDEX_NODE);
      IntStream.range(0, edgeCount).forEach(index -> cluster.write(List.of(createEdge(index))));
      cluster.setNetworkDelay(IndexedCluster.INDEX_NODE, Duration.ofMillis(400));
      cluster.healNetwork();

      for (int count = 0; count < 200; count++) {
        indexed.putVertex(BlockingCluster.findVertex("account", 0), count);
        cluster.runFor(Duration.ofMillis(100));
      }

      long backlogBytes = 2L * edgeCount * VALUE_BYTES;
      assertThat(indexed.getCount("reported.bytes")).isLessThan(maxCopyCount * backlogBytes);
      assertThat(indexed.getStatus().getLagMs()).isLessThan(2000);
    }
  }

  @Test
  void copyOfASnapshotOutlastsTheCheckpointsOfItsShard() {
    try (IndexedCluster indexed =
        new IndexedCluster(Map.of("index.page.size", "8KiB", "index.build.rate", "32KiB"))) {
      BlockingCluster cluster = indexed.cluster;
      cluster.write(IntStream.range(0, 60).mapToObj(IndexTransferTest::createEdge).toList());
      checkpointAllShards(cluster, 0);
      var _ =
          cluster.send(1, ApplySchemaRequest.newBuilder().setSchema(IndexedCluster.SCHEMA).build());

      for (int second = 1; second <= 40; second++) {
        checkpointAllShards(cluster, second);
      }

      assertThat(indexed.getCount("snapshot.copies")).isEqualTo(BlockingCluster.SHARD_COUNT);
      assertThat(indexed.getStatus().getState()).isEqualTo(TraversalIndexStatus.State.READY);
    }
  }

  @Test
  void slowCopyKeepsNoSupersededSnapshotBeyondTheRetention() {
    Map<String, String> settings =
        Map.of(
            "index.page.size", "8KiB",
            "index.build.rate", "2KiB",
            "log.segment.size", "16KiB",
            "log.retention.time", "10s");
    try (IndexedCluster indexed = new IndexedCluster(settings)) {
      BlockingCluster cluster = indexed.cluster;
      cluster.write(IntStream.range(0, 200).mapToObj(IndexTransferTest::createEdge).toList());
      checkpointAllShards(cluster, 0);
      var _ =
          cluster.send(1, ApplySchemaRequest.newBuilder().setSchema(IndexedCluster.SCHEMA).build());
      cluster.runFor(Duration.ofSeconds(10));
      checkpointAllShards(cluster, 1);
      List<String> supersededFiles = listSupersededFiles(cluster);
      assertThat(supersededFiles).isNotEmpty();

      cluster.runFor(Duration.ofSeconds(90));

      assertThat(indexed.getCount("snapshot.copies")).isZero();
      assertThat(listSupersededFiles(cluster)).doesNotContainAnyElementsOf(supersededFiles);
    }
  }

  private static List<String> listSupersededFiles(BlockingCluster cluster) {
    return cluster.cluster.getMachines().stream()
        .flatMap(machine -> machine.disk.list("recycled").stream())
        .toList();
  }

  /** Takes one second. */
  private static void checkpointAllShards(BlockingCluster cluster, int count) {
    for (int shard = 0; shard < BlockingCluster.SHARD_COUNT; shard++) {
      cluster.write(
          List.of(
              Mutations.putVertex(
                  BlockingCluster.findVertex("account", shard), Map.of("count", count))));
      int leaderId = cluster.findLeader(shard).orElseThrow();
      Replica leader = cluster.getReplica(leaderId, shard);
      cluster
          .cluster
          .getMachine(leaderId)
          .process
          .runOnLoop(leader.getLoop(), leader::requestCheckpoint);
    }
    cluster.runFor(Duration.ofSeconds(1));
  }

  private static BlockingCluster createCluster(Map<String, String> settings) {
    BlockingCluster cluster =
        new BlockingCluster(1, BlockingCluster.NODE_COUNT, SHARD_COUNT, 3, settings);
    for (int start = 0; start < EDGE_COUNT; start += SHARD_COUNT) {
      cluster.write(
          IntStream.range(start, start + SHARD_COUNT)
              .mapToObj(IndexTransferTest::createEdge)
              .toList());
    }
    IndexedCluster.addIndexNode(cluster, settings);
    return cluster;
  }

  /** The value is random, so that pages do not compress. */
  private static Mutation createEdge(int index) {
    byte[] padding = new byte[VALUE_BYTES * 3 / 4];
    new SplittableRandom(index).nextBytes(padding);
    return Mutations.putEdge(
        Elements.createVertexId("account", "a" + index),
        "transfer",
        Elements.createVertexId("account", "b" + index),
        "k",
        Map.of("padding", Base64.getEncoder().encodeToString(padding)));
  }

  private static void assertBuildEnds(BlockingCluster cluster, Duration timeout) {
    var _ =
        cluster.send(1, ApplySchemaRequest.newBuilder().setSchema(IndexedCluster.SCHEMA).build());
    SimulatedProcess process = cluster.cluster.getMachine(IndexedCluster.INDEX_NODE).process;

    boolean isReady =
        cluster.cluster.scheduler.runUntil(
            () -> process.getEngine().getNode().getIndexNodes().isOwnIndexReady(),
            timeout.toNanos());

    assertThat(isReady).isTrue();
    assertThat(process.getMeterRegistry().counter("raftgraph.index.fetched.bytes").count())
        .isGreaterThan(LOG_BYTES / 2.0);
  }
}
