package io.raftgraph.storage.segment;

import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.StorageFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads and verifies the records of one segment file in order. It uses the scratch buffer of one
 * thread, which may do nothing else with that buffer meanwhile.
 */
final class SegmentCursor {
  private static final int READ_SIZE = 128 << 10;

  private final Segment segment;
  private final StorageFile file;
  private final long fileLimit;
  private ByteBuffer buffer = Buffers.allocate(0);

  /** The position after the current record. */
  private long index;

  private long term;
  private long timeMs;
  private long logOffset;
  private long fileOffset;
  private int recordOffset;
  private int recordSize;

  SegmentCursor(Segment segment, StorageFile file, LogPosition position, long fileLimit) {
    this.segment = segment;
    this.file = file;
    this.index = position.index();
    this.term = position.term();
    this.timeMs = position.timeMs();
    this.logOffset = position.offset();
    this.fileOffset = segment.toFileOffset(position);
    this.fileLimit = fileLimit;
  }

  /**
   * Moves to the next record, or returns false at the end.
   *
   * @throws CorruptFileException if the record is damaged; the position is then unchanged
   */
  boolean nextRecord() {
    long availableBytes = fileLimit - fileOffset;
    if (availableBytes <= 0) {
      return false;
    }
    recordOffset += recordSize;
    ensureBuffered(SegmentRecord.HEADER_SIZE, availableBytes);
    recordSize = SegmentRecord.readSize(segment.getPath(), buffer, recordOffset, availableBytes);
    ensureBuffered(recordSize, availableBytes);
    SegmentRecord.verify(segment.getPath(), buffer, recordOffset, recordSize, index + 1);
    index++;
    term = buffer.getLong(recordOffset + SegmentRecord.TERM_OFFSET);
    timeMs = buffer.getLong(recordOffset + SegmentRecord.TIME_OFFSET);
    logOffset += recordSize;
    fileOffset += recordSize;
    segment.indexRecord(buffer, recordOffset, logOffset);
    return true;
  }

  private void ensureBuffered(int length, long availableBytes) {
    if (recordOffset + length <= buffer.limit()) {
      return;
    }
    int readSize = (int) Math.min(availableBytes, Math.max(length, READ_SIZE));
    if (readSize > buffer.capacity()) {
      buffer = Buffers.getScratchBuffer(readSize);
    }
    file.read(fileOffset, buffer.clear().limit(readSize));
    recordOffset = 0;
  }

  /** Verifies the remaining records through {@code lastIndex}. */
  void advanceTo(long lastIndex) {
    boolean hasRecord = true;
    while (hasRecord && index < lastIndex) {
      hasRecord = nextRecord();
    }
  }

  /** Verifies all remaining records. */
  void advanceToEnd() {
    advanceTo(Long.MAX_VALUE);
  }

  /** Returns the position after the current record. */
  LogPosition getPosition() {
    return new LogPosition(index, term, timeMs, logOffset);
  }

  /** Returns the stored bytes of the records that {@link #readEntries} would return. */
  byte[] readEncodedRecords(long fromIndex, long toIndex, int maxBytes) {
    int length = visitRecords(fromIndex, toIndex, maxBytes, () -> {});
    // A second read from the page cache costs less than growing and trimming an array.
    return file.readBuffer(fileOffset - length, length).array();
  }

  /**
   * Returns the entries from {@code fromIndex} through {@code toIndex}, at most one past {@code
   * maxBytes}.
   */
  List<LogEntry> readEntries(long fromIndex, long toIndex, int maxBytes) {
    List<LogEntry> entries = new ArrayList<>();
    visitRecords(
        fromIndex,
        toIndex,
        maxBytes,
        () -> entries.add(SegmentRecord.decode(buffer, recordOffset).entry()));
    return entries;
  }

  private int visitRecords(long fromIndex, long toIndex, int maxBytes, Runnable onRecord) {
    int length = 0;
    while (length < maxBytes && index < toIndex && nextRecord()) {
      if (index >= fromIndex) {
        onRecord.run();
        length += recordSize;
      }
    }
    return length;
  }
}
