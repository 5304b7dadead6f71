package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static io.raftgraph.testing.simulation.ScriptedStreams.DELAY_NS;
import static io.raftgraph.testing.simulation.ScriptedStreams.METADATA_SHARD;
import static io.raftgraph.testing.simulation.ScriptedStreams.createClaim;
import static io.raftgraph.testing.simulation.ScriptedStreams.getKeys;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.protocol.v1.DeleteGroupRequest;
import io.raftgraph.protocol.v1.DescribeGroupRequest;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Late and concurrent calls of consumer groups. Each loop sweeps the delay over a call's steps. */
class GroupRaceTest {
  private static final int STEP_COUNT = 40;

  @AutoClose private final ScriptedStreams streams = new ScriptedStreams(3, Map.of());
  private final Scheduler scheduler = streams.scheduler;

  @Test
  void abandonedFirstSubscriptionDoesNotMoveTheToken() {
    for (int step = 0; step < STEP_COUNT; step++) {
      String group = "g" + step;
      SubscribeRequest.Builder claim =
          createClaim(group, streams.joinGroup(group, "member", From.SNAPSHOT));
      abandonSubscription(claim, step * DELAY_NS);
      streams.acknowledgeToken(claim, streams.readToEnd(claim).getToken());
      streams.putVertex(group);
      scheduler.runFor(2 * SECOND_NS);

      assertThat(getKeys(streams.readToEnd(claim))).containsExactly(group);
      // The next group's abandoned subscription must not share this snapshot.
      scheduler.runFor(70 * SECOND_NS);
    }
  }

  @Test
  void lateClaimOfADeletedGroupDoesNotPositionItsSuccessor() {
    streams.putVertex("retained");
    for (int step = 0; step < STEP_COUNT; step++) {
      String group = "g" + step;
      abandonSubscription(
          createClaim(group, streams.joinGroup(group, "old", From.LATEST)), step * DELAY_NS / 4);
      streams.leaveGroup(group, "old");
      streams.requireSuccess(createDelete(group));
      scheduler.runFor(2 * SECOND_NS);

      SubscribeRequest.Builder claim =
          createClaim(group, streams.joinGroup(group, "new", From.EARLIEST));

      assertThat(streams.describeGroup(group).getShards(0).getToken()).isEmpty();
      assertThat(getKeys(streams.readToEnd(claim))).containsExactly("retained");
    }
  }

  @Test
  void refusedDeleteKeepsTheTokens() {
    streams.putVertex("acknowledged");
    int refusalCount = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      String group = "g" + step;
      SubscribeRequest.Builder claim =
          createClaim(group, streams.joinGroup(group, "old", From.EARLIEST));
      streams.acknowledgeToken(claim, streams.readToEnd(claim).getToken());
      streams.leaveGroup(group, "old");
      List<Message> results = new ArrayList<>();
      ClientConnection.sendRequest(
          streams.cluster, streams.findFollower().process, createDelete(group), results::add);
      scheduler.runFor(step * DELAY_NS / 2);
      claim = createClaim(group, streams.joinGroup(group, "new", From.EARLIEST));
      streams.runUntil(() -> !results.isEmpty());

      boolean isRefused = results.getFirst() instanceof ErrorDetail;
      refusalCount += isRefused ? 1 : 0;
      assertThat(getKeys(streams.readToEnd(claim))).hasSize(isRefused ? 0 : 1);
    }
    assertThat(refusalCount).isBetween(1, STEP_COUNT - 1);
  }

  @Test
  void lateHeartbeatDoesNotCreateADeletedGroupAgain() {
    JoinGroupRequest.Builder join =
        JoinGroupRequest.newBuilder().setGroup("risk").setMemberId("old").setFrom(From.LATEST);
    join.setAppliedGeneration(streams.joinGroup(join.build()).getGeneration());
    streams.leaveGroup("risk", "old");
    streams.requireSuccess(createDelete("risk"));

    assertThat(streams.callNode(join.build()))
        .isInstanceOfSatisfying(
            ErrorDetail.class, error -> assertThat(error.getMessage()).contains("was deleted"));
  }

  @Test
  void firstJoinThatWaitedOnAPausedNodeDoesNotCreateADeletedGroupAgain() {
    JoinGroupRequest join =
        JoinGroupRequest.newBuilder()
            .setGroup("risk")
            .setMemberId("old")
            .setFrom(From.LATEST)
            .build();
    Machine follower = streams.findFollower();
    follower.process.pause(5 * SECOND_NS);
    ClientConnection.sendRequest(streams.cluster, follower.process, join, _ -> {});
    streams.joinGroup(join);
    streams.leaveGroup("risk", "old");
    streams.requireSuccess(createDelete("risk"));
    scheduler.runFor(7 * SECOND_NS);

    assertThat(streams.callNode(DescribeGroupRequest.newBuilder().setGroup("risk").build()))
        .isInstanceOfSatisfying(
            ErrorDetail.class, error -> assertThat(error.getMessage()).contains("does not exist"));
  }

  @Test
  void firstJoinThatWasCancelledDuringAShortPauseDoesNotCreateADeletedGroupAgain() {
    JoinGroupRequest join =
        JoinGroupRequest.newBuilder()
            .setGroup("risk")
            .setMemberId("old")
            .setFrom(From.LATEST)
            .build();
    Machine follower = streams.findFollower();
    follower.process.pause(SECOND_NS);
    BlockingCluster.send(follower, join, false).cancel(false);
    streams.joinGroup(join);
    streams.leaveGroup("risk", "old");
    streams.requireSuccess(createDelete("risk"));

    scheduler.runFor(3 * SECOND_NS);

    assertThat(streams.callNode(DescribeGroupRequest.newBuilder().setGroup("risk").build()))
        .isInstanceOfSatisfying(
            ErrorDetail.class, error -> assertThat(error.getMessage()).contains("does not exist"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"token", "from", "from_time_ms"})
  void subscriptionWithAStartFieldFencesTheFormerOwner(String field) {
    RecordingSubscriber formerOwner =
        streams.subscribe(
            streams.findFollower(),
            createClaim("risk", streams.joinGroup("risk", "old", From.LATEST)));
    streams.leaveGroup("risk", "old");
    SubscribeRequest.Builder claim =
        createClaim("risk", streams.joinGroup("risk", "new", From.LATEST));
    switch (field) {
      case "token" -> claim.setToken(formerOwner.getToken());
      case "from" -> claim.setFrom(From.EARLIEST);
      default -> claim.setFromTimeMs(0);
    }

    RecordingSubscriber owner = streams.subscribe(streams.findLeader(0), claim);

    streams.runUntil(() -> formerOwner.isClosed);
    assertThat(formerOwner.error.getCode()).isEqualTo(ErrorCode.FENCED);
    streams.acknowledgeToken(claim, owner.getToken());
  }

  @Test
  void joinFixesTheStartOfALatestGroupWithoutStartTokens() {
    streams.joinGroup("risk", "old", From.LATEST);
    streams.leaveGroup("risk", "old");
    // Release 0.1.0 stored no start tokens.
    Machine coordinator = streams.findLeader(METADATA_SHARD);
    Replica replica = coordinator.process.findReplica(METADATA_SHARD);
    coordinator.process.runOnLoop(
        replica.getLoop(),
        () ->
            replica.awaitWritable(
                Waiter.of(
                    () -> replica.getEvaluator().setSystemValue("group-start/risk", null),
                    () -> {})));
    scheduler.runFor(SECOND_NS);

    SubscribeRequest.Builder claim =
        createClaim("risk", streams.joinGroup("risk", "new", From.FROM_UNSPECIFIED));
    streams.putVertex("later");

    assertThat(getKeys(streams.readToEnd(claim))).containsExactly("later");
  }

  /** Pauses a follower for a second, {@code delayNs} after it has received {@code claim}. */
  private void abandonSubscription(SubscribeRequest.Builder claim, long delayNs) {
    Machine follower = streams.findFollower();
    RecordingSubscriber subscriber = new RecordingSubscriber(follower, claim.clone());
    scheduler.runFor(delayNs);
    follower.process.pause(SECOND_NS);
    subscriber.disconnect();
  }

  private static DeleteGroupRequest createDelete(String group) {
    return DeleteGroupRequest.newBuilder().setGroup(group).build();
  }
}
