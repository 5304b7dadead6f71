package io.raftgraph.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.StatusResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterStatusesTest {
  @Test
  void evenLeadershipCountIgnoresNodesWithoutReplicas() {
    StatusResponse.Builder builder = StatusResponse.newBuilder();
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      builder.addNodesBuilder().setId(nodeId);
    }
    for (int shard = 0; shard < 64; shard++) {
      var shardStatus = builder.addShardsBuilder().setLeader(2 + shard % 3);
      for (int nodeId = 2; nodeId <= 4; nodeId++) {
        shardStatus.addReplicasBuilder().setNode(nodeId);
      }
    }
    StatusResponse status = builder.build();

    assertThat(ClusterStatuses.computeEvenLeadershipCount(status, List.of(1, 2))).isEqualTo(21);
    assertThat(ClusterStatuses.computeEvenLeadershipCount(status, List.of(1))).isZero();
    assertThat(ClusterStatuses.countLeaderships(status, List.of(1, 2))).isEqualTo(22);
  }
}
