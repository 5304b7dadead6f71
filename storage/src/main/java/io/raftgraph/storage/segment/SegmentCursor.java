package io.raftgraph.storage.segment;

import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.StorageFile;
import java.nio.ByteBuffer;

/** Reads and verifies the records of one segment file in order. Not thread-safe. */
final class SegmentCursor {
  private static final int READ_SIZE = 128 << 10;

  private final Segment segment;
  private final StorageFile file;
  private final long fileLimit;
  private ByteBuffer buffer = Buffers.allocate(0);
  private LogPosition position;
  private int recordOffset;
  private int recordSize;

  SegmentCursor(Segment segment, StorageFile file, LogPosition position, long fileLimit) {
    this.segment = segment;
    this.file = file;
    this.position = position;
    this.fileLimit = fileLimit;
  }

  /**
   * Moves to the next record, or returns false at the end.
   *
   * @throws CorruptFileException if the record is damaged; the position is then unchanged
   */
  boolean advance() {
    long availableBytes = fileLimit - segment.toFileOffset(position);
    if (availableBytes <= 0) {
      return false;
    }
    recordOffset += recordSize;
    ensureBuffered(SegmentRecord.HEADER_SIZE, availableBytes);
    recordSize = SegmentRecord.readSize(segment.getPath(), buffer, recordOffset, availableBytes);
    ensureBuffered(recordSize, availableBytes);
    SegmentRecord.verify(segment.getPath(), buffer, recordOffset, recordSize, position.index() + 1);
    position =
        new LogPosition(
            position.index() + 1,
            buffer.getLong(recordOffset + SegmentRecord.TERM_OFFSET),
            buffer.getLong(recordOffset + SegmentRecord.TIME_OFFSET),
            position.offset() + recordSize);
    segment.addToIndex(position);
    return true;
  }

  private void ensureBuffered(int length, long availableBytes) {
    if (recordOffset + length <= buffer.limit()) {
      return;
    }
    int readSize = (int) Math.min(availableBytes, Math.max(length, READ_SIZE));
    if (readSize > buffer.capacity()) {
      buffer = Buffers.allocate(readSize);
    }
    file.read(segment.toFileOffset(position), buffer.clear().limit(readSize));
    recordOffset = 0;
  }

  /** Verifies all remaining records. */
  void advanceToEnd() {
    boolean hasRecord = true;
    while (hasRecord) {
      hasRecord = advance();
    }
  }

  /** Returns the position after the current record. */
  LogPosition getPosition() {
    return position;
  }

  /** Returns the encoded current record, which is valid until the next {@link #advance}. */
  ByteBuffer getEncodedRecord() {
    return buffer.slice(recordOffset, recordSize);
  }
}
