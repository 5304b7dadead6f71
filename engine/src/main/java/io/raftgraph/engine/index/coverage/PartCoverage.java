package io.raftgraph.engine.index.coverage;

import io.raftgraph.engine.index.message.PartPosition;
import java.util.Arrays;

/**
 * Describes one published version of a shard's part, whose attachment it is. Its coverage rises
 * while it is the newest version, so what a reader finds here is true of the version that it has
 * pinned. One thread at a time updates it; any thread reads.
 */
public final class PartCoverage {
  /** Covers {@code round} for the vertices whose hashes are not in {@code sortedHashes}. */
  private record KeyCoverage(long round, int[] sortedHashes) {}

  private static final KeyCoverage NO_KEYS = new KeyCoverage(0, new int[0]);

  private final PartPosition position;
  private final int minEpoch;

  /** This version has every write that was saved before a probe of this round was sent. */
  private volatile long coveredRound;

  private volatile KeyCoverage keyCoverage = NO_KEYS;
  private volatile long reportedIndex;

  /** {@code minEpoch} is the epoch of the shard's last rebuild before the part was built. */
  public PartCoverage(PartPosition position, int minEpoch) {
    this.position = position;
    this.minEpoch = minEpoch;
  }

  /** Returns the state of a later version, which covers all that this one does. */
  public PartCoverage createSuccessor(PartPosition laterPosition) {
    PartCoverage successor = new PartCoverage(laterPosition, minEpoch);
    successor.coveredRound = coveredRound;
    successor.keyCoverage = keyCoverage;
    successor.reportedIndex = reportedIndex;
    return successor;
  }

  public PartPosition getPosition() {
    return position;
  }

  public int getMinEpoch() {
    return minEpoch;
  }

  /** Returns the last round that is covered for all vertices, or 0. */
  public long getCoveredRound() {
    return coveredRound;
  }

  /** Returns the last round that is covered for all vertices but a few, or 0. */
  public long getPartlyCoveredRound() {
    return Math.max(coveredRound, keyCoverage.round());
  }

  public boolean coversVertex(long round, long vertexHash) {
    KeyCoverage keys = keyCoverage;
    return coveredRound >= round
        || (keys.round() >= round
            && Arrays.binarySearch(keys.sortedHashes(), (int) vertexHash) < 0);
  }

  /** Returns the number of entries that are known to be committed and that this version lacks. */
  public long getLagEntries() {
    return Math.max(0, reportedIndex - position.index());
  }

  /** Withdraws the coverage, because this version is not of the shard's present history. */
  public void revoke() {
    coveredRound = 0;
    keyCoverage = NO_KEYS;
  }

  void raiseCoveredRound(long round) {
    if (round > coveredRound) {
      coveredRound = round;
    }
  }

  void setKeyCoverage(long round, int[] sortedHashes) {
    keyCoverage = new KeyCoverage(round, sortedHashes);
  }

  void raiseReportedIndex(long index) {
    if (index > reportedIndex) {
      reportedIndex = index;
    }
  }
}
