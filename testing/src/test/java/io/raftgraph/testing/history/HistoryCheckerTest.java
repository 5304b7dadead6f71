package io.raftgraph.testing.history;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.ShardRead;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Histories of two puts of one vertex, each with one defect that the checker must report. */
class HistoryCheckerTest {
  private static final VertexId VERTEX = Elements.createVertexId("account", "a0");

  private long nowMs;
  private final History history = new History(() -> TimeUnit.MILLISECONDS.toNanos(++nowMs));
  private final Workload workload = new Workload(new SplittableRandom(1), 1, 100);
  private final List<Change> changes = new ArrayList<>();
  private final WriteRequest firstPut = createPut();
  private final WriteRequest secondPut = createPut();

  @BeforeEach
  void saveFirstPut() {
    recordOperation(firstPut, applyPut(firstPut));
  }

  @Test
  void acceptsEitherValueDuringConcurrentWrite() {
    int operationId = history.beginOperation(secondPut);
    WriteResponse response = applyPut(secondPut);
    recordRead(1, Consistency.LEADER, 0);
    recordRead(2, Consistency.LEADER, 0);
    history.completeOperation(operationId, response);

    assertThatCode(this::checkHistory).doesNotThrowAnyException();
  }

  @Test
  void reportsReadThatGoesBackDuringAmbiguousWrite() {
    recordOperation(secondPut, History.NO_RESPONSE);
    applyPut(secondPut);
    recordRead(2, Consistency.FOLLOWER, 0);
    recordRead(1, Consistency.LEADER, 0);

    assertViolates("P2");
  }

  @Test
  void reportsLostAcknowledgedWrite() {
    recordOperation(secondPut, applyPut(secondPut));
    changes.removeLast();

    assertViolates("P1");
  }

  @Test
  void reportsRetryThatAppliedTwice() {
    recordOperation(secondPut, History.NO_RESPONSE);
    applyPut(secondPut);
    recordOperation(secondPut, applyPut(secondPut));

    assertViolates("P9");
  }

  @Test
  void reportsRefusedWriteThatApplied() {
    recordOperation(secondPut, Errors.createDetail(ErrorCode.NO_QUORUM, ""));
    applyPut(secondPut);

    assertViolates("P5");
  }

  @Test
  void reportsOnlyUnderstatedLag() {
    recordOperation(secondPut, applyPut(secondPut));
    nowMs += 100;
    recordRead(1, Consistency.FOLLOWER, 110);
    checkHistory();
    recordRead(1, Consistency.FOLLOWER, 90);

    assertViolates("P3");
  }

  @Test
  void reportsFollowerReadThatOmitsItsShard() {
    recordOperation(
        GetRequest.newBuilder().setVertex(VERTEX).setConsistency(Consistency.FOLLOWER).build(),
        GetResponse.getDefaultInstance());
    assertViolates("P3");
  }

  @Test
  void reportsHeartbeatAheadOfUndeliveredChange() {
    StreamRecord stream = history.beginStream(SubscribeRequest.getDefaultInstance());
    StreamBatch.Builder heartbeat = StreamBatch.newBuilder().setType(StreamBatch.Type.HEARTBEAT);
    stream.addBatch(heartbeat.build());
    stream.addBatch(heartbeat.setLastSequence(1).build());

    assertViolates("P4");
  }

  @Test
  void reportsExpiredToken() {
    history
        .beginStream(SubscribeRequest.getDefaultInstance())
        .addBatch(
            StreamBatch.newBuilder()
                .setError(Errors.createDetail(ErrorCode.TOKEN_EXPIRED, ""))
                .build());

    assertViolates("P4");
  }

  @Test
  void reportsPutWhoseFilterDidNotMatch() {
    WriteRequest.Builder put = secondPut.toBuilder();
    put.getMutationsBuilder(0)
        .getPutVertexBuilder()
        .getIfMatchBuilder()
        .setProperty(Workload.COUNT_PROPERTY)
        .setExists(false);
    recordOperation(put.build(), applyPut(secondPut));

    assertViolates("condition");
  }

  @Test
  void reportsFailureOfASatisfiedCondition() {
    WriteRequest.Builder put = secondPut.toBuilder();
    put.getMutationsBuilder(0).getPutVertexBuilder().setIfExists(true);
    recordOperation(put.build(), Errors.createDetail(ErrorCode.CONDITION_FAILED, ""));

    assertViolates("P2");
  }

  @Test
  void reportsEdgeWithOneHalf() {
    changes.add(
        Change.newBuilder()
            .setSequence(2)
            .setOperation(Change.Operation.PUT_IN_EDGE)
            .setEdge(Edge.newBuilder().setSource(VERTEX).setTarget(VERTEX))
            .setAfter(PropertyMap.getDefaultInstance())
            .build());

    assertViolates("P8");
  }

  private WriteRequest createPut() {
    return (WriteRequest) workload.createWritesOfAllVertices().getFirst();
  }

  private WriteResponse applyPut(WriteRequest request) {
    long sequence = changes.size() + 1L;
    Change.Builder change =
        Change.newBuilder()
            .setSequence(sequence)
            .setOperation(Change.Operation.PUT_VERTEX)
            .setVertex(VERTEX);
    change
        .getAfterBuilder()
        .addProperties(Elements.createProperty(Workload.COUNT_PROPERTY, sequence))
        .addAllProperties(request.getMutations(0).getPutVertex().getPropertiesList());
    MutationResult.Builder result =
        MutationResult.newBuilder().setVersion(sequence).setOutcome(MutationResult.Outcome.CREATED);
    if (!changes.isEmpty()) {
      change.setBefore(changes.getLast().getAfter());
      result.setOutcome(MutationResult.Outcome.UPDATED);
    }
    changes.add(change.build());
    return WriteResponse.newBuilder().addResults(result).setBookmark("b" + sequence).build();
  }

  private void recordRead(int version, Consistency consistency, long lagMs) {
    recordOperation(
        GetRequest.newBuilder().setVertex(VERTEX).setConsistency(consistency).build(),
        GetResponse.newBuilder()
            .setFound(true)
            .setVersion(version)
            .addAllProperties(changes.get(version - 1).getAfter().getPropertiesList())
            .addShards(ShardRead.newBuilder().setLagMs(lagMs))
            .build());
  }

  private void recordOperation(Message request, Message result) {
    history.completeOperation(history.beginOperation(request), result);
  }

  private void checkHistory() {
    HistoryChecker.checkHistory(history, List.of(changes));
  }

  private void assertViolates(String promise) {
    assertThatThrownBy(this::checkHistory)
        .isInstanceOf(PromiseViolation.class)
        .hasMessageStartingWith(promise + ":");
  }
}
