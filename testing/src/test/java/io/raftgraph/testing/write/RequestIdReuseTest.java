package io.raftgraph.testing.write;

import static io.raftgraph.testing.simulation.BlockingCluster.findVertex;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class RequestIdReuseTest {
  private static final int ID_COUNT = 20;

  @Test
  void idReusedInAnotherShardIsRefusedAndAppliesNothing() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      for (int id = 0; id < ID_COUNT; id++) {
        assertThat(sendWrite(cluster, 1, createRequest(id, 0)).getDuplicate()).isFalse();
        assertReused(cluster, createRequest(id, 1));
        assertReused(cluster, createRequest(id, 0, 1));
        assertThat(sendWrite(cluster, 3, createRequest(id, 0)).getDuplicate()).isTrue();
      }
      assertThat(
              cluster
                  .get(GetRequest.newBuilder().setVertex(findVertex("account", 1)).build())
                  .getFound())
          .isFalse();
    }
  }

  @Test
  void idDeclaredUniqueIsDeduplicatedButNotClaimed() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      WriteRequest.Builder request = createRequest(0, 0).setRequestIdIsUnique(true);
      sendWrite(cluster, 1, request);
      assertThat(sendWrite(cluster, 2, request).getDuplicate()).isTrue();
      assertThat(sendWrite(cluster, 1, createRequest(0, 1)).getDuplicate()).isFalse();
    }
  }

  @Test
  void unreachableHomeShardBlocksNeitherAWriteNorItsLaterRetry() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      cluster.runFor(Duration.ofSeconds(2));
      int leader = cluster.findLeader(0).orElseThrow();
      cluster.isolateNode(leader % BlockingCluster.NODE_COUNT + 1);
      EngineLoop loop = cluster.getReplica(leader, 0).getLoop();
      for (int id = 0; id < ID_COUNT; id++) {
        sendWrite(cluster, leader, createRequest(id, 0).setTimeoutMs(200));
      }
      assertThat(loop.getMeterRegistry().counter("raftgraph.write.unchecked.request.ids").count())
          .isPositive();

      cluster.runFor(Duration.ofMillis(600));
      long startNs = loop.getNowNs();
      for (int id = 0; id < ID_COUNT; id++) {
        assertThat(sendWrite(cluster, leader, createRequest(id, 0)).getDuplicate()).isTrue();
      }
      assertThat(Duration.ofNanos(loop.getNowNs() - startNs))
          .as("simulated time")
          .isLessThan(Duration.ofMillis(200));

      cluster.runFor(Duration.ofSeconds(5));
      cluster.healNetwork();
      cluster.runFor(Duration.ofSeconds(5));
      for (int id = 0; id < ID_COUNT; id++) {
        assertReused(cluster, createRequest(id, 0, 0));
        assertThat(sendWrite(cluster, leader, createRequest(id, 0)).getDuplicate()).isTrue();
      }
    }
  }

  @Test
  void claimWaitsForNoCommitAndSurvivesARestart() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      cluster.runFor(Duration.ofSeconds(2));
      int leader = cluster.findLeader(0).orElseThrow();
      List<Integer> otherNodes = Stream.of(1, 2, 3).filter(node -> node != leader).toList();
      EngineLoop loop = cluster.getReplica(leader, 0).getLoop();

      otherNodes.forEach(node -> cluster.stallWalSyncs(node, true));
      for (int id = 0; id < ID_COUNT; id++) {
        sendWrite(cluster, leader, createRequest(id, 0));
      }
      assertThat(loop.getMeterRegistry().counter("raftgraph.write.unchecked.request.ids").count())
          .isZero();

      otherNodes.forEach(node -> cluster.stallWalSyncs(node, false));
      cluster.runFor(Duration.ofMillis(50));
      otherNodes.forEach(node -> cluster.crashNode(node, Duration.ZERO));
      cluster.runFor(Duration.ofSeconds(3));
      for (int id = 0; id < ID_COUNT; id++) {
        assertReused(cluster, createRequest(id, 1));
      }
    }
  }

  private static WriteRequest.Builder createRequest(int id, int... shards) {
    WriteRequest.Builder request = WriteRequest.newBuilder().setRequestId("pay-" + id);
    for (int shard : shards) {
      request.addMutations(Mutations.putVertex(findVertex("account", shard), Map.of()));
    }
    return request;
  }

  private static WriteResponse sendWrite(
      BlockingCluster cluster, int nodeId, WriteRequest.Builder request) {
    return cluster.call(nodeId, request.build(), WriteResponse.parser());
  }

  private static void assertReused(BlockingCluster cluster, WriteRequest.Builder request) {
    assertThatThrownBy(() -> sendWrite(cluster, 2, request))
        .hasMessageStartingWith("REQUEST_ID_REUSED");
  }
}
