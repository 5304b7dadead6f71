package io.raftgraph.raft;

import java.util.ArrayList;
import java.util.List;

/**
 * Changes the configuration by one member at a time. A change starts only when the previous one and
 * the leader's first entry have committed; otherwise two leaders' changes could yield disjoint
 * majorities.
 */
final class Membership {
  private final ReplicaState state;
  private final Followers followers;
  private final LeadershipTransfer transfer;
  private final long termStartIndex;

  Membership(
      ReplicaState state, Followers followers, LeadershipTransfer transfer, long termStartIndex) {
    this.state = state;
    this.followers = followers;
    this.transfer = transfer;
    this.termStartIndex = termStartIndex;
  }

  static void appendConfiguration(
      RaftLog log, long term, List<Integer> voters, List<Integer> learners) {
    long index = log.lastIndex() + 1;
    byte[] payload = new Configuration(index, voters, learners).encode();
    log.appendEntry(new Entry(index, term, Entry.CONFIGURATION, payload));
  }

  static List<Integer> copyWithout(List<Integer> nodeIds, int nodeId) {
    return nodeIds.stream().filter(id -> id != nodeId).toList();
  }

  MembershipResult addLearner(int nodeId) {
    Configuration configuration = state.configuration();
    if (isChangePending()) {
      return MembershipResult.IN_PROGRESS;
    }
    return configuration.isMember(nodeId)
        ? MembershipResult.DONE
        : proposeChange(configuration.voters(), copyWith(configuration.learners(), nodeId));
  }

  MembershipResult promoteLearner(int nodeId) {
    Configuration configuration = state.configuration();
    if (isChangePending()) {
      return MembershipResult.IN_PROGRESS;
    }
    if (configuration.isVoter(nodeId)) {
      return MembershipResult.DONE;
    }
    FollowerProgress learner = followers.findMember(nodeId);
    if (learner == null || !learner.isCaughtUp(state)) {
      return MembershipResult.NOT_READY;
    }
    return proposeChange(
        copyWith(configuration.voters(), nodeId), copyWithout(configuration.learners(), nodeId));
  }

  MembershipResult removeMember(int nodeId) {
    Configuration configuration = state.configuration();
    if (isChangePending()) {
      return MembershipResult.IN_PROGRESS;
    }
    if (!configuration.isMember(nodeId)) {
      return MembershipResult.DONE;
    }
    if (nodeId == state.nodeId) {
      // A leader is always a voter: its successor removes it.
      return transfer.startTransfer(Configuration.NO_NODE)
          ? MembershipResult.NOT_LEADER
          : MembershipResult.NOT_READY;
    }
    // A voter first becomes a learner. The second entry then proves in every log that the first has
    // committed, so that no recovery waits for the removed voter after the commit index is lost.
    List<Integer> learners =
        configuration.isVoter(nodeId)
            ? copyWith(configuration.learners(), nodeId)
            : copyWithout(configuration.learners(), nodeId);
    return proposeChange(copyWithout(configuration.voters(), nodeId), learners);
  }

  private boolean isChangePending() {
    return state.log.commitIndex() < Math.max(termStartIndex, state.configuration().index());
  }

  private MembershipResult proposeChange(List<Integer> voters, List<Integer> learners) {
    int availableCount = 1;
    for (FollowerProgress member : followers.members()) {
      if (voters.contains(member.nodeId) && member.current && member.isReachable(state)) {
        availableCount++;
      }
    }
    if (availableCount <= voters.size() / 2 || transfer.isInProgress()) {
      return MembershipResult.NOT_READY;
    }
    appendConfiguration(state.log, state.term(), voters, learners);
    followers.applyConfiguration();
    state.requestFlush();
    return MembershipResult.IN_PROGRESS;
  }

  private static List<Integer> copyWith(List<Integer> nodeIds, int nodeId) {
    List<Integer> copy = new ArrayList<>(nodeIds);
    copy.add(nodeId);
    return copy;
  }
}
