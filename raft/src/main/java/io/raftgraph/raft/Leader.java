package io.raftgraph.raft;

import java.util.List;

/** One term of leadership: its parts, and the conditions that end it. */
final class Leader {
  final Followers followers;
  final LeaderReplication replication;
  final LeadershipTransfer transfer;
  final Membership membership;

  private final ReplicaState state;
  private final LeaderReads reads;
  private final long termStartIndex;
  private long quorumContactTimeNs;
  private long observedDurableIndex;
  private long diskProgressTimeNs;

  /** Appends the term's first entry. */
  Leader(ReplicaState state) {
    this.state = state;
    termStartIndex = state.log.lastIndex() + 1;
    followers = new Followers(state);
    reads = new LeaderReads(state, followers, termStartIndex);
    replication = new LeaderReplication(state, followers, reads, termStartIndex);
    transfer = new LeadershipTransfer(state, followers);
    membership = new Membership(state, followers, transfer, termStartIndex);
    quorumContactTimeNs = diskProgressTimeNs = state.uptimeNs();
    Configuration configuration = state.configuration();
    if (configuration.index() == 0) {
      Membership.appendConfiguration(
          state.log, state.term(), configuration.voters(), configuration.learners());
    } else {
      state.log.appendEntry(new Entry(termStartIndex, state.term(), Entry.NO_OP, new byte[0]));
    }
  }

  boolean isReady() {
    return state.log.appliedIndex() >= termStartIndex;
  }

  /** Returns whether every member holds the whole log, and nothing is in progress. */
  boolean isSettled() {
    for (FollowerProgress member : followers.members()) {
      if (!member.isSettled(state)) {
        return false;
      }
    }
    return state.log.appliedIndex() == state.log.lastIndex()
        && state.reads.requestedRound() <= state.reads.confirmedRound()
        && !transfer.isInProgress();
  }

  /** Returns the last entry that {@code nodeId} is known to hold durably. */
  long getDurableIndex(int nodeId) {
    if (nodeId == state.nodeId) {
      return state.log.durableIndex();
    }
    FollowerProgress member = followers.findMember(nodeId);
    return member == null ? 0 : member.matchIndex;
  }

  void updateQuiescence() {
    if (!isSettled()) {
      state.quiescence.recordActivity();
    } else if (!state.quiescence.isQuiescent() && state.quiescence.hasDelayElapsed()) {
      state.quiescence.beginPeriod();
      // The followers must learn that the next heartbeat comes later.
      replication.requestHeartbeat();
    }
  }

  void receive(int senderId, Message message) {
    FollowerProgress member = followers.findMember(senderId);
    if (member == null) {
      return;
    }
    if (message instanceof Message.AppendReply reply) {
      replication.onAppendReply(member, reply);
      transfer.onProgress(member);
    } else if (message instanceof Message.ReadIndexRequest request) {
      state.quiescence.recordActivity();
      reads.onReadIndexRequest(member, request);
    }
  }

  void onEntriesLoaded(int followerId, long fromIndex, List<Entry> entries) {
    FollowerProgress member = followers.findMember(followerId);
    if (member != null) {
      replication.onEntriesLoaded(member, fromIndex, entries);
    }
  }

  void onPeerDisconnected(int nodeId) {
    FollowerProgress member = followers.findMember(nodeId);
    if (member != null && member.replyTimeNs != 0) {
      member.replyTimeNs = 0;
      followers.startProbe(member, member.nextIndex - 1);
    }
  }

  /** Checks the majority and the disk, and returns false if this replica must step down. */
  boolean checkHealth() {
    long nowNs = state.uptimeNs();
    transfer.abortIfExpired();
    long contactTimeNs = followers.getQuorumValue(nowNs, member -> member.getContactTimeNs(state));
    quorumContactTimeNs = Math.max(quorumContactTimeNs, contactTimeNs);
    return nowNs - quorumContactTimeNs < state.options.electionTimeoutNs() && checkDisk(nowNs);
  }

  /**
   * A disk counts as stalled only while the followers commit without it: when all disks stall, an
   * election would not help. The leader first tries a transfer, which is faster than a timeout.
   */
  private boolean checkDisk(long nowNs) {
    long durableIndex = state.log.durableIndex();
    if (durableIndex >= state.log.commitIndex()
        || durableIndex > observedDurableIndex
        || state.host.lacksSpaceForElection()) {
      observedDurableIndex = durableIndex;
      diskProgressTimeNs = nowNs;
    }
    long overdueNs = nowNs - diskProgressTimeNs - state.options.diskStallTimeoutNs();
    return overdueNs < 0
        || (overdueNs < state.options.electionTimeoutNs()
            && transfer.startTransfer(Configuration.NO_NODE));
  }
}
