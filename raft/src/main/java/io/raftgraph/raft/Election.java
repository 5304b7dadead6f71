package io.raftgraph.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Campaigns and votes. A campaign is a pre-vote, which changes no persistent state, and then a
 * vote. Either is won with a majority of current voters, or with all voters unless a majority of
 * them has lost its disks.
 *
 * <p>Followers notice a leader's crash at the same instant. So that they do not split the vote, a
 * pre-candidate supports another only if that has a higher priority, and then withdraws. Every
 * second attempt omits this tie-break, so that a candidate that cannot win blocks nobody.
 */
final class Election {
  private enum Phase {
    NONE,
    PRE_VOTE,
    VOTE
  }

  private record Grant(boolean isCurrent, boolean isJoining) {}

  private static final int MAX_TERM_INCREMENT = 1 << 16;

  private final ReplicaState state;
  private final Recovery recovery;

  /** The voters that support this phase. */
  private final Map<Integer, Grant> grants = new HashMap<>();

  /** By candidate, the last index at which this phase repeated its request. */
  private final Map<Integer, Long> repeatedIndexes = new HashMap<>();

  private Phase phase = Phase.NONE;
  private int attemptCount;
  private long timeoutNs;
  private long deadlineNs;

  /** Whether this term's vote is to be sent when it is durable. */
  private boolean grantPending;

  Election(ReplicaState state, Recovery recovery) {
    this.state = state;
    this.recovery = recovery;
    resetTimer();
  }

  boolean isCampaigning() {
    return phase != Phase.NONE;
  }

  boolean isTimedOut() {
    return state.uptimeNs() >= deadlineNs;
  }

  void resetTimer() {
    long minTimeoutNs = state.options.electionTimeoutNs();
    timeoutNs = minTimeoutNs + state.random.nextLong(minTimeoutNs / 2 + 1);
    deadlineNs = state.uptimeNs() + timeoutNs;
  }

  /** Makes the timeout count from {@code leaderContactTimeNs}, unless it already ends later. */
  void extendDeadline(long leaderContactTimeNs) {
    deadlineNs = Math.max(deadlineNs, leaderContactTimeNs + timeoutNs);
  }

  void cancelCampaign() {
    phase = Phase.NONE;
    grantPending = false;
  }

  void onLeaderKnown() {
    cancelCampaign();
    attemptCount = 0;
    deadlineNs = state.uptimeNs() + timeoutNs;
  }

  /** Returns the number of pre-votes since this replica last knew a leader. */
  int attemptCount() {
    return attemptCount;
  }

  void startPreVote() {
    attemptCount++;
    startPhase(Phase.PRE_VOTE);
  }

  /** A replica whose disk has not completed its last vote would only raise the term again. */
  boolean isPreVoteWon() {
    return phase == Phase.PRE_VOTE && state.isHardStateDurable() && hasEnoughGrants();
  }

  /** Sends the requests in parallel with the fsync; {@link #isWon} waits for the latter. */
  void startVote() {
    state.persistVote(state.term() + selectTermIncrement(), state.nodeId);
    startPhase(Phase.VOTE);
  }

  /**
   * No peer can tell a lone voter that its disk was restored. A random term keeps it from reusing
   * the terms of the lost entries, so that their tokens are refused. The terms of release 0.3.0
   * after a force-leader have too few bits for this.
   */
  private int selectTermIncrement() {
    boolean mayReuseTerms =
        !state.isCurrent()
            && state.configuration().voters().size() == 1
            && state.log.lastIndex() > 0
            && HistoryEpochs.getEpoch(state.term()) == 0;
    return mayReuseTerms ? state.random.nextInt(1, MAX_TERM_INCREMENT) : 1;
  }

  boolean isWon() {
    return phase == Phase.VOTE && state.isHardStateDurable() && hasEnoughGrants();
  }

  /** Sends the request of the running phase to each voter that has not granted it. */
  void sendRequests() {
    if (isCampaigning()) {
      state.configuration().voters().forEach(this::sendRequest);
    }
  }

  void sendRequest(int nodeId) {
    if (isCampaigning() && state.configuration().isVoter(nodeId) && !grants.containsKey(nodeId)) {
      RaftLog log = state.log;
      state.sendMessage(
          nodeId,
          new Message.VoteRequest(phase == Phase.PRE_VOTE, log.lastIndex(), log.lastTerm()));
    }
  }

  /** Returns a positive number if the candidate's log is newer than this one, or 0 if as new. */
  int compareLogs(Message.VoteRequest request) {
    int byTerm = Long.compare(request.lastTerm(), state.log.lastTerm());
    return byTerm != 0 ? byTerm : Long.compare(request.lastIndex(), state.log.lastIndex());
  }

  void onPreVoteRequest(Envelope envelope, Message.VoteRequest request, boolean hasLiveLeader) {
    int logOrder = compareLogs(request);
    boolean granted =
        !hasLiveLeader && envelope.term() == state.term() && logOrder >= 0 && recovery.canVote();
    if (phase == Phase.PRE_VOTE && attemptCount % 2 == 1) {
      int order =
          logOrder != 0
              ? logOrder
              : state.host.comparePreference(state.nodeId, envelope.senderId());
      boolean hasHigherPriority =
          order < 0 || (order == 0 && state.incarnation() > envelope.senderIncarnation());
      if (hasHigherPriority) {
        granted = false;
        // The candidate may have refused the first request because it still had a leader. It is
        // repeated
        // once per log position: with different preferences, both sides would repeat it forever.
        Long repeatedIndex = repeatedIndexes.put(envelope.senderId(), state.log.lastIndex());
        if (repeatedIndex == null || repeatedIndex != state.log.lastIndex()) {
          sendRequest(envelope.senderId());
        }
      } else if (granted) {
        phase = Phase.NONE;
      }
    }
    sendReply(envelope.senderId(), true, envelope.term(), granted);
  }

  void onVoteRequest(Envelope envelope, Message.VoteRequest request) {
    boolean hasVote = state.votedFor() == Configuration.NO_NODE;
    if (envelope.term() != state.term()
        || !(hasVote || state.votedFor() == envelope.senderId())
        || compareLogs(request) < 0
        || !recovery.canVote()) {
      sendReply(envelope.senderId(), false, envelope.term(), false);
      return;
    }
    if (hasVote) {
      state.persistVote(state.term(), envelope.senderId());
      phase = Phase.NONE;
      resetTimer();
    }
    grantPending = true;
    sendGrantIfDurable();
  }

  void sendGrantIfDurable() {
    if (grantPending && state.isHardStateDurable()) {
      grantPending = false;
      sendReply(state.votedFor(), false, state.term(), true);
    }
  }

  void onVoteReply(int voterId, Message.VoteReply reply) {
    if (phase == (reply.preVote() ? Phase.PRE_VOTE : Phase.VOTE)
        && reply.requestTerm() == state.term()
        && reply.granted()) {
      grants.put(voterId, new Grant(reply.current(), reply.joining()));
    }
  }

  private void startPhase(Phase newPhase) {
    phase = newPhase;
    grants.clear();
    repeatedIndexes.clear();
    grants.put(state.nodeId, new Grant(state.isCurrent(), state.isJoining()));
    resetTimer();
    sendRequests();
  }

  /**
   * An emptied majority may have held the only copies of a committed entry. Only a rebuild, which
   * starts a new history, can continue such a group. The exception is the first election, in which
   * the nodes that have missed the founding are empty.
   */
  private boolean hasEnoughGrants() {
    return hasQuorumOf(Grant::isCurrent)
        || (grants.keySet().containsAll(state.configuration().voters())
            && (state.isFounding() || !hasQuorumOf(Grant::isJoining)));
  }

  private boolean hasQuorumOf(Predicate<Grant> isCounted) {
    return state
        .configuration()
        .hasQuorum(id -> grants.containsKey(id) && isCounted.test(grants.get(id)));
  }

  private void sendReply(int nodeId, boolean preVote, long requestTerm, boolean granted) {
    state.sendMessage(
        nodeId,
        new Message.VoteReply(preVote, requestTerm, granted, state.isCurrent(), state.isJoining()));
  }
}
