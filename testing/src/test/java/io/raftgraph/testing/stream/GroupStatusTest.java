package io.raftgraph.testing.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.JoinGroupResponse;
import io.raftgraph.protocol.v1.LeaveGroupRequest;
import io.raftgraph.protocol.v1.LeaveGroupResponse;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class GroupStatusTest {
  private static final String GROUP = "audit";
  private static final String MEMBER = "member-1";

  @AutoClose
  private final BlockingCluster cluster =
      new BlockingCluster(1, Map.of("stream.group.processing.timeout", "6s"));

  @Test
  void growingLagIsNoLongerReportedOnceTheOnlyMemberHasLeft() {
    JoinGroupRequest.Builder heartbeat =
        JoinGroupRequest.newBuilder()
            .setGroup(GROUP)
            .setMemberId(MEMBER)
            .setFrom(SubscribeRequest.From.LATEST);
    for (int count = 0; count < 20; count++) {
      heartbeat.setAppliedGeneration(
          cluster.call(heartbeat.build(), JoinGroupResponse.parser()).getGeneration());
      cluster.write(
          List.of(
              Mutations.putVertex(
                  BlockingCluster.findVertex("account", 0), Map.of("count", count))));
      cluster.runFor(Duration.ofMillis(500));
    }
    assertThat(listProblems()).anyMatch(problem -> problem.endsWith("its lag is growing."));

    cluster.call(
        LeaveGroupRequest.newBuilder().setGroup(GROUP).setMemberId(MEMBER).build(),
        LeaveGroupResponse.parser());

    assertThat(listProblems()).isEmpty();
  }

  @Test
  void stalledMemberThatEchoesGenerationsRejoinsOnlyWhenItIsAlone() {
    JoinGroupRequest.Builder stalled =
        JoinGroupRequest.newBuilder()
            .setGroup(GROUP)
            .setMemberId(MEMBER)
            .setFrom(SubscribeRequest.From.EARLIEST);
    JoinGroupRequest.Builder second = stalled.clone().setMemberId("member-2");
    for (int seconds = 0; seconds < 25; seconds++) {
      stalled.setHandlerTimeMs(1000 * seconds);
      int assignmentCount = sendHeartbeat(stalled).getAssignmentsCount();
      sendHeartbeat(second);
      assertThat(assignmentCount == 0 || seconds < 10).isTrue();
      cluster.runFor(Duration.ofSeconds(1));
    }

    cluster.call(
        LeaveGroupRequest.newBuilder().setGroup(GROUP).setMemberId("member-2").build(),
        LeaveGroupResponse.parser());

    sendHeartbeat(stalled);
    assertThat(sendHeartbeat(stalled).getAssignmentsList()).isNotEmpty();
  }

  private JoinGroupResponse sendHeartbeat(JoinGroupRequest.Builder request) {
    JoinGroupResponse response = cluster.call(request.build(), JoinGroupResponse.parser());
    request.setAppliedGeneration(response.getGeneration());
    return response;
  }

  private List<String> listProblems() {
    return cluster
        .call(StatusRequest.getDefaultInstance(), StatusResponse.parser())
        .getProblemsList()
        .stream()
        .map(Problem::getDescription)
        .toList();
  }
}
