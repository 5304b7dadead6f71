package io.raftgraph.graph.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.outcome.RequestOutcome;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.Change.Operation;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EvaluatorTest {
  private static final String EDGE_A_B = "source <a> label: 'paid' target <b>";

  private final TestShard shard = new TestShard(0, 1);

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void edgeCreatesItsEndpointsAndStreamsItsInHalfLast() throws IOException {
    assertThat(shard.write("put_edge {" + EDGE_A_B + "}")).containsExactly("CREATED 2");
    shard.commitAll();

    assertThat(shard.stream)
        .extracting(Change::getOperation)
        .containsExactly(
            Operation.PUT_VERTEX,
            Operation.PUT_OUT_EDGE,
            Operation.PUT_VERTEX,
            Operation.PUT_IN_EDGE);
  }

  @Test
  void overflowingIncrementRejectsTheWholeRequest() throws IOException {
    assertThat(
            shard.write(
                "put_vertex {vertex <a> properties {name: 'n' integer_value: 9223372036854775807}}",
                "put_vertex {vertex <a> increments {name: 'n' integer_value: 1}}"))
        .containsExactly("INCREMENT_OVERFLOW 1");
    shard.commitAll();

    assertThat(shard.stream).isEmpty();
  }

  @Test
  void largestElementIsUpdatedWithBothImagesButCannotGrow() throws IOException {
    shard.evaluate(List.of(createLargePut("p", 'x'), createLargePut("p", 'y')));
    RequestOutcome growth = shard.evaluate(List.of(createLargePut("q", 'z')));
    shard.commitAll();

    assertThat(TestShard.describeResults(growth)).containsExactly("PROPERTIES_TOO_LARGE 0");
    assertThat(shard.stream.getLast().getSerializedSize())
        .isBetween(2 << 20, Limits.MAX_CHANGE_BYTES);
  }

  @Test
  void smallRequestWithOversizedImagesIsRejected() {
    shard.evaluate(List.of(createLargePut("p", 'x')));
    String[] increments = new String[20];
    Arrays.fill(increments, "put_vertex {vertex <a> increments {name: 'n' integer_value: 1}}");

    assertThat(shard.write(increments)).containsExactly("CHANGES_TOO_LARGE 7");
  }

  @Test
  void erasureLeavesBeforeImagesOut() throws IOException {
    shard.write("put_edge {" + EDGE_A_B + " properties {name: 'card' string_value: '4111'}}");
    shard.write(
        "delete_edge {" + EDGE_A_B + " erase: true}", "delete_vertex {vertex <a> erase: true}");
    shard.commitAll();

    assertThat(shard.stream.subList(4, shard.stream.size()))
        .hasSize(3)
        .allMatch(change -> change.getCause() == Cause.ERASURE && !change.hasBefore());
  }

  @Test
  void deleteEdgesSeesPendingEdgesInItsWindowOnly() {
    shard.write("put_edge {" + EDGE_A_B + " timestamp_ms: 10}");

    assertThat(
            shard.write(
                "delete_edges {vertex <a> to_ms: 10}",
                "delete_edges {vertex <a> direction: IN}",
                "delete_edges {vertex <a> labels: 'used'}",
                "delete_edges {vertex <b> direction: IN labels: 'paid' from_ms: 10}"))
        .containsExactly("UNCHANGED 0", "UNCHANGED 0", "UNCHANGED 0", "DELETED 0");
  }

  @Test
  void deletionSurvivesFailoverAndLaterEdgeRecreatesTheVertex() throws IOException {
    shard.write("put_edge {" + EDGE_A_B + "}", "delete_vertex {vertex <a>}");
    shard.commitAll();
    shard.restartLeader();
    var running = shard.leader.listSystemValues(Deletion.KEY_PREFIX).firstEntry();

    assertThat(shard.write("put_vertex {vertex <a>}")).containsExactly("DELETION_IN_PROGRESS");
    assertThat(shard.write("put_edge {" + EDGE_A_B + " key: 'later'}"))
        .containsExactly("CREATED 5");
    Deletion deletion = Deletion.decode(running.getValue().bytes());
    assertThat(deletion.includesVersion(0, 2)).isTrue();
    assertThat(deletion.includesVersion(0, 5)).isFalse();

    shard.write("delete_edge {" + EDGE_A_B + "}");
    shard.evaluator.finishDeletion(running.getKey());
    shard.commitAll();

    assertThat(shard.stream)
        .extracting(Change::getOperation)
        .endsWith(Operation.DELETE_VERTEX, Operation.PUT_VERTEX);
    assertThat(shard.write("put_vertex {vertex <a>}")).containsExactly("UNCHANGED 10");
  }

  @Test
  void requestIdRepeatedAfterExpiryDoesNotOverwriteItsRunningDeletion() throws IOException {
    shard.write("put_edge {" + EDGE_A_B + "}", "delete_vertex {vertex <a>}");
    shard.commitAll();
    shard.evaluator.expireOutcomes(shard.timeMs);
    shard.commitAll();

    shard.requestCount = 0;
    shard.write("delete_edges {vertex <a>}");
    shard.commitAll();

    assertThat(shard.leader.listSystemValues(Deletion.KEY_PREFIX)).hasSize(2);
  }

  @Test
  void systemValueVersionsAreNotReusedAfterRemovalAndRestart() throws IOException {
    long version = shard.evaluator.setSystemValue("key", new byte[] {1});
    assertThat(shard.evaluator.compareAndSetSystemValue("key", 0, null)).isFalse();
    assertThat(shard.evaluator.compareAndSetSystemValue("key", version, null)).isTrue();
    shard.commitAll();
    shard.restartLeader();

    assertThat(shard.evaluator.getSystemValue("key")).isNull();
    assertThat(shard.evaluator.setSystemValue("key", new byte[] {2})).isGreaterThan(version);
  }

  @Test
  void loggedTimeDoesNotFollowAClockThatMovesBack() throws IOException {
    shard.write("put_vertex {vertex <a>}");
    shard.commitAll();
    shard.restartLeader();
    shard.timeMs = 5;
    shard.write("put_vertex {vertex <b>}");
    shard.commitAll();

    assertThat(shard.stream).extracting(Change::getCommitTimeMs).containsExactly(1_000L, 1_000L);
  }

  private static Mutation createLargePut(String name, char filler) {
    Mutation.Builder mutation = TestMutations.parseMutation("put_vertex {vertex <a>}").toBuilder();
    mutation
        .getPutVertexBuilder()
        .addProperties(
            Property.newBuilder()
                .setName(name)
                .setStringValue(String.valueOf(filler).repeat(1 << 20)));
    return mutation.build();
  }
}
