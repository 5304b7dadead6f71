package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static io.raftgraph.testing.simulation.ScriptedStreams.createClaim;
import static io.raftgraph.testing.simulation.ScriptedStreams.getKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.DeleteGroupRequest;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ResetGroupRequest;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The snapshots of a group's owner: the order of their tokens, and their release. */
class GroupRunTest {
  private static final String GROUP = "index";

  @AutoClose
  private final ScriptedStreams streams =
      new ScriptedStreams(3, Map.of("stream.snapshot.lease", "2s"));

  @BeforeEach
  void putRow() {
    streams.putVertex("row");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgementAfterTheCatchUpReleasesTheSnapshot(boolean isRestart) {
    SubscribeRequest.Builder claim = joinGroup("member", isRestart ? From.LATEST : From.SNAPSHOT);
    RecordingSubscriber member =
        streams.readToEnd(isRestart ? claim.clone().setFrom(From.SNAPSHOT) : claim);
    assertThat(isReleased(member)).isFalse();

    streams.acknowledgeToken(claim, member.getToken());
    for (int count = 0; count < 10; count++) {
      streams.acknowledgeToken(
          claim, streams.readToEnd(claim.clone().setToken(member.getToken())).getToken());
      streams.scheduler.runFor(SECOND_NS);
    }

    assertThat(isReleased(member)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetAndDeleteReleaseAllSnapshots(boolean deletes) {
    SubscribeRequest.Builder claim = joinGroup("member", From.SNAPSHOT);
    RecordingSubscriber first = streams.readToEnd(claim);
    RecordingSubscriber restart = streams.readToEnd(claim.setFrom(From.SNAPSHOT));
    streams.leaveGroup(GROUP, "member");

    streams.requireSuccess(
        deletes
            ? DeleteGroupRequest.newBuilder().setGroup(GROUP).build()
            : ResetGroupRequest.newBuilder().setGroup(GROUP).setFrom(From.LATEST).build());

    assertThat(isReleased(first)).isTrue();
    assertThat(isReleased(restart)).isTrue();
  }

  @Test
  void nextOwnerKeepsOnlyTheAcknowledgedSnapshot() {
    SubscribeRequest.Builder claim = joinGroup("old", From.LATEST).setFrom(From.SNAPSHOT);
    RecordingSubscriber acknowledged = streams.readToEnd(claim);
    streams.acknowledgeToken(claim, acknowledged.batches.getFirst().getToken());
    RecordingSubscriber abandoned = streams.readToEnd(claim);
    streams.leaveGroup(GROUP, "old");

    streams.readToEnd(joinGroup("new", From.LATEST));

    assertThat(isReleased(acknowledged)).isFalse();
    assertThat(isReleased(abandoned)).isTrue();
  }

  @Test
  void abandonedSnapshotLeavesThePositionToTheOtherStreams() {
    SubscribeRequest.Builder claim = joinGroup("member", From.LATEST);
    streams.putVertex("handled");
    String token = streams.readToEnd(claim).getToken();
    streams.readToEnd(claim.clone().setFrom(From.SNAPSHOT));

    streams.acknowledgeToken(claim, token);

    assertThat(streams.describeGroup(GROUP).getShards(0).getToken()).isEqualTo(token);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownStartAfterARestartAdvancesThePosition(boolean hasNewEpoch) {
    SubscribeRequest.Builder claim = joinGroup("old", From.LATEST);
    String token = streams.readToEnd(claim.clone().setFrom(From.SNAPSHOT)).getToken();
    streams.acknowledgeToken(claim, token);
    SubscribeRequest.Builder request = claim.clone().setFrom(From.EARLIEST);
    if (hasNewEpoch) {
      streams.leaveGroup(GROUP, "old");
      claim = joinGroup("new", From.LATEST);
      request = claim.clone().setToken(token);
    }
    streams.putVertex("own");
    streams.acknowledgeToken(claim, streams.readToEnd(request).getToken());
    streams.putVertex("next");

    assertThat(getKeys(streams.readToEnd(claim))).containsExactly("next");
  }

  @Test
  void lateAcknowledgementSkipsNoRowOfARepeatedSnapshot() {
    SubscribeRequest.Builder claim = joinGroup("old", From.SNAPSHOT);
    String lateToken = streams.readToEnd(claim).getToken();
    StreamBatch repeatedBegin = streams.readToEnd(claim).batches.getFirst();
    assertThat(repeatedBegin.getType()).isEqualTo(StreamBatch.Type.SNAPSHOT_BEGIN);

    streams.acknowledgeToken(claim, repeatedBegin.getToken());
    streams.acknowledgeToken(claim, lateToken);
    streams.leaveGroup(GROUP, "old");

    assertThat(streams.readToEnd(joinGroup("new", From.SNAPSHOT)).batches)
        .flatMap(StreamBatch::getRowsList)
        .hasSize(1);
  }

  private SubscribeRequest.Builder joinGroup(String member, From from) {
    return createClaim(GROUP, streams.joinGroup(GROUP, member, from));
  }

  /** Returns whether the snapshot of {@code reader} has expired after more than two leases. */
  private boolean isReleased(RecordingSubscriber reader) {
    streams.scheduler.runFor(5 * SECOND_NS);
    SubscribeRequest.Builder probe =
        SubscribeRequest.newBuilder()
            .setToken(reader.batches.getFirst().getToken())
            .setExplicitRelease(true);
    return streams.readToEnd(probe).error.getCode() == ErrorCode.TOKEN_EXPIRED;
  }
}
