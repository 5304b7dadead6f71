package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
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
    MultiReadResponse response = client.multiRead(CHECK);

    assertThat(response.getResultsList())
        .extracting(result -> result.getTraverse().getNextPageToken())
        .containsExactly("paid", "transfer", "used");
    BatchCall call = nodes.getNode(3).getCalls().get(0);
    assertThat(call.getMultiRead().getReadsList())
        .hasSize(3)
        .allMatch(read -> read.getTraverse().getTimeoutMs() > 0);
    assertThat(nodes.getCalls()).allMatch(BatchCall::hasMultiRead);
  }

  @Test
  void checkIsSplitWithoutAnIndexOrWithMostlyUncoveredReads() {
    nodes.connectClient(builder -> builder).multiRead(CHECK);
    connectClient(3).multiRead(createCheck("paid", "owns", "used"));

    assertThat(nodes.getCalls()).noneMatch(BatchCall::hasMultiRead);
    assertThat(nodes.getNode(3).getCalls())
        .anyMatch(call -> call.getTraverse().getSteps(0).getLabels(0).equals("used"));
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

  @Test
  void newIndexNodeFirstGetsOnlyCopies() {
    RaftGraphClient client = connectClient(2);
    nodes.getNode(3).responder = call -> FakeNode.createFailure(ErrorCode.INTERNAL);
    nodes.setIndexNodes(DECLARATION, 2, 3);

    // A read that node 3 had to answer would fail.
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(5))
        .until(() -> sendCheck(client) > 0 && nodes.getNode(3).getCalls().size() >= 10);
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
