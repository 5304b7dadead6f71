package io.raftgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuiescenceTest {
  private final TestCluster cluster = TestCluster.startWithLeader(3);

  @BeforeEach
  void awaitQuiescence() {
    cluster.runFor(4900);
    assertThat(listQuiescentIds()).isEmpty();
    cluster.runFor(3100);
    assertThat(listQuiescentIds()).containsExactly(1, 2, 3);
  }

  @Test
  void quiescentGroupKeepsItsLeaderWithOneHeartbeatPerSecond() {
    cluster.sentCount = 0;
    cluster.runFor(10_900);

    assertThat(cluster.sentCount).as("heartbeats and replies").isEqualTo(40);
    assertThat(cluster.getNode(1).transferLeadership(2)).as("the follower is reachable").isTrue();
  }

  @Test
  void proposalEndsQuiescenceUntilTheDelayHasElapsedAgain() {
    cluster.runFor(900);
    Entry entry = cluster.proposeEntries(1, 1);

    assertThat(cluster.committedEntries).endsWith(entry);
    assertThat(listQuiescentIds()).isEmpty();
    cluster.runFor(5200);
    assertThat(listQuiescentIds()).hasSize(3);
    assertThat(cluster.getNode(1).term()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 990})
  void silentLeaderIsReplacedAsFastAsInAnActiveGroup(int timeSinceHeartbeatMs) {
    cluster.runFor(timeSinceHeartbeatMs);
    cluster.isolateReplica(1);
    cluster.runFor(1200);

    assertThat(cluster.getLeaderIds()).hasSize(1).doesNotContain(1);
  }

  @Test
  void leaderThatReceivesNothingIsReplacedAlthoughItsNodeIsHeard() {
    cluster.dropFilter = packet -> packet.receiverId() == 1;
    cluster.runFor(2000);

    assertThat(cluster.getLeaderIds()).hasSize(1).doesNotContain(1);
  }

  @Test
  void oneLostHeartbeatCausesNoElection() {
    dropAppendsOfFirstLeader();
    cluster.runFor(1500);
    cluster.healNetwork();
    cluster.runFor(3000);

    assertThat(cluster.leadersByTerm).containsOnlyKeys(1L);
    assertThat(listQuiescentIds()).hasSize(3);
  }

  @Test
  void stoppedLeaderOnALiveNodeIsReplaced() {
    cluster.getNode(1).stop();
    cluster.runFor(3200);

    assertThat(cluster.getLeaderIds()).hasSize(1).doesNotContain(1);
  }

  @Test
  void leaderReadIsRetransmittedAtTheRegularInterval() {
    dropAppendsOfFirstLeader();
    cluster.replicas.get(1).startRead();
    cluster.runUntilIdle();
    assertThat(listQuiescentIds()).doesNotContain(1);
    cluster.healNetwork();
    cluster.runFor(100);

    assertThat(cluster.replicas.get(1).confirmedReadCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void lagSampleTightensTheBoundAndKeepsItTight(int nodeId) {
    RaftNode node = cluster.getNode(nodeId);
    cluster.runFor(500);
    assertThat(node.hasLooseLagBound()).isTrue();

    node.requestLagSample();
    cluster.runUntilIdle();

    for (int step = 0; step < 200; step++) {
      assertThat(node.lagNs()).isLessThanOrEqualTo(2 * cluster.options.heartbeatIntervalNs());
      cluster.runFor(10);
    }
  }

  @Test
  void lagBoundOfAnIsolatedFollowerIsNotAttributedToQuiescence() {
    cluster.isolateReplica(2);
    cluster.runFor(750);

    assertThat(cluster.getNode(2).hasLooseLagBound()).isFalse();
  }

  private void dropAppendsOfFirstLeader() {
    cluster.dropFilter =
        packet ->
            packet.envelope().senderId() == 1
                && packet.envelope().message() instanceof Message.Append;
  }

  private List<Integer> listQuiescentIds() {
    return cluster.replicas.keySet().stream()
        .filter(id -> cluster.getNode(id).isQuiescent())
        .toList();
  }
}
