package io.raftgraph.raft;

/**
 * Bounds the staleness of a replica by its own clock. A sample (time, index) states that all that
 * was committed at that time is at or below that index.
 */
final class LagTracker {
  private long freshTimeNs;
  private long leaderCommitIndex;

  /** The oldest unapplied sample stays, so that a replica that is always behind still advances. */
  private long oldestTimeNs;

  private long oldestIndex;
  private long newestTimeNs;
  private long newestIndex;

  void addSample(long timeNs, long index) {
    if (timeNs > newestTimeNs) {
      newestTimeNs = timeNs;
      newestIndex = index;
    }
  }

  void observeCommitIndex(long index) {
    leaderCommitIndex = Math.max(leaderCommitIndex, index);
  }

  void onApplied(long appliedIndex) {
    if (oldestIndex <= appliedIndex) {
      freshTimeNs = newestIndex <= appliedIndex ? newestTimeNs : oldestTimeNs;
      oldestTimeNs = newestTimeNs;
      oldestIndex = newestIndex;
    }
  }

  long getLagNs(long nowNs) {
    return freshTimeNs == 0 ? Long.MAX_VALUE : nowNs - freshTimeNs;
  }

  long getLagEntries(long appliedIndex) {
    return Math.max(0, leaderCommitIndex - appliedIndex);
  }
}
