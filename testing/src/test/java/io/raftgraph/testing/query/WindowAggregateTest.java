package io.raftgraph.testing.query;

import static io.raftgraph.testing.simulation.IndexedCluster.INDEX_NODE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.Share;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.simulation.BlockingCluster;
import io.raftgraph.testing.simulation.IndexedCluster;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Declares {@code window_aggregates} on a cluster that holds a hub. */
final class WindowAggregateTest {
  private static final int EDGE_COUNT = 5000;
  private static final int HUB_SHARD = 2;
  private static final VertexId HUB = BlockingCluster.findVertex("account", HUB_SHARD);

  @AutoClose private final IndexedCluster indexed = new IndexedCluster(Map.of());
  private final BlockingCluster cluster = indexed.cluster;

  @BeforeEach
  void createHub() {
    for (int first = 0; first < EDGE_COUNT; first += 500) {
      cluster.write(
          IntStream.range(first, first + 500)
              .mapToObj(number -> createTransfer(number, number))
              .toList());
    }
  }

  @Test
  void applyReturnsOnceEveryReplicaHasItsSummaries() {
    TraverseResponse scanned = aggregateFrom(1, 100);
    indexed.applySchema(declareAggregates(Schema.getDefaultInstance()));
    for (int nodeId = 1; nodeId <= BlockingCluster.NODE_COUNT; nodeId++) {
      assertThat(getCoveredEdgeCount(nodeId)).isGreaterThan(EDGE_COUNT - 200);
    }
    TraverseResponse summarized = aggregateFrom(1, 100);
    assertThat(summarized.getAggregates()).isEqualTo(scanned.getAggregates());
    assertThat(scanned.getEdgesExamined()).isEqualTo(EDGE_COUNT - 100);
    assertThat(summarized.getEdgesExamined()).isZero();

    indexed.applySchema(Schema.getDefaultInstance());
    assertThat(aggregateFrom(1, 100).getEdgesExamined()).isEqualTo(EDGE_COUNT - 100);
  }

  @Test
  void replicaThatMissedTheChangeOrRestartedBuildsSummariesOnDemand() {
    TraverseResponse scanned = aggregateFrom(1, 100);
    cluster.crashNode(3, Duration.ofSeconds(20));
    cluster.runFor(Duration.ofSeconds(5));
    indexed.applySchema(declareAggregates(Schema.getDefaultInstance()));
    cluster.runFor(Duration.ofSeconds(20));
    cluster.restartNode(1);
    cluster.restartNode(2);
    cluster.runFor(Duration.ofSeconds(5));
    for (int nodeId = 1; nodeId <= BlockingCluster.NODE_COUNT; nodeId++) {
      TraverseResponse summarized = aggregateFrom(nodeId, 100);
      assertThat(summarized.getAggregates()).isEqualTo(scanned.getAggregates());
      assertThat(summarized.getEdgesExamined()).isZero();
    }
  }

  @Test
  void indexNodeLeavesOnlyLongWindowsToTheShard() {
    indexed.applySchema(declareAggregates(IndexSchemas.PARTIAL));
    indexed.awaitReady();
    TraverseResponse shortWindow = aggregateFrom(INDEX_NODE, EDGE_COUNT - 1024);
    assertThat(shortWindow.getAnsweredByIndex()).isTrue();
    assertThat(shortWindow.getAggregates().getCountEdges()).isEqualTo(1024);
    assertThat(aggregateFrom(1, EDGE_COUNT - 1024).getEdgesExamined())
        .isEqualTo(shortWindow.getEdgesExamined());

    TraverseResponse longWindow = aggregateFrom(INDEX_NODE, EDGE_COUNT - 1025);
    assertThat(longWindow.getAggregates().getCountEdges()).isEqualTo(1025);
    assertThat(longWindow.getEdgesExamined()).isZero();
    assertThat(indexed.getQueryCount("fallbacks", "reason", "window_aggregate")).isEqualTo(1);
  }

  @Test
  void readsOfAKnownHubSkipTheIndexForALimitedTime() {
    indexed.applySchema(declareAggregates(IndexSchemas.PARTIAL));
    indexed.awaitReady();
    for (int count = 0; count < 20; count++) {
      assertThat(aggregateFrom(INDEX_NODE, 1).getEdgesExamined()).isZero();
    }
    List<Boolean> areFromIndex =
        Stream.generate(() -> aggregateFrom(INDEX_NODE, EDGE_COUNT - 10).getAnsweredByIndex())
            .limit(1200)
            .toList();
    assertThat(areFromIndex).startsWith(false).endsWith(true);
  }

  @Test
  void erasureAndExpiryLeaveTheAggregatesOfTheRemainingEdges() {
    indexed.applySchema(declareAggregates(Schema.getDefaultInstance()));
    VertexId payee = Elements.createVertexId("account", "payee1");
    cluster.write(List.of(Mutations.withErasure(Mutations.deleteVertex(payee))));
    long recentMs = cluster.getTrueTimeMs();
    for (int first = 3000; first < EDGE_COUNT; first += 500) {
      cluster.write(
          IntStream.range(first, first + 500)
              .filter(number -> number % 7 != 1)
              .mapToObj(number -> createTransfer(number, recentMs + number))
              .toList());
    }
    EdgeTtl.Builder ttl = EdgeTtl.newBuilder().setLabel("transfer").setTtlMs(86_400_000);
    var _ = cluster.call(ttl.setConfirmDeletes(true).build(), EdgeTtl.parser());
    cluster.runFor(Duration.ofSeconds(30));

    LongSummaryStatistics expected =
        LongStream.range(3000, EDGE_COUNT).filter(number -> number % 7 != 1).summaryStatistics();
    TraverseResponse response = aggregateFrom(1, 0);
    assertThat(response.getEdgesExamined()).isZero();
    assertThat(response.getAggregates().getCountEdges()).isEqualTo(expected.getCount());
    assertThat(response.getAggregates().getSum(0).getIntegerValue()).isEqualTo(expected.getSum());
    assertThat(response.getAggregates().getMin(0).getIntegerValue()).isEqualTo(expected.getMin());
    assertThat(response.getAggregates().getMax(0).getIntegerValue()).isEqualTo(expected.getMax());
  }

  @Test
  void shareOfALongWindowUsesItsSummaries() {
    Step.Builder transfers = Step.newBuilder().setDirection(Direction.OUT).addLabels("transfer");
    Share share =
        Share.newBuilder().setProperty("amount").setFraction(0.000399).setOf(transfers).build();
    TraverseRequest request =
        TraverseRequest.newBuilder()
            .addStart(HUB)
            .addSteps(transfers.setFromMs(EDGE_COUNT - 100).setMinShare(share))
            .setResult(TraverseRequest.Result.EDGES)
            .build();
    TraverseResponse scanned = cluster.traverse(request);
    indexed.applySchema(declareAggregates(Schema.getDefaultInstance()));
    TraverseResponse summarized = cluster.traverse(request);
    assertThat(summarized.getEdgesList()).hasSize(13).isEqualTo(scanned.getEdgesList());
    assertThat(summarized.getEdgesExamined()).isEqualTo(scanned.getEdgesExamined() - EDGE_COUNT);
  }

  @Test
  void declarationOfAStringIsRefused() {
    Schema.Builder schema = declareAggregates(Schema.getDefaultInstance()).toBuilder();
    schema.putEdges(
        "transfer",
        schema.getEdgesOrThrow("transfer").toBuilder().putProperties("amount", "string").build());
    assertThatThrownBy(() -> indexed.applySchema(schema.build()))
        .hasMessageContaining("lists 'amount', whose type is string; expected integer or double");
  }

  private static Schema declareAggregates(Schema schema) {
    Schema.Builder declaring = schema.toBuilder();
    declaring.putEdgesBuilderIfAbsent("transfer").addWindowAggregates("amount");
    return declaring.build();
  }

  private static Mutation createTransfer(int number, long timestampMs) {
    VertexId payee = Elements.createVertexId("account", "payee" + number % 7);
    return Mutations.putEdge(
        HUB, "transfer", payee, "t" + number, timestampMs, Map.of("amount", number));
  }

  private long getCoveredEdgeCount(int nodeId) {
    return cluster
        .getReplica(nodeId, HUB_SHARD)
        .getState()
        .getGraph()
        .getWindowSummaries()
        .getCoveredEdgeCount();
  }

  private TraverseResponse aggregateFrom(int nodeId, long fromMs) {
    return cluster.call(
        nodeId,
        TraverseRequest.newBuilder()
            .addStart(HUB)
            .addSteps(
                Step.newBuilder()
                    .setDirection(Direction.OUT)
                    .addLabels("transfer")
                    .setFromMs(fromMs))
            .setResult(TraverseRequest.Result.AGGREGATES)
            .setAggregates(
                AggregateRequest.newBuilder().addSum("amount").addMin("amount").addMax("amount"))
            .build(),
        TraverseResponse.parser());
  }
}
