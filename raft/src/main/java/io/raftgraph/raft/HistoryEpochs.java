package io.raftgraph.raft;

import java.util.BitSet;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Separates the histories before and after an operator's override. The high bits of a term are its
 * epoch. Within an epoch, committed entries never conflict; across epochs they may.
 */
public final class HistoryEpochs {
  /** Bookmarks and metadata versions have 15 bits for the epoch. */
  private static final int MAX_EPOCH = Short.MAX_VALUE;

  private static final int EPOCH_SHIFT = 32;

  /**
   * Each member starts only epochs with its own residue modulo this value, so two replicas that are
   * overridden without knowledge of each other do not share terms.
   */
  private static final int NODE_ID_MODULUS = 128;

  private HistoryEpochs() {}

  /** Returns 0 for the first history, and a higher number after each override. */
  public static int getEpoch(long term) {
    return (int) (term >>> EPOCH_SHIFT);
  }

  public static long getFirstTerm(int epoch) {
    return (long) epoch << EPOCH_SHIFT;
  }

  /** Returns whether every node can start an epoch after that of {@code term}. */
  public static boolean hasNextEpoch(long term) {
    return getEpoch(term) <= MAX_EPOCH - NODE_ID_MODULUS;
  }

  /**
   * Makes the replica the only voter, in an epoch after that of {@code highestTerm}. The entry
   * precedes the term in the WAL, so a crash never leaves the new epoch with the old voters.
   */
  static void startNextEpoch(ReplicaState state, long highestTerm) {
    int minEpoch = getEpoch(highestTerm) + 1;
    List<Integer> learners = Membership.copyWithout(state.configuration().members(), state.nodeId);
    int residue = selectResidue(state.nodeId, learners);
    long term = getFirstTerm(minEpoch + Math.floorMod(residue - minEpoch, NODE_ID_MODULUS));
    Membership.appendConfiguration(state.log, term, List.of(state.nodeId), learners);
    state.persistVote(term, state.nodeId);
    state.persistRecovering(false);
    // A peer that sees the new epoch discards its data, so a crash must not undo the epoch.
    state.withholdMessages();
  }

  /**
   * Returns the residue of {@code nodeId}, unless a member with a lower id has it. Such members get
   * the unused residues, in the order of their ids.
   */
  private static int selectResidue(int nodeId, List<Integer> otherMembers) {
    SortedSet<Integer> members = new TreeSet<>(otherMembers);
    members.add(nodeId);
    BitSet reservedResidues = new BitSet();
    members.forEach(member -> reservedResidues.set(member % NODE_ID_MODULUS));

    BitSet assignedResidues = new BitSet();
    int residue = 0;
    for (int member : members.headSet(nodeId + 1)) {
      residue = member % NODE_ID_MODULUS;
      if (assignedResidues.get(residue)) {
        residue = reservedResidues.nextClearBit(0);
        reservedResidues.set(residue);
      }
      assignedResidues.set(residue);
    }
    return residue;
  }

  /** Returns whether only a replica with an entry of its term's epoch sends {@code message}. */
  static boolean provesEntryOfEpoch(Message message) {
    return switch (message) {
      case Message.Append _, Message.RepairRequest _, Message.VoteRequest _ -> true;
      case Message.TermReply reply -> reply.committed().index() > 0;
      default -> false;
    };
  }
}
