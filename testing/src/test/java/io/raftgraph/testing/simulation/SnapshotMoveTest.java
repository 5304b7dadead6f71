package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static io.raftgraph.testing.simulation.ScriptedStreams.getKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.RenewSnapshotRequest;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotMoveTest {
  @AutoClose
  private final ScriptedStreams streams =
      new ScriptedStreams(
          6,
          Map.of(
              "raft.tail.size", "1KiB",
              "raft.replay.entries", "4",
              "checkpoint.log.size", "8KiB",
              "stream.snapshot.lease", "10s"));

  @Test
  void lastHolderOfASnapshotMovesOnlyAfterItsBootstrap() {
    List<Integer> holders = getMembers();
    RecordingSubscriber bootstrap = drainNodesDuringBootstrap(holders);

    assertThat(getMembers()).contains(holders.getLast()).doesNotContain(holders.getFirst());
    assertThat(readKeys(bootstrap.getToken())).hasSize(40);

    bootstrap.disconnect();
    streams.scheduler.runFor(30 * SECOND_NS);
    assertThat(Collections.disjoint(getMembers(), holders)).isTrue();
  }

  @Test
  void lastHolderOfASnapshotWaitsForItsConsumerAfterAnOutage() {
    RecordingSubscriber bootstrap = drainNodesDuringBootstrap(getMembers());
    streams.requireSuccess(
        RenewSnapshotRequest.newBuilder().setToken(bootstrap.getToken()).build());
    bootstrap.disconnect();
    streams.cluster.getMachines().forEach(machine -> machine.process.pause(20 * SECOND_NS));
    streams.scheduler.runFor(23 * SECOND_NS);

    assertThat(readKeys(bootstrap.getToken())).hasSize(40);
  }

  @Test
  void renewedSnapshotExpiresOneLeaseAfterItsLastHolderStopped() {
    List<Integer> holders = getMembers();
    RecordingSubscriber bootstrap = drainNodesDuringBootstrap(List.of());
    bootstrap.disconnect();
    RenewSnapshotRequest renewal =
        RenewSnapshotRequest.newBuilder().setToken(bootstrap.getToken()).build();
    for (int nodeId : holders.subList(0, 2)) {
      streams.scheduler.runFor(2 * SECOND_NS);
      streams.cluster.crashNode(streams.cluster.getMachine(nodeId), SECOND_NS / 10);
      streams.scheduler.runFor(3 * SECOND_NS);
      streams.requireSuccess(renewal);
    }
    Machine survivor = streams.cluster.getMachine(holders.getFirst());
    streams.cluster.crashNode(streams.cluster.getMachine(holders.getLast()), 600 * SECOND_NS);

    for (int second = 3; second <= 18; second += 3) {
      streams.scheduler.runFor(3 * SECOND_NS);
      streams.requireSuccess(renewal);
    }
    RecordingSubscriber resumed =
        new RecordingSubscriber(
            survivor, SubscribeRequest.newBuilder().setToken(bootstrap.getToken()));
    streams.scheduler.runFor(2 * SECOND_NS);

    assertThat(resumed.error.getCode()).isEqualTo(ErrorCode.TOKEN_EXPIRED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningHolderServesASnapshotOnlyIfNoConsumerSawItExpire(boolean hasSubscribed) {
    List<Machine> holders = getMembers().stream().map(streams.cluster::getMachine).toList();
    RecordingSubscriber bootstrap = drainNodesDuringBootstrap(List.of());
    bootstrap.disconnect();
    String token = bootstrap.getToken();
    var resume = SubscribeRequest.newBuilder().setToken(token);
    var claim =
        ScriptedStreams.createClaim(
            "index", streams.joinGroup("index", "member", SubscribeRequest.From.SNAPSHOT));
    streams.subscribe(holders.getFirst(), claim.setToken(token)).disconnect();
    streams.acknowledgeToken(claim, token);
    RenewSnapshotRequest renewal = RenewSnapshotRequest.newBuilder().setToken(token).build();
    for (Machine holder : holders.subList(0, 2)) {
      streams.scheduler.runFor(2 * SECOND_NS);
      streams.cluster.crashNode(holder, SECOND_NS / 10);
      streams.scheduler.runFor(3 * SECOND_NS);
      streams.requireSuccess(renewal);
    }
    Runnable heal = streams.cluster.network.isolateMachine(holders.getLast());
    for (int count = 0; count < 3; count++) {
      streams.scheduler.runFor(5 * SECOND_NS);
      streams.requireSuccess(renewal);
    }
    assertThat(streams.describeGroup("index").getShards(0).getExpired()).isTrue();
    if (hasSubscribed) {
      assertThat(streams.readToEnd(resume).error.getCode()).isEqualTo(ErrorCode.TOKEN_EXPIRED);
    }

    heal.run();
    streams.scheduler.runFor(3 * SECOND_NS);

    assertThat(streams.subscribe(holders.getLast(), resume).error.getCode())
        .isEqualTo(hasSubscribed ? ErrorCode.TOKEN_EXPIRED : ErrorCode.ERROR_CODE_UNSPECIFIED);
  }

  private List<String> readKeys(String token) {
    return getKeys(streams.readToEnd(SubscribeRequest.newBuilder().setToken(token)));
  }

  private RecordingSubscriber drainNodesDuringBootstrap(List<Integer> holders) {
    streams.putVertex("row");
    RecordingSubscriber bootstrap =
        new RecordingSubscriber(
            streams.findLeader(0),
            SubscribeRequest.newBuilder().setFrom(SubscribeRequest.From.SNAPSHOT));
    bootstrap.afterBatch = () -> bootstrap.setStalled(true);
    streams.runUntil(() -> !bootstrap.batches.isEmpty());
    for (int count = 0; count < 40; count++) {
      streams.putVertex("history", "x".repeat(1000 + count));
    }

    for (int nodeId : holders) {
      streams.requireSuccess(MembershipChange.newBuilder().setDrainNode(nodeId).build());
      streams.scheduler.runFor(20 * SECOND_NS);
    }
    return bootstrap;
  }

  private List<Integer> getMembers() {
    return streams.findLeader(0).process.findReplica(0).getRaft().configuration().members();
  }
}
