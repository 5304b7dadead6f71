package io.raftgraph.raft;

/** Hands leadership to a follower once it holds the whole log. Proposals pause meanwhile. */
final class LeadershipTransfer {
  private final ReplicaState state;
  private final Followers followers;
  private int targetId = Configuration.NO_NODE;
  private long deadlineNs;

  LeadershipTransfer(ReplicaState state, Followers followers) {
    this.state = state;
    this.followers = followers;
  }

  boolean isInProgress() {
    return targetId != Configuration.NO_NODE;
  }

  /** Implements {@link RaftNode#transferLeadership}. */
  boolean startTransfer(int nodeId) {
    if (isInProgress()) {
      return nodeId == targetId || nodeId == Configuration.NO_NODE;
    }
    FollowerProgress target = null;
    for (FollowerProgress member : followers.members()) {
      boolean requested = nodeId == member.nodeId || nodeId == Configuration.NO_NODE;
      if (requested
          && member.voter
          && member.isCaughtUp(state)
          && (target == null || isPreferred(member, target))) {
        target = member;
      }
    }
    if (target == null || state.host.lacksSpaceForElection()) {
      return false;
    }
    targetId = target.nodeId;
    deadlineNs = state.uptimeNs() + state.options.electionTimeoutNs();
    onProgress(target);
    return true;
  }

  void onProgress(FollowerProgress member) {
    if (member.nodeId == targetId && member.matchIndex == state.log.lastIndex()) {
      state.sendMessage(targetId, new Message.TimeoutNow());
    }
  }

  void abortIfExpired() {
    if (state.uptimeNs() >= deadlineNs) {
      targetId = Configuration.NO_NODE;
    }
  }

  /** Ties are broken at random, so that a node that stops spreads its groups over the others. */
  private boolean isPreferred(FollowerProgress member, FollowerProgress other) {
    return member.matchIndex == other.matchIndex
        ? state.random.nextBoolean()
        : member.matchIndex > other.matchIndex;
  }
}
