package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.BlockingCluster.NODE_COUNT;
import static io.raftgraph.testing.simulation.BlockingCluster.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.VertexId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The bounds of an active cluster also hold when its groups are quiescent and its timers deferred.
 */
class IdleClusterTest {
  private static final int SHARD = 0;
  private static final VertexId VERTEX = BlockingCluster.findVertex("account", SHARD);
  private static final GetRequest FOLLOWER_READ =
      GetRequest.newBuilder().setVertex(VERTEX).setConsistency(Consistency.FOLLOWER).build();

  private final BlockingCluster cluster =
      new BlockingCluster(1, Map.of("log.retention.time", "10m"));
  private int leaderId;
  private int followerId;

  @BeforeEach
  void awaitIdleCluster() {
    cluster.write(List.of(Mutations.putVertex(VERTEX, Map.of())));
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(isClusterIdle()).isTrue();
    leaderId = cluster.findLeader(SHARD).orElseThrow();
    followerId = leaderId % NODE_COUNT + 1;
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void backgroundWorkDoesNotActivateANode() {
    for (int step = 0; step < 600; step++) {
      cluster.runFor(Duration.ofMillis(100));
      assertThat(isClusterIdle()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 130, 260, 390, 520, 650, 780, 910})
  void everyShardHasANewLeaderSoonAfterASilentCut(int cutDelayMs) {
    cluster.runFor(Duration.ofMillis(cutDelayMs));
    cluster.isolateNode(leaderId);
    cluster.runFor(Duration.ofMillis(1250));

    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      assertThat(cluster.countLeaders(shard)).isOne();
      assertThat(cluster.findLeader(shard).orElseThrow()).isNotEqualTo(leaderId);
    }
  }

  @Test
  void followerReadsReportALagOfAtMostTwoHeartbeatIntervals() {
    for (int step = 0; step < 400; step++) {
      GetResponse response = cluster.call(followerId, FOLLOWER_READ, GetResponse.parser());
      assertThat(response.getFound()).isTrue();
      assertThat(response.getShards(0).getLagMs()).isLessThan(220);
      cluster.runFor(Duration.ofMillis(37));
    }
  }

  @Test
  void isolatedFollowerStillAnswersAndReportsItsLag() {
    cluster.isolateNode(followerId);

    assertThat(
            cluster.call(followerId, FOLLOWER_READ, GetResponse.parser()).getShards(0).getLagMs())
        .isBetween(1000L, 2400L);
  }

  @Test
  void changesExpireWithoutFurtherRequests() {
    cluster.runFor(Duration.ofSeconds(570));
    assertThat(RetentionFloor.read(cluster.getReplica(leaderId, SHARD).getState()).sequence())
        .isOne();

    cluster.runFor(Duration.ofSeconds(20));
    assertThat(RetentionFloor.read(cluster.getReplica(leaderId, SHARD).getState()).sequence())
        .isEqualTo(2);
  }

  private boolean isClusterIdle() {
    return IntStream.rangeClosed(1, NODE_COUNT)
        .allMatch(nodeId -> cluster.getReplica(nodeId, SHARD).getLoop().isNodeIdle());
  }
}
