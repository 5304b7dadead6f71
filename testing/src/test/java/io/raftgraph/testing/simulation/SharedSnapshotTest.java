package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SharedSnapshotTest {
  @AutoClose
  private final ScriptedStreams streams =
      new ScriptedStreams(3, Map.of("checkpoint.log.size", "2KiB"));

  @Test
  void followerThatHasNotAppliedThePinDoesNotExpireItsToken() {
    Machine leader = streams.findLeader(0);
    Machine follower = streams.findFollower();
    streams.putVertex("row");
    String firstToken = beginSnapshot(leader);
    // After a later checkpoint, the follower restarts without the pinned snapshot.
    for (int i = 0; i < 20; i++) {
      streams.putVertex("change" + i, "x".repeat(500));
    }
    streams.scheduler.runFor(SECOND_NS);
    streams.cluster.crashNode(follower, 0);
    streams.scheduler.runFor(SECOND_NS);
    streams.putVertex("last");
    streams.cluster.network.cutReplication((_, receiverId) -> receiverId == follower.nodeId);
    String token = beginSnapshot(leader);
    assertThat(ResumeToken.decode(token).index()).isEqualTo(ResumeToken.decode(firstToken).index());

    RecordingSubscriber resumed =
        streams.subscribe(follower, SubscribeRequest.newBuilder().setToken(token));

    assertThat(resumed.error).isEqualTo(ErrorDetail.getDefaultInstance());
  }

  @Test
  void survivorOfARebuildServesASnapshotThatWasPinnedBeforeIt() {
    Machine leader = streams.findLeader(0);
    Machine survivor = streams.findFollower();
    streams.putVertex("row");
    String firstToken = beginSnapshot(leader);
    streams.scheduler.runFor(SECOND_NS);
    streams
        .cluster
        .getOtherMachines(survivor)
        .forEach(other -> streams.cluster.crashNode(other, 60 * SECOND_NS));
    ScriptedShard.forceLeader(streams.cluster, survivor);
    streams
        .cluster
        .getOtherMachines(survivor)
        .forEach(other -> ScriptedShard.wipeNode(streams.cluster, other));
    streams.runUntil(
        () -> leader.process != null && leader.process.hasReplicaMatching(0, Replica::isLeader));
    String token = beginSnapshot(leader);
    assertThat(ResumeToken.decode(token).index()).isEqualTo(ResumeToken.decode(firstToken).index());

    RecordingSubscriber resumed =
        streams.subscribe(survivor, SubscribeRequest.newBuilder().setToken(token));

    assertThat(resumed.error).isEqualTo(ErrorDetail.getDefaultInstance());
  }

  private String beginSnapshot(Machine machine) {
    RecordingSubscriber subscriber =
        new RecordingSubscriber(machine, SubscribeRequest.newBuilder().setFrom(From.SNAPSHOT));
    subscriber.afterBatch = () -> subscriber.setStalled(true);
    streams.runUntil(() -> !subscriber.batches.isEmpty());
    return subscriber.batches.getFirst().getToken();
  }
}
