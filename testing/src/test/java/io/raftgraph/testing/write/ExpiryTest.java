package io.raftgraph.testing.write;

import static io.raftgraph.testing.simulation.BlockingCluster.NODE_COUNT;
import static io.raftgraph.testing.simulation.BlockingCluster.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.VertexCursor;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ExpiryTest {
  private static final int EDGE_COUNT = 60_000;
  private static final int LOOP_RATE = 1_000;
  private static final EdgeTtl MONTH_TTL =
      EdgeTtl.newBuilder()
          .setLabel("paid")
          .setTtlMs(Duration.ofDays(30).toMillis())
          .setConfirmDeletes(true)
          .build();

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
          EdgeTtl.newBuilder().setLabel("session").setTtlMs(1_000).setConfirmDeletes(true).build(),
          EdgeTtl.parser());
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

  @Test
  void ttlIsRefusedOnlyIfItIsNewOrShorterAndStoredEdgesExceedIt() {
    try (BlockingCluster cluster = new BlockingCluster(2, Map.of())) {
      VertexId hub = Elements.createVertexId("account", "hub");
      long hourAgoMs = cluster.getTrueTimeMs() - 3_600_000;
      cluster.write(
          IntStream.range(0, 3_000)
              .mapToObj(
                  number ->
                      Mutations.putEdge(
                          number % 2 == 0 ? hub : Elements.createVertexId("account", "a" + number),
                          "paid",
                          hub,
                          "p" + number,
                          hourAgoMs,
                          Map.of()))
              .toList());
      EdgeTtl longTtl = EdgeTtl.newBuilder().setLabel("paid").setTtlMs(2_592_000_000L).build();
      assertThat(cluster.call(longTtl, EdgeTtl.parser())).isEqualTo(longTtl);

      EdgeTtl shortTtl = longTtl.toBuilder().setTtlMs(2_592_000).build();
      assertThatThrownBy(() -> cluster.call(shortTtl, EdgeTtl.parser()))
          .hasMessageContaining("would delete 3000 stored edges");
      cluster.runFor(Duration.ofSeconds(3));
      assertThat(sumOverReplicas(cluster, ExpiryTest::countHalves))
          .isEqualTo(2L * NODE_COUNT * 3_000);

      cluster.call(shortTtl.toBuilder().setConfirmDeletes(true).build(), EdgeTtl.parser());
      assertThat(cluster.call(shortTtl, EdgeTtl.parser())).isEqualTo(shortTtl);
      cluster.runUntil(() -> sumOverReplicas(cluster, ExpiryTest::countHalves) == 0);
    }
  }

  @Test
  void countOfExceedingEdgesContinuesAfterAPageWithoutAny() {
    try (BlockingCluster cluster = new BlockingCluster(3, 1, Map.of())) {
      List<VertexId> vertices =
          IntStream.iterate(0, number -> number + 1)
              .mapToObj(number -> Elements.createVertexId("account", "a" + number))
              .filter(vertex -> ShardRouting.getShard(vertex, SHARD_COUNT) == 0)
              .limit(140_000)
              .toList();
      Lists.partition(vertices, 10_000)
          .forEach(
              part ->
                  cluster.write(
                      part.stream().map(vertex -> Mutations.putVertex(vertex, Map.of())).toList()));
      VertexCursor cursor =
          new VertexCursor()
              .openScan(
                  cluster.getReplica(cluster.findLeader(0).orElseThrow(), 0).getState().getGraph(),
                  null);
      List<VertexId> scanOrder = new ArrayList<>();
      while (cursor.next()) {
        scanOrder.add(cursor.id().parseMessage(VertexId.parser()));
      }
      EdgeTtl ttl = EdgeTtl.newBuilder().setLabel("paid").setTtlMs(1_000).build();

      cluster.write(
          List.of(
              Mutations.putEdge(
                  scanOrder.getLast(), "paid", vertices.getFirst(), "", 0, Map.of())));
      assertThatThrownBy(() -> cluster.call(ttl, EdgeTtl.parser()))
          .hasMessageContaining("would delete 1 stored edge ");
      cluster.write(
          List.of(
              Mutations.putEdge(
                  scanOrder.getFirst(), "paid", vertices.getFirst(), "", 0, Map.of())));
      assertThatThrownBy(() -> cluster.call(ttl, EdgeTtl.parser()))
          .hasMessageContaining("would delete at least 1 stored edge ");
    }
  }

  @Test
  void onePassDeletesAllLargeEdgesOfAHub() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      writeLargeOldEdges(cluster, 0, 1);
      IntStream.rangeClosed(1, NODE_COUNT)
          .forEach(node -> cluster.setNetworkDelay(node, Duration.ofMillis(10)));

      setMonthTtl(cluster);
      cluster.runFor(Duration.ofSeconds(30));

      assertThat(sumOverReplicas(cluster, ExpiryTest::countHalves)).isZero();
    }
  }

  @Test
  void stalledTargetNeitherFillsTheOutboxNorStopsThePass() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of("expiry.loop.rate", "100"))) {
      cluster.runFor(Duration.ofSeconds(5));
      int metadataLeader = cluster.findLeader(SHARD_COUNT).orElseThrow();
      int source = findShard(cluster, leader -> leader == metadataLeader);
      int target = findShard(cluster, leader -> leader != metadataLeader);
      writeLargeOldEdges(cluster, source, source);
      writeLargeOldEdges(cluster, source, target);

      setMonthTtl(cluster);
      cluster.pauseNode(cluster.findLeader(target).orElseThrow(), Duration.ofMinutes(1));
      cluster.runFor(Duration.ofSeconds(30));

      GraphStore graph = cluster.getReplica(metadataLeader, source).getState().getGraph();
      assertThat(graph.getEdgeCount(EdgeDirection.IN)).isZero();
      assertThat(graph.getEdgeCount(EdgeDirection.OUT)).isBetween(270L, 299L);
    }
  }

  @Test
  void backlogOfLiveWritesDoesNotSlowThePass() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      cluster.runFor(Duration.ofSeconds(5));
      int node = cluster.findLeader(SHARD_COUNT).orElseThrow();
      int source = findShard(cluster, leader -> leader == node);
      int target = findShard(cluster, leader -> leader != node);
      writeLargeOldEdges(cluster, source, source);
      cluster.setNetworkDelay(cluster.findLeader(target).orElseThrow(), Duration.ofMillis(400));

      for (int number = 0; number < 160; number++) {
        if (number == 10) {
          cluster.send(node, MONTH_TTL);
        }
        cluster.send(
            node, Mutations.createRequest(createLargeEdge(source, "viewed", target, number)));
        cluster.runFor(Duration.ofMillis(25));
      }

      assertThat(
              cluster.getReplica(node, source).getState().getGraph().getEdgeCount(EdgeDirection.IN))
          .isZero();
    }
  }

  private static int findShard(BlockingCluster cluster, IntPredicate acceptsLeader) {
    return IntStream.range(0, SHARD_COUNT)
        .filter(shard -> acceptsLeader.test(cluster.findLeader(shard).orElseThrow()))
        .findFirst()
        .orElseThrow();
  }

  private static void setMonthTtl(BlockingCluster cluster) {
    cluster.call(MONTH_TTL, EdgeTtl.parser());
  }

  private static void writeLargeOldEdges(
      BlockingCluster cluster, int sourceShard, int targetShard) {
    for (int number = 0; number < 300; number++) {
      cluster.write(List.of(createLargeEdge(sourceShard, "paid", targetShard, number)));
    }
  }

  private static Mutation createLargeEdge(
      int sourceShard, String label, int targetShard, int number) {
    return Mutations.putEdge(
        BlockingCluster.findVertex("account", sourceShard),
        label,
        BlockingCluster.findVertex("merchant", targetShard),
        "p" + number,
        number,
        Map.of("note", number + "x".repeat(16_000)));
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
