package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.RetentionPolicy;
import io.raftgraph.protocol.v1.UpdateRetentionRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class DeletionPolicyTest {
  private static final EdgeTtl REMOVAL = EdgeTtl.newBuilder().setLabel("paid").build();

  @Test
  void leaderWithAStaleCacheExpiresNoEdgeAfterTheRemovalOfItsTtl() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of("expiry.loop.rate", "500"))) {
      putOldEdges(cluster, 0, 3000);
      cluster.call(
          REMOVAL.toBuilder().setTtlMs(1000).setConfirmDeletes(true).build(), EdgeTtl.parser());
      cluster.runFor(Duration.ofMillis(2500));
      cluster.cluster.getMachine(cluster.findLeader(0).orElseThrow()).stallsBackgroundTasks = true;

      cluster.call(REMOVAL, EdgeTtl.parser());
      long expiredCount = countExpiryChanges(cluster);
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(expiredCount).isBetween(1L, 2999L);
      assertThat(countExpiryChanges(cluster)).isEqualTo(expiredCount);
    }
  }

  @Test
  void changeIsNotAcknowledgedWithoutEveryShard() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      cluster.runFor(Duration.ofSeconds(3));
      int metadataLeader = cluster.findLeader(BlockingCluster.SHARD_COUNT).orElseThrow();
      cluster.isolateNode(metadataLeader % BlockingCluster.NODE_COUNT + 1);

      assertThatThrownBy(() -> cluster.call(metadataLeader, REMOVAL, EdgeTtl.parser()))
          .hasMessageContaining("may still apply the previous one");
    }
  }

  @Test
  void changeWhoseReplyIsLostHasAnUnknownOutcome() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      cluster.runFor(Duration.ofSeconds(3));
      int metadataLeader = cluster.findLeader(BlockingCluster.SHARD_COUNT).orElseThrow();
      int receiver = metadataLeader % BlockingCluster.NODE_COUNT + 1;
      Replica leader = cluster.getReplica(metadataLeader, BlockingCluster.SHARD_COUNT);
      CompletableFuture<byte[]> response =
          cluster.send(
              receiver, REMOVAL.toBuilder().setTtlMs(1000).setConfirmDeletes(true).build());
      cluster.runUntil(() -> hasTtl(leader.getEvaluator().listSystemValues("")));

      cluster.isolateNode(receiver);

      cluster.runUntil(response::isDone);
      assertThat(response.exceptionNow())
          .hasMessageStartingWith("OUTCOME_UNKNOWN: the change may have been applied");
      assertThat(hasTtl(leader.getState().listSystemValues(""))).isTrue();
    }
  }

  private static boolean hasTtl(Map<String, ?> systemValues) {
    return systemValues.keySet().stream().anyMatch(key -> key.contains("ttl"));
  }

  @Test
  void returningNodeDoesNotApplyAReplacedRetention() {
    for (int delayMs = 0; delayMs < 1000; delayMs += 100) {
      try (BlockingCluster cluster =
          new BlockingCluster(delayMs, Map.of("log.retention.time", "4s"))) {
        cluster.runFor(Duration.ofSeconds(3));
        cluster.isolateNode(2);
        cluster.runFor(Duration.ofSeconds(3));
        cluster.call(
            1,
            UpdateRetentionRequest.newBuilder()
                .setPolicy(RetentionPolicy.newBuilder().setTimeMs(3_600_000))
                .build(),
            RetentionPolicy.parser());
        for (int shard = 0; shard < BlockingCluster.SHARD_COUNT; shard++) {
          putOldEdges(cluster, shard, 1);
        }
        cluster.runFor(Duration.ofMillis(5000 + delayMs));
        cluster.healNetwork();
        cluster.runFor(Duration.ofSeconds(5));

        for (int shard = 0; shard < BlockingCluster.SHARD_COUNT; shard++) {
          assertThat(RetentionFloor.read(cluster.getReplica(1, shard).getState()).sequence())
              .isEqualTo(1);
        }
      }
    }
  }

  @Test
  void readReturnsAnAcknowledgedRetentionAtOnce() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      for (int hours = 1; hours <= 3; hours++) {
        RetentionPolicy policy = RetentionPolicy.newBuilder().setTimeMs(hours * 3_600_000L).build();
        cluster.call(
            hours,
            UpdateRetentionRequest.newBuilder().setPolicy(policy).build(),
            RetentionPolicy.parser());

        assertThat(
                cluster
                    .call(
                        hours,
                        UpdateRetentionRequest.getDefaultInstance(),
                        RetentionPolicy.parser())
                    .getTimeMs())
            .isEqualTo(policy.getTimeMs());
      }
    }
  }

  private static void putOldEdges(BlockingCluster cluster, int shard, int edgeCount) {
    VertexId vertex = BlockingCluster.findVertex("account", shard);
    WriteRequest.Builder request = WriteRequest.newBuilder();
    IntStream.range(0, edgeCount)
        .forEach(
            index ->
                request.addMutations(
                    Mutations.putEdge(vertex, "paid", vertex, "k" + index, 0, Map.of())));
    cluster.call(1, request.build(), WriteResponse.parser());
  }

  private static long countExpiryChanges(BlockingCluster cluster) {
    return cluster.getChanges(0).stream()
        .filter(change -> change.getCause() == Change.Cause.EXPIRY)
        .count();
  }
}
