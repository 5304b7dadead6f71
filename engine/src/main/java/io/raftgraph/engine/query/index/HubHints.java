package io.raftgraph.engine.query.index;

import io.raftgraph.graph.store.Slice;

/**
 * Remembers the reads that the index has left to a shard's window summaries, so that their
 * repetitions skip the index's quorum round. Only performance depends on it. Owned by one loop.
 */
final class HubHints {
  private static final int SLOT_COUNT = 1024;

  /** After this many reads the index gets another attempt, because the window may have shrunk. */
  private static final int MAX_USE_COUNT = 256;

  private final long[] readHashes = new long[SLOT_COUNT];
  private final int[] remainingUseCounts = new int[SLOT_COUNT];

  void addHint(PlannedRead read) {
    read.query().hasHubHints = true;
    long hash = hashStarts(read);
    readHashes[getSlot(hash)] = hash;
    remainingUseCounts[getSlot(hash)] = MAX_USE_COUNT;
  }

  /** Returns whether {@code read} should go to the shards at once. */
  boolean tryUseHint(PlannedRead read) {
    if (!read.query().hasHubHints) {
      return false;
    }
    long hash = hashStarts(read);
    int slot = getSlot(hash);
    if (readHashes[slot] != hash || remainingUseCounts[slot] == 0) {
      return false;
    }
    remainingUseCounts[slot]--;
    return true;
  }

  private static long hashStarts(PlannedRead read) {
    long hash = 0;
    for (Slice start : read.startIds()) {
      hash = 31 * hash + start.hash64();
    }
    return hash;
  }

  private static int getSlot(long hash) {
    return (int) hash & (SLOT_COUNT - 1);
  }
}
