package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FirstAttemptTimeTest {
  private static final long LATER_TIME_MS = FakeNode.CLUSTER_TIME_MS + 3_600_000;
  private static final WriteRequest WRITE =
      Mutations.createRequest(Mutations.putVertex(FakeNodes.findVertexInShard(0), Map.of()));
  private static final WriteRequest SHORT_WRITE = WRITE.toBuilder().setTimeoutMs(700).build();
  private static final BatchResult.Builder EXPIRED =
      BatchResult.newBuilder().setError(Errors.EXPIRED_ATTEMPT_REFUSAL);
  private static final BatchResult.Builder UNKNOWN =
      FakeNode.createFailure(ErrorCode.OUTCOME_UNKNOWN);

  @AutoClose private FakeNodes nodes;
  private RaftGraphClient client;

  /** Leaves the client with a time that is an hour old, as a suspension of its machine does. */
  @BeforeEach
  void outdateTheClientTime() throws IOException {
    nodes = new FakeNodes();
    client = nodes.connectClient(builder -> builder);
    client.write(WRITE);
    client.awaitResult(client::refreshTopology);
    nodes.forEachNode(node -> node.batches.clear());
    nodes.setClusterTime(LATER_TIME_MS);
  }

  @Test
  void newWriteReplacesARefusedTime() {
    nodes.scriptResults(
        EXPIRED, BatchResult.newBuilder().setWrite(WriteResponse.getDefaultInstance()));

    client.write(WRITE);

    assertThat(nodes.getCalls())
        .extracting(call -> call.getWrite().getFirstAttemptTimeMs() >= LATER_TIME_MS)
        .containsExactlyInAnyOrder(false, true);
  }

  /** Retry time runs slower after a clock error, so an idle client's estimate gets ahead. */
  @Test
  void newWriteReplacesItsTimeAfterAnUnavailableError() {
    nodes.scriptResults(
        FakeNode.createFailure(ErrorCode.UNAVAILABLE),
        BatchResult.newBuilder().setWrite(WriteResponse.getDefaultInstance()));

    client.write(WRITE);

    assertThat(nodes.getCalls())
        .extracting(call -> call.getWrite().getFirstAttemptTimeMs() >= LATER_TIME_MS)
        .containsExactlyInAnyOrder(false, true);
  }

  @Test
  void retryRequestHasTheReplacedTime() {
    nodes.scriptResults(EXPIRED, UNKNOWN);

    long timeMs = getRetryTimeMs(client, SHORT_WRITE);

    assertThat(timeMs).isGreaterThanOrEqualTo(LATER_TIME_MS);
    assertThat(nodes.getCalls())
        .filteredOn(call -> call.getWrite().getFirstAttemptTimeMs() != timeMs)
        .hasSize(1);
  }

  @Test
  void timeStaysOnceAnAttemptMayHaveBeenApplied() {
    nodes.scriptResults(UNKNOWN, EXPIRED);

    assertAllAttemptsHaveTime(getRetryTimeMs(client, SHORT_WRITE));
  }

  @Test
  void timeOfTheCallerStays() {
    nodes.scriptResults(EXPIRED);

    getRetryTimeMs(client, SHORT_WRITE.toBuilder().setFirstAttemptTimeMs(7).build());

    assertAllAttemptsHaveTime(7);
  }

  @Test
  void retryRequestHasATimeAlthoughNoNodeKnewOne() {
    nodes.setClusterTime(0);
    nodes.scriptResults(UNKNOWN);

    assertThat(getRetryTimeMs(nodes.connectClient(builder -> builder), SHORT_WRITE)).isEqualTo(1);
  }

  private void assertAllAttemptsHaveTime(long expectedTimeMs) {
    assertThat(nodes.getCalls())
        .hasSizeGreaterThan(2)
        .allMatch(call -> call.getWrite().getFirstAttemptTimeMs() == expectedTimeMs);
  }

  private static long getRetryTimeMs(RaftGraphClient sender, WriteRequest request) {
    return catchThrowableOfType(IncompleteWriteException.class, () -> sender.write(request))
        .getRetryRequest()
        .getFirstAttemptTimeMs();
  }
}
