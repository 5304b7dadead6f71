package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.BlockingCluster.findVertex;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.FinalizeUpgradeRequest;
import io.raftgraph.protocol.v1.FinalizeUpgradeResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks that the work of small requests does not multiply by the number of shards. */
final class WriteMemoryTest {
  @Test
  void largeChangesOfAllShardsShareOneBudgetThatSmallWritesDoNotNeed() {
    try (BlockingCluster cluster =
        new BlockingCluster(1, 1, 1, Map.of("write.changes.memory", "32MiB"))) {
      List<VertexId> vertices =
          IntStream.range(0, BlockingCluster.SHARD_COUNT)
              .mapToObj(shard -> findVertex("account", shard))
              .toList();
      for (VertexId vertex : vertices) {
        Mutation put = Mutations.putVertex(vertex, Map.of("note", "x".repeat(1 << 20)));
        cluster.call(1, Mutations.createRequest(put), WriteResponse.parser());
      }
      cluster.stallWalSyncs(1, true);
      List<CompletableFuture<byte[]>> writes =
          vertices.stream().map(vertex -> cluster.send(1, createIncrements(vertex))).toList();
      cluster.runFor(Duration.ofMillis(100));

      assertThat(writes).filteredOn(CompletableFuture::isDone).hasSize(1);
      int shard =
          IntStream.range(0, writes.size())
              .filter(index -> writes.get(index).isDone())
              .findAny()
              .orElseThrow();
      assertThat(writes.get(shard).exceptionNow()).hasMessageContaining("write.changes.memory");
      CompletableFuture<byte[]> smallWrite =
          cluster.send(
              1, Mutations.createRequest(Mutations.putVertex(findVertex("card", shard), Map.of())));
      cluster.runFor(Duration.ofMillis(100));
      cluster.stallWalSyncs(1, false);
      cluster.runUntil(() -> writes.stream().allMatch(CompletableFuture::isDone));
      cluster.runFor(Duration.ofMillis(100));

      assertThat(smallWrite).isCompleted();
      assertThat(
              cluster
                  .call(1, createIncrements(vertices.get(shard)), WriteResponse.parser())
                  .getResultsCount())
          .isEqualTo(7);
    }
  }

  @Test
  void erasuresOfAllShardsShareTheirCallsToOtherShards() {
    int shardCount = 200;
    try (BlockingCluster cluster = new BlockingCluster(1, 3, shardCount, 3, Map.of())) {
      cluster.runFor(Duration.ofSeconds(2));
      cluster.call(FinalizeUpgradeRequest.getDefaultInstance(), FinalizeUpgradeResponse.parser());
      cluster.runFor(Duration.ofSeconds(2));
      double initialCount = countMessages(cluster);

      cluster.write(
          IntStream.range(0, 5 * shardCount)
              .mapToObj(key -> Elements.createVertexId("account", "a" + key))
              .map(vertex -> Mutations.withErasure(Mutations.deleteVertex(vertex)))
              .toList());

      assertThat(countMessages(cluster) - initialCount).isLessThan(shardCount * shardCount / 2.0);
    }
  }

  private static double countMessages(BlockingCluster cluster) {
    return cluster.cluster.getProcesses().stream()
        .mapToDouble(node -> node.getMeterRegistry().counter("raftgraph.peer.messages").count())
        .sum();
  }

  /** Returns a request of a few hundred bytes that logs 14 MiB. */
  private static WriteRequest createIncrements(VertexId vertex) {
    Mutation.Builder put = Mutation.newBuilder();
    put.getPutVertexBuilder()
        .setVertex(vertex)
        .addIncrements(Property.newBuilder().setName("count").setIntegerValue(1));
    return WriteRequest.newBuilder().addAllMutations(Collections.nCopies(7, put.build())).build();
  }
}
