package io.raftgraph.raft;

import static java.util.Objects.requireNonNull;

import io.raftgraph.raft.HardState.RecoveryReason;
import org.jspecify.annotations.Nullable;

/** Owns the transitions between roles, and routes each event to the part that handles it. */
final class RoleMachine {
  final Election election;
  final Recovery recovery;
  final DiskLagMonitor diskLag;

  private final ReplicaState state;

  /** At most one of {@code leader} and {@code follower} is set, and only for the present term. */
  private @Nullable Leader leader;

  private @Nullable FollowerReplication follower;

  /** When the leader was last heard from, or 0 if it is unknown or presumed dead. */
  private long leaderContactTimeNs;

  /**
   * Until this time the leader's appends are dropped, because a growing log would defeat a
   * challenger.
   */
  private long ignoreLeaderUntilNs;

  private long lastTickNs;
  private boolean repairing;
  private long repairStartIndex;

  RoleMachine(ReplicaState state) {
    this.state = state;
    recovery = new Recovery(state);
    diskLag = new DiskLagMonitor(state);
    election = new Election(state, recovery);
  }

  @Nullable Leader leader() {
    return leader;
  }

  boolean isRepairing() {
    return repairing;
  }

  int getLeaderId() {
    if (leader != null) {
      return state.nodeId;
    }
    return follower == null || leaderContactTimeNs == 0
        ? Configuration.NO_NODE
        : follower.leaderId();
  }

  long getReplicatedIndex() {
    if (leader != null) {
      return leader.followers.getReplicatedIndex();
    }
    return follower == null ? 0 : follower.replicatedIndex();
  }

  /** Announces a new incarnation, and starts its recovery unless {@code reason} is NONE. */
  void startIncarnation(RecoveryReason reason) {
    clearRole();
    for (int nodeId : Membership.copyWithout(state.configuration().members(), state.nodeId)) {
      state.sendMessage(nodeId, new Message.Hello());
    }
    if (reason != RecoveryReason.NONE) {
      recovery.startRecovery(reason);
    }
    if (state.configuration().voters().size() == 1) {
      startCampaign();
    }
  }

  /** Repeats what was addressed to the previous incarnation of {@code nodeId}. */
  void onIncarnationChanged(int nodeId) {
    if (leader != null) {
      leader.followers.resetMember(nodeId);
    } else if (nodeId == getLeaderId()) {
      state.quiescence.recordActivity();
    }
    election.sendRequest(nodeId);
    recovery.sendQuery(nodeId);
  }

  void receive(Envelope envelope) {
    observeTerm(envelope.term());
    int senderId = envelope.senderId();
    switch (envelope.message()) {
      case Message.Append append -> onAppend(envelope, append);
      case Message.AppendReply _, Message.ReadIndexRequest _ -> {
        if (leader != null && envelope.term() == state.term()) {
          leader.receive(senderId, envelope.message());
        }
      }
      case Message.ReadIndexReply reply -> {
        FollowerReplication replication = followSender(envelope);
        if (replication != null) {
          replication.onReadIndexReply(reply);
        }
      }
      case Message.RepairRequest request -> onRepairRequest(envelope, request);
      case Message.VoteRequest request -> onVoteRequest(envelope, request);
      case Message.VoteReply reply -> election.onVoteReply(senderId, reply);
      case Message.TimeoutNow _ -> {
        if (envelope.term() == state.term() && canCampaign()) {
          clearRole();
          election.startVote();
        }
      }
      case Message.TermQuery _ ->
          state.sendMessage(
              senderId,
              state.hasEntryOfEpoch() && !state.isJoining()
                  ? new Message.TermReply(state.log.committedConfiguration(), state.configuration())
                  : new Message.TermReply(Configuration.EMPTY, Configuration.EMPTY));
      case Message.TermReply reply -> recovery.onTermReply(senderId, reply);
      case Message.Hello _ -> {}
    }
    completeTransitions();
  }

  void onDurable() {
    election.sendGrantIfDurable();
    if (leader != null) {
      leader.replication.advanceCommitIndex();
    } else if (follower != null) {
      follower.onDurable();
    }
    completeTransitions();
  }

  void tick() {
    diskLag.tick();
    if (leader != null && diskLag.shouldGiveUpLeadership()) {
      leader.transfer.startTransfer(Configuration.NO_NODE);
    }
    election.extendDeadline(getLeaderContactTimeNs());
    if (leader != null && !leader.checkHealth()) {
      clearRole();
    } else if (leader == null && election.isTimedOut()) {
      leaderContactTimeNs = 0;
      startCampaign();
    }
    if (hasPeriodBegun(state.options.heartbeatIntervalNs())) {
      if (leader != null) {
        leader.updateQuiescence();
      } else if (follower != null) {
        follower.retransmitReadRequest();
      }
      election.sendRequests();
      recovery.sendQueries();
    }
    if (leader != null && hasPeriodBegun(state.quiescence.getHeartbeatIntervalNs())) {
      leader.replication.requestHeartbeat();
    }
    lastTickNs = state.host.nowNs();
  }

  /**
   * Periods are aligned with the clock, so that the heartbeats of a node's groups share packets.
   */
  private boolean hasPeriodBegun(long periodNs) {
    return Math.floorDiv(state.host.nowNs(), periodNs) != Math.floorDiv(lastTickNs, periodNs);
  }

  boolean isQuiescent() {
    return state.quiescence.isQuiescent()
        && (leader != null
            ? leader.isSettled()
            : hasLiveLeader() && state.log.appliedIndex() == state.log.lastIndex());
  }

  void flush() {
    if (leader != null) {
      leader.replication.flush();
    } else if (follower != null) {
      follower.flush();
    }
  }

  void onPeerDisconnected(int nodeId) {
    if (leader != null) {
      leader.onPeerDisconnected(nodeId);
    } else if (nodeId == getLeaderId()) {
      suspectLeader();
      startCampaign();
    }
  }

  boolean challengeLeader() {
    if (!canCampaign() || !ignoreLeaderFor(state.nodeId)) {
      return false;
    }
    startCampaign();
    return true;
  }

  /**
   * Treats the leader as disconnected for one heartbeat interval if {@code candidateId} should
   * replace it.
   */
  private boolean ignoreLeaderFor(int candidateId) {
    if (follower == null
        || !hasLiveLeader()
        || !state.isCurrent()
        || !state.host.shouldReplaceLeader(getLeaderId(), candidateId)) {
      return false;
    }
    ignoreLeaderUntilNs = state.uptimeNs() + state.options.heartbeatIntervalNs();
    suspectLeader();
    return true;
  }

  private void suspectLeader() {
    requireNonNull(follower).suspectLeader();
    leaderContactTimeNs = 0;
  }

  void startCampaign() {
    if (!hasLiveLeader() && canCampaign()) {
      leaderContactTimeNs = 0;
      election.startPreVote();
      completeTransitions();
    }
  }

  void confirmDisk() {
    recovery.finishRecovery();
    if (follower != null) {
      follower.requireReply();
    } else {
      startCampaign();
    }
  }

  void finishRepair() {
    // After a repair that installed nothing, the next heartbeat paces the retry.
    if (repairing && follower != null && state.log.appliedIndex() > repairStartIndex) {
      follower.onRepairFinished();
    }
    repairing = false;
  }

  void observeTerm(long term) {
    if (term > state.term()) {
      clearRole();
      state.persistVote(term, Configuration.NO_NODE);
    }
  }

  private void onAppend(Envelope envelope, Message.Append append) {
    if (state.uptimeNs() < ignoreLeaderUntilNs) {
      return;
    }
    FollowerReplication replication = followSender(envelope);
    if (replication != null) {
      recovery.onAppend(append);
      replication.onAppend(append, repairing);
    }
  }

  private void onRepairRequest(Envelope envelope, Message.RepairRequest request) {
    FollowerReplication replication = followSender(envelope);
    if (replication != null && replication.acceptRepairRequest(request) && !repairing) {
      repairing = true;
      repairStartIndex = state.log.appliedIndex();
      state.host.onRepairRequired(
          envelope.senderId(), request.commitIndex(), request.configuration());
    }
  }

  private void onVoteRequest(Envelope envelope, Message.VoteRequest request) {

    if (envelope.senderId() == getLeaderId() && envelope.term() == state.term()) {
      // The leader has restarted or stepped down.
      leaderContactTimeNs = 0;
    }
    if (request.preVote()) {
      if (envelope.term() == state.term()) {
        ignoreLeaderFor(envelope.senderId());
      }
      election.onPreVoteRequest(envelope, request, hasLiveLeader());
    } else {
      election.onVoteRequest(envelope, request);
    }
    // A candidate with an older log may need this vote, so waiting for a timeout gains nothing.
    // After a vote request this applies only to a withdrawn first attempt, or two replicas would
    // depose each other forever.
    boolean mayCompete =
        !election.isCampaigning() && election.attemptCount() == (request.preVote() ? 0 : 1);
    if (envelope.term() == state.term() && election.compareLogs(request) < 0 && mayCompete) {
      startCampaign();
    }
  }

  /** Accepts the sender as the leader, or returns null after telling it that its term is stale. */
  private @Nullable FollowerReplication followSender(Envelope envelope) {
    if (envelope.term() < state.term()) {
      state.sendMessage(envelope.senderId(), new Message.Hello());
      return null;
    }
    if (leader != null || (follower != null && follower.leaderId() != envelope.senderId())) {
      throw new IllegalStateException(
          "node " + envelope.senderId() + " is a second leader of term " + state.term());
    }
    if (follower == null) {
      follower = new FollowerReplication(state, envelope.senderId());
      state.requestFlush();
    }
    if (follower.provesLeaderAlive(envelope.message())) {
      leaderContactTimeNs = state.uptimeNs();
      election.onLeaderKnown();
    }
    return follower;
  }

  private void completeTransitions() {
    if (election.isCampaigning() && !canCampaign()) {
      // A suspected leader has demoted this replica, or told it to repair itself.
      election.cancelCampaign();
    }
    if (election.isPreVoteWon()) {
      clearRole();
      election.startVote();
    } else if (election.isWon()) {
      election.onLeaderKnown();
      if (!state.isCurrent()) {
        // The voters that elected this replica have checked that its log is complete.
        recovery.finishRecovery();
      }
      leader = new Leader(state);
    } else if (follower != null
        && !state.isCurrent()
        && recovery.isCompleteAt(follower.leaderId(), follower.getDurableMatchIndex())) {
      recovery.finishRecovery();
      follower.requireReply();
    }
  }

  void clearRole() {
    if (leader != null) {
      election.resetTimer();
    }
    leader = null;
    follower = null;
    leaderContactTimeNs = 0;
    ignoreLeaderUntilNs = 0;
    state.quiescence.recordActivity();
    election.cancelCampaign();
    recovery.onLeaderLost();
  }

  private long getLeaderContactTimeNs() {
    return state.quiescence.getContactTimeNs(getLeaderId(), leaderContactTimeNs);
  }

  boolean hasLiveLeader() {
    return leader != null
        || (leaderContactTimeNs != 0
            && state.uptimeNs() - getLeaderContactTimeNs() < state.options.electionTimeoutNs());
  }

  private boolean canCampaign() {
    return state.configuration().isVoter(state.nodeId)
        && state.hasEntryOfEpoch()
        && (state.log.lastIndex() > 0 || state.isFounding())
        && (state.configuration().voters().size() > 1 || canLeadAlone())
        && recovery.canVote()
        && !repairing;
  }

  /**
   * No other voter can refuse a log that lacks committed entries, whose indexes would be reused.
   */
  private boolean canLeadAlone() {
    return !state.isJoining()
        && (!state.isRecovering() || state.host.trustsOnlyCopy(state.getRecoveryReason()));
  }
}
