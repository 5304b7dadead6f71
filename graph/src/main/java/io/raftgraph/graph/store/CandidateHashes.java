package io.raftgraph.graph.store;

import java.util.Arrays;

/**
 * Selects the lowest distinct vertex hashes from a minimum on, which are the next candidates of a
 * scan. Not thread-safe.
 */
public final class CandidateHashes {
  private final int minHash;
  private final int maxCount;
  private int[] hashes = new int[4];
  private int count;

  /** Higher hashes have been discarded. */
  private int maxHash = Integer.MAX_VALUE;

  CandidateHashes(int minHash, int maxCount) {
    this.minHash = minHash;
    this.maxCount = maxCount;
  }

  public int getCount() {
    return count;
  }

  /** The hashes ascend with {@code index}. */
  public int getHash(int index) {
    return hashes[index];
  }

  /** Returns whether no candidate follows the selected ones. */
  public boolean isComplete() {
    return maxHash == Integer.MAX_VALUE;
  }

  int getMinHash() {
    return minHash;
  }

  /** Returns false if {@code hash} and all higher ones are too high to be selected. */
  boolean offerHash(int hash) {
    if (hash > maxHash) {
      return false;
    }
    if (hash >= minHash) {
      if (count == hashes.length) {
        hashes = Arrays.copyOf(hashes, 2 * count);
      }
      hashes[count++] = hash;
      if (count == 2L * maxCount) {
        selectLowest();
      }
    }
    return true;
  }

  /** Sorts the hashes, and discards duplicates and those beyond the maximum count. */
  void selectLowest() {
    Arrays.sort(hashes, 0, count);
    int distinctCount = 0;
    for (int index = 0; index < count; index++) {
      if (distinctCount == 0 || hashes[index] != hashes[distinctCount - 1]) {
        hashes[distinctCount++] = hashes[index];
      }
    }
    count = Math.min(distinctCount, maxCount);
    if (distinctCount > maxCount) {
      maxHash = hashes[count - 1];
    }
  }
}
