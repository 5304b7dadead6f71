package io.raftgraph.raft;

import io.raftgraph.raft.HardState.RecoveryReason;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Makes a replica current again after its disk may have lost votes or acknowledged entries.
 *
 * <p>The term query replaces the lost votes: each went to a candidate, so the highest term among
 * all other voters bounds them. The log of a leader of at least that term, through its last index
 * at first contact, replaces the lost entries.
 */
final class Recovery {
  private final ReplicaState state;
  private final Map<Integer, Message.TermReply> replies = new TreeMap<>();
  private boolean termQueryFinished;

  /** The present leader's last index at first contact, or 0. */
  private long targetIndex;

  /** An index that a majority confirmed under the present leader after this start, or 0. */
  private long confirmedIndex;

  Recovery(ReplicaState state) {
    this.state = state;
  }

  /** Returns whether this replica may vote; if it is recovering, only toward unanimity. */
  boolean canVote() {
    return !state.isSuspended() && (state.isCurrent() || termQueryFinished);
  }

  void startRecovery(RecoveryReason reason) {
    replies.clear();
    termQueryFinished = false;
    onLeaderLost();
    state.persistRecoveryReason(reason);
    sendQueries();
  }

  /** Asks all voters, again, and each known peer, which a stale configuration may not name. */
  void sendQueries() {
    if (canVote()) {
      return;
    }
    Set<Integer> targets = getRequiredVoters();
    targets.addAll(state.getKnownPeers());
    targets.remove(state.nodeId);
    targets.forEach(this::sendQuery);
    checkTermQuery();
  }

  void sendQuery(int nodeId) {
    if (!canVote()) {
      state.sendMessage(nodeId, new Message.TermQuery());
    }
  }

  /** Handles a reply whose term the replica has already adopted, if it is higher. */
  void onTermReply(int senderId, Message.TermReply reply) {
    if (!canVote()) {
      replies.put(senderId, reply);
      checkTermQuery();
    }
  }

  /** Returns the voters whose reply the term query lacks. */
  List<Integer> getAwaitedVoters() {
    return canVote()
        ? List.of()
        : getRequiredVoters().stream()
            .filter(id -> id != state.nodeId && !replies.containsKey(id))
            .toList();
  }

  void onLeaderLost() {
    targetIndex = 0;
    confirmedIndex = 0;
  }

  void onAppend(Message.Append append) {
    if (targetIndex == 0) {
      targetIndex = append.lastIndex();
    }
    if (confirmedIndex == 0 && append.echoedTimeNs() != 0) {
      confirmedIndex = append.echoedIndex();
    }
  }

  /**
   * Returns whether holding the log of {@code leaderId} through {@code matchIndex} completes the
   * recovery.
   */
  boolean isCompleteAt(int leaderId, long matchIndex) {
    return targetIndex != 0
        && matchIndex >= targetIndex
        && (termQueryFinished ? trustsLeader(leaderId) : isConfirmedLearner(matchIndex));
  }

  /**
   * If most voters have started empty, no reply to the term query may know the latest term, and the
   * leader may be a deposed one whose machine was suspended. This replica must then have elected
   * it, or a current majority must have confirmed it since the start.
   */
  private boolean trustsLeader(int leaderId) {
    return state.votedFor() == leaderId
        || confirmedIndex != 0
        || !state.configuration().hasQuorum(this::hasStartedEmpty);
  }

  private boolean hasStartedEmpty(int nodeId) {
    Message.TermReply reply = replies.get(nodeId);
    return nodeId == state.nodeId
        ? state.isJoining()
        : reply != null && reply.latest().voters().isEmpty();
  }

  /**
   * Returns whether an operator's confirmation of the disk may end the recovery. Half of the voters
   * must have answered: their replies carry the witness generations that a reboot may have erased.
   */
  boolean isConfirmable() {
    return state.getRecoveryReason() == RecoveryReason.MISSING_WITNESS
        && !state.isSuspendedForRebuild()
        && 2 * getAwaitedVoters().size() <= getRequiredVoters().size();
  }

  void finishRecovery() {
    spendVote();
    state.persistRecoveryReason(RecoveryReason.NONE);
  }

  /**
   * A learner needs no term query, which would wait for the dead voter that it is to replace. But a
   * deposed leader could show a voter as the learner that it once was, so the leader must have been
   * confirmed by a majority.
   */
  private boolean isConfirmedLearner(long matchIndex) {
    return confirmedIndex != 0
        && matchIndex >= confirmedIndex
        && !state.configuration().isVoter(state.nodeId)
        && !state.log.committedConfiguration().isVoter(state.nodeId);
  }

  private void checkTermQuery() {
    Set<Integer> voters = getRequiredVoters();
    if (state.isJoining()) {
      voters.remove(state.nodeId);
    }
    // The voters from before a rebuild need not overlap with those after it.
    boolean knowsVotersOfEpoch =
        state.hasEntryOfEpoch()
            || replies.values().stream().anyMatch(HistoryEpochs::provesEntryOfEpoch);
    if (knowsVotersOfEpoch && !voters.isEmpty() && getAwaitedVoters().isEmpty()) {
      termQueryFinished = true;
      spendVote();
    }
  }

  /** A replica campaigns only in a new term, so a vote for itself in this one counts nowhere. */
  private void spendVote() {
    if (state.votedFor() == Configuration.NO_NODE) {
      state.persistVote(state.term(), state.nodeId);
    }
  }

  /**
   * Returns the voters of the newest committed configuration and of any proposed successor. A
   * proposal that follows an older configuration is none, whatever its index: its log lacks a
   * committed entry, so no candidate wins with it, and its voters may have been removed.
   */
  private Set<Integer> getRequiredVoters() {
    Configuration committed = state.log.committedConfiguration();
    for (Message.TermReply reply : replies.values()) {
      if (reply.committed().index() > committed.index() || committed.voters().isEmpty()) {
        committed = reply.committed();
      }
    }
    Set<Integer> voters = new TreeSet<>(committed.voters());
    if (state.log.committedConfiguration().index() == committed.index()) {
      addSuccessorVoters(voters, committed, state.configuration());
    }
    for (int voterId : committed.voters()) {
      Message.TermReply reply = replies.get(voterId);
      if (reply != null && reply.committed().index() == committed.index()) {
        addSuccessorVoters(voters, committed, reply.latest());
      }
    }
    return voters;
  }

  private static void addSuccessorVoters(
      Set<Integer> voters, Configuration committed, Configuration latest) {
    if (latest.index() > committed.index()) {
      voters.addAll(latest.voters());
    }
  }
}
