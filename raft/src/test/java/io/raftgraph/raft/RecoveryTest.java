package io.raftgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  private final TestCluster cluster = TestCluster.startWithLeader(3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holderThatLostWriteAndLaggingReplicaElectNobody(boolean wiped) {
    TestDisk backup = cluster.disks.get(2).copy();
    cluster.isolateReplica(3);
    Entry saved = cluster.proposeEntries(1, 1);
    cluster.crashReplica(1);
    if (wiped) {
      cluster.startWithEmptyDisk(2);
    } else {
      cluster.startWithoutWitness(2, backup);
    }
    cluster.healNetwork();
    cluster.runFor(10_000);
    assertThat(cluster.getLeaderIds()).isEmpty();
    assertThat(cluster.getNode(2).role()).isEqualTo(Role.RECOVERING);
    assertThat(cluster.getNode(2).getAwaitedVoters()).containsExactly(1);

    cluster.restartReplica(1);
    cluster.runFor(3000);
    assertThat(cluster.getNode(2).isCurrent()).isTrue();
    assertThat(cluster.disks.get(2).appliedEntries).contains(saved);
  }

  @Test
  void wipedVoterDoesNotHelpDeposedLeaderCommitOrRead() {
    TestReplica deposed = cluster.replicas.remove(1);
    cluster.runFor(1500);
    cluster.replicas.put(1, deposed);
    cluster.isolateReplica(3);
    cluster.startWithEmptyDisk(2);
    deposed.startRead();
    Entry entry = cluster.proposeEntries(1, 1);

    assertThat(cluster.getNode(2).lastIndex()).isEqualTo(entry.index());
    assertThat(deposed.node.commitIndex()).isLessThan(entry.index());
    assertThat(deposed.confirmedReadCount).isZero();
  }

  @Test
  void groupRestartsAfterPowerLossOnlyWithAllVoters() {
    cluster.isolateReplica(3);
    Entry saved = cluster.proposeEntries(1, 1);
    cluster.healNetwork();
    cluster.crashReplica(1);
    cluster.startWithEmptyDisk(2);
    cluster.startWithoutWitness(3, cluster.disks.get(3));
    cluster.runFor(5000);
    assertThat(cluster.getLeaderIds()).isEmpty();

    cluster.startWithoutWitness(1, cluster.disks.get(1));
    cluster.runFor(1500);
    assertThat(cluster.getLeaderIds()).containsExactly(1);
    assertThat(cluster.disks.get(3).appliedEntries).contains(saved);
  }

  @Test
  void overrideRestoresServiceAndDiscardsOldHistory() {
    cluster.isolateReplica(3);
    cluster.proposeEntries(1, 5);
    cluster.crashReplica(1);
    cluster.crashReplica(2);
    cluster.healNetwork();
    cluster.committedEntries.retainAll(cluster.disks.get(3).appliedEntries);

    assertThat(cluster.getNode(3).forceLeadership()).isTrue();
    cluster.runUntilIdle();
    Entry entry = cluster.proposeEntries(3, 1);
    assertThat(HistoryEpochs.getEpoch(entry.term())).isOne();
    assertThat(cluster.committedEntries).endsWith(entry);

    cluster.restartReplica(1);
    cluster.runUntilIdle();
    assertThat(cluster.replicas.get(1).historyReplaced).isTrue();
    cluster.startWithEmptyDisk(1);
    cluster.runFor(500);
    assertThat(cluster.getNode(1).role()).isEqualTo(Role.LEARNER);
    assertThat(cluster.disks.get(1).appliedEntries).endsWith(entry);
  }

  @Test
  void overrideThatIsNotDurableMakesNoReplicaDiscardItsData() {
    cluster.replicas.get(3).diskStalled = true;
    cluster.getNode(3).forceLeadership();
    cluster.runFor(300);
    cluster.restartReplica(3);
    cluster.runFor(300);

    assertThat(cluster.replicas.values()).noneMatch(replica -> replica.historyReplaced);
  }

  @Test
  void replicasThatCopiedOnlyTheOverriddenConfigurationElectNobody() {
    List<Entry> oldEntries = List.copyOf(cluster.committedEntries);
    cluster.isolateReplica(3);
    cluster.getNode(3).forceLeadership();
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
  void groupThatLostEveryDiskDoesNotRestartEmpty() {
    List.of(1, 2, 3).forEach(cluster::startWithEmptyDisk);
    cluster.runFor(10_000);

    assertThat(cluster.getLeaderIds()).isEmpty();
  }

  @Test
  void foundersRecoverFromPowerLossBeforeFirstElection() {
    TestCluster created = new TestCluster(3, RaftOptions.DEFAULTS, 1);
    new TreeMap<>(created.disks).forEach(created::startWithoutWitness);
    created.runFor(1500);

    assertThat(created.getLeaderIds()).hasSize(1);
  }

  @Test
  void rejoiningReplicaDoesNotTrustOldConfigurationWithOnlyItself() {
    TestCluster single = TestCluster.startWithLeader(1);
    TestDisk partlyRepaired = new TestDisk(HardState.EMPTY_DISK, Configuration.EMPTY);
    partlyRepaired.appliedEntries.addAll(single.committedEntries);
    single.startReplica(1, partlyRepaired);
    single.runFor(5000);

    assertThat(single.getLeaderIds()).isEmpty();
  }
}
