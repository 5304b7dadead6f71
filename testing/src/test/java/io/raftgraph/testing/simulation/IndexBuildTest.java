package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.engine.runtime.IndexNodes;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.SafeToStopRequest;
import io.raftgraph.protocol.v1.SafeToStopResponse;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.TraversalIndexStatus;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.history.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How builds of the index share their sources, and take turns. */
class IndexBuildTest {
  private static final VertexId VERTEX = BlockingCluster.findVertex("account", 0);
  private static final Schema OTHER_SCHEMA = Workload.createIndexSchema(false, List.of("out"));
  private static final Map<String, String> INDEX_ON_ALL_NODES =
      Map.of("node.traversal_index", "true");

  @Test
  void changedDeclarationIsBuiltOnOneNodeAtATime() {
    try (BlockingCluster cluster = new BlockingCluster(1, INDEX_ON_ALL_NODES)) {
      applySchema(cluster, IndexedCluster.SCHEMA);
      CompletableFuture<byte[]> response = cluster.send(1, createRequest(OTHER_SCHEMA));
      cluster.runUntil(
          () -> {
            assertThat(countReadyNodes(cluster)).isGreaterThanOrEqualTo(2);
            return response.isDone();
          });
      assertThat(response).isCompleted();
      assertThat(countReadyNodes(cluster)).isEqualTo(3);
    }
  }

  @Test
  void waitingIndexStaysCurrentAndMustNotBeStopped() {
    try (BlockingCluster cluster = new BlockingCluster(1, INDEX_ON_ALL_NODES)) {
      applySchema(cluster, IndexedCluster.SCHEMA);
      assertThat(checkSafeToStop(cluster, 3).getSafe()).isTrue();
      var _ = cluster.send(2, createRequest(OTHER_SCHEMA));
      cluster.runUntil(() -> countReadyNodes(cluster) == 2);
      cluster.cluster.getMachine(1).stallsBackgroundTasks = true;
      // A new process does not know the earlier layout.
      cluster.restartNode(2);
      cluster.runUntil(() -> getIndexNodes(cluster, 2).isOwnIndexReady());

      cluster.write(List.of(Mutations.putVertex(VERTEX, Map.of("count", 7))));
      GetResponse response =
          cluster.call(
              3,
              GetRequest.newBuilder().setVertex(VERTEX).addProperties("count").build(),
              GetResponse.parser());

      assertThat(response.getAnsweredByIndex()).isTrue();
      assertThat(response.toString()).contains("integer_value: 7");
      assertThat(checkSafeToStop(cluster, 3).getBuildingIndexNodesList()).containsExactly(1);
      assertThat(checkSafeToStop(cluster, 3).getSafe()).isFalse();
      assertThat(checkSafeToStop(cluster, 1).getBuildingIndexNodesList()).isEmpty();
    }
  }

  @Test
  void declarationAboveTheMemoryLimitDropsOnlyOneIndex() {
    Map<String, String> settings =
        Map.of("node.traversal_index", "true", "index.memory.size", "5MiB");
    try (BlockingCluster cluster = new BlockingCluster(1, settings)) {
      // Only an index with whole edges stores this property.
      for (int index = 0; index < 60; index++) {
        VertexId target = Elements.createVertexId("account", "a" + index);
        cluster.write(
            List.of(
                Mutations.putEdge(
                    VERTEX, "transfer", target, "k", Map.of("padding", "x".repeat(50 << 10)))));
      }
      applySchema(cluster, OTHER_SCHEMA);

      assertThatThrownBy(() -> applySchema(cluster, IndexedCluster.SCHEMA))
          .hasMessageContaining("index.memory.size on the nodes [1]");
      cluster.runFor(Duration.ofSeconds(5));
      assertThat(countReadyNodes(cluster)).isEqualTo(2);
      assertThat(
              cluster.call(StatusRequest.getDefaultInstance(), StatusResponse.parser()).toString())
          .contains("Node 2 keeps the traversal index", "Node 3 keeps the traversal index");

      cluster.crashNode(1, Duration.ofSeconds(10));
      cluster.runFor(Duration.ofSeconds(20));
      assertThat(countReadyNodes(cluster)).isEqualTo(2);

      applySchema(cluster, OTHER_SCHEMA);
      assertThat(countReadyNodes(cluster)).isEqualTo(3);
      assertThat(
              cluster.call(StatusRequest.getDefaultInstance(), StatusResponse.parser()).toString())
          .doesNotContain("traversal index");
    }
  }

  @Test
  void distantIndexCopiesOneSnapshotPerNodeAtOnce() {
    int shardCount = 16;
    Duration roundTrip = Duration.ofMillis(40);
    Map<String, String> settings = Map.of("index.page.size", "1KiB", "checkpoint.log.size", "8KiB");
    try (BlockingCluster cluster = new BlockingCluster(1, 15, shardCount, 3, settings)) {
      for (int batch = 0; batch < 200; batch++) {
        cluster.write(
            IntStream.range(100 * batch, 100 * (batch + 1))
                .mapToObj(index -> Elements.createVertexId("account", "a" + index))
                .map(vertex -> Mutations.putVertex(vertex, Map.of("count", 1)))
                .toList());
      }
      Machine machine = IndexedCluster.addIndexNode(cluster, settings);
      cluster.setNetworkDelay(machine.nodeId, roundTrip.dividedBy(2));
      long startNs = cluster.cluster.scheduler.getNowNs();

      applySchema(cluster, IndexedCluster.SCHEMA);

      long roundTripCount = (cluster.cluster.scheduler.getNowNs() - startNs) / roundTrip.toNanos();
      // A shard has about 40 pages.
      assertThat(roundTripCount).isLessThan(80);
    }
  }

  @Test
  void distantIndexFetchesFullPagesOfTheChangesThatItStores() {
    Duration roundTrip = Duration.ofMillis(100);
    try (IndexedCluster indexed = new IndexedCluster(Map.of("index.page.size", "4KiB"))) {
      for (int count = 0; count < 400; count++) {
        // The index does not store the padding.
        indexed.cluster.write(
            List.of(
                Mutations.putVertex(
                    VERTEX, Map.of("count", count, "padding", count + "x".repeat(400)))));
      }
      indexed.cluster.setNetworkDelay(IndexedCluster.INDEX_NODE, roundTrip.dividedBy(2));
      long startNs = indexed.cluster.cluster.scheduler.getNowNs();

      indexed.applySchema(IndexedCluster.SCHEMA);

      long elapsedNs = indexed.cluster.cluster.scheduler.getNowNs() - startNs;
      assertThat(elapsedNs / roundTrip.toNanos()).isLessThan(45);
    }
  }

  @Test
  void returningIndexIsReadyOnlyOnceItHasNoBacklog() {
    try (IndexedCluster indexed =
        new IndexedCluster(Map.of("index.page.size", "1KiB", "index.build.rate", "400KiB"))) {
      indexed.applySchema(IndexedCluster.SCHEMA);
      indexed.cluster.runUntil(
          () -> indexed.getCount("checkpoint.writes") == BlockingCluster.SHARD_COUNT);
      indexed.cluster.crashNode(IndexedCluster.INDEX_NODE, Duration.ofSeconds(4));
      int count = 0;
      do {
        indexed.putVertex(VERTEX, ++count);
        assertThat(count).isLessThan(100_000);
      } while (indexed.indexMachine.process == null
          || indexed.getStatus().getState() != TraversalIndexStatus.State.READY);

      assertThat(indexed.getStatus().getLagMs()).isLessThan(200);
    }
  }

  private static void applySchema(BlockingCluster cluster, Schema schema) {
    var _ = cluster.call(1, createRequest(schema), ApplySchemaResponse.parser());
  }

  private static ApplySchemaRequest createRequest(Schema schema) {
    return ApplySchemaRequest.newBuilder().setSchema(schema).build();
  }

  private static SafeToStopResponse checkSafeToStop(BlockingCluster cluster, int nodeId) {
    return cluster.call(
        3, SafeToStopRequest.newBuilder().addNodes(nodeId).build(), SafeToStopResponse.parser());
  }

  private static long countReadyNodes(BlockingCluster cluster) {
    return IntStream.rangeClosed(1, BlockingCluster.NODE_COUNT)
        .filter(nodeId -> getIndexNodes(cluster, nodeId).isOwnIndexReady())
        .count();
  }

  private static IndexNodes getIndexNodes(BlockingCluster cluster, int nodeId) {
    return requireNonNull(cluster.cluster.getMachine(nodeId).process)
        .getEngine()
        .getNode()
        .getIndexNodes();
  }
}
