package io.raftgraph.engine.shard;

import io.raftgraph.raft.HistoryEpochs;

/**
 * Encodes what a bookmark holds per shard: from the high bits down, the history epoch, the log
 * index, and whether the shard decided the write. A rebuild can move the index back, but never the
 * position, so the maximum of two positions is the later one.
 */
public final class BookmarkPositions {
  private static final int EPOCH_SHIFT = 48;
  private static final long DECIDING_FLAG = 1;

  private BookmarkPositions() {}

  public static long getAppliedPosition(Replica replica) {
    long epoch = HistoryEpochs.getEpoch(replica.getAppliedState().getTerm());
    return (epoch << EPOCH_SHIFT) | (replica.getAppliedIndex() << 1);
  }

  /** An unmarked position is the last one known of a neighbor, and may be older than the write. */
  public static long markDeciding(long position) {
    return position | DECIDING_FLAG;
  }

  public static boolean isDeciding(long position) {
    return (position & DECIDING_FLAG) != 0;
  }

  public static int getEpoch(long position) {
    return (int) (position >>> EPOCH_SHIFT);
  }

  public static long getIndex(long position) {
    return (position & ((1L << EPOCH_SHIFT) - 1)) >>> 1;
  }
}
