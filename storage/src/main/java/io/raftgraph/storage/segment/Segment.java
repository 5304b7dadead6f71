package io.raftgraph.storage.segment;

import java.nio.ByteBuffer;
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

  /** The log offset below which no position is added to the index. */
  private volatile long nextIndexedOffset;

  private volatile LogPosition end;
  private volatile boolean corrupt;

  Segment(String directory, LogPosition start) {
    this.path = formatPath(directory, start.index() + 1);
    this.start = start;
    this.end = start;
    clearIndex();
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

  /**
   * Offers the index the record at {@code recordOffset} of {@code buffer}, which ends at {@code
   * logOffset}.
   */
  void indexRecord(ByteBuffer buffer, int recordOffset, long logOffset) {
    if (logOffset >= nextIndexedOffset) {
      addToIndex(SegmentRecord.readPosition(buffer, recordOffset, logOffset));
    }
  }

  private synchronized void addToIndex(LogPosition position) {
    if (position.offset() >= nextIndexedOffset) {
      sparseIndex.add(position);
      nextIndexedOffset = position.offset() + INDEX_INTERVAL_BYTES;
    }
  }

  /** Frees the sparse index; later reads rebuild it. */
  synchronized void clearIndex() {
    sparseIndex.clear();
    nextIndexedOffset = start.offset();
    addToIndex(start);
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
