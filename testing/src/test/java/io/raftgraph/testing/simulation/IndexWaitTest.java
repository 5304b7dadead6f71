package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the round trips of leader reads on the index, in simulated time. */
class IndexWaitTest {
  private static final Duration ONE_WAY_DELAY = Duration.ofMillis(12);
  private static final double ROUND_TRIP_MS = 2 * ONE_WAY_DELAY.toMillis();

  @Test
  void readTakesOneRoundTripAndOneExecutionWhileAVoterIsPaused() {
    try (IndexWaitBenchmark benchmark = new IndexWaitBenchmark(3, 6, ONE_WAY_DELAY)) {
      Duration pause = Duration.ofMillis(80);
      IndexWaitBenchmark.Result result =
          benchmark.measureFault(
              pause.multipliedBy(2), node -> benchmark.cluster.pauseNode(node, pause), _ -> {});

      assertThat(result.getLatencyMs(0.95)).isBetween(ROUND_TRIP_MS, 1.4 * ROUND_TRIP_MS);
      assertThat(result.retryCount()).isLessThan(result.sortedLatenciesNs().size() / 50);
    }
  }

  @Test
  void overloadedNodeWaitsForASlowVoterInsteadOfRunningAReadTwice() {
    try (IndexedCluster indexed = new IndexedCluster(Map.of())) {
      BlockingCluster cluster = indexed.cluster;
      indexed.applySchema(IndexedCluster.SCHEMA);
      cluster.crashNode(3, Duration.ofMinutes(1));
      cluster.runFor(Duration.ofSeconds(3));
      indexed.getLoop().getNode().getLoad().recordOverload(indexed.getLoop().getNowNs());
      cluster.pauseNode(2, Duration.ofMillis(100));

      String label = IndexedCluster.SCHEMA.getEdgesMap().keySet().iterator().next();
      TraverseRequest request =
          TraverseRequest.newBuilder()
              .addStart(BlockingCluster.findVertex("account", 0))
              .addSteps(Step.newBuilder().addLabels(label))
              .build();
      var _ = cluster.call(IndexedCluster.INDEX_NODE, request, TraverseResponse.parser());

      assertThat(indexed.getQueryCount("answers")).isOne();
      assertThat(indexed.getQueryCount("retries")).isZero();
    }
  }

  @Test
  void lostReportsAreRetransmittedWithoutAFetch() {
    try (IndexedCluster indexed = new IndexedCluster(Map.of())) {
      VertexId vertex = BlockingCluster.findVertex("account", 0);
      indexed.applySchema(IndexedCluster.SCHEMA);
      double fetchedBytes = indexed.getCount("fetched.bytes");
      Network network = indexed.cluster.cluster.network;
      List<Runnable> linkRepairs =
          IntStream.rangeClosed(1, 3)
              .mapToObj(node -> network.cutLink(node, IndexedCluster.INDEX_NODE))
              .toList();
      indexed.putVertex(vertex, 1);
      assertThat(indexed.awaitCoverage(indexed.beginLeaderRead(), vertex, Duration.ofMillis(10)))
          .isFalse();
      linkRepairs.forEach(Runnable::run);

      assertThat(indexed.readCount(vertex)).isOne();
      assertThat(indexed.getCount("fetched.bytes")).isEqualTo(fetchedBytes);
    }
  }
}
