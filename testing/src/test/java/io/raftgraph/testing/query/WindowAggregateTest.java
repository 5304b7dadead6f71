package io.raftgraph.testing.query;

import static io.raftgraph.testing.simulation.IndexedCluster.INDEX_NODE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.simulation.BlockingCluster;
import io.raftgraph.testing.simulation.IndexedCluster;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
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
              .mapToObj(
                  number ->
                      Mutations.putEdge(
                          HUB,
                          "transfer",
                          Elements.createVertexId("account", "payee" + number % 7),
                          "t" + number,
                          number,
                          Map.of("amount", number)))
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
    TraverseResponse longWindow = aggregateFrom(INDEX_NODE, EDGE_COUNT - 1025);
    assertThat(longWindow.getAggregates().getCountEdges()).isEqualTo(1025);
    assertThat(longWindow.getEdgesExamined()).isZero();
    assertThat(indexed.getQueryCount("fallbacks", "reason", "window_aggregate")).isEqualTo(1);

    TraverseResponse shortWindow = aggregateFrom(INDEX_NODE, EDGE_COUNT - 1024);
    assertThat(shortWindow.getAnsweredByIndex()).isTrue();
    assertThat(shortWindow.getAggregates().getCountEdges()).isEqualTo(1024);
    assertThat(aggregateFrom(1, EDGE_COUNT - 1024).getEdgesExamined())
        .isEqualTo(shortWindow.getEdgesExamined());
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
