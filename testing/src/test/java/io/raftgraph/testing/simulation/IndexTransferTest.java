package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.Mutation;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A build of the index ends although one page of every shard takes longer than any timeout. */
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
