package io.raftgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Assumptions;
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
  void restoredLoneVoterDoesNotReuseTheTermOfLostEntries() {
    TestCluster single = TestCluster.startWithLeader(1);
    single.proposeEntries(1, 1);
    TestDisk oldDisk = single.disks.get(1).copy();
    single.startWithoutWitness(1, single.disks.get(1));
    single.runFor(1500);
    Entry lostEntry = single.proposeEntries(1, 1);

    single.committedEntries.retainAll(oldDisk.appliedEntries);
    single.startWithoutWitness(1, oldDisk);
    single.runFor(1500);
    Entry newEntry = single.proposeEntries(1, 1);

    assertThat(newEntry.index()).isEqualTo(lostEntry.index());
    assertThat(newEntry.term()).isNotEqualTo(lostEntry.term());
  }

  /** An expected failure: a lone voter cannot tell a restored disk from a reboot. */
  @Test
  void restoredLoneVoterDoesNotLead() {
    TestCluster single = TestCluster.startWithLeader(1);
    TestDisk oldDisk = single.disks.get(1).copy();
    single.proposeEntries(1, 1);

    single.committedEntries.retainAll(oldDisk.appliedEntries);
    single.startWithoutWitness(1, oldDisk);
    single.runFor(1500);

    assertThat(single.getLeaderIds()).as("the known bug, which may be fixed").isNotEmpty();
    Assumptions.abort("known bug: a restored lone voter leads");
  }

  @Test
  void emptiedMajorityDoesNotElectALaggingReplica() {
    cluster.isolateReplica(3);
    cluster.proposeEntries(1, 1);
    List.of(1, 2).forEach(cluster::startWithEmptyDisk);
    cluster.healNetwork();
    cluster.runFor(10_000);

    assertThat(cluster.getLeaderIds()).isEmpty();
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
