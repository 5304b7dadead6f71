package io.raftgraph.testing.write;

import static io.raftgraph.testing.simulation.BlockingCluster.NODE_COUNT;
import static io.raftgraph.testing.simulation.BlockingCluster.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ExpiryTest {
  private static final int EDGE_COUNT = 60_000;
  private static final int LOOP_RATE = 1_000;

  @Test
  void massExpiryKeepsItsRateSurvivesAFailoverAndFreesMemory() {
    try (BlockingCluster cluster =
        new BlockingCluster(1, Map.of("expiry.loop.rate", "" + LOOP_RATE))) {
      for (int first = 0; first < EDGE_COUNT; first += 1_000) {
        cluster.write(
            IntStream.range(first, first + 1_000).mapToObj(ExpiryTest::createOldEdge).toList());
      }
      cluster.runUntil(
          () -> sumOverReplicas(cluster, ExpiryTest::countHalves) == 2L * NODE_COUNT * EDGE_COUNT);
      long loadedBytes = sumOverReplicas(cluster, GraphStore::getMemoryBytes);
      int loopCount =
          IntStream.rangeClosed(1, NODE_COUNT)
              .map(node -> cluster.getReplica(node, 0).getLoop().getNode().getLoops().size())
              .sum();

      cluster.call(
          EdgeTtl.newBuilder().setLabel("session").setTtlMs(1_000).build(), EdgeTtl.parser());
      cluster.runFor(Duration.ofSeconds(5));
      long expiredCount =
          EDGE_COUNT - sumOverReplicas(cluster, ExpiryTest::countHalves) / (2L * NODE_COUNT);
      assertThat(expiredCount).isBetween(1L, 5L * LOOP_RATE * loopCount);

      cluster.isolateNode(cluster.findLeader(0).orElseThrow());
      cluster.runFor(Duration.ofSeconds(5));
      cluster.healNetwork();
      cluster.runFor(Duration.ofSeconds(90));
      assertThat(sumOverReplicas(cluster, ExpiryTest::countHalves)).isZero();
      assertThat(sumOverReplicas(cluster, GraphStore::getMemoryBytes)).isLessThan(loadedBytes / 4);
    }
  }

  private static Mutation createOldEdge(int number) {
    return Mutations.putEdge(
        Elements.createVertexId("account", "a" + number % 500),
        "session",
        Elements.createVertexId("device", "d" + number % 499),
        "s" + number,
        0,
        Map.of("agent", "x".repeat(100)));
  }

  private static long countHalves(GraphStore graph) {
    return graph.getEdgeCount(EdgeDirection.OUT) + graph.getEdgeCount(EdgeDirection.IN);
  }

  private static long sumOverReplicas(BlockingCluster cluster, ToLongFunction<GraphStore> measure) {
    return IntStream.range(0, NODE_COUNT * SHARD_COUNT)
        .mapToObj(
            index ->
                cluster
                    .getReplica(1 + index / SHARD_COUNT, index % SHARD_COUNT)
                    .getState()
                    .getGraph())
        .mapToLong(measure)
        .sum();
  }
}
