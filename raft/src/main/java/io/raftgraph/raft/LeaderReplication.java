package io.raftgraph.raft;

import io.raftgraph.raft.FollowerProgress.Mode;
import java.util.List;

/**
 * The leader's side of replication: sends entries, handles replies and advances the commit index.
 */
final class LeaderReplication {
  private final ReplicaState state;
  private final RaftLog log;
  private final Followers followers;
  private final LeaderReads reads;
  private final CommitNotifier commitNotifier;
  private final long termStartIndex;
  private long flushedIndex;
  private boolean heartbeatDue;

  LeaderReplication(
      ReplicaState state, Followers followers, LeaderReads reads, long termStartIndex) {
    this.state = state;
    this.log = state.log;
    this.followers = followers;
    this.reads = reads;
    this.termStartIndex = termStartIndex;
    commitNotifier = new CommitNotifier(state);
  }

  /**
   * A heartbeat is an empty append after the last entry sent. A follower that lost a message
   * rejects it, and a follower whose reply was lost repeats it, so no other timer retransmits.
   */
  void requestHeartbeat() {
    heartbeatDue = true;
    for (FollowerProgress member : followers.members()) {
      member.replyRequired = true;
    }
    state.requestFlush();
  }

  void flush() {
    boolean hasNewEntries = flushedIndex < log.lastIndex();
    flushedIndex = log.lastIndex();
    if (hasNewEntries) {
      commitNotifier.onEntriesBroadcast();
      state.quiescence.recordActivity();
    }
    reads.prepareFlush(hasNewEntries || heartbeatDue);
    heartbeatDue = false;
    boolean commitIndexUnsent = false;
    for (FollowerProgress member : followers.members()) {
      sendEntries(member);
      if (member.replyRequired) {
        sendAppend(member, List.of());
      }
      commitIndexUnsent |= lacksCommitIndex(member);
    }
    if (commitIndexUnsent && commitNotifier.checkNotificationDue()) {
      for (FollowerProgress member : followers.members()) {
        if (lacksCommitIndex(member)) {
          sendAppend(member, List.of());
        }
      }
    }
  }

  void onAppendReply(FollowerProgress member, Message.AppendReply reply) {
    boolean wasAvailable = member.current && member.replyTimeNs != 0;
    member.replyTimeNs = state.uptimeNs();
    // Within an incarnation a replica never goes back to recovering, but replies are reordered.
    member.current |= reply.current();
    member.recordMatch(Math.min(reply.matchIndex(), log.lastIndex()));
    if (reply.generation() == member.generation) {
      updateMode(member, reply);
    }
    advanceCommitIndex();
    reads.onAppendReply(member, reply);
    if (member.current && !wasAvailable) {
      reads.onMemberAvailable(member);
    }
    if (member.replyRequired || canSendEntries(member) || lacksCommitIndex(member)) {
      state.requestFlush();
    }
  }

  void onEntriesLoaded(FollowerProgress member, long fromIndex, List<Entry> entries) {
    member.loading = false;
    if (member.mode == Mode.STREAM && member.nextIndex == fromIndex) {
      if (entries.isEmpty()) {
        requestRepair(member);
      } else {
        sendAppend(member, entries);
      }
    }
    state.requestFlush();
  }

  void advanceCommitIndex() {
    long index = followers.getQuorumValue(log.durableIndex(), member -> member.matchIndex);
    // Counting replicas commits only entries of this term (figure 8 of the Raft paper).
    if (index >= termStartIndex && index > log.commitIndex()) {
      log.commitThrough(index);
      state.lag.observeCommitIndex(index);
      state.requestFlush();
    } else if (getAnnouncedCommitIndex() > log.appliedIndex()
        || state.configuration().index() > log.commitIndex()) {
      // The local fsync has finished last, or a withheld promotion may have become sendable.
      state.requestFlush();
    }
  }

  private void updateMode(FollowerProgress member, Message.AppendReply reply) {
    switch (reply.status()) {
      case ACCEPTED -> member.mode = Mode.STREAM;
      case REJECTED -> followers.startProbe(member, reply.retryIndex());
      case REPAIRING -> {
        if (member.mode != Mode.REPAIR) {
          member.startGeneration(Mode.REPAIR, member.generation);
        }
      }
    }
  }

  /**
   * A learner receives only committed entries. With the longest log it could prevent a unanimous
   * election among replicas that count it as a voter, and it would not campaign itself.
   */
  private long getSendLimit(FollowerProgress member) {
    return member.voter && !isPromotionWithheld(member) ? log.lastIndex() : log.commitIndex();
  }

  /**
   * A learner learns of its promotion only once a majority of the earlier voters holds it
   * irrevocably. Otherwise it could collect the vote of a replica that then loses its disk, and
   * whose term query finds no configuration that names the candidate.
   */
  private boolean isPromotionWithheld(FollowerProgress member) {
    long index = state.configuration().index();
    if (index <= Math.max(log.commitIndex(), member.matchIndex)) {
      return false;
    }
    Configuration previous = log.committedConfiguration();
    if (previous.index() == 0 || previous.isVoter(member.nodeId)) {
      return false;
    }
    long requiredIndex = Math.max(index, termStartIndex);
    int holderCount = log.durableIndex() >= requiredIndex ? 1 : 0;
    for (FollowerProgress other : followers.members()) {
      holderCount += other.isCounted() && other.matchIndex >= requiredIndex ? 1 : 0;
    }
    return holderCount < previous.quorumSize();
  }

  private boolean canSendEntries(FollowerProgress member) {
    return member.mode == Mode.STREAM
        && member.nextIndex <= getSendLimit(member)
        && member.inFlightBytes() < state.options.maxInFlightBytes()
        && !member.loading;
  }

  private boolean lacksCommitIndex(FollowerProgress member) {
    return member.mode == Mode.STREAM
        && member.sentCommitIndex < Math.min(getAnnouncedCommitIndex(), member.nextIndex - 1);
  }

  /**
   * No follower applies an entry before the leader does, so a leader read sees all that any stream
   * has shown.
   */
  private long getAnnouncedCommitIndex() {
    return Math.min(log.commitIndex(), log.durableIndex());
  }

  private void sendEntries(FollowerProgress member) {
    while (canSendEntries(member)) {
      if (member.nextIndex > log.baseIndex()) {
        member.repairStartIndex = 0;
        sendAppend(
            member,
            log.getEntries(
                member.nextIndex, getSendLimit(member), state.options.maxMessageBytes()));
      } else if (log.baseIndex() - member.nextIndex < getReplayLimit(member)) {
        member.loading = true;
        state.host.loadEntries(member.nodeId, member.nextIndex, state.options.maxMessageBytes());
      } else {
        requestRepair(member);
      }
    }
  }

  /**
   * A repair always ends behind a growing log, so a rest shorter than what it copied is replayed.
   */
  private long getReplayLimit(FollowerProgress member) {
    long repairedCount =
        member.repairStartIndex == 0 ? 0 : member.nextIndex - member.repairStartIndex;
    return Math.max(state.options.maxReplayEntries(), repairedCount);
  }

  private void requestRepair(FollowerProgress member) {
    member.repairStartIndex = member.nextIndex;
    followers.startRepair(member);
    state.sendMessage(
        member.nodeId,
        new Message.RepairRequest(member.generation, log.appliedIndex(), state.configuration()));
  }

  private void sendAppend(FollowerProgress member, List<Entry> entries) {
    long previousIndex = member.nextIndex - 1;
    state.sendMessage(
        member.nodeId,
        new Message.Append(
            member.generation,
            previousIndex,
            log.getTerm(previousIndex),
            entries,
            getAnnouncedCommitIndex(),
            followers.getReplicatedIndex(),
            log.lastIndex(),
            reads.round(),
            member.replyRequired,
            state.quiescence.isQuiescent(),
            member.echoedTimeNs,
            member.echoedIndex));
    member.sentCommitIndex = getAnnouncedCommitIndex();
    member.replyRequired = false;
    member.echoedTimeNs = 0;
    if (!entries.isEmpty()) {
      member.recordSent(entries);
    }
  }
}
