package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.HedgePolicy;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.IndexedEdgeSchema;
import io.raftgraph.protocol.v1.MultiReadRequest;
import io.raftgraph.protocol.v1.MultiReadResponse;
import io.raftgraph.protocol.v1.ReadRequest;
import io.raftgraph.protocol.v1.ReadResult;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraversalIndexSchema;
import io.raftgraph.protocol.v1.TraverseRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IndexRoutingTest {
  private static final TraversalIndexSchema DECLARATION =
      TraversalIndexSchema.newBuilder()
          .putEdges("transfer", IndexedEdgeSchema.newBuilder().addDirections("out").build())
          .putEdges(
              "used",
              IndexedEdgeSchema.newBuilder()
                  .addAllDirections(List.of("out", "in"))
                  .setWholeEdges(true)
                  .build())
          .build();
  private static final MultiReadRequest CHECK = createCheck("paid", "transfer", "used");
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @AutoClose private FakeNodes nodes;

  @BeforeEach
  void startNodes() throws IOException {
    nodes = new FakeNodes();
  }

  @Test
  void coveredCheckIsOneRequestToAnIndexNode() {
    RaftGraphClient client = connectClient(3);
    // Until node 3 is connected, a hedge on a replica may answer, or the node may count as failed.
    await().atMost(TIMEOUT).until(() -> sendCheck(client) == 3);
    MultiReadResponse response = client.multiRead(createCheck("marker", "transfer", "used"));

    assertThat(response.getResultsList())
        .extracting(result -> result.getTraverse().getNextPageToken())
        .containsExactly("marker", "transfer", "used");
    await().atMost(TIMEOUT).until(() -> hasReceivedLabel(3, "marker"));
    assertThat(filterByLabel(nodes.getNode(3).getCalls(), "marker"))
        .flatMap(call -> call.getMultiRead().getReadsList())
        .hasSize(3)
        .allMatch(read -> read.getTraverse().getTimeoutMs() > 0);
    assertThat(filterByLabel(nodes.getCalls(), "marker")).allMatch(BatchCall::hasMultiRead);
  }

  @Test
  void checkIsSplitWithoutAnIndexOrWithMostlyUncoveredReads() {
    nodes.connectClient(builder -> builder).multiRead(createCheck("paid", "transfer", "transfer"));
    connectClient(3).multiRead(createCheck("paid", "owns", "used"));
    // A hedge may answer before node 3 is connected.
    await().atMost(TIMEOUT).until(() -> hasReceivedLabel(3, "used"));

    assertThat(nodes.getCalls()).noneMatch(BatchCall::hasMultiRead);
  }

  @Test
  void coverageFollowsLabelsDirectionsAndReturnedEdges() {
    Step transfer = Step.newBuilder().addLabels("transfer").build();
    Step used = Step.newBuilder().addLabels("used").setDirection(Direction.BOTH).build();
    TraverseRequest.Result edges = TraverseRequest.Result.EDGES;
    TraverseRequest.Result vertices = TraverseRequest.Result.VERTICES;

    assertThat(isCovered(vertices, used, transfer)).isTrue();
    assertThat(isCovered(edges, transfer, used)).isTrue();
    assertThat(isCovered(edges, used, transfer)).isFalse();
    assertThat(isCovered(vertices, transfer.toBuilder().addLabels("used").build())).isTrue();
    assertThat(isCovered(vertices, used.toBuilder().addLabels("transfer").build())).isFalse();
    assertThat(isCovered(vertices, transfer.toBuilder().addLabels("paid").build())).isFalse();
    assertThat(isCovered(vertices, Step.getDefaultInstance(), used)).isFalse();
    assertThat(isCovered(vertices)).isFalse();
  }

  @Test
  void failedReadIsRetriedAloneUnlessItsErrorIsFinal() {
    ErrorDetail finalError = Errors.createDetail(ErrorCode.LIMIT_EXCEEDED, "scripted");
    nodes.forEachNode(
        node ->
            node.responder =
                call -> {
                  BatchResult.Builder result = node.createSuccess(call);
                  if (call.hasMultiRead()) {
                    MultiReadResponse.Builder results = result.getMultiReadBuilder();
                    results.getResultsBuilder(0).setError(finalError);
                    results.getResultsBuilder(1).setError(Errors.MULTI_READ_TOO_LARGE);
                    results.getResultsBuilder(2).setError(Errors.STALL_REFUSAL);
                  }
                  return result;
                });
    List<ReadResult> results =
        connectClient(2, 3)
            .multiRead(createCheck("used", "transfer", "used", "transfer"))
            .getResultsList();

    assertThat(results.get(0).getError()).isEqualTo(finalError);
    assertThat(results.subList(1, 4))
        .extracting(result -> result.getTraverse().getNextPageToken())
        .containsExactly("transfer", "used", "transfer");
    assertThat(nodes.getNode(1).getCalls()).isEmpty();
  }

  @Test
  void checksOfASilentOrDeadIndexNodeMoveToTheOtherAndNotToTheShards() {
    RaftGraphClient client = connectClient(2, 3);
    AtomicInteger slowCheckCount = new AtomicInteger();
    IntSupplier timedCheck =
        () -> {
          long startNs = System.nanoTime();
          int nodeId = sendCheck(client);
          if (System.nanoTime() - startNs >= HedgePolicy.MIN_DELAY_NS / 4) {
            slowCheckCount.incrementAndGet();
          }
          return nodeId;
        };
    await().atMost(TIMEOUT).until(() -> timedCheck.getAsInt() == 3);
    await().atMost(TIMEOUT).until(() -> timedCheck.getAsInt() == 2);
    int replicaCallCount = nodes.getNode(1).getCalls().size();
    nodes.getNode(2).responder = call -> null;
    assertThat(IntStream.generate(timedCheck).limit(200)).containsOnly(3);
    assertThat(nodes.getNode(1).getCalls()).hasSize(replicaCallCount);
    nodes.getNode(1).responder = call -> null;
    nodes.getNode(2).crash();
    assertThat(IntStream.generate(timedCheck).limit(200)).containsOnly(3);

    // A check that moves to the shards is split. A whole one is the hedge of a slow check, which
    // goes to a replica while the client has no connection to another index node.
    assertThat(nodes.getNode(1).getCalls())
        .allMatch(BatchCall::hasMultiRead)
        .hasSizeLessThanOrEqualTo(slowCheckCount.get());
  }

  @Test
  void checksAreSplitWhenTheLastIndexNodeDies() {
    RaftGraphClient client = connectClient(3);
    nodes.getNode(3).responder = call -> null;
    List<CompletableFuture<MultiReadResponse>> responses =
        Stream.generate(() -> client.multiReadAsync(CHECK)).limit(100).toList();
    await().until(() -> !nodes.getNode(3).getCalls().isEmpty());
    nodes.getNode(3).crash();

    assertThat(responses)
        .flatMap(response -> response.join().getResultsList())
        .hasSize(300)
        .allMatch(ReadResult::hasTraverse);
    assertThat(nodes.getCalls()).anyMatch(BatchCall::hasTraverse);
  }

  @Test
  void closingTheClientFailsEveryReadOfACheck() {
    nodes.forEachNode(node -> node.responder = call -> null);
    RaftGraphClient client = connectClient(3);
    CompletableFuture<MultiReadResponse> response = client.multiReadAsync(CHECK);
    client.close();

    assertThat(response.join().getResultsList()).hasSize(3).allMatch(ReadResult::hasError);
  }

  @Test
  void clientFindsAnIndexThatIsDeclaredLaterAndLeavesItWhenItIsUnready() {
    RaftGraphClient client = nodes.connectClient(builder -> builder);
    client.multiRead(CHECK);
    nodes.setIndexNodes(DECLARATION, 3);
    await().atMost(TIMEOUT).until(() -> sendCheck(client) == 3);
    nodes.setIndexNodes(DECLARATION);
    await().atMost(TIMEOUT).until(() -> sendCheck(client) == 1);
  }

  /** Runs in virtual time, because a new node rightly gets reads once the other one is slow. */
  @Test
  void newIndexNodeFirstGetsOnlyCopies() {
    Topology oldTopology = connectClient(2).getTopology();
    Topology newTopology = connectClient(2, 3).getTopology();
    ManagedChannel channel = ManagedChannelBuilder.forTarget(newTopology.getAddress(1)).build();
    try {
      TopologyTracker tracker = new TopologyTracker(null, null, List.of(), 0);
      HedgePolicy policy = new HedgePolicy();
      Map<Integer, NodeConnection> connections =
          newTopology.getNodes().stream()
              .map(node -> new NodeConnection(node, null, channel, null, tracker, policy))
              .collect(Collectors.toMap(connection -> connection.nodeId, connection -> connection));
      IndexRouter router = new IndexRouter(null);
      router.updateTopology(oldTopology, connections, -IndexReadiness.WARM_UP_MS);
      router.updateTopology(newTopology, connections, 0);
      PendingCall read =
          new PendingCall(
              CallType.TRAVERSE, 0, CHECK.getReads(2).getTraverse().toByteArray(), 1000, null);

      List<NodeConnection> probed = new ArrayList<>();
      for (long nowMs = 0; nowMs < 3000; nowMs++) {
        assertThat(router.selectConnection(read, nowMs)).isSameAs(connections.get(2));
        probed.add(router.selectProbedConnection(connections.get(2), nowMs));
      }
      assertThat(probed)
          .filteredOn(Objects::nonNull)
          .hasSizeGreaterThanOrEqualTo(10)
          .containsOnly(connections.get(3));
      assertThat(
              LongStream.range(0, 1000)
                  .mapToObj(timeMs -> router.selectConnection(read, 9000 + timeMs)))
          .contains(connections.get(3));
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void failedCopyOnANewIndexNodeDoesNotFailItsCheck() {
    RaftGraphClient client = connectClient(2);
    await().atMost(TIMEOUT).until(() -> sendCheck(client) == 2);
    nodes.getNode(3).responder = call -> FakeNode.createFailure(ErrorCode.INTERNAL);
    nodes.setIndexNodes(DECLARATION, 2, 3);

    List<String> answeredLabels = new ArrayList<>();
    AtomicInteger checkCount = new AtomicInteger();
    // Only a discarded copy has a timeout that is so far below the client's.
    Supplier<List<String>> copiedLabels =
        () ->
            nodes.getNode(3).getCalls().stream()
                .filter(BatchCall::hasMultiRead)
                .map(call -> call.getMultiRead().getReads(0).getTraverse())
                .filter(read -> read.getTimeoutMs() <= 1000)
                .map(read -> read.getSteps(0).getLabels(0))
                .toList();
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(5))
        .until(
            () -> {
              String label = "check" + checkCount.incrementAndGet();
              MultiReadResponse response = client.multiRead(createCheck(label, "transfer", "used"));
              if (response.getResultsList().stream().allMatch(ReadResult::hasTraverse)) {
                answeredLabels.add(label);
              }
              return copiedLabels.get().size() >= 10;
            });

    assertThat(answeredLabels).containsAll(copiedLabels.get());
  }

  @Test
  void checksStayInTheConfiguredRack() {
    nodes.setIndexNodes(DECLARATION, 1, 2, 3);
    RaftGraphClient client = nodes.connectClient(builder -> builder.setRack("rack2"));
    await()
        .atMost(TIMEOUT)
        .until(() -> IntStream.range(0, 100).allMatch(index -> sendCheck(client) == 2));
  }

  @Test
  void ownReportOverridesAnOlderRoutingTable() {
    IndexReadiness readiness = new IndexReadiness(true);
    assertThat(readiness.getRemainingWarmUp(0)).isZero();
    readiness.recordReport(false, 100);
    readiness.recordListing(200);
    assertThat(readiness.isReady()).isFalse();
    readiness.recordListing(2000);
    assertThat(readiness.isReady()).isTrue();
    assertThat(readiness.getRemainingWarmUp(2000 + IndexReadiness.WARM_UP_MS / 2)).isEqualTo(0.5);
  }

  private RaftGraphClient connectClient(Integer... indexNodeIds) {
    nodes.setIndexNodes(DECLARATION, indexNodeIds);
    return nodes.connectClient(builder -> builder);
  }

  private boolean hasReceivedLabel(int nodeId, String label) {
    return !filterByLabel(nodes.getNode(nodeId).getCalls(), label).isEmpty();
  }

  /** Returns the calls whose first read follows {@code label}. */
  private static List<BatchCall> filterByLabel(List<BatchCall> calls, String label) {
    return calls.stream()
        .filter(
            call ->
                (call.hasMultiRead()
                        ? call.getMultiRead().getReads(0).getTraverse()
                        : call.getTraverse())
                    .getSteps(0)
                    .getLabels(0)
                    .equals(label))
        .toList();
  }

  /** Returns the id of the node that answered the last read. */
  private static int sendCheck(RaftGraphClient client) {
    List<ReadResult> results = client.multiRead(CHECK).getResultsList();
    assertThat(results).allMatch(ReadResult::hasTraverse);
    return (int) results.get(2).getTraverse().getEdgesExamined();
  }

  private static boolean isCovered(TraverseRequest.Result result, Step... steps) {
    TraverseRequest request =
        TraverseRequest.newBuilder().addAllSteps(List.of(steps)).setResult(result).build();
    return new IndexCoverage(DECLARATION).covers(CallType.TRAVERSE, request.toByteArray());
  }

  /** All reads start in the shard that node 1 leads. */
  private static MultiReadRequest createCheck(String... labels) {
    MultiReadRequest.Builder check = MultiReadRequest.newBuilder();
    for (String label : labels) {
      check.addReads(
          ReadRequest.newBuilder()
              .setTraverse(
                  TraverseRequest.newBuilder()
                      .addStart(FakeNodes.findVertexInShard(0))
                      .addSteps(Step.newBuilder().addLabels(label))));
    }
    return check.build();
  }
}
