package io.raftgraph.testing.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphDigest;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BulkFailoverTest {
  private static final int REQUEST_COUNT = 16;
  private static final int EDGES_PER_REQUEST = 600;

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 9, 12})
  void halvesOfBulkWritesAgreeAfterALeaderIsCutOff(int requestsBeforeCut) {
    try (BlockingCluster cluster = new BlockingCluster(requestsBeforeCut, Map.of())) {
      List<WriteRequest> requests =
          IntStream.range(0, REQUEST_COUNT).mapToObj(BulkFailoverTest::createRequest).toList();
      int isolatedNode = cluster.findLeader(0).orElseThrow();
      int coordinator = isolatedNode % BlockingCluster.NODE_COUNT + 1;
      List<CompletableFuture<byte[]>> responses = new ArrayList<>();
      for (WriteRequest request : requests) {
        if (responses.size() == requestsBeforeCut) {
          cluster.isolateNode(isolatedNode);
        }
        responses.add(cluster.send(coordinator, request));
        cluster.runFor(Duration.ofNanos(700_000));
      }
      cluster.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));
      assertThat(responses).noneMatch(CompletableFuture::isCompletedExceptionally);
      cluster.healNetwork();

      for (int nodeId : List.of(coordinator, isolatedNode)) {
        cluster.runUntil(
            () -> countHalves(cluster, nodeId) == 2L * REQUEST_COUNT * EDGES_PER_REQUEST);
        assertThat(
                getGraphs(cluster, nodeId)
                    .map(GraphDigest::compute)
                    .mapToLong(digest -> digest.outEdgeHash() - digest.inEdgeHash())
                    .sum())
            .isZero();
      }
    }
  }

  private static long countHalves(BlockingCluster cluster, int nodeId) {
    return getGraphs(cluster, nodeId)
        .mapToLong(
            graph -> graph.getEdgeCount(EdgeDirection.OUT) + graph.getEdgeCount(EdgeDirection.IN))
        .sum();
  }

  private static Stream<GraphStore> getGraphs(BlockingCluster cluster, int nodeId) {
    return IntStream.range(0, BlockingCluster.SHARD_COUNT)
        .mapToObj(shard -> cluster.getReplica(nodeId, shard).getState().getGraph());
  }

  private static WriteRequest createRequest(int number) {
    WriteRequest.Builder request = WriteRequest.newBuilder().setTimeoutMs(30_000);
    for (int index = 0; index < EDGES_PER_REQUEST; index++) {
      request.addMutations(
          Mutations.putEdge(
              GraphFixture.createAccount("s" + index % 50),
              "paid",
              GraphFixture.createAccount("t" + index),
              "k" + number,
              Map.of("amount", index)));
    }
    return request.build();
  }
}
