package io.raftgraph.engine.query.index.operator;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.IndexReader;
import java.util.List;

/**
 * Looks up the first start vertices of consecutive reads together, so that their cache misses
 * overlap and reads with one start share the look-up. The ids are valid for one pinned state.
 */
public final class BatchStarts {
  public static final int MAX_READ_COUNT = 16;

  private final IndexReader reader;

  // By read: its start, and the position of that among the distinct ones.
  private final Slice[] readStarts = new Slice[MAX_READ_COUNT];
  private final int[] positions = new int[MAX_READ_COUNT];
  private int readCount;

  // Consecutive equal starts occur once.
  private final Slice[] distinctStarts = new Slice[MAX_READ_COUNT];
  private final int[] vertices = new int[MAX_READ_COUNT];
  private int distinctCount;

  BatchStarts(IndexReader reader) {
    this.reader = reader;
  }

  public void clear() {
    readCount = 0;
    distinctCount = 0;
  }

  /** Adds one of at most {@link #MAX_READ_COUNT} reads. Its ids must not change afterwards. */
  public void addRead(List<Slice> startIds) {
    if (startIds.isEmpty()) {
      return;
    }
    Slice start = startIds.getFirst();
    if (distinctCount == 0 || !start.equals(distinctStarts[distinctCount - 1])) {
      distinctStarts[distinctCount++] = start;
    }
    readStarts[readCount] = start;
    positions[readCount++] = distinctCount - 1;
  }

  /** Must follow the last {@link #addRead}. */
  public void findVertices() {
    reader.findVertices(distinctStarts, distinctCount, vertices);
  }

  /** Like {@link IndexReader#findVertex}, for any id. */
  @SuppressWarnings("ReferenceEquality")
  int findVertex(Slice encodedId) {
    for (int read = 0; read < readCount; read++) {
      if (readStarts[read] == encodedId) {
        return vertices[positions[read]];
      }
    }
    return reader.findVertex(encodedId);
  }
}
