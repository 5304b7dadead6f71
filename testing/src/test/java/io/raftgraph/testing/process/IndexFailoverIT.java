package io.raftgraph.testing.process;

import static io.raftgraph.client.Elements.createVertexId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raftgraph.client.Mutations;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.IndexedEdgeSchema;
import io.raftgraph.protocol.v1.MultiReadRequest;
import io.raftgraph.protocol.v1.NameList;
import io.raftgraph.protocol.v1.ReadRequest;
import io.raftgraph.protocol.v1.ReadResult;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraversalIndexSchema;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends checks through the Java client while one of two dedicated index nodes fails. */
class IndexFailoverIT {
  private static final int FAILING_NODE = 4;
  private static final int SURVIVING_NODE = 5;
  private static final int CHECK_COUNT = 100;
  private static final VertexId ACCOUNT = createVertexId("account", new UUID(0, 0).toString());
  private static final Schema SCHEMA =
      Schema.newBuilder()
          .setTraversalIndex(
              TraversalIndexSchema.newBuilder()
                  .putVertices("account", NameList.getDefaultInstance())
                  .putEdges(
                      "transfer", IndexedEdgeSchema.newBuilder().addDirections("out").build()))
          .build();
  private static final MultiReadRequest CHECK =
      MultiReadRequest.newBuilder()
          .addReads(createRead("transfer", TraverseRequest.Result.VERTICES))
          .addReads(createRead("paid", TraverseRequest.Result.EDGES))
          .build();

  @TempDir Path directory;
  private long paymentCount;

  @Test
  void checksSeeEveryWriteAndStayOnTheIndexWhileOneOfItsNodesFails() {
    try (TestCluster cluster = startCluster()) {
      cluster.getClient().applySchema(SCHEMA);
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  cluster.getClient().refreshTopology().join().routing().getReadyIndexNodesCount()
                      == 2);
      try (RaftGraphClient plainClient =
          cluster.getLauncher().createClientBuilder().setCompactResults(false).connect()) {
        sendChecks(cluster);
        assertThat(listElements(cluster.getClient().multiRead(CHECK).getResultsList()))
            .isEqualTo(listElements(plainClient.multiRead(CHECK).getResultsList()));
      }

      cluster.pauseNode(FAILING_NODE);
      sendChecks(cluster);
      cluster.resumeNode(FAILING_NODE);
      sendChecks(cluster);
      cluster.killNodes(FAILING_NODE);
      sendChecks(cluster);

      cluster.startNodes(FAILING_NODE);
      await()
          .atMost(TestCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(10))
          .until(() -> sendCheck(cluster) && countTraversals(cluster, FAILING_NODE) > 0);
      cluster.killNodes(SURVIVING_NODE);
      sendChecks(cluster);

      cluster.killNodes(FAILING_NODE);
      assertThat(sendCheck(cluster)).isFalse();
    }
  }

  private TestCluster startCluster() {
    return TestCluster.start(
        directory,
        options -> {
          options.setNodeCount(SURVIVING_NODE);
          for (int nodeId : List.of(FAILING_NODE, SURVIVING_NODE)) {
            options
                .putNodeSetting(nodeId, "node.traversal_index", "true")
                .putNodeSetting(nodeId, "node.holds_replicas", "false");
          }
        });
  }

  /** Only hedges and the slow reads of a cold JVM may reach the nodes of the shards. */
  private void sendChecks(TestCluster cluster) {
    long initialCount = countShardNodeTraversals(cluster);
    long indexedCount = IntStream.range(0, CHECK_COUNT).filter(_ -> sendCheck(cluster)).count();
    assertThat(indexedCount).isGreaterThan(CHECK_COUNT / 2);
    assertThat(countShardNodeTraversals(cluster) - initialCount).isLessThan(CHECK_COUNT);
  }

  /** Writes a payment, checks that it is visible, and returns whether the index answered. */
  private boolean sendCheck(TestCluster cluster) {
    VertexId target = createVertexId("account", new UUID(1, ++paymentCount).toString());
    cluster
        .getClient()
        .write(
            Mutations.putEdge(ACCOUNT, "transfer", target, "", Map.of()),
            Mutations.putEdge(ACCOUNT, "paid", target, "", Map.of("amount", paymentCount)));
    List<ReadResult> results = cluster.getClient().multiRead(CHECK).getResultsList();
    assertThat(results).allMatch(ReadResult::hasTraverse);
    assertThat(results.get(0).getTraverse().getVerticesCount()).isEqualTo(paymentCount);
    assertThat(results.get(1).getTraverse().getEdgesCount()).isEqualTo(paymentCount);
    return results.get(0).getTraverse().getAnsweredByIndex();
  }

  private static long countShardNodeTraversals(TestCluster cluster) {
    return IntStream.range(1, FAILING_NODE).mapToLong(id -> countTraversals(cluster, id)).sum();
  }

  private static long countTraversals(TestCluster cluster, int nodeId) {
    return cluster
        .sendGet(nodeId, "/metrics")
        .body()
        .lines()
        .filter(line -> line.matches("raftgraph_request_duration_seconds_count.*\"traverse\".*"))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private static List<TraverseResponse> listElements(List<ReadResult> results) {
    return results.stream()
        .map(
            result -> result.getTraverse().toBuilder().clearShards().clearAnsweredByIndex().build())
        .toList();
  }

  private static ReadRequest createRead(String label, TraverseRequest.Result result) {
    return ReadRequest.newBuilder()
        .setTraverse(
            TraverseRequest.newBuilder()
                .addStart(ACCOUNT)
                .addSteps(Step.newBuilder().addLabels(label))
                .setResult(result))
        .build();
  }
}
