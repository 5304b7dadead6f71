package io.raftgraph.testing.write;

import static io.raftgraph.testing.simulation.BlockingCluster.findVertex;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.v1.FinalizeUpgradeRequest;
import io.raftgraph.protocol.v1.FinalizeUpgradeResponse;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.ExpectedFailure;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void claimWaitsForASlowHomeShardAndSurvivesARestart() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      cluster.runFor(Duration.ofSeconds(2));
      int leader = cluster.findLeader(0).orElseThrow();
      List<Integer> otherNodes = Stream.of(1, 2, 3).filter(node -> node != leader).toList();
      EngineLoop loop = cluster.getReplica(leader, 0).getLoop();

      otherNodes.forEach(node -> cluster.stallWalSyncs(node, true));
      var writes =
          IntStream.range(0, ID_COUNT)
              .mapToObj(id -> cluster.send(leader, createRequest(id, 0).build()))
              .toList();
      cluster.runFor(Duration.ofSeconds(3));
      assertThat(writes).anyMatch(write -> !write.isDone());

      otherNodes.forEach(node -> cluster.stallWalSyncs(node, false));
      cluster.runUntil(() -> writes.stream().allMatch(write -> write.isDone()));
      assertThat(writes).noneMatch(write -> write.isCompletedExceptionally());
      assertThat(loop.getMeterRegistry().counter("raftgraph.write.unchecked.request.ids").count())
          .isZero();
      otherNodes.forEach(node -> cluster.crashNode(node, Duration.ZERO));
      cluster.runFor(Duration.ofSeconds(3));
      for (int id = 0; id < ID_COUNT; id++) {
        assertReused(cluster, createRequest(id, 1));
      }
    }
  }

  @Test
  void refusalAlsoHoldsForACopyThatSkipsTheClaim() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      for (int id = 0; id < ID_COUNT; id++) {
        sendWrite(cluster, 1, createRequest(id, 1));
        assertReused(cluster, createRequest(id, 0));
      }
      int leader = cluster.findLeader(0).orElseThrow();
      cluster.crashNode(leader % BlockingCluster.NODE_COUNT + 1, Duration.ofMinutes(2));
      for (int id = 0; id < ID_COUNT; id++) {
        WriteRequest.Builder copy = createRequest(id, 0);
        assertThatThrownBy(() -> sendWrite(cluster, leader, copy))
            .hasMessageStartingWith("REQUEST_ID_REUSED");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 5000})
  void failoverOfAHomeShardSkipsNoClaim(int timeoutMs) {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      cluster.runFor(Duration.ofSeconds(2));
      for (int id = 0; id < ID_COUNT; id++) {
        sendWrite(cluster, 1, createRequest(id, 1));
      }
      int leader = cluster.findLeader(0).orElseThrow();
      cluster.isolateNode(leader % BlockingCluster.NODE_COUNT + 1);
      var writes =
          IntStream.range(0, ID_COUNT)
              .mapToObj(
                  id -> cluster.send(leader, createRequest(id, 0).setTimeoutMs(timeoutMs).build()))
              .toList();
      cluster.runUntil(() -> writes.stream().allMatch(write -> write.isDone()));
      assertThat(writes).allMatch(write -> write.isCompletedExceptionally());
    }
  }

  @Test
  void retryOlderThanTheWindowIsRefusedAfterAllNodesWereDown() {
    try (BlockingCluster cluster =
        new BlockingCluster(1, Map.of("write.deduplication.window", "10s"))) {
      cluster.runFor(Duration.ofSeconds(70));
      WriteRequest.Builder retry =
          createRequest(0, 0).setFirstAttemptTimeMs(cluster.getTrueTimeMs());
      for (int node = 1; node <= BlockingCluster.NODE_COUNT; node++) {
        cluster.crashNode(node, Duration.ofSeconds(30));
      }
      cluster.runFor(Duration.ofSeconds(33));
      assertThatThrownBy(() -> sendWrite(cluster, 1, retry))
          .hasMessageContaining("older than write.deduplication.window");
      sendWrite(cluster, 1, createRequest(1, 0).setFirstAttemptTimeMs(cluster.getTrueTimeMs()));
    }
  }

  @Test
  @ExpectedFailure("a request_id is not checked while no replica of its home shard is reachable")
  void reusedIdIsRefusedWhileItsHomeShardIsDown() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      for (int id = 0; id < ID_COUNT; id++) {
        sendWrite(cluster, 1, createRequest(id, 1));
      }
      int leader = cluster.findLeader(0).orElseThrow();
      cluster.crashNode(leader % BlockingCluster.NODE_COUNT + 1, Duration.ofMinutes(2));
      for (int id = 0; id < ID_COUNT; id++) {
        WriteRequest.Builder request = createRequest(id, 0);
        assertThatThrownBy(() -> sendWrite(cluster, leader, request))
            .hasMessageStartingWith("REQUEST_ID_REUSED");
      }
    }
  }

  @Test
  void reusedIdWithAShortTimeoutIsRefusedDuringABriefStall() {
    assertThat(countAppliedReusesDuringABriefStall(400)).isZero();
  }

  @Test
  void reusedIdWithALongTimeoutIsRefusedDuringABriefStall() {
    assertThat(countAppliedReusesDuringABriefStall(5000)).isZero();
  }

  /** Shard 0 keeps its majority, and the home shards on both stopped nodes keep one replica. */
  @Test
  void remainingReplicaOfAHomeShardChecksIdsFromBeforeAndDuringItsOutage() {
    try (BlockingCluster cluster = new BlockingCluster(1, 4, 3, Map.of())) {
      finalizeUpgrade(cluster);
      int leader = cluster.findLeader(0).orElseThrow();
      for (int id = 0; id < ID_COUNT; id++) {
        sendWrite(cluster, leader, createRequest(id, 1));
      }
      cluster.runFor(Duration.ofSeconds(1));
      Topology topology = cluster.getReplica(leader, 0).getLoop().getTopology();
      List<Integer> nodes = topology.getReplicaNodes(0);
      int follower = nodes.stream().filter(node -> node != leader).findFirst().orElseThrow();
      IntStream.rangeClosed(1, 4)
          .filter(node -> node != leader && node != follower)
          .forEach(node -> cluster.crashNode(node, Duration.ofSeconds(40)));
      cluster.runFor(Duration.ofSeconds(3));
      assertAllIdsReused(cluster, leader);

      int otherShard =
          IntStream.range(1, BlockingCluster.SHARD_COUNT)
              .filter(shard -> cluster.findLeader(shard).isPresent())
              .findFirst()
              .orElseThrow();
      int changeCount = cluster.getChanges(otherShard).size();
      for (int id = ID_COUNT; id < 2 * ID_COUNT; id++) {
        sendWrite(cluster, leader, createRequest(id, 0));
        assertThat(sendWrite(cluster, follower, createRequest(id, 0)).getDuplicate()).isTrue();
        CompletableFuture<byte[]> reuse =
            cluster.send(follower, createRequest(id, otherShard).build());
        cluster.runUntil(reuse::isDone);
        assertThat(reuse.exceptionNow()).hasMessageContaining("with other mutations");
      }
      assertThat(cluster.getChanges(otherShard)).hasSize(changeCount);

      cluster.runFor(Duration.ofSeconds(45));
      for (int id = ID_COUNT; id < 2 * ID_COUNT; id++) {
        assertReused(cluster, createRequest(id, 2, 3));
      }
    }
  }

  private static void finalizeUpgrade(BlockingCluster cluster) {
    cluster.runFor(Duration.ofSeconds(2));
    cluster.call(FinalizeUpgradeRequest.getDefaultInstance(), FinalizeUpgradeResponse.parser());
  }

  /** Shard 0 keeps its majority, and the home shards on both faulty nodes lack it for 250 ms. */
  private static long countAppliedReusesDuringABriefStall(int timeoutMs) {
    try (BlockingCluster cluster = new BlockingCluster(1, 4, 3, Map.of())) {
      finalizeUpgrade(cluster);
      for (int id = 0; id < ID_COUNT; id++) {
        sendWrite(cluster, 1, createRequest(id, 1));
      }
      int leader = cluster.findLeader(0).orElseThrow();
      List<Integer> replicaNodes =
          cluster.getReplica(leader, 0).getLoop().getTopology().getReplicaNodes(0);
      int deadNode = replicaNodes.stream().filter(node -> node != leader).findFirst().orElseThrow();
      cluster.crashNode(deadNode, Duration.ofMinutes(2));
      cluster.runFor(Duration.ofSeconds(5));
      IntStream.rangeClosed(1, 4)
          .filter(node -> !replicaNodes.contains(node))
          .forEach(node -> cluster.pauseNode(node, Duration.ofMillis(250)));

      var writes =
          IntStream.range(0, ID_COUNT)
              .mapToObj(
                  id -> cluster.send(leader, createRequest(id, 0).setTimeoutMs(timeoutMs).build()))
              .toList();
      cluster.runUntil(() -> writes.stream().allMatch(CompletableFuture::isDone));
      return writes.stream().filter(write -> !write.isCompletedExceptionally()).count();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idsAreCheckedAsSoonAsAnOutageHasEnded(boolean isCoordinatorPaused) {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      int leader = runUntilLateInOutage(cluster);
      if (isCoordinatorPaused) {
        cluster.pauseNode(leader, Duration.ofSeconds(5));
      } else {
        cluster.runFor(Duration.ofSeconds(2));
      }

      assertAllIdsReused(cluster, leader);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10_010, 10_130, 10_250, 10_370})
  void idsAreCheckedOnceARestartedMajorityAcknowledgesAWrite(int downtimeMs) {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      for (int id = 0; id < ID_COUNT; id++) {
        sendWrite(cluster, 1, createRequest(id, 1));
      }
      int leader = cluster.findLeader(0).orElseThrow();
      cluster.crashNode(leader % BlockingCluster.NODE_COUNT + 1, Duration.ofMillis(downtimeMs));
      cluster.crashNode(
          (leader + 1) % BlockingCluster.NODE_COUNT + 1, Duration.ofMillis(downtimeMs));
      runUntilAllShardsWrite(cluster, leader, Duration.ofMillis(downtimeMs));

      assertAllIdsReused(cluster, leader);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10_010, 10_130, 10_250, 10_370})
  void idsAreCheckedOnceAPausedMajorityAcknowledgesAWriteOnASlowNetwork(int pauseMs) {
    try (BlockingCluster cluster = new BlockingCluster(1, 4, 3, Map.of())) {
      IntStream.rangeClosed(1, 4)
          .forEach(node -> cluster.setNetworkDelay(node, Duration.ofMillis(15)));
      for (int id = 0; id < ID_COUNT; id++) {
        sendWrite(cluster, 1, createRequest(id, 1));
      }
      int leader = cluster.findLeader(0).orElseThrow();
      List<Integer> replicaNodes =
          cluster.getReplica(leader, 0).getLoop().getTopology().getReplicaNodes(0);
      int follower = replicaNodes.stream().filter(node -> node != leader).findFirst().orElseThrow();
      IntStream.rangeClosed(1, 4)
          .filter(node -> node != leader && node != follower)
          .forEach(node -> cluster.pauseNode(node, Duration.ofMillis(pauseMs)));
      runUntilAllShardsWrite(cluster, leader, Duration.ofMillis(pauseMs));

      assertAllIdsReused(cluster, leader);
    }
  }

  /** Sends writes during an outage of {@code downtime}, and then one that all shards decide. */
  private static void runUntilAllShardsWrite(
      BlockingCluster cluster, int nodeId, Duration downtime) {
    for (int id = 0; id < ID_COUNT; id++) {
      cluster.send(nodeId, createRequest(ID_COUNT + id, 0).build());
    }
    cluster.runFor(downtime);
    CompletableFuture<byte[]> write;
    do {
      write =
          cluster.send(
              nodeId,
              createRequest(2 * ID_COUNT, 0, 1, 2, 3, 4).setRequestIdIsUnique(true).build());
      cluster.runUntil(write::isDone);
    } while (write.isCompletedExceptionally());
  }

  @Test
  @ExpectedFailure("a claim is skipped if the network becomes slow just as an outage ends")
  void slowClaimIsAwaitedJustAfterAnOutage() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      int leader = runUntilLateInOutage(cluster);
      cluster.runFor(Duration.ofMillis(1999));
      cluster.setNetworkDelay(leader % BlockingCluster.NODE_COUNT + 1, Duration.ofMillis(30));
      cluster.runFor(Duration.ofMillis(1));

      assertAllIdsReused(cluster, leader);
    }
  }

  /** Uses all ids, and returns the leader of shard 0 when the next node has 2 s of a pause left. */
  private static int runUntilLateInOutage(BlockingCluster cluster) {
    for (int id = 0; id < ID_COUNT; id++) {
      sendWrite(cluster, 1, createRequest(id, 1));
    }
    int leader = cluster.findLeader(0).orElseThrow();
    cluster.pauseNode(leader % BlockingCluster.NODE_COUNT + 1, Duration.ofSeconds(12));
    for (int id = 0; id < ID_COUNT; id++) {
      cluster.send(leader, createRequest(ID_COUNT + id, 0).build());
    }
    cluster.runFor(Duration.ofSeconds(10));
    return leader;
  }

  private static void assertAllIdsReused(BlockingCluster cluster, int nodeId) {
    List<CompletableFuture<byte[]>> responses = new ArrayList<>();
    for (int id = 0; id < ID_COUNT; id++) {
      responses.add(cluster.send(nodeId, createRequest(id, 0).build()));
    }
    cluster.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));
    responses.forEach(
        response -> assertThatThrownBy(response::join).hasMessageContaining("REQUEST_ID_REUSED"));
  }

  @Test
  void rejectionInOneShardDoesNotHideAnUnavailableShard() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      WriteRequest.Builder request =
          createRequest(0, 0, 1).setAllowPartial(true).setRequestIdIsUnique(true);
      request.setMutations(1, Mutations.withIfExists(request.getMutations(1)));
      assertThatThrownBy(() -> sendWrite(cluster, 1, request))
          .hasMessageStartingWith("PARTIALLY_APPLIED");

      int coordinator = cluster.findLeader(1).orElseThrow();
      cluster.crashNode(cluster.findLeader(0).orElseThrow(), Duration.ofMinutes(1));
      cluster.runFor(Duration.ofSeconds(10));
      assertThatThrownBy(() -> sendWrite(cluster, coordinator, request))
          .hasMessageStartingWith("NO_QUORUM");
    }
  }

  @Test
  void copyThatWaitedDuringAPauseIsNotAppliedAgain() {
    try (BlockingCluster cluster =
        new BlockingCluster(1, Map.of("write.deduplication.window", "10s"))) {
      sendWrite(cluster, 1, createRequest(0, 0));
      cluster.runFor(Duration.ofSeconds(15));
      var copy =
          cluster.sendAfterStall(
              2, 0, Duration.ofSeconds(15), createRequest(0, 0).setTimeoutMs(30_000).build());
      cluster.runUntil(copy::isDone);
      assertThatThrownBy(copy::join).hasMessageContaining("UNAVAILABLE: node 2 was paused");

      cluster.runFor(Duration.ofSeconds(7));
      assertThat(sendWrite(cluster, 2, createRequest(1, 0)).getDuplicate()).isFalse();
    }
  }

  @Test
  void retryThatWaitsOnItsCoordinatorUntilItsOutcomeExpiresIsNotAppliedAgain() {
    try (BlockingCluster cluster =
        new BlockingCluster(1, 1, Map.of("write.deduplication.window", "10s"))) {
      cluster.runFor(Duration.ofSeconds(2));
      int coordinator = cluster.findLeader(0).orElseThrow() % BlockingCluster.NODE_COUNT + 1;
      WriteRequest.Builder request = createRequest(0, 0).setTimeoutMs(30_000);
      sendWrite(cluster, coordinator, request);
      cluster.runFor(Duration.ofSeconds(7));
      cluster.isolateNode(coordinator);
      var retry = cluster.send(coordinator, request.build());
      cluster.runFor(Duration.ofSeconds(6));
      cluster.healNetwork();
      cluster.runUntil(retry::isDone);
      assertThatThrownBy(retry::join)
          .hasMessageContaining("OUTCOME_UNKNOWN: this attempt has no first_attempt_time_ms");
    }
  }

  @Test
  void retryThatIsDelayedBeforeAndAfterItsArrivalIsNotAppliedAgain() {
    try (BlockingCluster cluster =
        new BlockingCluster(1, 1, Map.of("write.deduplication.window", "60s"))) {
      cluster.runFor(Duration.ofSeconds(2));
      int coordinator = cluster.findLeader(0).orElseThrow() % BlockingCluster.NODE_COUNT + 1;
      WriteRequest.Builder request = createRequest(0, 0).setTimeoutMs(30_000);
      sendWrite(cluster, coordinator, request);
      cluster.runFor(Duration.ofSeconds(47));
      cluster.isolateNode(coordinator);
      cluster.pauseNode(coordinator, Duration.ofSeconds(10));
      var retry = cluster.send(coordinator, request.build());
      cluster.runFor(Duration.ofSeconds(18));
      cluster.healNetwork();
      cluster.runUntil(retry::isDone);
      assertThatThrownBy(retry::join).hasMessageContaining("first_attempt_time_ms");
    }
  }

  @Test
  void shortTimeoutOfAnotherWriteSkipsNoClaim() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      cluster.runFor(Duration.ofSeconds(2));
      for (int id = 0; id < ID_COUNT; id++) {
        sendWrite(cluster, 1, createRequest(id, 1));
      }
      int leader = cluster.findLeader(0).orElseThrow();
      cluster.isolateNode(leader % BlockingCluster.NODE_COUNT + 1);
      for (int id = ID_COUNT; id < 2 * ID_COUNT; id++) {
        var _ = cluster.send(leader, createRequest(id, 0).setTimeoutMs(200).build());
      }
      cluster.runFor(Duration.ofMillis(150));
      var writes =
          IntStream.range(0, ID_COUNT)
              .mapToObj(id -> cluster.send(leader, createRequest(id, 0).build()))
              .toList();
      cluster.runFor(Duration.ofMillis(150));
      cluster.healNetwork();
      cluster.runUntil(() -> writes.stream().allMatch(write -> write.isDone()));
      for (var write : writes) {
        assertThatThrownBy(write::join).hasMessageContaining("REQUEST_ID_REUSED");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 4000})
  void isolatedCoordinatorSkipsNoClaim(int isolationMs) {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      cluster.runFor(Duration.ofSeconds(2));
      for (int id = 0; id < ID_COUNT; id++) {
        sendWrite(cluster, 1, createRequest(id, 1));
      }
      cluster.isolateNode(1);
      for (int elapsedMs = 0; elapsedMs < isolationMs + 2000; elapsedMs += 100) {
        if (elapsedMs == isolationMs) {
          cluster.healNetwork();
        }
        for (int id = 0; id < ID_COUNT; id++) {
          var _ = cluster.send(1, createRequest(id, 0).setTimeoutMs(1000).build());
        }
        cluster.runFor(Duration.ofMillis(100));
      }
      EngineLoop loop = cluster.getReplica(1, 0).getLoop();
      assertThat(loop.getMeterRegistry().counter("raftgraph.write.unchecked.request.ids").count())
          .isZero();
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
