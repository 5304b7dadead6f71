package io.raftgraph.storage.segment;

import io.raftgraph.storage.file.Buffers;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Consecutive verified {@link SegmentRecord}s in their stored form. Their array must not change
 * while they are in use.
 */
public final class EncodedRecords {
  private final byte[] bytes;
  private final int sizeBytes;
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
    public boolean nextRecord() {
      if (endOffset == sizeBytes) {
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
    this.sizeBytes =
        lastRecordOffset + SegmentRecord.getSize(Buffers.wrap(bytes), lastRecordOffset);
    this.firstIndex = firstIndex;
    this.count = count;
    this.lastRecordOffset = lastRecordOffset;
  }

  /**
   * Verifies and takes over the array of {@code content} up to its limit, such as a result of
   * {@link SegmentLog#readRecords}.
   *
   * @throws CorruptFileException unless they are one or more consecutive records from {@code
   *     firstIndex}
   */
  @SuppressWarnings("ByteBufferBackingArray")
  public static EncodedRecords verify(String source, ByteBuffer content, long firstIndex) {
    ByteBuffer buffer = Buffers.wrap(content.array());
    int offset = 0;
    for (int count = 1; ; count++) {
      int size = SegmentRecord.readSize(source, buffer, offset, content.limit() - offset);
      SegmentRecord.verify(source, buffer, offset, size, firstIndex + count - 1);
      if (offset + size == content.limit()) {
        return new EncodedRecords(content.array(), firstIndex, count, offset);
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

  /** Returns the backing array, which starts with the records and may be longer. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getSizeBytes() {
    return sizeBytes;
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
        Buffers.wrap(bytes), lastRecordOffset, start.offset() + sizeBytes);
  }
}
