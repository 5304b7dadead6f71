package io.raftgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElectionTest {
  @Test
  void singleVoterCommitsAndReadsAlone() {
    TestCluster cluster = TestCluster.startWithLeader(1);
    cluster.replicas.get(1).startRead();
    Entry entry = cluster.proposeEntries(1, 1);

    assertThat(cluster.committedEntries).endsWith(entry);
    assertThat(cluster.replicas.get(1).confirmedReadCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closedConnectionElectsSuccessorInOneTermWithoutTimeout(boolean noticedTogether) {
    for (int seed = 0; seed < 20; seed++) {
      TestCluster cluster = new TestCluster(3, RaftOptions.DEFAULTS, seed);
      cluster.getNode(1).campaign();
      cluster.runUntilIdle();
      cluster.isolateReplica(2 + seed % 3);
      cluster.proposeEntries(1, 1);
      cluster.healNetwork();
      cluster.crashReplica(1);

      cluster.getNode(2).onPeerDisconnected(1);
      if (!noticedTogether) {
        cluster.runUntilIdle();
      }
      cluster.getNode(3).onPeerDisconnected(1);
      cluster.runUntilIdle();

      assertThat(cluster.getLeaderIds()).hasSize(1);
      assertThat(cluster.getNode(2).term()).isEqualTo(2);
    }
  }

  @Test
  void silentlyIsolatedLeaderStepsDownAndIsReplaced() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.isolateReplica(1);
    cluster.runFor(1200);

    assertThat(cluster.getLeaderIds()).hasSize(1).doesNotContain(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void majorityReplacesASlowLeaderThatKeepsAppending(boolean isChallengerBehind) {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.isolateReplica(isChallengerBehind ? 2 : 3);
    cluster.proposeEntries(1, 1);
    cluster.healNetwork();
    cluster.replicas.values().forEach(replica -> replica.slowNodeId = 1);

    assertThat(cluster.getNode(2).challengeLeader()).isTrue();
    cluster.getNode(1).propose(new byte[1]);
    cluster.getNode(1).flush();
    cluster.runUntilIdle();

    assertThat(cluster.getLeaderIds()).containsExactly(isChallengerBehind ? 3 : 2);
    assertThat(cluster.getNode(2).term()).isEqualTo(2);
  }

  @Test
  void oneFollowerCannotReplaceALeaderAndFollowsItAgain() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.replicas.get(2).slowNodeId = 1;

    assertThat(cluster.getNode(3).challengeLeader()).isFalse();
    assertThat(cluster.getNode(2).challengeLeader()).isTrue();
    Entry entry = cluster.proposeEntries(1, 1);
    assertThat(cluster.committedEntries).endsWith(entry);
    cluster.runFor(500);

    assertThat(cluster.getNode(2).leaderId()).isOne();
    assertThat(cluster.getNode(2).term()).isOne();
    assertThat(cluster.getNode(2).appliedIndex()).isEqualTo(entry.index());
  }

  @Test
  void rejoiningFollowerDoesNotDeposeLeader() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.isolateReplica(3);
    cluster.runFor(5000);
    cluster.healNetwork();
    cluster.runFor(1000);

    assertThat(cluster.getNode(3).leaderId()).isOne();
    assertThat(cluster.getNode(1).term()).isOne();
  }

  @Test
  void voteCountsOnlyWhenDurable() {
    for (int stalledId = 1; stalledId <= 2; stalledId++) {
      TestCluster cluster = new TestCluster(3, RaftOptions.DEFAULTS, 1);
      cluster.crashReplica(3);
      cluster.replicas.get(stalledId).diskStalled = true;
      cluster.getNode(1).campaign();
      cluster.runUntilIdle();
      assertThat(cluster.getLeaderIds()).isEmpty();

      cluster.replicas.get(stalledId).diskStalled = false;
      cluster.runUntilIdle();
      assertThat(cluster.getLeaderIds()).containsExactly(1);
    }
  }

  @Test
  void leaderWithStalledDiskGivesUpLeadership() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.replicas.get(1).diskStalled = true;
    cluster.proposeEntries(1, 1);
    cluster.runFor(1100);

    assertThat(cluster.getLeaderIds()).hasSize(1).doesNotContain(1);
  }

  @Test
  void leaderWithSlowDiskGivesUpLeadership() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    TestReplica slowReplica = cluster.replicas.get(1);
    for (int syncCount = 0; syncCount < 8 && slowReplica.node.isLeader(); syncCount++) {
      slowReplica.diskStalled = true;
      cluster.proposeEntries(1, 1);
      cluster.runFor(200);
      slowReplica.diskStalled = false;
      cluster.runUntilIdle();
    }
    assertThat(cluster.getLeaderIds()).hasSize(1).doesNotContain(1);
    assertThat(slowReplica.node.hasSlowDisk()).isTrue();

    cluster.runFor(10_000);
    assertThat(slowReplica.node.hasSlowDisk()).isFalse();
  }

  @Test
  void transferPausesProposalsAndKeepsPendingEntries() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    Entry entry = cluster.getNode(1).propose(new byte[1]);

    assertThat(cluster.getNode(1).transferLeadership(3)).isTrue();
    assertThat(cluster.getNode(1).canPropose()).isFalse();
    cluster.runUntilIdle();

    assertThat(cluster.getLeaderIds()).containsExactly(3);
    assertThat(cluster.committedEntries).contains(entry);
  }

  @Test
  void transferToCrashedTargetExpires() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.crashReplica(3);
    assertThat(cluster.getNode(1).transferLeadership(3)).isTrue();
    cluster.runFor(1000);

    assertThat(cluster.getNode(1).canPropose()).isTrue();
    assertThat(cluster.getNode(1).transferLeadership(3)).isFalse();
  }

  @Test
  void lateAppendsOfCrashedLeaderDoNotDelayElection() {
    for (int seed = 0; seed < 500; seed++) {
      TestCluster cluster = new TestCluster(3, RaftOptions.DEFAULTS, seed);
      cluster.getNode(1).campaign();
      cluster.runUntilIdle();
      for (int i = 0; i < 2; i++) {
        cluster.getNode(1).propose(new byte[1]);
        cluster.getNode(1).flush();
      }
      cluster.crashReplica(1);
      cluster.getNode(2).onPeerDisconnected(1);
      cluster.getNode(3).onPeerDisconnected(1);
      while (!cluster.packets.isEmpty()) {
        cluster.deliverPacket(
            cluster.packets.remove(cluster.random.nextInt(cluster.packets.size())));
      }
      cluster.runUntilIdle();

      assertThat(cluster.getLeaderIds()).as("the leaders of seed %d", seed).hasSize(1);
    }
  }

  @Test
  void followerReturnsToLeaderThatSurvivedClosedConnection() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.getNode(2).onPeerDisconnected(1);
    cluster.runFor(200);

    assertThat(cluster.getNode(2).leaderId()).isOne();
    assertThat(cluster.getNode(2).term()).isOne();
  }

  @Test
  void preCandidateThatStartsRepairAbandonsItsCampaign() {
    TestCluster cluster = TestCluster.startWithLeader(3, TestCluster.createSmallOptions(0));
    cluster.isolateReplica(2);
    cluster.proposeEntries(1, 20);
    List<TestCluster.Packet> delayed = new ArrayList<>();
    cluster.dropFilter =
        packet ->
            packet.envelope().message() instanceof Message.RepairRequest && delayed.add(packet);
    cluster.runFor(100);
    cluster.healNetwork();
    cluster.getNode(2).onPeerDisconnected(1);
    delayed.forEach(cluster::deliverPacket);

    assertThat(cluster.getNode(2).isRepairing()).isTrue();
    assertThat(cluster.getNode(2).role()).isEqualTo(Role.FOLLOWER);
  }
}
