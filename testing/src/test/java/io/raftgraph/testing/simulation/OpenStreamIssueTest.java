package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AcknowledgeRequest;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.DescribeGroupResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.FinalizeUpgradeRequest;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.JoinGroupResponse;
import io.raftgraph.protocol.v1.LeaveGroupRequest;
import io.raftgraph.protocol.v1.StreamFilter;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The filter of a token, and the errors of a group member's calls. */
final class OpenStreamIssueTest {
  private static final String GROUP = "audit";

  @AutoClose private final ScriptedStreams streams = new ScriptedStreams(3, Map.of(), 2);

  @Test
  void widerFilterIsRefusedUnlessItIsAnUpdate() {
    streams.putVertex("dropped");
    String token = readToken(SubscribeRequest.newBuilder().setFrom(From.EARLIEST), "card", "user");
    streams.putVertex("later");
    SubscribeRequest start = SubscribeRequest.newBuilder().setToken(token).build();

    assertThat(List.of(start.toBuilder(), start.toBuilder().addLabels("account")))
        .allMatch(wider -> streams.readToEnd(wider).error.getCode() == ErrorCode.CONDITION_FAILED);
    assertThat(readToken(start.toBuilder(), "user", "card", "user")).isNotEqualTo(token);

    RecordingSubscriber updated = streams.readToEnd(start.toBuilder().setUpdateFilter(true));
    assertThat(ScriptedStreams.getKeys(updated)).containsExactly("later");
    // A stream without a filter has dropped nothing, so its token suits every filter.
    assertThat(readToken(SubscribeRequest.newBuilder().setToken(updated.getToken()), "card"))
        .isNotEmpty();
  }

  @Test
  void tokenOfASnapshotRowNamesTheFilter() {
    streams.putVertex("row");
    RecordingSubscriber snapshot =
        streams.readToEnd(
            SubscribeRequest.newBuilder()
                .setFrom(From.SNAPSHOT)
                .setRowTokens(true)
                .addOperations(Change.Operation.PUT_VERTEX));
    String token =
        snapshot.batches.stream()
            .flatMap(batch -> batch.getRowsList().stream())
            .findFirst()
            .orElseThrow()
            .getToken();

    assertThat(streams.readToEnd(SubscribeRequest.newBuilder().setToken(token)).error.getCode())
        .isEqualTo(ErrorCode.CONDITION_FAILED);
  }

  @ParameterizedTest
  @EnumSource(names = {"EARLIEST", "SNAPSHOT"})
  void tokensOfAGroupNameItsFilter(From from) {
    streams.putVertex("dropped");
    JoinGroupResponse assignments =
        streams.joinGroup(
            JoinGroupRequest.newBuilder()
                .setGroup(GROUP)
                .setMemberId("first")
                .setFrom(from)
                .setFilter(StreamFilter.newBuilder().addLabels("card"))
                .build());
    var claim = ScriptedStreams.createClaim(GROUP, assignments);
    String delivered = readToken(claim.clone().setFrom(from), "card");
    streams.acknowledgeToken(claim, delivered);
    String stored = streams.describeGroup(GROUP).getShards(0).getToken();
    String continued = readToken(SubscribeRequest.newBuilder().setToken(delivered), "card");

    assertThat(stored).isEqualTo(delivered);
    assertThat(List.of(delivered, continued)).allMatch(this::isRefusedWithoutAFilter);
    assertThat(readToken(claim.setToken(delivered), "card")).isNotEmpty();
  }

  @Test
  void openStreamNamesItsFilterAfterTheFinalization() {
    try (ScriptedStreams old = new ScriptedStreams(3, Map.of(), 1)) {
      Machine machine = old.findFollower();
      RecordingSubscriber stream =
          new RecordingSubscriber(
              machine, SubscribeRequest.newBuilder().setFrom(From.EARLIEST).addLabels("card"));
      old.scheduler.runFor(Scheduler.SECOND_NS);
      old.runUntil(
          BlockingCluster.send(machine, FinalizeUpgradeRequest.getDefaultInstance(), false)
              ::isDone);
      old.scheduler.runFor(3 * Scheduler.SECOND_NS);

      SubscribeRequest.Builder wider = SubscribeRequest.newBuilder().setToken(stream.getToken());
      assertThat(old.readToEnd(wider).error.getCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
    }
  }

  @Test
  void joinThatIsReportedAsNotAppliedAddsNoMember() {
    streams.joinGroup(GROUP, "first", From.EARLIEST);

    assertErrorMatchesGroup(
        JoinGroupRequest.newBuilder()
            .setGroup(GROUP)
            .setMemberId("second")
            .setFrom(From.EARLIEST)
            .build());
  }

  @Test
  void leaveThatIsReportedAsNotAppliedRemovesNoMember() {
    streams.joinGroup(GROUP, "first", From.EARLIEST);

    assertErrorMatchesGroup(
        LeaveGroupRequest.newBuilder().setGroup(GROUP).setMemberId("first").build());
  }

  @Test
  void acknowledgementThatIsReportedAsNotAppliedMovesNoToken() {
    streams.putVertex("first");
    var claim =
        ScriptedStreams.createClaim(GROUP, streams.joinGroup(GROUP, "first", From.EARLIEST));

    assertErrorMatchesGroup(
        AcknowledgeRequest.newBuilder()
            .setGroup(GROUP)
            .setEpoch(claim.getEpoch())
            .setToken(streams.readToEnd(claim).getToken())
            .build());
  }

  private boolean isRefusedWithoutAFilter(String token) {
    return streams.readToEnd(SubscribeRequest.newBuilder().setToken(token)).error.getCode()
        == ErrorCode.CONDITION_FAILED;
  }

  private String readToken(SubscribeRequest.Builder request, String... labels) {
    RecordingSubscriber stream = streams.readToEnd(request.addAllLabels(List.of(labels)));
    assertThat(stream.error).isEqualTo(ErrorDetail.getDefaultInstance());
    return stream.getToken();
  }

  /** Sends {@code request} through a node that can send to its peers, but receives nothing. */
  private void assertErrorMatchesGroup(Message request) {
    DescribeGroupResponse before = streams.describeGroup(GROUP);
    Machine receiver = streams.findFollower();
    List<Runnable> linkRepairs =
        streams.cluster.getOtherMachines(receiver).stream()
            .map(other -> streams.cluster.network.cutLink(other.nodeId, receiver.nodeId))
            .toList();

    long startNs = streams.cluster.scheduler.getNowNs();
    CompletableFuture<byte[]> response = BlockingCluster.send(receiver, request, false);
    streams.runUntil(response::isDone);
    // The consumers of the clients stop at OUTCOME_UNKNOWN, but give up a call after 2.5 s.
    assertThat(streams.cluster.scheduler.getNowNs() - startNs)
        .isGreaterThan(4 * Scheduler.SECOND_NS);
    linkRepairs.forEach(Runnable::run);

    if (response.exceptionNow() instanceof RaftGraphException error
        && error.getDetail().getCode() != ErrorCode.OUTCOME_UNKNOWN) {
      DescribeGroupResponse after = streams.describeGroup(GROUP);
      assertThat(after.getMembersList())
          .as("the members after %s", error.getMessage())
          .isEqualTo(before.getMembersList());
      assertThat(after.getShards(0).getToken())
          .as("the token after %s", error.getMessage())
          .isEqualTo(before.getShards(0).getToken());
    }
  }
}
