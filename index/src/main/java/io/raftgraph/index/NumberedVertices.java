package io.raftgraph.index;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.dictionary.DictionaryCursor;
import io.raftgraph.index.dictionary.VertexLookups;
import java.util.Arrays;

/**
 * The ids of the vertices that a checkpoint has numbered. Each is looked up once and then holds one
 * dictionary reference. Its uses are counted here, and replace that reference in {@link
 * #transferReferences}, so an edge half costs no atomic operation. Not thread-safe.
 */
final class NumberedVertices {
  /** The cache misses of this many vertices overlap. */
  private static final int BATCH_SIZE = 64;

  private final PartWriter part;
  private final VertexLookups lookups;

  /** For each number in turn: the id, and the count of its uses. */
  private int[] entries = new int[2 * BATCH_SIZE];

  private int acquiredCount;
  private int pendingCount;

  NumberedVertices(PartWriter part) {
    this.part = part;
    lookups = new VertexLookups(part.index.dictionary);
  }

  /** Gives a vertex the next number. See {@link VertexLookups#addStoredKey}. */
  void addVertex(int shard, Slice label, Slice storedKey) {
    lookups.addStoredKey(shard, label, storedKey);
    if (++pendingCount == BATCH_SIZE) {
      acquirePendingVertices();
    }
  }

  /** Must follow {@link #addVertex} before that number is used. */
  void acquirePendingVertices() {
    if (entries.length < 2 * (acquiredCount + pendingCount)) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
    }
    try (PartEditor _ = part.beginEdit()) {
      lookups.prefetchEntries();
      for (int position = 0; position < pendingCount; position++, acquiredCount++) {
        entries[2 * acquiredCount] = lookups.acquireVertex(position);
        entries[2 * acquiredCount + 1] = 0;
      }
    }
    pendingCount = 0;
    lookups.clear();
  }

  /** Returns the id of {@code number}, and counts a reference to it. */
  int useVertex(int number) {
    entries[2 * number + 1]++;
    return entries[2 * number];
  }

  /** Moves the counted references to the dictionary, and restarts the numbers at 0. */
  void transferReferences() {
    for (int start = 0; start < acquiredCount; start += BATCH_SIZE) {
      try (PartEditor editor = part.beginEdit()) {
        transferBatch(editor.ids, start, Math.min(acquiredCount, start + BATCH_SIZE));
      }
    }
    acquiredCount = 0;
  }

  private void transferBatch(DictionaryCursor ids, int startNumber, int endNumber) {
    for (int number = startNumber; number < endNumber; number++) {
      if (entries[2 * number + 1] > 1) {
        ids.prefetchKey(entries[2 * number]);
      }
    }
    for (int number = startNumber; number < endNumber; number++) {
      int useCount = entries[2 * number + 1];
      if (useCount > 1) {
        ids.addReferences(entries[2 * number], useCount - 1);
      } else if (useCount == 0) {
        ids.releaseVertex(entries[2 * number]);
      }
    }
  }
}
