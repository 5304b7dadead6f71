package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AcknowledgeRequest;
import io.raftgraph.protocol.v1.DescribeGroupResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.LeaveGroupRequest;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import io.raftgraph.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The known issues of tokens and of a group member's calls. */
final class OpenStreamIssueTest {
  private static final String GROUP = "audit";
  private static final String REPORTED_AS_NOT_APPLIED =
      "a group member's call can take effect despite NO_QUORUM or UNAVAILABLE";

  @AutoClose private final ScriptedStreams streams = new ScriptedStreams(3, Map.of());

  @Test
  @ExpectedFailure("a token names no filter, so a wider filter does not get the earlier changes")
  void widerFilterIsRefusedOrGetsTheDroppedChanges() {
    streams.putVertex("dropped");
    String token =
        streams
            .readToEnd(SubscribeRequest.newBuilder().setFrom(From.EARLIEST).addLabels("card"))
            .getToken();

    RecordingSubscriber resumed = streams.readToEnd(SubscribeRequest.newBuilder().setToken(token));

    if (resumed.error.getCode() != ErrorCode.TOKEN_INVALID) {
      assertThat(ScriptedStreams.getKeys(resumed)).containsExactly("dropped");
    }
  }

  @Test
  @ExpectedFailure(REPORTED_AS_NOT_APPLIED)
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
  @ExpectedFailure(REPORTED_AS_NOT_APPLIED)
  void leaveThatIsReportedAsNotAppliedRemovesNoMember() {
    streams.joinGroup(GROUP, "first", From.EARLIEST);

    assertErrorMatchesGroup(
        LeaveGroupRequest.newBuilder().setGroup(GROUP).setMemberId("first").build());
  }

  @Test
  @ExpectedFailure(REPORTED_AS_NOT_APPLIED)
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

  /** Sends {@code request} through a node that can send to its peers, but receives nothing. */
  private void assertErrorMatchesGroup(Message request) {
    DescribeGroupResponse before = streams.describeGroup(GROUP);
    Machine receiver = streams.findFollower();
    List<Runnable> linkRepairs =
        streams.cluster.getOtherMachines(receiver).stream()
            .map(other -> streams.cluster.network.cutLink(other.nodeId, receiver.nodeId))
            .toList();

    CompletableFuture<byte[]> response = BlockingCluster.send(receiver, request, false);
    streams.runUntil(response::isDone);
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
