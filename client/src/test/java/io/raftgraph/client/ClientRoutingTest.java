package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.raftgraph.protocol.v1.ClusterServiceGrpc;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.RoutingResponse;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClientRoutingTest {
  private static final VertexId VERTEX = FakeNodes.findVertexInShard(0);
  private static final WriteRequest WRITE =
      Mutations.createRequest(Mutations.putVertex(VERTEX, Map.of()));
  private static final GetRequest GET = GetRequest.newBuilder().setVertex(VERTEX).build();

  @AutoClose private FakeNodes nodes;
  private RaftGraphClient client;

  @BeforeEach
  void connectClient() throws IOException {
    nodes = new FakeNodes();
    client = nodes.connectClient(builder -> builder);
  }

  @Test
  void unaryCallThatAStalledNodeRefusesIsRepeated() {
    nodes.forEachNode(node -> node.stallRefusalCount.set(2));

    assertThat(
            client
                .call(ClusterServiceGrpc.getStatusMethod(), StatusRequest.getDefaultInstance())
                .getNodesList())
        .hasSize(1);
  }

  @Test
  void olderMapOfASeedThatHasLeftTheClusterIsIgnored() throws IOException {
    RoutingResponse.Builder current = client.getTopology().routing().toBuilder();
    current.getClusterMapBuilder().setVersion(2);
    AtomicReference<RoutingResponse> seedRouting = new AtomicReference<>(current.build());
    AtomicReference<RoutingResponse> sentRouting = new AtomicReference<>();
    FakeNode seed = new FakeNode(4, () -> sentRouting.updateAndGet(previous -> seedRouting.get()));
    try (RaftGraphClient seededClient = RaftGraphClient.connect(seed.getAddress())) {
      nodes.forEachNode(FakeNode::crash);
      current.getClusterMapBuilder().setVersion(1);
      seedRouting.set(current.build());

      assertThatThrownBy(
              () ->
                  seededClient.call(
                      ClusterServiceGrpc.getStatusMethod(), StatusRequest.getDefaultInstance()))
          .hasMessageStartingWith("UNAVAILABLE");
      assertThat(sentRouting).hasValue(seedRouting.get());
      assertThat(seededClient.getTopology().routing().getClusterMap().getVersion()).isEqualTo(2);
    } finally {
      seed.crash();
    }
  }

  @Test
  void unaryCallNamesItsDeadlineInClusterTime() {
    client.call(
        ClusterServiceGrpc.getStatusMethod(),
        StatusRequest.getDefaultInstance(),
        Duration.ofHours(1));

    List<String> headers = new ArrayList<>();
    nodes.forEachNode(node -> headers.addAll(node.deadlineHeaders));
    assertThat(headers).hasSize(1);
    assertThat(Duration.ofMillis(Long.parseLong(headers.get(0)) - FakeNode.CLUSTER_TIME_MS))
        .isBetween(Duration.ofMinutes(60), Duration.ofMinutes(65));
  }

  @Test
  void sendsEachWriteToTheLeaderOfItsShard() {
    for (int shard = 0; shard < 3; shard++) {
      VertexId vertex = FakeNodes.findVertexInShard(shard);

      assertThat(
              client
                  .write(Mutations.deleteEdge(vertex, "paid", VERTEX, ""))
                  .getResults(0)
                  .getVersion())
          .isEqualTo(shard + 1L);
    }
  }

  @Test
  void batchesConcurrentRequestsAndMatchesReorderedResults() throws Exception {
    List<CompletableFuture<GetResponse>> responses =
        client
            .getExecutor()
            .submit(
                () ->
                    IntStream.range(0, 500)
                        .mapToObj(
                            index ->
                                client.getAsync(
                                    GetRequest.newBuilder()
                                        .setVertex(Elements.createVertexId("account", "k" + index))
                                        .build()))
                        .toList())
            .get();

    for (int index = 0; index < responses.size(); index++) {
      assertThat(responses.get(index).get().getProperties(0).getStringValue())
          .isEqualTo("k" + index);
    }
    nodes.forEachNode(node -> await().until(() -> !node.batches.isEmpty()));
    assertThat(
            IntStream.rangeClosed(1, 3)
                .boxed()
                .flatMap(id -> nodes.getNode(id).batches.get(0).getCallsList().stream())
                .map(call -> call.getGet().getVertex())
                .distinct())
        .hasSize(500);
    // Only hedges follow the first batch to each node: 16 from the initial budget, and 5% of the
    // reads.
    int batchCount = IntStream.rangeClosed(1, 3).map(id -> nodes.getNode(id).batches.size()).sum();
    int hedgeCount = nodes.getCalls().size() - 500;
    assertThat(hedgeCount).isLessThanOrEqualTo(16 + 25);
    assertThat(batchCount).isLessThanOrEqualTo(3 + hedgeCount);
  }

  @Test
  void spreadsFollowerReadsOverTheReplicas() {
    GetRequest request = GET.toBuilder().setConsistency(Consistency.FOLLOWER).build();

    assertThat(Stream.generate(() -> client.get(request).getVersion()).limit(100))
        .contains(1L, 2L, 3L);
  }

  @Test
  void sendsSingleCallsWhileManyOthersAreUnanswered() {
    FakeNode leader = nodes.getNode(1);
    leader.responder =
        call -> call.getWrite().getMutations(0).hasDeleteEdge() ? null : leader.createSuccess(call);
    WriteRequest write =
        WriteRequest.newBuilder()
            .addMutations(Mutations.deleteEdge(VERTEX, "paid", VERTEX, ""))
            .build();
    List<CompletableFuture<WriteResponse>> writes =
        Stream.generate(() -> client.writeAsync(write)).limit(200).toList();
    await().until(() -> leader.getCalls().size() == writes.size());

    assertThat(Stream.generate(() -> findWritingNode()).limit(50)).containsOnly(1L);
    assertThat(writes).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void sendsConsistentReadsToAHealthyLeader() {
    nodes.setLeader(0, 2);

    await()
        .untilAsserted(
            () ->
                assertThat(Stream.generate(() -> client.get(GET).getVersion()).limit(100))
                    .containsOnly(2L));
  }

  @Test
  void followsALeaderChangeThatAResponseAnnounces() {
    nodes.setLeader(0, 3);

    await().until(() -> findWritingNode() == 3);
  }

  @Test
  void resendsToAnotherReplicaWhenTheLeaderCrashes() {
    CompletableFuture<WriteResponse> response = sendUnansweredWrite();

    nodes.getNode(1).crash();

    assertThat(response.join().getResults(0).getVersion()).isEqualTo(2);
  }

  @Test
  void resendsToTheNewLeaderWhenTheOldOneIsCutOffFromItsPeers() {
    CompletableFuture<WriteResponse> response = sendUnansweredWrite();

    nodes.setLeader(0, 3);

    assertThat(response.join().getResults(0).getVersion()).isEqualTo(3);
  }

  @Test
  void writeThatAResponsiveNodeQueuesCausesFewRoutingRequestsAndStillFindsTheNewLeader() {
    CompletableFuture<WriteResponse> response = sendUnansweredWrite();
    FakeNode node = nodes.getNode(1);
    node.responder = call -> call.hasWrite() ? null : node.createSuccess(call);

    long endNs = System.nanoTime() + Duration.ofSeconds(2).toNanos();
    while (System.nanoTime() < endNs) {
      client.get(VERTEX);
    }
    nodes.setLeader(0, 3);

    assertThat(response.join().getResults(0).getVersion()).isEqualTo(3);
    // About 10 are expected. One for each check of the stalled calls would be 170.
    assertThat(
            IntStream.rangeClosed(1, 3)
                .map(id -> nodes.getNode(id).routingRequestCount.get())
                .sum())
        .isLessThan(100);
  }

  @Test
  void avoidsAPausedNodeUntilItResumes() {
    client.get(VERTEX);

    nodes.getNode(1).paused = true;
    assertThat(findWritingNode()).isEqualTo(2);

    nodes.getNode(1).paused = false;
    await().atMost(Duration.ofSeconds(30)).until(() -> findWritingNode() == 1);
  }

  @Test
  void connectsAndCallsAnyRpcWhileOtherSeedNodesAreDown() {
    nodes.getNode(1).paused = true;
    nodes.getNode(2).crash();

    assertThat(nodes.connectClient(builder -> builder).getStatus().getNodes(0).getId())
        .isEqualTo(3);
  }

  @Test
  void connectFailsIfNoNodeIsReachable() {
    nodes.forEachNode(FakeNode::crash);

    assertThatThrownBy(() -> nodes.connectClient(builder -> builder))
        .hasMessageStartingWith("UNAVAILABLE: no answer from 127.0.0.1:");
  }

  @Test
  void sendsTheTokenAndReportsItsRefusal() {
    nodes.forEachNode(node -> node.requiredAuthorization = "Bearer secret");

    assertThat(
            nodes
                .connectClient(builder -> builder.setToken("secret"))
                .write(WRITE)
                .getResults(0)
                .getVersion())
        .isEqualTo(1);
    assertThatThrownBy(() -> nodes.connectClient(builder -> builder.setToken("other")))
        .hasMessageStartingWith("UNAUTHENTICATED");
    assertThatThrownBy(() -> client.get(VERTEX)).hasMessageStartingWith("UNAUTHENTICATED");
  }

  /** gRPC would drop such a header, and log its bytes. */
  @Test
  void tokenIsStrippedOrRefusedWithoutBeingShown() {
    nodes.forEachNode(node -> node.requiredAuthorization = "Bearer secret");

    assertThat(nodes.connectClient(builder -> builder.setToken("secret\r\n")).get(VERTEX))
        .isNotNull();
    assertThatThrownBy(() -> nodes.connectClient(builder -> builder.setToken("secret\nsecret")))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageNotContaining("secret");
  }

  @Test
  void refusesABlockingCallOnTheIoThread() {
    assertThatThrownBy(() -> client.getExecutor().submit(() -> client.get(VERTEX)).get())
        .hasCauseInstanceOf(IllegalStateException.class);
  }

  private long findWritingNode() {
    return client.write(WRITE).getResults(0).getVersion();
  }

  private CompletableFuture<WriteResponse> sendUnansweredWrite() {
    nodes.getNode(1).responder = call -> null;
    CompletableFuture<WriteResponse> response = client.writeAsync(WRITE);
    await().until(() -> !nodes.getCalls().isEmpty());
    return response;
  }
}
