package io.raftgraph.graph.store;

/**
 * Decides how many bytes to read at a page miss: only the missing range for a lookup, and a growing
 * window for each sequential scan. Thread-safe.
 */
final class ReadAhead {
  static final int MAX_WINDOW_BYTES = 4 << 20;
  private static final int MIN_WINDOW_BYTES = 4 << 10;
  private static final int GROWTH_FACTOR = 4;

  /** A scan passes cached pages without a miss, so its next miss may be this far ahead. */
  private static final int MAX_GAP_BYTES = 32 << 10;

  /** A merge scans the vertices, their table and the checksums of both at once. */
  private static final int WINDOW_COUNT = 8;

  private final long[] starts = new long[WINDOW_COUNT];
  private final long[] lengths = new long[WINDOW_COUNT];
  private int nextIndex;

  /** Returns the bytes to read from {@code offset} on, which are at least {@code length}. */
  synchronized long selectLength(long offset, long length) {
    for (int index = 0; index < WINDOW_COUNT; index++) {
      long end = starts[index] + lengths[index];
      if (lengths[index] > 0
          && offset + length > end
          && offset >= starts[index]
          && offset <= end + Math.max(lengths[index], MAX_GAP_BYTES)) {
        long windowBytes = GROWTH_FACTOR * Math.max(lengths[index], MIN_WINDOW_BYTES);
        return setWindow(index, offset, Math.max(length, Math.min(windowBytes, MAX_WINDOW_BYTES)));
      }
    }
    nextIndex = (nextIndex + 1) % WINDOW_COUNT;
    return setWindow(nextIndex, offset, length);
  }

  private long setWindow(int index, long offset, long length) {
    starts[index] = offset;
    lengths[index] = length;
    return length;
  }
}
