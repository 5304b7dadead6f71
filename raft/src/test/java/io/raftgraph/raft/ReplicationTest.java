package io.raftgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void entryCommitsOnlyWhenDurableOnMajority(int stalledId) {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.crashReplica(3);
    cluster.replicas.get(stalledId).diskStalled = true;
    Entry entry = cluster.proposeEntries(1, 1);
    cluster.runFor(300);
    assertThat(cluster.getNode(2).lastIndex()).isEqualTo(entry.index());
    assertThat(cluster.getNode(1).commitIndex()).isLessThan(entry.index());

    cluster.replicas.get(stalledId).diskStalled = false;
    cluster.runUntilIdle();
    assertThat(cluster.getNode(2).appliedIndex()).isEqualTo(entry.index());
  }

  @Test
  void heartbeatRetransmitsLostEntries() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.isolateReplica(1);
    Entry entry = cluster.proposeEntries(1, 3);
    cluster.healNetwork();
    cluster.runFor(100);

    assertThat(cluster.committedEntries).endsWith(entry);
  }

  @Test
  void byteLimitsBoundUnacknowledgedEntries() {
    TestCluster cluster = TestCluster.startWithLeader(3, TestCluster.createSmallOptions(0));
    cluster.replicas.get(2).diskStalled = true;
    cluster.crashReplica(3);
    cluster.proposeEntries(1, 50);

    assertThat(cluster.getNode(2).lastIndex()).isEqualTo(10);
    assertThat(cluster.getNode(1).canPropose()).isFalse();
  }

  @Test
  void frequentProposalsCarryCommitIndexAtTwoMessagesPerFollower() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.proposeEntries(1, 20);
    cluster.sentCount = 0;
    Entry entry = cluster.proposeEntries(1, 10);
    assertThat(cluster.sentCount).isEqualTo(40);

    cluster.advanceClock(2);
    cluster.runUntilIdle();
    assertThat(cluster.getNode(2).appliedIndex()).isEqualTo(entry.index());
  }

  @Test
  void followerRepairsOverConflictingTailAndRejoins() {
    TestCluster cluster = TestCluster.startWithLeader(3, TestCluster.createSmallOptions(0));
    cluster.isolateReplica(1);
    cluster.proposeEntries(1, 60);
    cluster.runFor(1500);
    int leaderId = cluster.getLeaderIds().getFirst();
    cluster.proposeEntries(leaderId, 30);
    cluster.healNetwork();
    cluster.runFor(300);
    cluster.proposeEntries(leaderId, 1);
    cluster.runFor(10);

    assertThat(cluster.replicas.get(1).repairCount).isOne();
    assertThat(cluster.disks.get(1).appliedEntries).isEqualTo(cluster.committedEntries);
  }

  @Test
  void replayLoadsEvictedEntriesInsteadOfRepair() {
    TestCluster cluster =
        TestCluster.startWithLeader(3, TestCluster.createSmallOptions(Long.MAX_VALUE));
    cluster.crashReplica(3);
    cluster.proposeEntries(1, 100);
    cluster.restartReplica(3);
    cluster.runUntilIdle();

    assertThat(cluster.replicas.get(1).loadCount).isPositive();
    assertThat(cluster.replicas.get(3).repairCount).isZero();
    assertThat(cluster.disks.get(3).appliedEntries).isEqualTo(cluster.committedEntries);
  }

  @Test
  void restartDropsWalTailThatConflictsWithInstalledPrefix() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    TestDisk disk = cluster.disks.get(3);
    disk.writeEntry(new Entry(2, 1, Entry.COMMAND, new byte[0]));
    disk.writeEntry(new Entry(3, 3, Entry.COMMAND, new byte[0]));
    disk.appliedEntries.add(new Entry(2, 2, Entry.COMMAND, new byte[0]));
    cluster.restartReplica(3);

    assertThat(cluster.getNode(3).lastIndex()).isEqualTo(2);
  }

  @Test
  void entryOfEarlierTermCommitsOnlyWithEntryOfLeadersTerm() {
    TestCluster cluster = TestCluster.startWithLeader(3, TestCluster.createSmallOptions(0));
    cluster.crashReplica(3);
    cluster.isolateReplica(1);
    Entry earlier = cluster.getNode(1).propose(new byte[150]);
    cluster.runFor(2000);
    cluster.dropFilter =
        packet ->
            packet.envelope().message() instanceof Message.Append append
                && append.entries().stream().anyMatch(entry -> entry.term() > earlier.term());
    cluster.runFor(2000);

    assertThat(cluster.getLeaderIds()).containsExactly(1);
    assertThat(cluster.getNode(2).lastIndex()).isEqualTo(earlier.index());
    assertThat(cluster.getNode(1).commitIndex()).isLessThan(earlier.index());
  }

  @Test
  void followerAppliesNoEntryBeforeItsLeader() {
    TestCluster group = TestCluster.startWithLeader(3);
    group.replicas.get(1).diskStalled = true;
    Entry entry = group.proposeEntries(1, 1);
    group.runFor(300);
    assertThat(group.getNode(1).commitIndex()).isEqualTo(entry.index());
    assertThat(group.getNode(2).appliedIndex()).isLessThan(entry.index());

    group.replicas.get(1).diskStalled = false;
    group.runUntilIdle();
    assertThat(group.getNode(2).appliedIndex()).isEqualTo(entry.index());
  }
}
