package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.assertFails;
import static io.raftgraph.testing.query.TestRequests.createAccount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.ExpectedFailure;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ReadConsistencyTest {
  private static final VertexId VERTEX = createAccount(0);
  private static final int SHARD = ShardRouting.getShard(VERTEX, BlockingCluster.SHARD_COUNT);
  private static final GetRequest LEADER_READ = GetRequest.newBuilder().setVertex(VERTEX).build();
  private static final GetRequest FOLLOWER_READ =
      LEADER_READ.toBuilder().setConsistency(Consistency.FOLLOWER).build();

  @Test
  void deposedLeaderDoesNotAnswerALeaderRead() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      writeRisk(cluster, 1, 1);
      int oldLeader = cluster.findLeader(SHARD).orElseThrow();
      assertThat(readRisk(cluster, oldLeader, LEADER_READ)).isEqualTo(1);
      cluster.isolateNode(oldLeader);
      cluster.resetConnections(oldLeader);
      cluster.runUntil(() -> cluster.findLeader(SHARD).orElseThrow() != oldLeader);
      int newLeader = cluster.findLeader(SHARD).orElseThrow();
      writeRisk(cluster, newLeader, 2);
      assertThat(cluster.countLeaders(SHARD)).isEqualTo(2);

      assertThatThrownBy(() -> readRisk(cluster, oldLeader, LEADER_READ))
          .isInstanceOfSatisfying(
              RaftGraphException.class, e -> assertThat(Errors.isTransient(e.getCode())).isTrue());
      assertThat(readRisk(cluster, newLeader, LEADER_READ)).isEqualTo(2);
    }
  }

  @Test
  void isolatedFollowerReportsItsLagAndRefusesStricterReads() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      String firstBookmark = writeRisk(cluster, 1, 1);
      cluster.runFor(Duration.ofSeconds(1));
      int leader = cluster.findLeader(SHARD).orElseThrow();
      int follower = leader % BlockingCluster.NODE_COUNT + 1;
      cluster.isolateNode(follower);
      String secondBookmark = writeRisk(cluster, leader, 2);
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(
              readRisk(
                  cluster, follower, FOLLOWER_READ.toBuilder().setBookmark(firstBookmark).build()))
          .isEqualTo(1);
      assertThat(
              cluster.call(follower, FOLLOWER_READ, GetResponse.parser()).getShards(0).getLagMs())
          .isBetween(5000L, 7000L);
      assertFails(
          () ->
              readRisk(
                  cluster, follower, FOLLOWER_READ.toBuilder().setBookmark(secondBookmark).build()),
          ErrorCode.REPLICA_TOO_STALE,
          "bookmark");
      assertFails(
          () -> readRisk(cluster, follower, FOLLOWER_READ.toBuilder().setMaxLagMs(1000).build()),
          ErrorCode.REPLICA_TOO_STALE,
          "max_lag_ms");
    }
  }

  @Test
  void reportedLagIncludesASuspensionAfterWhichTheWallClockIsRight() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      writeRisk(cluster, 1, 1);
      cluster.runFor(Duration.ofSeconds(1));
      int follower = cluster.findLeader(SHARD).orElseThrow() % BlockingCluster.NODE_COUNT + 1;
      cluster.isolateNode(follower);
      cluster.beginSuspension(follower, Duration.ofSeconds(5), false);
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(
              cluster.call(follower, FOLLOWER_READ, GetResponse.parser()).getShards(0).getLagMs())
          .isBetween(5000L, 7000L);

      cluster.healNetwork();
      cluster.runFor(Duration.ofSeconds(3));
      assertThat(
              cluster.call(follower, FOLLOWER_READ, GetResponse.parser()).getShards(0).getLagMs())
          .isLessThan(1000L);
    }
  }

  @Test
  @ExpectedFailure("lag_ms omits the time for which all clocks of a machine were stopped")
  void reportedLagIncludesASuspensionOfTheMachine() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      writeRisk(cluster, 1, 1);
      cluster.runFor(Duration.ofSeconds(1));
      int follower = cluster.findLeader(SHARD).orElseThrow() % BlockingCluster.NODE_COUNT + 1;
      cluster.isolateNode(follower);
      cluster.suspendMachine(follower, Duration.ofSeconds(5));

      assertThat(
              cluster.call(follower, FOLLOWER_READ, GetResponse.parser()).getShards(0).getLagMs())
          .isGreaterThanOrEqualTo(5000L);
    }
  }

  @Test
  void replicaThatCannotBoundItsLagRefusesAFollowerRead() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      writeRisk(cluster, 1, 1);
      cluster.runFor(Duration.ofSeconds(1));
      cluster.isolateNode(2);
      cluster.restartNode(2);

      assertFails(
          () -> readRisk(cluster, 2, FOLLOWER_READ),
          ErrorCode.REPLICA_TOO_STALE,
          "lag_ms is unknown");

      cluster.healNetwork();
      cluster.runFor(Duration.ofSeconds(3));
      assertThat(readRisk(cluster, 2, FOLLOWER_READ)).isEqualTo(1);
    }
  }

  @Test
  void reportedLagIncludesAStallWithinTheCycleThatServesTheRead() throws IOException {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      cluster.runFor(Duration.ofSeconds(1));
      int follower = cluster.findLeader(SHARD).orElseThrow() % BlockingCluster.NODE_COUNT + 1;

      var response = cluster.sendAfterStall(follower, SHARD, Duration.ofSeconds(5), FOLLOWER_READ);
      cluster.runUntil(response::isDone);

      assertThat(GetResponse.parseFrom(response.join()).getShards(0).getLagMs())
          .isBetween(5000L, 6000L);
    }
  }

  @Test
  void followerReadWithABookmarkOrWithoutLagSeesTheLastWrite() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      for (int risk = 0; risk < 120; risk++) {
        String bookmark = writeRisk(cluster, cluster.findLeader(SHARD).orElse(1), risk);
        GetRequest.Builder request = FOLLOWER_READ.toBuilder();
        GetRequest read =
            (risk % 2 == 0 ? request.setBookmark(bookmark) : request.setMaxLagMs(0)).build();

        assertThat(readRisk(cluster, risk % BlockingCluster.NODE_COUNT + 1, read)).isEqualTo(risk);
      }
    }
  }

  @Test
  void followerServesLeaderReadsOnlyWhileItReachesAMajority() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      VertexId marker = BlockingCluster.findVertex("marker", SHARD);
      cluster.write(List.of(Mutations.putVertex(marker, Map.of())));
      cluster.runFor(Duration.ofSeconds(5));
      int leader = cluster.findLeader(SHARD).orElseThrow();
      int followerId = leader % BlockingCluster.NODE_COUNT + 1;
      Replica follower = cluster.getReplica(followerId, SHARD);

      // Only this replica lacks the marker, which shows who answers.
      GraphStore graph = follower.getState().getGraph();
      graph.runUpdate(() -> graph.getMutations().deleteVertex(Slice.of(marker.toByteArray())));
      GetRequest markerRead = GetRequest.newBuilder().setVertex(marker).build();
      assertThat(cluster.call(followerId, markerRead, GetResponse.parser()).getFound()).isFalse();
      for (int risk = 0; risk < 10; risk++) {
        writeRisk(cluster, leader, risk);
        assertThat(readRisk(cluster, followerId, LEADER_READ)).isEqualTo(risk);
      }
      assertThat(follower.isLeader()).isFalse();

      cluster.isolateNode(followerId);
      writeRisk(cluster, leader, 10);
      assertThatThrownBy(() -> readRisk(cluster, followerId, LEADER_READ))
          .isInstanceOfSatisfying(
              RaftGraphException.class, e -> assertThat(Errors.isTransient(e.getCode())).isTrue());
    }
  }

  @Test
  void forceLeaderInvalidatesEarlierBookmarksButNotLaterOnes() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      VertexId neighbor =
          BlockingCluster.findVertex("account", (SHARD + 1) % BlockingCluster.SHARD_COUNT);
      writeRisk(cluster, 1, 1);
      cluster.runFor(Duration.ofSeconds(1));
      cluster.isolateNode(3);
      cluster.runFor(Duration.ofSeconds(10));
      String lostBookmark = "";
      for (int risk = 2; risk < 100; risk++) {
        lostBookmark = writeRisk(cluster, 1, risk);
      }
      writeEdge(cluster, neighbor, "before");
      cluster.forceLeader(3);
      cluster.runFor(Duration.ofSeconds(1));

      // Node 1 has passed this bookmark's index, but in the old history.
      GetRequest laterRead =
          FOLLOWER_READ.toBuilder().setBookmark(writeRisk(cluster, 3, 0)).build();
      assertFails(() -> readRisk(cluster, 1, laterRead), ErrorCode.UNAVAILABLE, "force-leader");
      cluster.healNetwork();
      cluster.wipeNodes(1, 2);

      GetRequest lostRead = FOLLOWER_READ.toBuilder().setBookmark(lostBookmark).build();
      assertFails(() -> readRisk(cluster, 1, lostRead), ErrorCode.INVALID_ARGUMENT, "force-leader");
      assertThat(readRisk(cluster, 1, laterRead)).isZero();
      // The neighbor's shard remembers a lost index of this shard.
      for (String key : List.of("before", "after")) {
        String bookmark = writeEdge(cluster, neighbor, key);
        assertThat(readRisk(cluster, 1, FOLLOWER_READ.toBuilder().setBookmark(bookmark).build()))
            .isZero();
      }
    }
  }

  private static String writeEdge(BlockingCluster cluster, VertexId source, String key) {
    PutEdge.Builder edge =
        PutEdge.newBuilder().setSource(source).setLabel("transfer").setTarget(VERTEX).setKey(key);
    WriteRequest request = Mutations.createRequest(Mutation.newBuilder().setPutEdge(edge).build());
    return cluster.call(1, request, WriteResponse.parser()).getBookmark();
  }

  /** Returns the write's bookmark. */
  private static String writeRisk(BlockingCluster cluster, int nodeId, long risk) {
    WriteRequest request =
        Mutations.createRequest(Mutations.putVertex(VERTEX, Map.of("risk", risk)));
    return cluster.call(nodeId, request, WriteResponse.parser()).getBookmark();
  }

  private static long readRisk(BlockingCluster cluster, int nodeId, GetRequest request) {
    return cluster.call(nodeId, request, GetResponse.parser()).getProperties(0).getIntegerValue();
  }
}
