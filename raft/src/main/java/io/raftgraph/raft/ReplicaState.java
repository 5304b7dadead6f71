package io.raftgraph.raft;

import io.raftgraph.raft.HardState.RecoveryReason;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The state that all roles share: identity, term, vote, log and the peers' incarnations. */
final class ReplicaState {
  final int nodeId;
  final RaftOptions options;
  final RaftHost host;
  final RandomGenerator random;
  final RaftLog log;
  final ReadRounds reads = new ReadRounds();
  final LagTracker lag = new LagTracker();
  final Quiescence quiescence = new Quiescence(this);

  private final Map<Integer, Long> peerIncarnations = new HashMap<>();
  private final long startTimeNs;
  private long incarnation;
  private HardState hardState;
  private long hardStatePosition;
  private long durablePosition;

  private boolean isSuspendedByHost;
  private boolean isSuspendedForCapacity;

  private boolean flushRequested;

  ReplicaState(
      int nodeId, RaftOptions options, RaftHost host, RandomGenerator random, StoredState stored) {
    this.nodeId = nodeId;
    this.options = options;
    this.host = host;
    this.random = random;
    log = new RaftLog(host, stored);
    startTimeNs = host.nowNs();
    hardState = stored.hardState();
    if (hardState.term() < log.lastTerm()) {
      // Copied segments can be durable before the term that they carry.
      hardState =
          new HardState(
              log.lastTerm(), Configuration.NO_NODE, hardState.recoveryReason(), hardState.stage());
    }
    renewIncarnation();
  }

  /** Makes the peers forget all that this replica has reported, as after a restart. */
  void renewIncarnation() {
    incarnation = random.nextLong() | 1;
  }

  long term() {
    return hardState.term();
  }

  int votedFor() {
    return hardState.votedFor();
  }

  boolean isCurrent() {
    return !hardState.isRecovering() && !isSuspended();
  }

  boolean isRecovering() {
    return hardState.isRecovering();
  }

  /** Returns whether the replica takes no part in its group. It keeps its log. */
  boolean isSuspended() {
    return isSuspendedForCapacity || isSuspendedForRebuild();
  }

  /** Returns whether the replica is suspended, and must not even report its term. */
  boolean isSuspendedForRebuild() {
    return isSuspendedByHost || isRebuilding();
  }

  boolean isSuspendedForCapacity() {
    return isSuspendedForCapacity;
  }

  void setSuspendedForCapacity(boolean isSuspendedForCapacity) {
    this.isSuspendedForCapacity = isSuspendedForCapacity;
  }

  boolean isRebuilding() {
    return hardState.stage() == HardState.Stage.REBUILDING;
  }

  void setSuspended(boolean isSuspended) {
    isSuspendedByHost = isSuspended;
  }

  /** Stores {@code term} and {@code stage} for the only voter of a rebuilt group. */
  void persistRebuildStage(long term, HardState.Stage stage) {
    persistHardState(new HardState(term, nodeId, RecoveryReason.NONE, stage));
  }

  /**
   * Returns false if the log ends before the last rebuild, which has replaced its configuration.
   */
  boolean hasEntryOfEpoch() {
    return HistoryEpochs.getEpoch(log.lastTerm()) == HistoryEpochs.getEpoch(term());
  }

  /** Returns the nodes from which a message has arrived. */
  Set<Integer> getKnownPeers() {
    return peerIncarnations.keySet();
  }

  long incarnation() {
    return incarnation;
  }

  Configuration configuration() {
    return log.latestConfiguration();
  }

  /** Returns the time since construction. It is positive, so that 0 can stand for no time. */
  long uptimeNs() {
    return host.nowNs() - startTimeNs + 1;
  }

  void persistVote(long term, int votedFor) {
    persistHardState(new HardState(term, votedFor, hardState.recoveryReason(), hardState.stage()));
  }

  RecoveryReason getRecoveryReason() {
    return hardState.recoveryReason();
  }

  void persistRecoveryReason(RecoveryReason reason) {
    HardState.Stage stage =
        isJoining() && reason == RecoveryReason.NONE
            ? HardState.Stage.ESTABLISHED
            : hardState.stage();
    persistHardState(new HardState(term(), votedFor(), reason, stage));
  }

  boolean isJoining() {
    return hardState.stage() == HardState.Stage.JOINING;
  }

  boolean isFounding() {
    return hardState.stage() == HardState.Stage.FOUNDING;
  }

  void endFounding() {
    persistHardState(
        new HardState(term(), votedFor(), hardState.recoveryReason(), HardState.Stage.ESTABLISHED));
  }

  boolean isHardStateDurable() {
    return hardStatePosition <= durablePosition;
  }

  void onDurable(long walPosition) {
    durablePosition = Math.max(durablePosition, walPosition);
    log.onDurable(durablePosition);
  }

  /** Records the incarnation of a message's sender, and returns whether it changed. */
  boolean recordIncarnation(Envelope envelope) {
    if (getPeerIncarnation(envelope.senderId()) == envelope.senderIncarnation()) {
      return false;
    }
    peerIncarnations.put(envelope.senderId(), envelope.senderIncarnation());
    return true;
  }

  void sendMessage(int peerId, Message message) {

    host.sendMessage(
        peerId, new Envelope(nodeId, incarnation, getPeerIncarnation(peerId), term(), message));
  }

  void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      host.requestFlush();
    }
  }

  void clearFlushRequest() {
    flushRequested = false;
  }

  private long getPeerIncarnation(int peerId) {
    return peerIncarnations.getOrDefault(peerId, 0L);
  }

  private void persistHardState(HardState newState) {
    hardState = newState;
    hardStatePosition = host.persistHardState(newState);
  }
}
