package io.raftgraph.raft;

import java.util.List;

/**
 * Separates the histories before and after an operator's override. The high bits of a term are its
 * epoch. Within an epoch, committed entries never conflict; across epochs they may.
 */
public final class HistoryEpochs {
  private static final int EPOCH_SHIFT = 32;

  private HistoryEpochs() {}

  /** Returns the number of overrides that precede {@code term}. */
  public static int getEpoch(long term) {
    return (int) (term >>> EPOCH_SHIFT);
  }

  /**
   * Makes the replica the only voter, in the next epoch. The entry precedes the term in the WAL, so
   * a crash never leaves the new epoch with the old voters.
   */
  static void startNextEpoch(ReplicaState state) {
    long term = (getEpoch(state.term()) + 1L) << EPOCH_SHIFT;
    List<Integer> learners = Membership.copyWithout(state.configuration().members(), state.nodeId);
    Membership.appendConfiguration(state.log, term, List.of(state.nodeId), learners);
    state.persistVote(term, state.nodeId);
    state.persistRecovering(false);
    // A peer that sees the new epoch discards its data, so a crash must not undo the epoch.
    state.withholdMessages();
  }
}
