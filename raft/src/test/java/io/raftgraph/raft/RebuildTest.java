package io.raftgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RebuildTest {
  private final TestCluster cluster = TestCluster.startWithLeader(3);

  @Test
  void rebuildRestoresServiceAndDiscardsOldHistory() {
    cluster.isolateReplica(3);
    cluster.proposeEntries(1, 5);
    cluster.crashReplica(1);
    cluster.crashReplica(2);
    cluster.healNetwork();

    rebuildReplica(3, 1);
    Entry entry = cluster.proposeEntries(3, 1);
    assertThat(HistoryEpochs.getEpoch(entry.term())).isEqualTo(1);

    cluster.restartReplica(1);
    cluster.runUntilIdle();
    assertThat(cluster.replicas.get(1).historyReplaced).isTrue();
    cluster.restartReplica(1);
    cluster.runFor(500);
    assertThat(cluster.getNode(1).role()).isEqualTo(Role.LEARNER);
    assertThat(cluster.disks.get(1).appliedEntries).endsWith(entry);
  }

  @Test
  void unfinishedRebuildLeadsNothingAfterARestartAndMakesNoReplicaDiscardItsData() {
    suspendAllReplicas();
    beginRebuild(3, 1);
    cluster.restartReplica(3);
    cluster.runFor(3000);

    assertThat(cluster.getLeaderIds()).isEmpty();
    assertThat(cluster.getNode(3).isCurrent()).isFalse();
    assertThat(cluster.replicas.values()).noneMatch(replica -> replica.historyReplaced);
  }

  @Test
  void suspendedReplicasElectNobodyUntilTheyAreResumed() {
    suspendAllReplicas();
    cluster.runFor(3000);
    assertThat(cluster.getLeaderIds()).isEmpty();

    cluster.replicas.values().forEach(replica -> replica.node.setSuspended(false));
    cluster.runFor(3000);
    assertThat(cluster.getLeaderIds()).hasSize(1);
  }

  @Test
  void replicasThatCopiedOnlyTheReplacedConfigurationElectNobody() {
    List<Entry> oldEntries = List.copyOf(cluster.committedEntries);
    cluster.isolateReplica(3);
    rebuildReplica(3, 1);
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      TestDisk partlyRepaired =
          new TestDisk(
              new HardState(
                  cluster.getNode(3).term(),
                  nodeId,
                  HardState.RecoveryReason.NONE,
                  HardState.Stage.ESTABLISHED),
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
    rebuildReplica(3, 1);

    cluster.startWithoutWitness(3, cluster.disks.get(3));
    cluster.runFor(3000);
    assertThat(cluster.getLeaderIds()).containsExactly(3);
  }

  @Test
  void emptyReplicaOfLaterEpochDoesNotMakeTheLastCopyDiscardItsData() {
    cluster.crashReplica(1);
    rebuildReplica(3, 1);
    assertThat(cluster.replicas.get(2).historyReplaced).isTrue();
    cluster.crashReplica(3);
    cluster.restartReplica(2);
    cluster.restartReplica(1);
    cluster.runFor(5000);
    assertThat(cluster.getLeaderIds()).isEmpty();
    assertThat(cluster.replicas.get(1).historyReplaced).isFalse();

    rebuildReplica(1, 2);
    assertThat(cluster.getLeaderIds()).containsExactly(1);
  }

  @Test
  void termQueryDoesNotTrustVotersFromBeforeTheRebuild() {
    TestCluster pair = TestCluster.startWithLeader(2);
    HardState joining =
        new HardState(
            HistoryEpochs.getFirstTerm(3),
            Configuration.NO_NODE,
            HardState.RecoveryReason.SUSPECT_DISK,
            HardState.Stage.JOINING);
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      pair.disks.get(nodeId).hardState = joining;
      pair.restartReplica(nodeId);
    }
    pair.runFor(3000);

    // A finished query spends the vote.
    assertThat(pair.disks.values()).allMatch(disk -> disk.hardState.equals(joining));
  }

  @Test
  void termsOfEarlierReleasesKeepTheirHistoryIds() {
    // Release 0.3.0 gave node 129 epoch 1, the quotient 1 at bit 23, and a flag at bit 22.
    assertThat(HistoryEpochs.getLegacyHistoryIdOffset((1L << 32) + (3 << 22))).isEqualTo(32_769);
    assertThat(HistoryEpochs.getLegacyHistoryIdOffset((3L << 32) + (1 << 22))).isEqualTo(3);
    assertThat(HistoryEpochs.getLegacyHistoryIdOffset(1 << 24)).isZero();
  }

  private void suspendAllReplicas() {
    cluster.replicas.values().forEach(replica -> replica.node.setSuspended(true));
  }

  /** Returns the configuration that the host has appended. */
  private Configuration beginRebuild(int nodeId, int epoch) {
    RaftNode node = cluster.getNode(nodeId);
    node.beginRebuild(epoch);
    cluster.runUntilIdle();
    List<Entry> entries = cluster.disks.get(nodeId).appliedEntries;
    entries.addAll(node.listUnappliedEntries());
    Configuration configuration =
        new Configuration(
            entries.size() + 1, List.of(nodeId), Membership.copyWithout(List.of(1, 2, 3), nodeId));
    entries.add(
        new Entry(configuration.index(), node.term(), Entry.CONFIGURATION, configuration.encode()));
    cluster.committedEntries.clear();
    cluster.committedEntries.addAll(entries);
    return configuration;
  }

  private void rebuildReplica(int nodeId, int epoch) {
    Configuration configuration = beginRebuild(nodeId, epoch);
    RaftNode node = cluster.getNode(nodeId);
    node.installCommittedPrefix(configuration.index(), node.term(), configuration);
    node.finishRebuild();
    cluster.runFor(200);
  }
}
