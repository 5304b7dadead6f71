package io.raftgraph.index.list;

import java.util.Arrays;

/** Columns of edges that cursors have selected in one read, numbered in that order. */
public final class SelectedEdges {
  private static final int INITIAL_CAPACITY = 1024;

  int[] neighbors = new int[INITIAL_CAPACITY];
  long[] timestampsMs = new long[INITIAL_CAPACITY];
  long[] positions = new long[INITIAL_CAPACITY];

  /** What the caller has noted about the list of each edge. */
  long[] tags = new long[INITIAL_CAPACITY];

  int size;

  public int size() {
    return size;
  }

  /** Returns the backing array, which adding an edge may replace. */
  public int[] getNeighbors() {
    return neighbors;
  }

  public long getTimestampMs(int edge) {
    return timestampsMs[edge];
  }

  /** Returns the edge's {@link ListCursor#getPosition}. */
  public long getPosition(int edge) {
    return positions[edge];
  }

  public long getTag(int edge) {
    return tags[edge];
  }

  public void addEdge(int neighbor, long timestampMs, long position, long tag) {
    reserveEdges(1);
    neighbors[size] = neighbor;
    timestampsMs[size] = timestampMs;
    positions[size] = position;
    tags[size++] = tag;
  }

  /** Of the at most 64 edges from {@code start} on, keeps those whose bit is in {@code mask}. */
  public void retainEdges(int start, long mask) {
    int target = start;
    for (long bits = mask; bits != 0; bits &= bits - 1) {
      copyEdge(start + Long.numberOfTrailingZeros(bits), target++);
    }
    size = target;
  }

  private void copyEdge(int edge, int targetEdge) {
    neighbors[targetEdge] = neighbors[edge];
    timestampsMs[targetEdge] = timestampsMs[edge];
    positions[targetEdge] = positions[edge];
    tags[targetEdge] = tags[edge];
  }

  /** Discards the edges from {@code newSize} on. */
  public void truncate(int newSize) {
    size = newSize;
  }

  void reserveEdges(int count) {
    if (size + count > neighbors.length) {
      growColumns(2 * (size + count));
    }
  }

  private void growColumns(int capacity) {
    neighbors = Arrays.copyOf(neighbors, capacity);
    timestampsMs = Arrays.copyOf(timestampsMs, capacity);
    positions = Arrays.copyOf(positions, capacity);
    tags = Arrays.copyOf(tags, capacity);
  }
}
