package io.raftgraph.storage.segment;

import io.raftgraph.storage.file.Buffers;
import java.nio.ByteBuffer;
import java.util.List;

/** Consecutive verified {@link SegmentRecord}s in their stored form. Immutable. */
public final class EncodedRecords {
  private final byte[] bytes;
  private final long firstIndex;
  private final int count;
  private final int lastRecordOffset;

  /** A position among the records, which starts before the first. */
  public final class Cursor {
    private final ByteBuffer buffer = Buffers.wrap(bytes);
    private int offset;
    private int endOffset;

    private Cursor(int startOffset) {
      endOffset = startOffset;
    }

    /** Moves to the next record, or returns false at the end. */
    public boolean advance() {
      if (endOffset == bytes.length) {
        return false;
      }
      offset = endOffset;
      endOffset += SegmentRecord.getSize(buffer, offset);
      return true;
    }

    public long getIndex() {
      return buffer.getLong(offset + SegmentRecord.INDEX_OFFSET);
    }

    public long getTerm() {
      return buffer.getLong(offset + SegmentRecord.TERM_OFFSET);
    }

    public byte getType() {
      return bytes[offset + SegmentRecord.TYPE_OFFSET];
    }

    /** Returns the offset of the record in {@link #getBytes}. */
    public int getOffset() {
      return offset;
    }

    public int getPayloadOffset() {
      return offset + SegmentRecord.HEADER_SIZE;
    }

    /** Returns the offset at which the record and its payload end. */
    public int getEndOffset() {
      return endOffset;
    }

    public SegmentRecord decodeRecord() {
      return SegmentRecord.decode(buffer, offset);
    }
  }

  private EncodedRecords(byte[] bytes, long firstIndex, int count, int lastRecordOffset) {
    this.bytes = bytes;
    this.firstIndex = firstIndex;
    this.count = count;
    this.lastRecordOffset = lastRecordOffset;
  }

  /**
   * Verifies and takes over {@code bytes}, such as a result of {@link SegmentLog#readRecords}.
   *
   * @throws CorruptFileException unless they are one or more consecutive records from {@code
   *     firstIndex}
   */
  public static EncodedRecords verify(String source, byte[] bytes, long firstIndex) {
    ByteBuffer buffer = Buffers.wrap(bytes);
    int offset = 0;
    for (int count = 1; ; count++) {
      int size = SegmentRecord.readSize(source, buffer, offset, bytes.length - offset);
      SegmentRecord.verify(source, buffer, offset, size, firstIndex + count - 1);
      if (offset + size == bytes.length) {
        return new EncodedRecords(bytes, firstIndex, count, offset);
      }
      offset += size;
    }
  }

  static EncodedRecords encode(List<SegmentRecord> records) {
    byte[] bytes = SegmentRecord.encodeAll(records);
    return new EncodedRecords(
        bytes,
        records.getFirst().entry().index(),
        records.size(),
        bytes.length - records.getLast().getEncodedSize());
  }

  /** Returns the backing array, which must not be modified. */
  public byte[] getBytes() {
    return bytes;
  }

  public long getFirstIndex() {
    return firstIndex;
  }

  public int getCount() {
    return count;
  }

  /** Returns a cursor before the record at {@code offset}. */
  public Cursor openCursor(int offset) {
    return new Cursor(offset);
  }

  /** Returns the position after these records in a log in which they follow {@code start}. */
  LogPosition getEnd(LogPosition start) {
    return SegmentRecord.readPosition(
        Buffers.wrap(bytes), lastRecordOffset, start.offset() + bytes.length);
  }
}
