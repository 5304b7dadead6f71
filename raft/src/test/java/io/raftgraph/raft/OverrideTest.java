package io.raftgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OverrideTest {
  private final TestCluster cluster = TestCluster.startWithLeader(3);

  @Test
  void overrideRestoresServiceAndDiscardsOldHistory() {
    cluster.isolateReplica(3);
    cluster.proposeEntries(1, 5);
    cluster.crashReplica(1);
    cluster.crashReplica(2);
    cluster.healNetwork();
    cluster.committedEntries.retainAll(cluster.disks.get(3).appliedEntries);

    assertThat(cluster.getNode(3).forceLeadership(0)).isTrue();
    cluster.runUntilIdle();
    Entry entry = cluster.proposeEntries(3, 1);
    assertThat(HistoryEpochs.getEpoch(entry.term())).isEqualTo(3);
    assertThat(cluster.committedEntries).endsWith(entry);

    cluster.restartReplica(1);
    cluster.runUntilIdle();
    assertThat(cluster.replicas.get(1).historyReplaced).isTrue();
    cluster.restartReplica(1);
    cluster.runFor(500);
    assertThat(cluster.getNode(1).role()).isEqualTo(Role.LEARNER);
    assertThat(cluster.disks.get(1).appliedEntries).endsWith(entry);
  }

  @Test
  void overrideThatIsNotDurableMakesNoReplicaDiscardItsData() {
    cluster.replicas.get(3).diskStalled = true;
    cluster.getNode(3).forceLeadership(0);
    cluster.runFor(300);
    cluster.restartReplica(3);
    cluster.runFor(300);

    assertThat(cluster.replicas.values()).noneMatch(replica -> replica.historyReplaced);
  }

  @Test
  void replicasThatCopiedOnlyTheOverriddenConfigurationElectNobody() {
    List<Entry> oldEntries = List.copyOf(cluster.committedEntries);
    cluster.isolateReplica(3);
    cluster.getNode(3).forceLeadership(0);
    cluster.runUntilIdle();
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      TestDisk partlyRepaired =
          new TestDisk(
              new HardState(cluster.getNode(3).term(), nodeId, false, HardState.Stage.ESTABLISHED),
              Configuration.EMPTY);
      partlyRepaired.appliedEntries.addAll(oldEntries);
      cluster.startReplica(nodeId, partlyRepaired);
    }
    cluster.runFor(3000);

    assertThat(cluster.getLeaderIds()).containsExactly(3);
  }

  @Test
  void survivorRecoversFromPowerLossWithoutTheReplacedVoters() {
    cluster.crashReplica(1);
    cluster.crashReplica(2);
    TestDisk disk = cluster.disks.get(3);
    List<Entry> syncedEntries = List.copyOf(disk.appliedEntries);
    overrideReplica(3);

    disk.appliedEntries.retainAll(syncedEntries);
    cluster.startWithoutWitness(3, disk);
    cluster.runFor(3000);

    assertThat(cluster.getLeaderIds()).containsExactly(3);
  }

  @Test
  void overridesThatMissEachOtherEndInOneHistory() {
    cluster.crashReplica(1);
    cluster.isolateReplica(2);
    overrideReplica(2);
    overrideReplica(3);
    assertThat(cluster.getLeaderIds()).containsExactly(2, 3);

    cluster.healNetwork();
    cluster.runFor(500);

    assertThat(cluster.getLeaderIds()).containsExactly(3);
    assertThat(cluster.replicas.get(2).historyReplaced).isTrue();
  }

  /** Release 0.2.0 took the next epoch with the node's residue, also in the same generation. */
  @Test
  void noticeStopsTheFirstOfTwoOverridesByAnEarlierRelease() {
    cluster.disks.get(1).hardState =
        new HardState(HistoryEpochs.getFirstTerm(1), 1, false, HardState.Stage.ESTABLISHED);
    cluster.restartReplica(1);
    long secondTerm = HistoryEpochs.getFirstTerm(3);

    cluster.getNode(1).observeLeaderTerm(HistoryEpochs.selectOverrideTerm(2, List.of(1, 3), 0));
    assertThat(cluster.getNode(1).getHighestSeenTerm()).isEqualTo(HistoryEpochs.getFirstTerm(1));

    cluster.getNode(1).observeLeaderTerm(secondTerm);
    assertThat(cluster.getNode(1).getHighestSeenTerm()).isEqualTo(secondTerm);
  }

  @Test
  void membersWithIdsOfOneResidueStartDifferentEpochs() {
    List<Integer> voters = List.of(1, 128, 129, 256, 257);
    Set<Integer> epochs = new HashSet<>();
    for (int nodeId : voters) {
      epochs.add(
          HistoryEpochs.getEpoch(overrideIsolatedReplica(nodeId, voters).getNode(nodeId).term()));
    }

    assertThat(epochs).hasSameSizeAs(voters);
  }

  @Test
  void replicasWithOneResidueAndDifferentMembersStartDifferentHistories() {
    TestCluster first = overrideIsolatedReplica(1, List.of(1, 2, 3));
    long otherTerm = overrideIsolatedReplica(129, List.of(2, 3, 129)).getNode(129).term();
    first.runUntilIdle();
    first.getNode(1).receive(new Envelope(129, 1, 0, otherTerm, new Message.TermQuery()));
    first.replicas.get(1).flushIfRequested();
    long incarnation = first.packets.getLast().envelope().senderIncarnation();

    first.getNode(1).receive(new Envelope(129, 1, incarnation, otherTerm, new Message.TermQuery()));

    assertThat(first.getNode(1).isCurrent()).isFalse();
    assertThat(HistoryEpochs.getHistoryIdOffset(otherTerm)).isNotEqualTo(1);
  }

  private static TestCluster overrideIsolatedReplica(int nodeId, List<Integer> voters) {
    TestCluster isolated = new TestCluster(0, RaftOptions.DEFAULTS, 1);
    isolated.startReplica(
        nodeId, new TestDisk(HardState.NEW_GROUP, Configuration.ofVoters(voters)));
    isolated.getNode(nodeId).forceLeadership(0);
    return isolated;
  }

  @Test
  void emptyReplicaOfLaterEpochStopsTheLastCopyWithoutDiscardingIt() {
    cluster.crashReplica(1);
    overrideReplica(3);
    assertThat(cluster.replicas.get(2).historyReplaced).isTrue();
    cluster.crashReplica(3);

    cluster.restartReplica(2);
    cluster.restartReplica(1);
    cluster.runFor(5000);
    assertThat(cluster.getLeaderIds()).isEmpty();
    assertThat(cluster.getNode(1).isCurrent()).isFalse();
    assertThat(cluster.replicas.get(1).historyReplaced).isFalse();

    long lostTerm = cluster.getNode(2).term();
    overrideReplica(1);
    cluster.runFor(500);
    assertThat(cluster.getLeaderIds()).containsExactly(1);
    assertThat(cluster.getNode(1).term()).isGreaterThan(lostTerm);
  }

  @Test
  void termQueryDoesNotTrustVotersFromBeforeTheOverride() {
    TestCluster pair = TestCluster.startWithLeader(2);
    HardState joining =
        new HardState(
            HistoryEpochs.getFirstTerm(3), Configuration.NO_NODE, true, HardState.Stage.JOINING);
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      pair.disks.get(nodeId).hardState = joining;
      pair.restartReplica(nodeId);
    }
    pair.runFor(3000);

    // A finished query spends the vote.
    assertThat(pair.disks.values()).allMatch(disk -> disk.hardState.equals(joining));
  }

  private void overrideReplica(int nodeId) {
    cluster.committedEntries.retainAll(cluster.disks.get(nodeId).appliedEntries);
    assertThat(cluster.getNode(nodeId).forceLeadership(0)).isTrue();
    cluster.runFor(200);
  }
}
