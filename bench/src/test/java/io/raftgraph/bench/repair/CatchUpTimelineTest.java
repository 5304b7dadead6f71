package io.raftgraph.bench.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ReplicaStatus;
import io.raftgraph.protocol.v1.StatusResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatchUpTimelineTest {
  @Test
  void fullServiceNeedsAsManyShardsAsPreferTheNode() {
    ClusterMap.Builder map = ClusterMap.newBuilder();
    map.addShardsBuilder().addNodes(1).addNodes(2);
    map.addShardsBuilder().addNodes(2).addNodes(1);
    map.addShardsBuilder().addNodes(2).addNodes(1);
    CatchUpTimeline timeline = new CatchUpTimeline(List.of(2), map.build());

    assertThat(timeline.addStatus(createStatus(1, 2, 1), Duration.ofSeconds(1))).isFalse();
    assertThat(timeline.addStatus(createStatus(1, 2, 2), Duration.ofSeconds(2))).isTrue();
    assertThat(timeline.getTimeMs(CatchUpTimeline.Stage.CURRENT)).isEqualTo(1000);
    assertThat(timeline.getTimeMs(CatchUpTimeline.Stage.FULL_SERVICE)).isEqualTo(2000);
  }

  private static StatusResponse createStatus(int... leaderIds) {
    StatusResponse.Builder status = StatusResponse.newBuilder();
    for (int leaderId : leaderIds) {
      status
          .addShardsBuilder()
          .setLeader(leaderId)
          .addReplicasBuilder()
          .setNode(2)
          .setRole(ReplicaStatus.Role.FOLLOWER)
          .setAppliedIndex(1);
    }
    return status.build();
  }
}
