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
    appendConfiguration(log, term, new Configuration(log.lastIndex() + 1, voters, learners));
  }

  private static void appendConfiguration(RaftLog log, long term, Configuration configuration) {
    log.appendEntry(
        new Entry(configuration.index(), term, Entry.CONFIGURATION, configuration.encode()));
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
        : proposeChange(
            nodeId, configuration.voters(), copyWith(configuration.learners(), nodeId), List.of());
  }

  MembershipResult promoteLearner(int nodeId, int leavingId) {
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
    boolean isJoint = configuration.isVoter(leavingId) && configuration.voters().size() % 2 == 1;
    return proposeChange(
        nodeId,
        copyWith(configuration.voters(), nodeId),
        copyWithout(configuration.learners(), nodeId),
        isJoint ? List.of(leavingId, nodeId) : List.of());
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
    if (!configuration.isVoter(nodeId) && configuration.index() < termStartIndex) {
      // An earlier leader may hold an overwritten promotion of nodeId. Recovery ignores that once
      // a later configuration has committed, which the removal then proves for this unchanged one.
      return proposeChange(nodeId, configuration.voters(), configuration.learners(), List.of());
    }
    // A voter first becomes a learner. The second entry then proves in every log that the first has
    // committed, so that no recovery waits for the removed voter after the commit index is lost.
    List<Integer> learners =
        configuration.isVoter(nodeId)
            ? copyWith(configuration.learners(), nodeId)
            : copyWithout(configuration.learners(), nodeId);
    return proposeChange(nodeId, copyWithout(configuration.voters(), nodeId), learners, List.of());
  }

  private boolean isChangePending() {
    return state.log.commitIndex() < Math.max(termStartIndex, state.configuration().index());
  }

  /** Proposes a change of the role of {@code nodeId}, or the step that must precede it. */
  private MembershipResult proposeChange(
      int nodeId, List<Integer> voters, List<Integer> learners, List<Integer> exchangedVoters) {
    Configuration present = state.configuration();
    long index = state.log.lastIndex() + 1;
    if (voters.equals(present.voters())) {
      return proposeConfiguration(
          new Configuration(index, voters, learners, present.exchangedVoters()));
    }
    if (!present.exchangedVoters().isEmpty() && !present.exchangedVoters().contains(nodeId)) {
      // A joint quorum need not intersect the majorities after a change of another voter.
      return proposeConfiguration(new Configuration(index, present.voters(), present.learners()));
    }
    return proposeConfiguration(new Configuration(index, voters, learners, exchangedVoters));
  }

  boolean isAvailable(int nodeId) {
    FollowerProgress member = followers.findMember(nodeId);
    return nodeId == state.nodeId
        || (member != null && member.current && member.isReachable(state));
  }

  private MembershipResult proposeConfiguration(Configuration configuration) {
    if (!configuration.hasQuorum(this::isAvailable) || transfer.isInProgress()) {
      return MembershipResult.NOT_READY;
    }
    appendConfiguration(state.log, state.term(), configuration);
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
