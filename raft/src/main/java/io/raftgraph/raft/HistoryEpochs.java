package io.raftgraph.raft;

/**
 * The high bits of a term are its epoch, which rises with each rebuild of a group that has lost its
 * majority. Within an epoch, committed entries never conflict; across epochs they may.
 */
public final class HistoryEpochs {
  /** Bookmarks and metadata versions have 15 bits for the epoch. */
  public static final int MAX_EPOCH = Short.MAX_VALUE;

  private static final int EPOCH_SHIFT = 32;

  /** Release 0.3.0 stored a part of the node id in the 9 bits below the epoch. */
  private static final int NODE_BITS_SHIFT = 23;

  private static final int NODE_BITS_MASK = (1 << (EPOCH_SHIFT - NODE_BITS_SHIFT)) - 1;

  private HistoryEpochs() {}

  /** Returns 0 for a group that was never rebuilt. */
  public static int getEpoch(long term) {
    return (int) (term >>> EPOCH_SHIFT);
  }

  public static long getFirstTerm(int epoch) {
    return (long) epoch << EPOCH_SHIFT;
  }

  /** Returns what releases up to 0.3.0 added to the history id in the tokens of {@code term}. */
  public static long getLegacyHistoryIdOffset(long term) {
    return getEpoch(term) == 0
        ? 0
        : getEpoch(term) + (MAX_EPOCH + 1L) * ((term >>> NODE_BITS_SHIFT) & NODE_BITS_MASK);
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
