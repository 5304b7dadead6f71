package io.raftgraph.raft;

import io.raftgraph.raft.Message.AppendStatus;
import java.util.List;

/** A follower's or learner's side of replication, for one leader and term. */
final class FollowerReplication {
  private final ReplicaState state;
  private final RaftLog log;
  private final int leaderId;

  /** The last entry that an append has shown to match the leader's log. */
  private long verifiedIndex;

  private long reportedMatchIndex;
  private long replicatedIndex;
  private long leaderRound;
  private int latestGeneration;
  private int acceptedGeneration;
  private boolean replyRequired;

  /** This replica's read round whose request is in flight, unless it is confirmed. */
  private long sentReadRound;

  /** When the connection to the leader closed, or 0 if the leader has been alive since. */
  private long disconnectTimeNs;

  FollowerReplication(ReplicaState state, int leaderId) {
    this.state = state;
    this.log = state.log;
    this.leaderId = leaderId;
  }

  int leaderId() {
    return leaderId;
  }

  long replicatedIndex() {
    return replicatedIndex;
  }

  long getDurableMatchIndex() {
    return Math.min(getMatchIndex(), log.durableIndex());
  }

  void suspectLeader() {
    disconnectTimeNs = state.uptimeNs();
  }

  /**
   * A dead leader's last messages can arrive after its connection closed, and must not cancel the
   * election. Only the echo of a later time shows that it lives.
   */
  boolean provesLeaderAlive(Message message) {
    if (message instanceof Message.Append append && append.echoedTimeNs() > disconnectTimeNs) {
      disconnectTimeNs = 0;
    }
    return disconnectTimeNs == 0;
  }

  void onAppend(Message.Append append, boolean repairing) {
    leaderRound = Math.max(leaderRound, append.readRound());
    latestGeneration = Math.max(latestGeneration, append.generation());
    replicatedIndex = append.replicatedIndex();
    state.lag.observeCommitIndex(append.commitIndex());
    state.lag.addSample(append.echoedTimeNs(), append.echoedIndex());
    if (append.quiescent()) {
      state.quiescence.beginPeriod();
    } else {
      state.quiescence.recordActivity();
    }
    if (repairing) {
      sendReply(append.generation(), AppendStatus.REPAIRING, 0);
    } else if (matchesPreviousEntry(append)) {
      acceptEntries(append);
    } else {
      // The uncommitted tail is bounded, so a conflict rewinds over all of it in one step.
      boolean leavesGap = append.previousIndex() > log.lastIndex();
      long retryIndex = leavesGap ? log.lastIndex() : getMatchIndex();
      sendReply(append.generation(), AppendStatus.REJECTED, retryIndex);
    }
  }

  /** Returns whether {@code request} is new, and names entries that this replica lacks. */
  boolean acceptRepairRequest(Message.RepairRequest request) {
    boolean isNew = request.generation() > latestGeneration;
    latestGeneration = Math.max(latestGeneration, request.generation());
    return isNew && request.commitIndex() > log.commitIndex();
  }

  /** Makes the leader probe at the end of the installed prefix. */
  void onRepairFinished() {
    sendReply(latestGeneration, AppendStatus.REJECTED, getMatchIndex());
  }

  void onReadIndexReply(Message.ReadIndexReply reply) {
    state.reads.confirmRound(reply.round(), reply.index());
    state.lag.addSample(reply.echoedTimeNs(), reply.index());
    retryReadIfWaiting();
  }

  void onDurable() {
    if (getDurableMatchIndex() > reportedMatchIndex) {
      state.requestFlush();
    }
  }

  void requireReply() {
    replyRequired = true;
    state.requestFlush();
  }

  /** Treats the read request in flight as lost. */
  void retransmitReadRequest() {
    sentReadRound = 0;
    retryReadIfWaiting();
  }

  void flush() {
    if (replyRequired || getDurableMatchIndex() > reportedMatchIndex) {
      replyRequired = false;
      sendReply(acceptedGeneration, AppendStatus.ACCEPTED, 0);
    }
    if (hasWaitingReads() && sentReadRound <= state.reads.confirmedRound()) {
      sentReadRound = state.reads.startRound();
      state.sendMessage(
          leaderId,
          new Message.ReadIndexRequest(sentReadRound, state.uptimeNs(), state.isCurrent()));
    }
  }

  private void retryReadIfWaiting() {
    if (hasWaitingReads()) {
      state.requestFlush();
    }
  }

  private boolean hasWaitingReads() {
    return state.reads.requestedRound() > state.reads.confirmedRound();
  }

  /** Committed entries match every later leader's log without a check. */
  private long getMatchIndex() {
    return Math.max(verifiedIndex, log.commitIndex());
  }

  private boolean matchesPreviousEntry(Message.Append append) {
    return append.previousIndex() <= getMatchIndex()
        || (append.previousTerm() != 0
            && append.previousTerm() == log.getTerm(append.previousIndex()));
  }

  private void acceptEntries(Message.Append append) {
    List<Entry> entries = append.entries();
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      if (entry.index() > log.commitIndex() && log.getTerm(entry.index()) != entry.term()) {
        log.appendEntry(entry);
      }
    }
    verifiedIndex = Math.max(verifiedIndex, append.previousIndex() + entries.size());
    acceptedGeneration = Math.max(acceptedGeneration, append.generation());
    log.commitThrough(Math.min(append.commitIndex(), verifiedIndex));
    if (append.replyRequired() || getDurableMatchIndex() > reportedMatchIndex) {
      requireReply();
    }
  }

  private void sendReply(int generation, AppendStatus status, long retryIndex) {
    reportedMatchIndex = getDurableMatchIndex();
    state.sendMessage(
        leaderId,
        new Message.AppendReply(
            generation,
            status,
            reportedMatchIndex,
            retryIndex,
            state.isCurrent(),
            leaderRound,
            state.uptimeNs()));
  }
}
