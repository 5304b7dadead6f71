package io.raftgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
  private final TestCluster cluster =
      TestCluster.startWithLeader(3, TestCluster.createSmallOptions(0));
  private final RaftNode leader = cluster.getNode(1);

  @Test
  void learnerWithoutConfigurationReplacesDeadVoter() {
    cluster.proposeEntries(1, 20);
    cluster.crashReplica(3);
    repeatUntilDone(() -> leader.addLearner(4));
    assertThat(leader.promoteLearner(4)).isEqualTo(MembershipResult.NOT_READY);

    cluster.startWithEmptyDisk(4);
    repeatUntilDone(() -> leader.promoteLearner(4));
    repeatUntilDone(() -> leader.removeMember(3));

    assertThat(cluster.getNode(4).configuration().members()).containsExactly(1, 2, 4);
    assertThat(cluster.getNode(4).role()).isEqualTo(Role.FOLLOWER);
    assertThat(List.of(2, 4))
        .allMatch(id -> cluster.getNode(id).appliedIndex() == leader.lastIndex());
    assertThat(leader.transferLeadership(3)).isFalse();
    assertThat(leader.transferLeadership(4)).isTrue();
  }

  @Test
  void isolatedLeaderCannotRemoveMembersToCommitAlone() {
    cluster.isolateReplica(1);
    long commitIndex = leader.commitIndex();
    for (int nodeId = 2; nodeId <= 3; nodeId++) {
      assertThat(leader.removeMember(nodeId)).isEqualTo(MembershipResult.IN_PROGRESS);
      cluster.proposeEntries(1, 1);
    }
    cluster.runFor(5000);

    assertThat(leader.commitIndex()).isEqualTo(commitIndex);
    assertThat(leader.isLeader()).isFalse();
  }

  @Test
  void leaderTransfersLeadershipBeforeItsRemoval() {
    assertThat(leader.removeMember(1)).isEqualTo(MembershipResult.NOT_LEADER);
    cluster.runUntilIdle();
    RaftNode successor = cluster.getNode(cluster.getLeaderIds().getFirst());
    repeatUntilDone(() -> successor.removeMember(1));
    cluster.runFor(5000);

    assertThat(successor.configuration().voters()).containsExactly(2, 3);
    assertThat(successor.term()).isEqualTo(2);
  }

  @Test
  void voteForUnknownPromotedCandidateIsNotRepeatedAfterDiskLoss() {
    // The promotion is sent to node 4 alone, and the leader crashes before its own fsync.
    repeatUntilDone(() -> leader.addLearner(4));
    cluster.startWithEmptyDisk(4);
    cluster.runFor(1000);
    assertThat(leader.promoteLearner(4)).isEqualTo(MembershipResult.IN_PROGRESS);
    cluster.replicas.get(1).diskStalled = true;
    cluster.dropFilter = packet -> packet.receiverId() != 4;
    cluster.runUntilIdle();
    Predicate<TestCluster.Packet> isAppend =
        packet -> packet.envelope().message() instanceof Message.Append;
    cluster.dropFilter = isAppend;
    cluster.restartReplica(1);
    startCampaign(1);
    assertThat(cluster.getLeaderIds()).containsExactly(1);

    // If node 4 campaigns, node 2 votes for it, and the request to node 3 is delayed.
    List<TestCluster.Packet> delayedRequests = new ArrayList<>();
    Predicate<TestCluster.Packet> isDelayed =
        packet ->
            packet.receiverId() == 3
                && packet.envelope().message() instanceof Message.VoteRequest request
                && !request.preVote()
                && delayedRequests.add(packet);
    cluster.dropFilter = isAppend.or(isDelayed).or(packet -> packet.receiverId() == 1);
    cluster.getNode(4).onPeerDisconnected(1);
    cluster.runUntilIdle();
    startCampaign(4);

    cluster.isolateReplica(4);
    cluster.dropFilter = cluster.dropFilter.or(isAppend.and(packet -> packet.receiverId() == 3));
    cluster.startWithEmptyDisk(2);
    cluster.runFor(400);
    assertThat(cluster.getNode(1).transferLeadership(2)).isTrue();
    cluster.dropFilter = cluster.dropFilter.or(packet -> packet.receiverId() == 3);
    cluster.runUntilIdle();
    cluster.healNetwork();
    cluster.packets.addAll(delayedRequests);
    cluster.runUntilIdle();

    assertThat(cluster.getLeaderIds()).containsExactly(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void recoveryDoesNotWaitForVoterOfOverwrittenConfiguration(int removedId) {
    // Only node 1 holds this promotion, at a higher index than all later configurations.
    repeatUntilDone(() -> leader.addLearner(4));
    cluster.startWithEmptyDisk(4);
    cluster.runFor(1000);
    cluster.isolateReplica(1);
    cluster.proposeEntries(1, 8);
    leader.promoteLearner(4);
    cluster.runFor(3000);
    cluster.getNode(3).transferLeadership(2);
    cluster.runFor(500);
    RaftNode successor = cluster.getNode(2);
    if (removedId != 4) {
      repeatUntilDone(() -> successor.promoteLearner(4));
    }
    repeatUntilDone(() -> successor.removeMember(removedId));
    Entry saved = cluster.proposeEntries(2, 1);
    assertThat(leader.configuration().index()).isGreaterThan(successor.configuration().index());

    cluster.crashReplica(removedId);
    for (int nodeId : List.copyOf(cluster.replicas.tailMap(2).keySet())) {
      cluster.startWithoutWitness(nodeId, cluster.disks.get(nodeId));
    }
    cluster.healNetwork();
    cluster.runFor(5000);

    assertThat(cluster.getLeaderIds()).hasSize(1);
    assertThat(cluster.disks.get(1).appliedEntries).contains(saved);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void recoveryDoesNotWaitForDestinationOfUndoneMove(int unappliedCount) {
    repeatUntilDone(() -> leader.addLearner(4));
    cluster.startWithEmptyDisk(4);
    cluster.runFor(1000);
    cluster.isolateReplica(1);
    assertThat(leader.promoteLearner(4, 3)).isEqualTo(MembershipResult.IN_PROGRESS);
    cluster.runFor(3000);
    RaftNode successor = cluster.getNode(cluster.getLeaderIds().getLast());
    repeatUntilDone(() -> successor.removeMember(4));
    cluster.crashReplica(4);

    // The reboots lose the commit index of the removal.
    cluster.healNetwork();
    for (int nodeId = 2; nodeId <= 3; nodeId++) {
      for (int index = 0; index < unappliedCount; index++) {
        cluster.disks.get(nodeId).appliedEntries.removeLast();
      }
      cluster.startWithoutWitness(nodeId, cluster.disks.get(nodeId));
    }
    cluster.runFor(10_000);

    assertThat(cluster.getLeaderIds()).hasSize(1);
  }

  @Test
  void jointConfigurationEndsBeforeAnotherVoterIsRemoved() {
    promoteReplacement(3);

    leader.removeMember(2);

    assertThat(leader.configuration().voters()).containsExactly(1, 2, 3, 4);
    assertThat(leader.configuration().exchangedVoters()).isEmpty();
    repeatUntilDone(() -> leader.removeMember(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void halfOfJointConfigurationLeadsOnlyWithoutExchangedVoters(int peerId) {
    promoteReplacement(3);
    List<Integer> partition = List.of(1, peerId);
    cluster.dropFilter =
        packet ->
            partition.contains(packet.receiverId())
                != partition.contains(packet.envelope().senderId());

    Entry entry = cluster.proposeEntries(1, 1);
    cluster.runFor(5000);

    assertThat(cluster.committedEntries.contains(entry)).isEqualTo(peerId == 2);
    assertThat(cluster.getLeaderIds()).hasSize(peerId == 2 ? 1 : 0);
  }

  private void promoteReplacement(int leavingId) {
    repeatUntilDone(() -> leader.addLearner(4));
    cluster.startWithEmptyDisk(4);
    repeatUntilDone(() -> leader.promoteLearner(4, leavingId));
  }

  private void startCampaign(int nodeId) {
    cluster.getNode(nodeId).campaign();
    cluster.runUntilIdle();
  }

  private void repeatUntilDone(Supplier<MembershipResult> request) {
    for (int attempt = 0; attempt < 10 && request.get() != MembershipResult.DONE; attempt++) {
      cluster.runFor(100);
    }
    assertThat(request.get()).isEqualTo(MembershipResult.DONE);
  }

  @Test
  void recoveryAfterLostCommitIndexDoesNotWaitForRemovedVoter() {
    repeatUntilDone(() -> leader.removeMember(3));
    cluster.crashReplica(3);
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      cluster.disks.get(nodeId).appliedEntries.clear();
      cluster.startWithoutWitness(nodeId, cluster.disks.get(nodeId));
    }
    cluster.runFor(2000);

    assertThat(cluster.getLeaderIds()).hasSize(1);
  }
}
