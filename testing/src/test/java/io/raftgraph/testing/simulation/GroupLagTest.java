package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.DeleteGroupRequest;
import io.raftgraph.protocol.v1.DescribeGroupResponse;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GroupLagTest {
  private static final String GROUP = "index";

  @AutoClose
  private final ScriptedStreams streams =
      new ScriptedStreams(3, Map.of("stream.snapshot.time.max", "2m"));

  @BeforeEach
  void startSnapshot() {
    startSnapshot(streams);
  }

  private static void startSnapshot(ScriptedStreams streams) {
    streams.putVertex("row");
    streams.scheduler.runFor(10 * SECOND_NS);
    streams.readToEnd(
        ScriptedStreams.createClaim(GROUP, streams.joinGroup(GROUP, "member", From.SNAPSHOT)));
  }

  @Test
  void lagDuringASnapshotIsTheAgeOfTheFirstLaterChange() {
    streams.putVertex("later");
    streams.scheduler.runFor(5 * SECOND_NS);

    DescribeGroupResponse.Shard shard = streams.describeGroup(GROUP).getShards(0);

    assertThat(shard.getLagMs()).isBetween(4000L, 6000L);
    assertThat(shard.getExpiresInMs()).isEqualTo(Duration.ofDays(1).toMillis() - shard.getLagMs());
  }

  @Test
  void snapshotTokenHasALeaseLeftOnceItsLagExceedsTheRetentionTime() {
    try (ScriptedStreams cluster = new ScriptedStreams(3, Map.of("log.retention.time", "2s"))) {
      startSnapshot(cluster);
      cluster.putVertex("later");
      cluster.scheduler.runFor(5 * SECOND_NS);

      DescribeGroupResponse.Shard shard = cluster.describeGroup(GROUP).getShards(0);

      assertThat(shard.getExpired()).isFalse();
      assertThat(shard.getLagMs()).isGreaterThan(2000);
      assertThat(shard.getExpiresInMs()).isEqualTo(60_000);
    }
  }

  @Test
  void expiredTokenIsAProblemUntilItsGroupIsDeleted() {
    streams.leaveGroup(GROUP, "member");
    streams.putVertex("later");
    streams.scheduler.runFor(180 * SECOND_NS);
    assertThat(streams.describeGroup(GROUP).getShards(0).getExpired()).isTrue();
    // The alert ConsumerTokenExpiring depends on this value.
    assertThat(streams.describeGroup(GROUP).getShards(0).getExpiresInMs()).isZero();

    assertThat(listProblems())
        .extracting(Problem::getDescription)
        .containsExactly("Consumer group index has an expired token.");

    streams.requireSuccess(DeleteGroupRequest.newBuilder().setGroup(GROUP).build());
    assertThat(listProblems()).isEmpty();
  }

  private List<Problem> listProblems() {
    return ClientConnection.parseMessage(
            StatusResponse.parser(), streams.requireSuccess(StatusRequest.getDefaultInstance()))
        .getProblemsList();
  }
}
