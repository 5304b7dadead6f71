package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientRetryTest {
  private static final VertexId VERTEX = FakeNodes.findVertexInShard(0);
  private static final WriteRequest WRITE =
      Mutations.createRequest(Mutations.putVertex(VERTEX, Map.of("risk", 3)));
  private static final WriteRequest SHORT_WRITE = WRITE.toBuilder().setTimeoutMs(700).build();

  @AutoClose private FakeNodes nodes;
  private RaftGraphClient client;

  @BeforeEach
  void connectToEveryNode() throws IOException {
    nodes = new FakeNodes();
    client = nodes.connectClient(builder -> builder);
    IntStream.range(0, 3)
        .forEach(
            shard ->
                client.write(Mutations.putVertex(FakeNodes.findVertexInShard(shard), Map.of())));
    nodes.forEachNode(node -> node.batches.clear());
  }

  @Test
  void retriesAWriteWithTheSameIdAndFirstAttemptTime() {
    nodes.scriptResults(
        FakeNode.createFailure(ErrorCode.OUTCOME_UNKNOWN),
        FakeNode.createFailure(ErrorCode.OVERLOADED),
        BatchResult.newBuilder().setWrite(WriteResponse.newBuilder().setDuplicate(true)));

    assertThat(client.write(WRITE).getDuplicate()).isTrue();

    List<WriteRequest> attempts =
        nodes.getCalls().stream()
            .map(call -> call.getWrite().toBuilder().clearTimeoutMs().build())
            .toList();
    assertThat(attempts).hasSize(3).containsOnly(attempts.get(0));
    assertThat(attempts.get(0).getRequestId()).isNotEmpty();
    assertThat(attempts.get(0).getFirstAttemptTimeMs())
        .isBetween(FakeNode.CLUSTER_TIME_MS, FakeNode.CLUSTER_TIME_MS + 600_000);
  }

  @Test
  void givesEachWriteItsOwnIdUnlessItHasOne() {
    client.write(WRITE);
    client.write(WRITE);
    nodes.connectClient(builder -> builder).write(WRITE);
    client.write(WRITE.toBuilder().setRequestId("pay-991").build());

    assertThat(nodes.getCalls())
        .extracting(call -> call.getWrite().getRequestId())
        .doesNotHaveDuplicates()
        .contains("pay-991");
  }

  @ParameterizedTest
  @CsvSource({
    "NO_QUORUM, NO_QUORUM, NO_QUORUM",
    "NO_QUORUM, UNAVAILABLE, NO_QUORUM",
    "OUTCOME_UNKNOWN, NO_QUORUM, OUTCOME_UNKNOWN",
    "OUTCOME_UNKNOWN, PERMISSION_DENIED, OUTCOME_UNKNOWN",
    "OUTCOME_UNKNOWN, STORAGE_FULL, OUTCOME_UNKNOWN",
    "OUTCOME_UNKNOWN, CONDITION_FAILED, CONDITION_FAILED",
    "OUTCOME_UNKNOWN, FENCED, FENCED",
    "INVALID_ARGUMENT, NO_QUORUM, INVALID_ARGUMENT"
  })
  void reportsNotAppliedOnlyIfNoAttemptCanHaveApplied(
      ErrorCode first, ErrorCode later, ErrorCode expected) {
    nodes.scriptResults(FakeNode.createFailure(first), FakeNode.createFailure(later));

    assertThatThrownBy(() -> client.write(SHORT_WRITE)).hasMessageStartingWith(expected.name());
  }

  @Test
  void keepsAPartialResultAfterLaterRefusals() {
    BatchResult.Builder partial = FakeNode.createFailure(ErrorCode.PARTIALLY_APPLIED);
    partial
        .getErrorBuilder()
        .addResults(MutationResult.newBuilder().setOutcome(MutationResult.Outcome.CREATED))
        .addResults(MutationResult.newBuilder().setErrorCode(ErrorCode.NO_QUORUM));
    nodes.scriptResults(partial, FakeNode.createFailure(ErrorCode.STORAGE_FULL));

    IncompleteWriteException failure =
        catchThrowableOfType(IncompleteWriteException.class, () -> client.write(WRITE));

    assertThat(failure.getDetail()).isEqualTo(partial.getError());
    assertThat(nodes.getCalls()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "CREATED NO_QUORUM, NO_QUORUM, STORAGE_FULL CREATED, OUTCOME_UNKNOWN",
    "CREATED NO_QUORUM, OUTCOME_UNKNOWN, STORAGE_FULL, CREATED OUTCOME_UNKNOWN",
    "OUTCOME_UNKNOWN, NO_QUORUM, CREATED STORAGE_FULL, CREATED OUTCOME_UNKNOWN"
  })
  void mergesAttemptsPerMutation(String first, String second, String last, String expected) {
    nodes.scriptResults(parseFailure(first), parseFailure(second), parseFailure(last));

    var failure = catchThrowableOfType(IncompleteWriteException.class, () -> client.write(WRITE));

    assertThat(failure.getDetail().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(failure.getDetail().getResultsList())
        .isEqualTo(parseFailure(expected).getError().getResultsList());
  }

  /** One word is an error code; several are the results of a partial write. */
  private static BatchResult.Builder parseFailure(String text) {
    if (!text.contains(" ")) {
      return FakeNode.createFailure(ErrorCode.valueOf(text));
    }
    BatchResult.Builder partial = FakeNode.createFailure(ErrorCode.PARTIALLY_APPLIED);
    for (String word : text.split(" ", -1)) {
      MutationResult.Builder result = MutationResult.newBuilder();
      partial
          .getErrorBuilder()
          .addResults(
              word.equals("CREATED")
                  ? result.setOutcome(MutationResult.Outcome.CREATED)
                  : result.setErrorCode(ErrorCode.valueOf(word)));
    }
    return partial;
  }

  @Test
  void refusalOfARetryRequestLeavesItsOutcomeUnknown() {
    nodes.scriptResults(parseFailure("OUTCOME_UNKNOWN"), parseFailure("STORAGE_FULL"));
    var failure = catchThrowableOfType(IncompleteWriteException.class, () -> client.write(WRITE));

    assertThatThrownBy(() -> client.write(failure.getRetryRequest()))
        .hasMessageStartingWith("OUTCOME_UNKNOWN");
  }

  @Test
  void callsNameTheClusterOfTheFirstRoutingTable() {
    client.write(WRITE);

    nodes.forEachNode(
        node ->
            assertThat(
                    node.getCalls().isEmpty() || node.clusterIdHeaders.contains(Optional.of("0")))
                .isTrue());
  }

  @Test
  void refusesAnUnpairedSurrogateWithoutSendingIt() {
    Mutation mutation = Mutations.putVertex(Elements.createVertexId("shop", "Bar\uD83C"), Map.of());

    assertThatThrownBy(() -> client.write(mutation))
        .hasMessageStartingWith("INVALID_ARGUMENT: request.mutations[0].put_vertex.vertex.key");
    assertThat(nodes.getCalls()).isEmpty();
  }

  @Test
  void encodedWriteDoesNotDeclareTheCallersIdUnique() {
    byte[] request = WRITE.toBuilder().setRequestId("pay-991").build().toByteArray();
    client.sendEncoded(
        CallType.WRITE,
        0,
        new WireWriter().writeRaw(request),
        new ResponseHandler() {
          @Override
          public void onResponse(byte[] bytes, int offset, int length) {}

          @Override
          public void onError(ErrorDetail error) {}
        });
    await().until(() -> !nodes.getCalls().isEmpty());

    WriteRequest sent = nodes.getCalls().get(0).getWrite();
    assertThat(sent.getRequestId()).isEqualTo("pay-991");
    assertThat(sent.getRequestIdIsUnique()).isFalse();
  }

  @Test
  void unansweredWriteIsUnknownAndCanBeRetriedWithItsId() {
    nodes.forEachNode(node -> node.responder = call -> null);

    IncompleteWriteException failure =
        catchThrowableOfType(IncompleteWriteException.class, () -> client.write(SHORT_WRITE));

    assertThat(failure.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(failure.getRetryRequest().getRequestId())
        .isEqualTo(nodes.getCalls().get(0).getWrite().getRequestId());
  }

  @Test
  void writeThatWasNeverSentIsUnavailable() {
    RaftGraphClient unconnected = nodes.connectClient(builder -> builder);
    nodes.forEachNode(node -> node.paused = true);

    assertThatThrownBy(() -> unconnected.write(SHORT_WRITE)).hasMessageStartingWith("UNAVAILABLE");
    assertThat(nodes.getCalls()).noneMatch(BatchCall::hasWrite);
  }

  @Test
  void refusesRequestsPastTheInFlightLimitAndFailsPendingOnesOnClose() {
    RaftGraphClient bounded = nodes.connectClient(builder -> builder.setMaxInFlightBytes(500));
    nodes.forEachNode(node -> node.responder = call -> null);
    CompletableFuture<WriteResponse> pending = bounded.writeAsync(WRITE);
    await().until(() -> !nodes.getCalls().isEmpty());

    assertThatThrownBy(() -> bounded.write(WRITE)).hasMessageStartingWith("OVERLOADED");

    bounded.close();
    assertThatThrownBy(pending::join).hasCauseInstanceOf(IncompleteWriteException.class);
    assertThatThrownBy(() -> bounded.write(WRITE)).hasMessage("UNAVAILABLE: the client is closed");
  }

  @Test
  void refusesAnOversizedRequestWithoutSendingIt() {
    Mutation oversized =
        Mutations.putVertex(VERTEX, Map.of("text", "x".repeat(Limits.MAX_REQUEST_BYTES + 1)));

    assertThatThrownBy(() -> client.write(oversized)).hasMessageStartingWith("LIMIT_EXCEEDED");
    assertThat(nodes.getCalls()).isEmpty();
  }

  @Test
  void refusedWritesBehindABacklogDoNotFailLongBeforeTheirTimeout() {
    nodes.scriptResults(FakeNode.createFailure(ErrorCode.OVERLOADED));
    RaftGraphClient large = nodes.connectClient(builder -> builder.setMaxInFlightBytes(256 << 20));

    // The pacing delay of most of them exceeds their timeout of 30 s.
    List<CompletableFuture<WriteResponse>> results =
        Stream.generate(() -> large.writeAsync(WRITE)).limit(40_000).toList();
    await().atMost(Duration.ofSeconds(25)).until(() -> countAttemptedWrites() == results.size());
    // These retries take about a second, in which the last refused writes have backed off.
    int attemptCount = nodes.getCalls().size() + 100;
    await().atMost(Duration.ofSeconds(25)).until(() -> nodes.getCalls().size() > attemptCount);

    assertThat(results.stream().filter(CompletableFuture::isDone).count()).isZero();
  }

  @Test
  void backlogOfUnansweredCallsLeavesTheLoopMostlyIdle() throws Exception {
    nodes.forEachNode(node -> node.responder = call -> null);
    RaftGraphClient large = nodes.connectClient(builder -> builder.setMaxInFlightBytes(256 << 20));
    WriteRequest request = WRITE.toBuilder().setTimeoutMs(200_000).build();
    List<CompletableFuture<WriteResponse>> results =
        Stream.generate(() -> large.writeAsync(request)).limit(200_000).toList();
    await().atMost(Duration.ofMinutes(2)).until(() -> nodes.getCalls().size() >= results.size());
    Callable<Long> getCpuNs = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;

    long startNs = System.nanoTime();
    long startCpuNs = large.getExecutor().submit(getCpuNs).get();
    long endCpuNs = large.getExecutor().schedule(getCpuNs, 2, TimeUnit.SECONDS).get();

    assertThat(endCpuNs - startCpuNs).isLessThan((System.nanoTime() - startNs) / 3);
  }

  @Test
  void refusedWritesDoNotWaitBehindRefusedReads() {
    RaftGraphClient large = nodes.connectClient(builder -> builder.setMaxInFlightBytes(256 << 20));
    Set<String> refusedIds = ConcurrentHashMap.newKeySet();
    nodes.forEachNode(
        node ->
            node.responder =
                call ->
                    !call.hasWrite() || refusedIds.add(call.getWrite().getRequestId())
                        ? FakeNode.createFailure(ErrorCode.OVERLOADED)
                        : node.createSuccess(call));
    GetRequest read = GetRequest.newBuilder().setVertex(VERTEX).setTimeoutMs(200_000).build();
    int readCount = Stream.generate(() -> large.getAsync(read)).limit(100_000).toList().size();
    await().atMost(Duration.ofMinutes(2)).until(() -> nodes.getCalls().size() > readCount + 2000);

    List<CompletableFuture<WriteResponse>> results =
        Stream.generate(() -> large.writeAsync(WRITE)).limit(20).toList();

    assertThat(results).allMatch(result -> result.join().getResultsCount() == 1);
  }

  @Test
  void manyOverloadedRequestsShareTheirRetries() {
    int requestCount = 20_000;
    nodes.scriptResults(FakeNode.createFailure(ErrorCode.OVERLOADED));

    List<CompletableFuture<WriteResponse>> results =
        Stream.generate(() -> client.writeAsync(SHORT_WRITE)).limit(requestCount).toList();

    assertThat(results)
        .allMatch(result -> result.handle((response, failure) -> failure != null).join());
    // Backoff alone allows five attempts within the timeout.
    assertThat(nodes.getCalls().size()).isLessThan(2 * requestCount);
  }

  private long countAttemptedWrites() {
    return nodes.getCalls().stream().map(call -> call.getWrite().getRequestId()).distinct().count();
  }
}
