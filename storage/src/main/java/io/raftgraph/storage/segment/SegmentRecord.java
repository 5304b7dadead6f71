package io.raftgraph.storage.segment;

import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.CorruptFileException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A committed entry and its logged time, which never decreases along the log.
 *
 * <pre>checksum:i32 payloadLength:i32 index:i64 term:i64 timeMs:i64 type:i8 payload</pre>
 */
public record SegmentRecord(LogEntry entry, long timeMs) {
  static final int LENGTH_OFFSET = 4;
  static final int INDEX_OFFSET = 8;
  static final int TERM_OFFSET = 16;
  static final int TIME_OFFSET = 24;
  static final int TYPE_OFFSET = 32;
  static final int HEADER_SIZE = 33;

  public int getEncodedSize() {
    return HEADER_SIZE + entry.payload().length;
  }

  void encode(ByteBuffer target) {
    int start = target.position();
    target.putInt(0).putInt(entry.payload().length).putLong(entry.index()).putLong(entry.term());
    target.putLong(timeMs).put(entry.type()).put(entry.payload());
    target.putInt(start, computeChecksum(target, start, getEncodedSize()));
  }

  static int sumEncodedSizes(List<SegmentRecord> records) {
    int size = 0;
    for (SegmentRecord record : records) {
      size += record.getEncodedSize();
    }
    return size;
  }

  static byte[] encodeAll(List<SegmentRecord> records) {
    return encodeAll(records, Buffers.allocate(sumEncodedSizes(records))).array();
  }

  static ByteBuffer encodeAll(List<SegmentRecord> records, ByteBuffer buffer) {
    for (SegmentRecord record : records) {
      record.encode(buffer);
    }
    return buffer.flip();
  }

  /** Returns the size of the verified record at {@code offset}. */
  static int getSize(ByteBuffer buffer, int offset) {
    return HEADER_SIZE + buffer.getInt(offset + LENGTH_OFFSET);
  }

  /**
   * Returns the position after the record at {@code offset}, which ends at {@code logOffset} of its
   * log.
   */
  static LogPosition readPosition(ByteBuffer buffer, int offset, long logOffset) {
    return new LogPosition(
        buffer.getLong(offset + INDEX_OFFSET),
        buffer.getLong(offset + TERM_OFFSET),
        buffer.getLong(offset + TIME_OFFSET),
        logOffset);
  }

  static SegmentRecord decode(ByteBuffer buffer, int offset) {
    byte[] payload = new byte[buffer.getInt(offset + LENGTH_OFFSET)];
    buffer.get(offset + HEADER_SIZE, payload);
    LogEntry entry =
        new LogEntry(
            buffer.getLong(offset + INDEX_OFFSET),
            buffer.getLong(offset + TERM_OFFSET),
            buffer.get(offset + TYPE_OFFSET),
            payload);
    return new SegmentRecord(entry, buffer.getLong(offset + TIME_OFFSET));
  }

  /** Returns the size of the record at {@code offset}, which must fit in {@code availableBytes}. */
  static int readSize(String path, ByteBuffer buffer, int offset, long availableBytes) {
    int size = availableBytes < HEADER_SIZE ? 0 : getSize(buffer, offset);
    if (size < HEADER_SIZE || size > availableBytes) {
      throw new CorruptFileException(path, "truncated record or invalid record length");
    }
    return size;
  }

  static void verify(String path, ByteBuffer buffer, int offset, int size, long expectedIndex) {
    if (buffer.getLong(offset + INDEX_OFFSET) != expectedIndex
        || buffer.getInt(offset) != computeChecksum(buffer, offset, size)) {
      throw new CorruptFileException(path, "checksum mismatch at entry " + expectedIndex);
    }
  }

  private static int computeChecksum(ByteBuffer buffer, int offset, int size) {
    return Buffers.computeChecksum(buffer, offset + LENGTH_OFFSET, size - LENGTH_OFFSET);
  }
}
