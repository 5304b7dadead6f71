package io.raftgraph.storage.segment;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/** One segment file: its extent and a sparse in-memory index. Thread-safe. */
final class Segment {
  static final String SUFFIX = ".segment";

  private static final int INDEX_INTERVAL_BYTES = 32 << 10;

  private final String path;
  private final LogPosition start;

  /** Ascending positions; filled by whichever writer or reader passes them first. */
  private final List<LogPosition> sparseIndex = new ArrayList<>();

  private volatile LogPosition end;
  private volatile boolean corrupt;

  Segment(String directory, LogPosition start) {
    this.path = formatPath(directory, start.index() + 1);
    this.start = start;
    this.end = start;
    sparseIndex.add(start);
  }

  static String formatPath(String directory, long firstIndex) {
    return String.format(Locale.ROOT, "%s/%020d%s", directory, firstIndex, SUFFIX);
  }

  String getPath() {
    return path;
  }

  LogPosition getStart() {
    return start;
  }

  /** Returns the position up to which the file is written. */
  LogPosition getEnd() {
    return end;
  }

  void setEnd(LogPosition end) {
    this.end = end;
  }

  SegmentRange getRange() {
    return new SegmentRange(start, end);
  }

  boolean isCorrupt() {
    return corrupt;
  }

  void markCorrupt() {
    corrupt = true;
  }

  long toFileOffset(LogPosition position) {
    return LogPosition.ENCODED_SIZE + position.offset() - start.offset();
  }

  /** Returns the log offset below which {@link #addToIndex} has no effect. */
  synchronized long getNextIndexedOffset() {
    return sparseIndex.getLast().offset() + INDEX_INTERVAL_BYTES;
  }

  synchronized void addToIndex(LogPosition position) {
    if (position.offset() >= getNextIndexedOffset()) {
      sparseIndex.add(position);
    }
  }

  /** Frees the sparse index; later reads rebuild it. */
  synchronized void clearIndex() {
    sparseIndex.subList(1, sparseIndex.size()).clear();
  }

  /** Returns the last indexed position that satisfies {@code isAtOrBefore}, or the start. */
  synchronized LogPosition findIndexedPosition(Predicate<LogPosition> isAtOrBefore) {
    return sparseIndex.get(findLastMatch(sparseIndex, isAtOrBefore));
  }

  /** Returns the index of the last element of the prefix that satisfies {@code predicate}, or 0. */
  static <T> int findLastMatch(List<T> elements, Predicate<T> predicate) {
    int low = 0;
    int high = elements.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (predicate.test(elements.get(middle))) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
