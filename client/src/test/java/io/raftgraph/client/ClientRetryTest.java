package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
    "OUTCOME_UNKNOWN, NO_QUORUM, OUTCOME_UNKNOWN",
    "OUTCOME_UNKNOWN, PERMISSION_DENIED, OUTCOME_UNKNOWN",
    "OUTCOME_UNKNOWN, STORAGE_FULL, OUTCOME_UNKNOWN",
    "OUTCOME_UNKNOWN, CONDITION_FAILED, CONDITION_FAILED",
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
}
