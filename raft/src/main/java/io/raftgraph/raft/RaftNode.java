package io.raftgraph.raft;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a Raft group. It has no thread, clock or I/O of its own: one thread feeds it
 * events, and it acts through its {@link RaftHost}.
 */
public final class RaftNode {
  private final ReplicaState state;
  private final RaftLog log;
  private final RoleMachine roles;
  private final HostNotifier notifier;

  /** {@code random} supplies the incarnation, so it must differ between starts. */
  public RaftNode(
      int nodeId, RaftOptions options, RaftHost host, RandomGenerator random, StoredState stored) {
    state = new ReplicaState(nodeId, options, host, random, stored);
    log = state.log;
    roles = new RoleMachine(state);
    notifier = new HostNotifier(state, roles);
  }

  /** Announces the replica to its peers. Call it once, before any event. */
  public void start() {
    roles.startIncarnation(state.getRecoveryReason());
    notifier.notifyHost();
  }

  /** Reports that the state which the node started with may have been rolled back. */
  public void restartRecovery() {
    if (!notifier.isStopped()) {
      roles.startIncarnation(HardState.RecoveryReason.SUSPECT_DISK);
      notifier.notifyHost();
    }
  }

  /**
   * Ends the recovery on an operator's word that the disk has lost nothing, if {@link
   * #isConfirmable}, and returns whether it did. A false confirmation can lose committed entries.
   */
  public boolean confirmDisk() {
    if (!isConfirmable()) {
      return false;
    }
    roles.confirmDisk();
    notifier.notifyHost();
    return true;
  }

  /**
   * Returns whether only a missing witness keeps the replica recovering, and enough voters have
   * answered it.
   */
  public boolean isConfirmable() {
    return !notifier.isStopped() && roles.recovery.isConfirmable();
  }

  public HardState.RecoveryReason getRecoveryReason() {
    return state.getRecoveryReason();
  }

  /** Makes the node ignore all further events. */
  public void stop() {
    notifier.stop();
  }

  public void receive(Envelope envelope) {
    if (notifier.isStopped()) {
      return;
    }
    if (state.recordIncarnation(envelope)) {
      roles.onIncarnationChanged(envelope.senderId());
    }
    if (envelope.receiverIncarnation() != state.incarnation()) {
      state.sendMessage(envelope.senderId(), new Message.Hello());
    } else if (HistoryEpochs.getEpoch(envelope.term()) > HistoryEpochs.getEpoch(term())) {
      onLaterEpoch(envelope);
    } else if (acceptsMessage(envelope.message())) {
      roles.receive(envelope);
      notifier.notifyHost();
    }
  }

  /**
   * Runs the timers. Call it at least twice per heartbeat interval, or once per second while {@link
   * #isQuiescent}.
   */
  public void tick() {
    if (!notifier.isStopped() && !state.isSuspended()) {
      roles.tick();
      notifier.notifyHost();
    }
  }

  /** Sends the entries, acknowledgements and read rounds that accumulated since the last call. */
  public void flush() {
    if (!notifier.isStopped()) {
      state.clearFlushRequest();
      roles.flush();
      notifier.notifyHost();
    }
  }

  /** Follows {@link RaftHost#tryDeferApply}. */
  public void applyDeferredEntries() {
    notifier.notifyHost();
  }

  /** Reports that all writes up to {@code walPosition} are durable. */
  public void onDurable(long walPosition) {
    if (!notifier.isStopped()) {
      state.onDurable(walPosition);
      roles.onDurable();
      notifier.notifyHost();
    }
  }

  /**
   * Sets whether the replica takes no part in its group and serves nothing. It keeps its log until
   * a peer proves that it holds a later epoch. May precede {@link #start}.
   */
  public void setSuspended(boolean isSuspended) {
    boolean wasSuspended = state.isSuspended();
    state.setSuspended(isSuspended);
    applySuspension(wasSuspended);
  }

  /**
   * Like {@link #setSuspended} and independent of it, for a replica that is short of disk or
   * memory. Such a replica still answers term queries, because a recovery needs every voter's
   * reply.
   */
  public void setSuspendedForCapacity(boolean isSuspended) {
    boolean wasSuspended = state.isSuspended();
    state.setSuspendedForCapacity(isSuspended);
    applySuspension(wasSuspended);
  }

  public boolean isSuspendedForCapacity() {
    return state.isSuspendedForCapacity();
  }

  /**
   * Returns whether this replica leads, and a quorum of the voters is accepted by {@code
   * isEligible}, is current and reachable, and durably holds the log through {@code index}.
   */
  public boolean hasAvailableQuorum(IntPredicate isEligible, long index) {
    Leader leader = getLeader();
    return leader != null
        && configuration()
            .hasQuorum(
                nodeId ->
                    isEligible.test(nodeId)
                        && leader.membership.isAvailable(nodeId)
                        && leader.getDurableIndex(nodeId) >= index);
  }

  private boolean acceptsMessage(Message message) {
    return message instanceof Message.TermQuery
        ? !state.isSuspendedForRebuild()
        : !state.isSuspended();
  }

  private void applySuspension(boolean wasSuspended) {
    if (notifier.isStopped() || state.isSuspended() == wasSuspended) {
      return;
    }
    if (state.isSuspended()) {
      roles.clearRole();
      notifier.notifyHost();
    } else {
      // The replica no longer knows which entries match the leader's, so the leader must probe
      // again.
      state.renewIncarnation();
      start();
    }
  }

  /** Reports a closed connection. If it was the leader's, a pre-vote starts without a timeout. */
  public void onPeerDisconnected(int nodeId) {
    if (!notifier.isStopped()) {
      roles.onPeerDisconnected(nodeId);
      notifier.notifyHost();
    }
  }

  /**
   * Answers {@link RaftHost#loadEntries}. Empty {@code entries} make the follower repair itself.
   */
  public void onEntriesLoaded(int followerId, long fromIndex, List<Entry> entries) {
    Leader leader = getLeader();
    if (leader != null) {
      leader.onEntriesLoaded(followerId, fromIndex, entries);
    }
  }

  /** Returns whether new work should be admitted: ready, not transferring, below the byte limit. */
  public boolean canPropose() {
    Leader leader = getLeader();
    return leader != null
        && leader.isReady()
        && !leader.transfer.isInProgress()
        && log.unappliedBytes() < state.options.maxUnappliedBytes();
  }

  /**
   * Appends a command. It has committed when an entry with the same index and term is applied.
   *
   * @throws IllegalStateException unless {@link #isLeader}
   */
  public Entry propose(byte[] payload) {
    if (!isLeader()) {
      throw new IllegalStateException("node " + state.nodeId + " does not lead term " + term());
    }
    Entry entry = new Entry(log.lastIndex() + 1, term(), Entry.COMMAND, payload);
    log.appendEntry(entry);
    state.requestFlush();
    return entry;
  }

  /**
   * Returns the round that a linearizable read beginning now waits for; see {@link
   * RaftHost#onReadConfirmed}. It works in any role. A round never fails: without a leader it
   * waits.
   */
  public long requestRead() {
    state.requestFlush();
    return state.reads.requestRound();
  }

  /**
   * Like {@link #requestRead}. The round tightens {@link #lagNs}, and regular heartbeats then keep
   * it tight.
   */
  public long requestLagSample() {
    // A follower's request has this effect when the leader receives it.
    if (isLeader()) {
      state.quiescence.recordActivity();
    }
    return requestRead();
  }

  /**
   * Reports that the host has durably stored and applied the committed log through {@code index}.
   *
   * @param configuration the configuration at {@code index}
   * @return true if the log had no entry with this index and term, so that its tail was discarded.
   *     If false, the WAL must keep its entries after {@code index}: they may be acknowledged
   */
  public boolean installCommittedPrefix(long index, long term, Configuration configuration) {
    if (notifier.isStopped() || index <= log.appliedIndex()) {
      return false;
    }
    if (HistoryEpochs.getEpoch(term) > HistoryEpochs.getEpoch(term())) {
      throw new IllegalArgumentException(
          "term " + term + " is of a later epoch than term " + term());
    }
    roles.observeTerm(term);
    boolean discardedTail = log.installPrefix(index, term, configuration);
    state.host.onLogReplaced();
    notifier.notifyHost();
    return discardedTail;
  }

  /** Ends the repair that {@link RaftHost#onRepairRequired} began, whether or not it succeeded. */
  public void finishRepair() {
    if (!notifier.isStopped()) {
      roles.finishRepair();
      notifier.notifyHost();
    }
  }

  /** Starts a pre-vote without waiting for the election timeout, unless a leader is known. */
  public void campaign() {
    if (!notifier.isStopped() && !roles.election.isCampaigning()) {
      roles.startCampaign();
      notifier.notifyHost();
    }
  }

  /**
   * Starts a pre-vote against the known leader if {@link RaftHost#shouldReplaceLeader} says so. It
   * succeeds only if the hosts of a majority do.
   *
   * @return whether the pre-vote started
   */
  public boolean challengeLeader() {
    if (notifier.isStopped() || !roles.challengeLeader()) {
      return false;
    }
    notifier.notifyHost();
    return true;
  }

  /**
   * Starts to hand leadership to {@code nodeId}, or to the best follower if that is {@link
   * Configuration#NO_NODE}. The attempt ends after an election timeout.
   *
   * @return false if this replica does not lead or the target is not a voter that has caught up
   */
  public boolean transferLeadership(int nodeId) {
    Leader leader = getLeader();
    return leader != null && leader.transfer.startTransfer(nodeId);
  }

  public MembershipResult addLearner(int nodeId) {
    Leader leader = getLeader();
    return leader == null ? MembershipResult.NOT_LEADER : leader.membership.addLearner(nodeId);
  }

  public MembershipResult promoteLearner(int nodeId) {
    return promoteLearner(nodeId, Configuration.NO_NODE);
  }

  /**
   * Promotes the replacement of {@code leavingId}, so that the failure of both counts as one. See
   * {@link Configuration#exchangedVoters}.
   */
  public MembershipResult promoteLearner(int nodeId, int leavingId) {
    Leader leader = getLeader();
    return leader == null
        ? MembershipResult.NOT_LEADER
        : leader.membership.promoteLearner(nodeId, leavingId);
  }

  public MembershipResult removeMember(int nodeId) {
    Leader leader = getLeader();
    return leader == null ? MembershipResult.NOT_LEADER : leader.membership.removeMember(nodeId);
  }

  /**
   * Suspends the replica, also across restarts, and gives it the first term of {@code epoch}. Once
   * {@link #isHardStateDurable}, the host applies {@link #listUnappliedEntries} and appends entries
   * of that term, beginning with a configuration in which this replica is the only voter. Not
   * during a repair.
   */
  public void beginRebuild(int epoch) {
    roles.clearRole();
    state.persistRebuildStage(HistoryEpochs.getFirstTerm(epoch), HardState.Stage.REBUILDING);
    notifier.notifyHost();
  }

  /** Ends the rebuild, whose entries {@link #installCommittedPrefix} must have reported. */
  public void finishRebuild() {
    state.persistRebuildStage(term(), HardState.Stage.ESTABLISHED);
    start();
  }

  public boolean isOnlyVoter() {
    return state.configuration().voters().size() == 1
        && state.configuration().isVoter(state.nodeId);
  }

  public boolean isRebuilding() {
    return state.isRebuilding();
  }

  /** Returns whether the disk may have lost state that the replica once reported as durable. */
  public boolean isRecovering() {
    return state.isRecovering();
  }

  /** Returns whether the replica started empty and has not yet been current. */
  public boolean isJoining() {
    return state.isJoining();
  }

  public boolean isHardStateDurable() {
    return state.isHardStateDurable();
  }

  public Role role() {
    if (isLeader()) {
      return Role.LEADER;
    }
    if (isSuspendedForCapacity()) {
      return Role.SUSPENDED;
    }
    if (!isCurrent()) {
      return Role.RECOVERING;
    }
    if (roles.election.isCampaigning()) {
      return Role.CANDIDATE;
    }
    return configuration().isVoter(state.nodeId) ? Role.FOLLOWER : Role.LEARNER;
  }

  /**
   * Returns the term. If a majority of a leader's voters is {@link #isCurrent current} and in its
   * term after a read began, no newer leader existed when the read began.
   */
  public long term() {
    return state.term();
  }

  /** Returns the term of the entry at {@link #lastIndex}. */
  public long lastTerm() {
    return log.lastTerm();
  }

  /** Returns the leader's id, or {@link Configuration#NO_NODE}. */
  public int leaderId() {
    return roles.getLeaderId();
  }

  public boolean isLeader() {
    return getLeader() != null;
  }

  /** Returns whether this replica leads and has applied all entries of earlier terms. */
  public boolean isLeaderReady() {
    Leader leader = getLeader();
    return leader != null && leader.isReady();
  }

  /**
   * Returns false while the replica is recovering, suspended or stopped: it then serves no read or
   * stream.
   */
  public boolean isCurrent() {
    return state.isCurrent() && !notifier.isStopped();
  }

  /**
   * Returns whether one {@link #tick} per second is enough, provided that {@link
   * RaftHost#getNodeSilenceNs} of every member stays below the election timeout. An event that ends
   * this causes a flush or {@link RaftHost#onStateChanged}.
   */
  public boolean isQuiescent() {
    return roles.isQuiescent();
  }

  public boolean isRepairing() {
    return roles.isRepairing();
  }

  /**
   * Returns whether the group has lately committed much faster than this replica's disk has synced.
   */
  public boolean hasSlowDisk() {
    return roles.diskLag.hasLaggedRecently();
  }

  public long commitIndex() {
    return log.commitIndex();
  }

  public long appliedIndex() {
    return log.appliedIndex();
  }

  public long lastIndex() {
    return log.lastIndex();
  }

  public List<Entry> listUnappliedEntries() {
    return LongStream.rangeClosed(log.appliedIndex() + 1, log.lastIndex())
        .mapToObj(log::getEntry)
        .toList();
  }

  /** Returns the latest configuration in the log, which may be uncommitted. */
  public Configuration configuration() {
    return state.configuration();
  }

  public Configuration committedConfiguration() {
    return log.committedConfiguration();
  }

  /**
   * Returns a duration such that all entries committed earlier than that ago are applied, or {@link
   * Long#MAX_VALUE} if none is known. It holds in every role, also on a deposed leader.
   */
  public long lagNs() {
    return state.lag.getLagNs(state.uptimeNs());
  }

  /**
   * Returns whether {@link #lagNs} exceeds two heartbeat intervals only because the group was
   * quiescent.
   */
  public boolean hasLooseLagBound() {
    return state.quiescence.wasQuiescentRecently()
        && roles.hasLiveLeader()
        && lagNs() > 2 * state.options.heartbeatIntervalNs();
  }

  /** Returns the number of entries that are known to be committed and are not applied. */
  public long lagEntries() {
    return state.lag.getLagEntries(log.appliedIndex());
  }

  /** Returns the voters that must answer before this replica can recover. */
  public List<Integer> getAwaitedVoters() {
    return roles.recovery.getAwaitedVoters();
  }

  private @Nullable Leader getLeader() {
    return notifier.isStopped() ? null : roles.leader();
  }

  private void onLaterEpoch(Envelope envelope) {
    if (HistoryEpochs.provesEntryOfEpoch(envelope.message())) {
      stop();
      state.host.onHistoryReplaced(envelope.term());
    } else if (!(envelope.message() instanceof Message.TermReply)) {
      // This log may be the last copy, so it stays until the reply shows an entry of that epoch.
      state.sendMessage(envelope.senderId(), new Message.TermQuery());
    }
  }
}
