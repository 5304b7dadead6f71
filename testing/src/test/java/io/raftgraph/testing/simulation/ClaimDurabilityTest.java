package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.BlockingCluster.findVertex;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Mutations;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The home shard's leader cannot replicate. The deciding shard is healthy. */
final class ClaimDurabilityTest {
  private static final int HOME_SHARD = 0;
  private static final String REQUEST_ID = findRequestIds("pay-").findFirst().orElseThrow();

  @Test
  void writeStartsOnlyAfterItsClaimIsCommitted() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      int homeNode = cutHomeLeader(cluster);
      int shard = findShardLedElsewhere(cluster, homeNode);

      CompletableFuture<byte[]> write = cluster.send(homeNode, createRequest(shard, "first"));
      cluster.runFor(Duration.ofMillis(50));

      assertThat(cluster.getChanges(shard)).isEmpty();
      cluster.runUntil(write::isDone);
      assertThat(write).isCompleted();
      assertThat(cluster.getChanges(shard)).hasSize(1);
    }
  }

  @Test
  void settingForVotesInMemoryIsRefused() {
    assertThatThrownBy(() -> new BlockingCluster(1, Map.of("write.claim_votes", "true")).close())
        .hasMessageContaining("unknown setting");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 300, 1000, 5000})
  void exactlyOneOfTwoConcurrentRequestsSucceedsDuringAFailover(int crashDelayUs) {
    try (BlockingCluster cluster = new BlockingCluster(crashDelayUs, Map.of())) {
      int homeNode = cutHomeLeader(cluster);
      int firstNode = homeNode % BlockingCluster.NODE_COUNT + 1;
      int secondNode = firstNode % BlockingCluster.NODE_COUNT + 1;
      List<CompletableFuture<byte[]>> writes =
          List.of(
              cluster.send(firstNode, createRequest(1, "first")),
              cluster.send(secondNode, createRequest(2, "second")));
      cluster.runFor(Duration.of(crashDelayUs, ChronoUnit.MICROS));

      cluster.crashNode(homeNode, Duration.ofMinutes(1));
      cluster.runUntil(() -> writes.stream().allMatch(CompletableFuture::isDone));

      assertThat(writes).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
      assertThat(cluster.getChanges(1).size() + cluster.getChanges(2).size()).isEqualTo(1);
    }
  }

  @Test
  void deposedLeaderStartsNoWrite() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      int homeNode = cutHomeLeader(cluster);
      int shard = findShardLedElsewhere(cluster, homeNode);
      cluster.resetConnections(homeNode);
      cluster.runUntil(() -> cluster.findLeader(HOME_SHARD).orElse(homeNode) != homeNode);
      write(
          cluster,
          cluster.findLeader(HOME_SHARD).orElseThrow(),
          createRequest(HOME_SHARD, "first"));
      cluster.runFor(Duration.ofMillis(100));
      assertThat(cluster.countLeaders(HOME_SHARD)).isEqualTo(2);

      assertReused(cluster, homeNode, createRequest(shard, "second"));
      assertThat(cluster.getChanges(shard)).isEmpty();
    }
  }

  @Test
  void idsAreCheckedAfterForceLeader() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      int homeNode = awaitHomeLeader(cluster);
      write(cluster, homeNode, createRequest(1, "first"));
      cluster.runFor(Duration.ofSeconds(1));
      IntStream.rangeClosed(1, BlockingCluster.NODE_COUNT)
          .filter(node -> node != homeNode)
          .forEach(node -> cluster.crashNode(node, Duration.ofHours(1)));
      cluster.runFor(Duration.ofSeconds(10));

      cluster.forceLeader(homeNode);
      cluster.runFor(Duration.ofSeconds(10));

      assertReused(cluster, homeNode, createRequest(2, "second"));
      assertThatThrownBy(() -> write(cluster, homeNode, createRequest(1, "first")))
          .hasMessageStartingWith("OUTCOME_UNKNOWN: the request began before admin force-leader");
      String newId = findRequestIds("new-").findFirst().orElseThrow();
      WriteRequest.Builder third = createRequest(2, "third").toBuilder().setRequestId(newId);
      write(cluster, homeNode, third.setFirstAttemptTimeMs(cluster.getTrueTimeMs()).build());
      assertReused(
          cluster, homeNode, createRequest(3, "fourth").toBuilder().setRequestId(newId).build());
    }
  }

  /** No write is saved while its claim is only in memory. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void idOfASavedWriteStaysClaimedAfterACrashOfAllNodes(int seed) {
    try (BlockingCluster cluster = new BlockingCluster(seed, Map.of())) {
      int homeNode = cutHomeLeader(cluster);
      int shard = findShardLedElsewhere(cluster, homeNode);
      int otherShard = shard % (BlockingCluster.SHARD_COUNT - 1) + 1;
      var _ = cluster.send(homeNode, createRequest(shard, "first"));
      cluster.runFor(Duration.ofMillis(20));

      for (int node = 1; node <= BlockingCluster.NODE_COUNT; node++) {
        cluster.crashNode(node, Duration.ofSeconds(node == homeNode ? 5 : 0));
      }
      cluster.runFor(Duration.ofSeconds(30));

      assertOnlyOneRequestIsApplied(cluster, shard, otherShard);
    }
  }

  /** At most one node is down at a time. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void idOfASavedWriteStaysClaimedAfterRestartsOfTheFollowersAndACrashOfTheLeader(int seed) {
    try (BlockingCluster cluster = new BlockingCluster(seed, Map.of())) {
      int homeNode = cutHomeLeader(cluster);
      int shard = findShardLedElsewhere(cluster, homeNode);
      int otherShard = shard % (BlockingCluster.SHARD_COUNT - 1) + 1;
      var _ = cluster.send(homeNode, createRequest(shard, "first"));
      cluster.runFor(Duration.ofMillis(20));

      IntStream.rangeClosed(1, BlockingCluster.NODE_COUNT)
          .filter(node -> node != homeNode)
          .forEach(cluster::restartNode);
      cluster.crashNode(homeNode, Duration.ofSeconds(5));
      cluster.runFor(Duration.ofSeconds(30));

      assertOnlyOneRequestIsApplied(cluster, shard, otherShard);
    }
  }

  /** Sends the second request, and then retries the first. */
  private static void assertOnlyOneRequestIsApplied(
      BlockingCluster cluster, int firstShard, int secondShard) {
    for (WriteRequest request :
        List.of(createRequest(secondShard, "second"), createRequest(firstShard, "first"))) {
      cluster.runUntil(cluster.send(1, request)::isDone);
    }
    assertThat(cluster.cluster.countUncheckedRequestIds()).isZero();
    assertThat(cluster.getChanges(firstShard).size() + cluster.getChanges(secondShard).size())
        .isEqualTo(1);
  }

  private static int awaitHomeLeader(BlockingCluster cluster) {
    cluster.runFor(Duration.ofSeconds(2));
    return cluster.findLeader(HOME_SHARD).orElseThrow();
  }

  private static int cutHomeLeader(BlockingCluster cluster) {
    int homeNode = awaitHomeLeader(cluster);
    var _ =
        cluster.cluster.network.cutReplication(
            (senderId, receiverId) -> senderId == homeNode || receiverId == homeNode);
    return homeNode;
  }

  private static int findShardLedElsewhere(BlockingCluster cluster, int nodeId) {
    return IntStream.range(0, BlockingCluster.SHARD_COUNT)
        .filter(shard -> cluster.findLeader(shard).orElseThrow() != nodeId)
        .findFirst()
        .orElseThrow();
  }

  private static Stream<String> findRequestIds(String prefix) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> prefix + number)
        .filter(
            id -> {
              RequestKey key = RequestKey.of("", id.getBytes(UTF_8));
              return Math.floorMod(key.high() ^ key.low(), BlockingCluster.SHARD_COUNT)
                  == HOME_SHARD;
            });
  }

  private static WriteRequest createRequest(int shard, String label) {
    return WriteRequest.newBuilder()
        .setRequestId(REQUEST_ID)
        .addMutations(Mutations.putVertex(findVertex(label, shard), Map.of()))
        .build();
  }

  private static WriteResponse write(BlockingCluster cluster, int nodeId, WriteRequest request) {
    return cluster.call(nodeId, request, WriteResponse.parser());
  }

  private static void assertReused(BlockingCluster cluster, int nodeId, WriteRequest request) {
    assertThatThrownBy(() -> write(cluster, nodeId, request))
        .hasMessageStartingWith("REQUEST_ID_REUSED");
  }
}
