package io.raftgraph.raft;

/**
 * The environment of a {@link RaftNode}. All calls in both directions are on one thread.
 *
 * <p>{@link #applyEntry} and the {@code on...} callbacks may call the node. The other methods must
 * not: their results arrive in later calls.
 */
public interface RaftHost {
  /** Returns a monotonic time. */
  long nowNs();

  /**
   * Returns a negative number if {@code nodeId} should rather lead than {@code otherNodeId}, a
   * positive one for the reverse, or 0. It only breaks ties.
   */
  default int comparePreference(int nodeId, int otherNodeId) {
    return 0;
  }

  /**
   * Returns whether so many voters' disks are full that an election may not be stored. The leader
   * then keeps its role, and serves reads.
   */
  default boolean lacksSpaceForElection() {
    return false;
  }

  /**
   * Returns whether the group's only voter may lead although it is recovering for {@code reason}.
   * Otherwise it waits for a confirmation of its disk, or for a rebuild.
   */
  default boolean trustsOnlyCopy(HardState.RecoveryReason reason) {
    return true;
  }

  /**
   * Returns the time since the last heartbeat of the node {@code nodeId}, or {@link
   * Long#MAX_VALUE}. All groups share these heartbeats, and one becomes quiescent only while they
   * are at most half an election timeout apart.
   */
  long getNodeSilenceNs(int nodeId);

  /**
   * Returns whether the leader's node is so slow or silent that this replica supports a pre-vote of
   * {@code candidateId} before the election timeout.
   */
  boolean shouldReplaceLeader(int leaderId, int candidateId);

  /** Sends a message, without any delivery guarantee. */
  void sendMessage(int nodeId, Envelope envelope);

  /**
   * Appends {@code entry} to the WAL, replacing any entries at or after its index.
   *
   * @return a positive position, not below any earlier one, for {@link RaftNode#onDurable}. Writes
   *     must become durable in call order
   */
  long persistEntry(Entry entry);

  /** Appends {@code hardState} to the WAL and returns a position, like {@link #persistEntry}. */
  long persistHardState(HardState hardState);

  /**
   * Returns a durable position whose {@link RaftNode#onDurable} may still be queued. It only
   * distinguishes a slow disk from a busy thread.
   */
  default long getSyncedPosition() {
    return 0;
  }

  /** Requests one call of {@link RaftNode#flush} at the end of the current event loop cycle. */
  void requestFlush();

  /** Requests one call of {@link RaftNode#flush} after {@code delayNs}. */
  void scheduleFlush(long delayNs);

  /**
   * Starts to read about {@code maxBytes} of applied entries from {@code fromIndex} on. The host
   * always answers with {@link RaftNode#onEntriesLoaded}.
   */
  void loadEntries(int followerId, long fromIndex, int maxBytes);

  /** Applies the next entry, of any type. It is committed, and durable on this replica. */
  void applyEntry(Entry entry);

  /**
   * Returns true if a replica that does not lead is to leave its committed entries unapplied, until
   * the host calls {@link RaftNode#applyDeferredEntries}.
   */
  default boolean tryDeferApply() {
    return false;
  }

  /** Reports that {@link RaftNode#installCommittedPrefix} has changed the log. */
  default void onLogReplaced() {}

  /**
   * Reports a change of term, leader, {@link RaftNode#role}, {@link RaftNode#isLeaderReady} or
   * {@link RaftNode#configuration}, and the start or end of a leadership transfer. A loss of
   * leadership is reported before any later entry is applied.
   */
  void onStateChanged();

  /**
   * Reports that the reads of all rounds up to {@code round} are linearizable once the entry at
   * {@code readIndex} is applied.
   */
  void onReadConfirmed(long round, long readIndex);

  /**
   * Asks the host to copy the committed log, at least through {@code targetIndex}, from the members
   * of {@code configuration}. The host reports progress with {@link
   * RaftNode#installCommittedPrefix} and must call {@link RaftNode#finishRepair}, also on failure.
   * Until then the replica neither appends, applies nor campaigns.
   */
  void onRepairRequired(int leaderId, long targetIndex, Configuration configuration);

  /**
   * Reports that another replica has rebuilt the group, so that even committed entries here may
   * conflict with the group's log. The node has stopped. The host durably records {@code term},
   * discards the replica's data, and starts an empty, {@link HardState.Stage#JOINING} node in that
   * term. No crash may leave the old log with the new term.
   */
  void onHistoryReplaced(long term);
}
