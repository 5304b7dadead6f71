package io.raftgraph.index.record;

import io.raftgraph.index.list.ListFormat;
import io.raftgraph.index.memory.NativeBytes;
import io.raftgraph.index.memory.References;

/**
 * Loads the newest edges of a batch of lists, one level of indirection at a time. Each level is a
 * loop of only loads, so that the processor overlaps their misses. Reusable, by a reader whose
 * guard is entered.
 */
public final class RecordPrefetcher {
  public static final int BATCH_SIZE = 64;

  /** A leaf's header and the rows of a step with a small limit. */
  private static final int LEAF_BYTES = 3 * NativeBytes.CACHE_LINE_BYTES;

  /** The records, and then the references of one level. */
  private final long[] items = new long[BATCH_SIZE];

  private final int[] heights = new int[BATCH_SIZE];
  private final long[] lines =
      new long[BATCH_SIZE * (LEAF_BYTES / NativeBytes.CACHE_LINE_BYTES + 1)];
  private int itemCount;
  private int lineCount;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  /** Loads a list of each of {@code vertexCount} vertices, at most {@link #BATCH_SIZE}. */
  public void loadLists(
      PinnedRecords records, int[] vertices, int start, int vertexCount, int sectionId) {
    records.loadRecords(vertices, start, vertexCount, items);
    int count = 0;
    for (int item = 0; item < vertexCount; item++) {
      int index = VertexRecords.searchSection(items[item], sectionId);
      if (index >= 0) {
        long list = VertexRecords.getSectionAddress(items[item], index);
        int length = VertexRecords.getSectionLength(items[item], index);
        addLines(list, Math.min(length, LEAF_BYTES));
        items[count++] = list;
      }
    }
    loadLines();
    itemCount = 0;
    for (int item = 0; item < count; item++) {
      long list = items[item];
      if (ListFormat.isTree(list)) {
        heights[itemCount] = ListFormat.getHeight(list);
        items[itemCount++] = ListFormat.getRoot(list);
      }
    }
    while (itemCount > 0) {
      loadTreeLevel();
    }
  }

  /** Loads the nodes in {@link #items}, and replaces each inner one by its first child. */
  private void loadTreeLevel() {
    for (int item = 0; item < itemCount; item++) {
      int length = heights[item] == 0 ? LEAF_BYTES : ListFormat.ENTRY_BYTES;
      addLines(
          References.getAddress(items[item]), Math.min(length, References.getSize(items[item])));
    }
    loadLines();
    int count = 0;
    for (int item = 0; item < itemCount; item++) {
      if (heights[item] > 0) {
        heights[count] = heights[item] - 1;
        items[count++] = ListFormat.getChild(References.getAddress(items[item]));
      }
    }
    itemCount = count;
  }

  private void addLines(long address, int length) {
    for (long line = address & -NativeBytes.CACHE_LINE_BYTES;
        line < address + length;
        line += NativeBytes.CACHE_LINE_BYTES) {
      lines[lineCount++] = line;
    }
  }

  private void loadLines() {
    loadedSum += NativeBytes.loadAddresses(lines, lineCount);
    lineCount = 0;
  }
}
