package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.JoinGroupResponse;
import io.raftgraph.protocol.v1.LeaveGroupRequest;
import io.raftgraph.protocol.v1.ResetGroupRequest;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Consumer groups for which the rebuilt shard 0 has no token. */
class GroupRebuildTest {
  private static final Duration UNTIL_WIPED = Duration.ofDays(1);

  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, 5, 3, Map.of());
  private final List<Integer> nodes =
      cluster.cluster.findNewestTopology().orElseThrow().getReplicaNodes(0);
  private final int otherNode = nodes.contains(5) ? 4 : 5;

  @ParameterizedTest
  @EnumSource(names = {"EARLIEST", "LATEST", "SNAPSHOT"})
  void groupWhosePositionWasLostLearnsOfTheRebuild(SubscribeRequest.From from) {
    assertThat(subscribeMember(from).error.getMessage()).isEmpty();
    cluster.write(List.of(Mutations.putVertex(BlockingCluster.findVertex("account", 0), Map.of())));
    cluster.runFor(Duration.ofSeconds(1));

    rebuildWithoutReplica();

    assertThat(subscribeMember(from).error.getCode()).isEqualTo(ErrorCode.TOKEN_HISTORY_MISMATCH);
  }

  @Test
  void groupThatIsCreatedAfterTheRebuildUsesItsStart() {
    rebuildWithoutReplica();

    RecordingSubscriber subscriber = subscribeMember(SubscribeRequest.From.EARLIEST);

    assertThat(subscriber.error.getMessage()).isEmpty();
    assertThat(subscriber.batches).isNotEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"EARLIEST", "SNAPSHOT"})
  void groupWhoseResetWasUnresolvedOnTheSurvivorLearnsOfTheRebuild(SubscribeRequest.From from) {
    int survivor = nodes.stream().filter(nodeId -> nodeId != otherNode).findFirst().orElseThrow();
    subscribeMember(from);
    resetGroup(from);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.crashNode(survivor, UNTIL_WIPED);
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(subscribeMember(from).error.getMessage()).isEmpty();
    nodes.stream()
        .filter(nodeId -> nodeId != survivor)
        .forEach(nodeId -> cluster.crashNode(nodeId, UNTIL_WIPED));
    cluster.cluster.getMachine(survivor).downUntilNs = 0;
    cluster.runFor(Duration.ofSeconds(3));
    cluster.forceLeader(survivor);

    assertThat(subscribeMember(from).error.getCode()).isEqualTo(ErrorCode.TOKEN_HISTORY_MISMATCH);

    resetGroup(from);
    assertThat(subscribeMember(from).error.getMessage()).isEmpty();
  }

  private void resetGroup(SubscribeRequest.From from) {
    cluster.call(
        otherNode,
        LeaveGroupRequest.newBuilder().setGroup("audit").setMemberId("member").build(),
        Empty.parser());
    cluster.runFor(Duration.ofSeconds(15));
    cluster.call(
        otherNode,
        ResetGroupRequest.newBuilder().setGroup("audit").setFrom(from).build(),
        Empty.parser());
  }

  private void rebuildWithoutReplica() {
    nodes.forEach(nodeId -> cluster.crashNode(nodeId, UNTIL_WIPED));
    cluster.forceLeader(otherNode);
  }

  private RecordingSubscriber subscribeMember(SubscribeRequest.From from) {
    JoinGroupRequest join =
        JoinGroupRequest.newBuilder().setGroup("audit").setMemberId("member").setFrom(from).build();
    long epoch =
        cluster.call(otherNode, join, JoinGroupResponse.parser()).getAssignments(0).getEpoch();
    RecordingSubscriber subscriber =
        cluster.subscribe(
            otherNode, SubscribeRequest.newBuilder().setGroup("audit").setEpoch(epoch));
    cluster.runFor(Duration.ofSeconds(1));
    subscriber.disconnect();
    return subscriber;
  }
}
