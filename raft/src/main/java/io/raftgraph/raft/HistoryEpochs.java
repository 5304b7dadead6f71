package io.raftgraph.raft;

import java.util.BitSet;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Separates the histories before and after an operator's override. The high bits of a term are its
 * epoch. Within a history, committed entries never conflict; across histories they may.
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

  /**
   * The 9 bits below the epoch hold the overriding node's id divided by {@link #NODE_ID_MODULUS}.
   * They separate the terms of replicas that chose one residue because they knew different members.
   */
  private static final int QUOTIENT_SHIFT = 23;

  private static final int QUOTIENT_MASK = (1 << (EPOCH_SHIFT - QUOTIENT_SHIFT)) - 1;

  /**
   * Set in the terms of an override that started a new generation. Release 0.2.0 took the next
   * epoch with the node's residue, so its consecutive overrides can share a generation.
   */
  private static final long NEW_GENERATION_FLAG = 1L << (QUOTIENT_SHIFT - 1);

  private HistoryEpochs() {}

  /** Returns 0 for the first history, and a higher number after each override. */
  public static int getEpoch(long term) {
    return (int) (term >>> EPOCH_SHIFT);
  }

  /** Orders histories like {@link #getEpoch}, and also two that share an epoch. */
  public static int getHistoryNumber(long term) {
    return getEpoch(term) == 0 ? 0 : (int) (term >>> QUOTIENT_SHIFT);
  }

  /** Differs for each history, and equals the epoch for node ids below 128, as in stored tokens. */
  public static long getHistoryIdOffset(long term) {
    return getEpoch(term) + (MAX_EPOCH + 1L) * (getHistoryNumber(term) & QUOTIENT_MASK);
  }

  public static int getEpochOfHistory(long historyNumber) {
    return getEpoch(getFirstTermOfHistory(historyNumber));
  }

  public static long getFirstTermOfHistory(long historyNumber) {
    return historyNumber << QUOTIENT_SHIFT;
  }

  /** Orders two history numbers by generation. A result of 0 leaves their order in time unknown. */
  public static int compareGenerations(long historyNumber, long otherNumber) {
    return Integer.compare(
        getGeneration(getFirstTermOfHistory(historyNumber)),
        getGeneration(getFirstTermOfHistory(otherNumber)));
  }

  public static long getFirstTerm(int epoch) {
    return (long) epoch << EPOCH_SHIFT;
  }

  /** Returns whether every node can start an epoch after that of {@code term}. */
  public static boolean hasNextEpoch(long term) {
    return (getGeneration(term) + 1) * NODE_ID_MODULUS <= MAX_EPOCH;
  }

  /**
   * Returns whether the terms belong to two overrides of which neither knew the other. The order of
   * their epochs then says nothing about which was later.
   */
  public static boolean areConcurrent(long term, long otherTerm) {
    return getHistoryNumber(term) != getHistoryNumber(otherTerm)
        && getGeneration(term) == getGeneration(otherTerm)
        && ((term | otherTerm) & NEW_GENERATION_FLAG) != 0;
  }

  /**
   * Returns whether the half edges of {@code epoch} need a repair after that of {@code
   * repairedEpoch}. Within a generation, the lower epoch can be the later override.
   */
  public static boolean needsRepair(int epoch, int repairedEpoch) {
    return epoch != repairedEpoch
        && getGeneration(getFirstTerm(epoch)) >= getGeneration(getFirstTerm(repairedEpoch));
  }

  /**
   * A generation has one epoch per residue. An override takes the one after the last that it knows.
   */
  private static int getGeneration(long term) {
    return Math.ceilDiv(getEpoch(term), NODE_ID_MODULUS);
  }

  /**
   * Makes the replica the only voter, in an epoch after that of {@code highestTerm}. The entry
   * precedes the term in the WAL, so a crash never leaves the new epoch with the old voters.
   */
  static void startNextEpoch(ReplicaState state, long highestTerm) {
    List<Integer> learners = Membership.copyWithout(state.configuration().members(), state.nodeId);
    long term = selectOverrideTerm(state.nodeId, learners, highestTerm);
    Membership.appendConfiguration(state.log, term, List.of(state.nodeId), learners);
    state.persistVote(term, state.nodeId);
    state.persistRecovering(false);
    // A peer that sees the new epoch discards its data, so a crash must not undo the epoch.
    state.withholdMessages();
  }

  /** Returns the first term of an override on {@code nodeId}. */
  public static long selectOverrideTerm(int nodeId, List<Integer> otherMembers, long highestTerm) {
    int minEpoch = getGeneration(highestTerm) * NODE_ID_MODULUS + 1;
    int residue = selectResidue(nodeId, otherMembers);
    int epoch = minEpoch + Math.floorMod(residue - minEpoch, NODE_ID_MODULUS);
    return getFirstTerm(epoch)
        + ((long) (nodeId / NODE_ID_MODULUS) << QUOTIENT_SHIFT)
        + NEW_GENERATION_FLAG;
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
