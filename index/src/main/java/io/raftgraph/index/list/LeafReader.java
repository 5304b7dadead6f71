package io.raftgraph.index.list;

import static io.raftgraph.index.list.Columns.TAIL_LENGTH;
import static io.raftgraph.index.list.Columns.TIMESTAMP;

import com.google.protobuf.CodedInputStream;
import io.raftgraph.graph.schema.IndexLayout;
import org.agrona.UnsafeApi;

/**
 * A reusable view of a leaf in native memory.
 *
 * <pre>
 * leaf   = edgeCount:u8 widths minTimestamp:zigzag varint minTailLength:varint row* tail*
 * widths = 4 bits for each column after the neighbor: its bytes in a row, from 0 to 8
 * row    = neighbor:i32 and the other {@link Columns}; timestamp and tail length less their minimum
 * </pre>
 *
 * So a filter or a sum reads only rows, and a column whose values are all 0 takes no memory.
 */
final class LeafReader {
  private static final int MAX_COLUMN_COUNT =
      Columns.FIRST_PROPERTY + IndexLayout.MAX_PROPERTY_COUNT;

  /** By width. */
  private static final long[] MASKS = new long[Long.BYTES + 1];

  static {
    for (int width = 1; width <= Long.BYTES; width++) {
      MASKS[width] = -1L >>> (Long.SIZE - Byte.SIZE * width);
    }
  }

  /** By column. */
  private final int[] offsets = new int[MAX_COLUMN_COUNT];

  private final long[] masks = new long[MAX_COLUMN_COUNT];

  private long leafAddress;
  private int edgeCount;
  private int rowBytes;
  private long rows;
  private long minTimestampMs;
  private long timestampMask;
  private int minTailLength;

  /** The end of the varint that was read last. */
  private long position;

  /** The tail at {@link #tailAddress} belongs to this edge. */
  private int tailIndex;

  private long tailAddress;

  void wrap(long address, int columnCount) {
    leafAddress = address;
    edgeCount = Byte.toUnsignedInt(UnsafeApi.getByte(address));
    int offset = Integer.BYTES;
    for (int column = TIMESTAMP; column < columnCount; column++) {
      int nibble = column - TIMESTAMP;
      int width = (UnsafeApi.getByte(address + 1 + (nibble >>> 1)) >>> (4 * (nibble & 1))) & 0xF;
      offsets[column] = width == 0 ? 0 : offset;
      masks[column] = MASKS[width];
      offset += width;
    }
    masks[Columns.NEIGHBOR] = MASKS[Integer.BYTES];
    timestampMask = masks[TIMESTAMP];
    rowBytes = offset;
    position = address + 1 + columnCount / 2;
    minTimestampMs = CodedInputStream.decodeZigZag64(readVarint());
    minTailLength = (int) readVarint();
    rows = position;
    tailIndex = Integer.MAX_VALUE;
  }

  long getAddress() {
    return leafAddress;
  }

  int getEdgeCount() {
    return edgeCount;
  }

  long getRowsAddress() {
    return rows;
  }

  int getRowsLength() {
    return edgeCount * rowBytes;
  }

  int getNeighbor(int index) {
    return UnsafeApi.getInt(getRowAddress(index));
  }

  long getTimestampMs(int index) {
    return minTimestampMs
        + (UnsafeApi.getLong(getRowAddress(index) + Integer.BYTES) & timestampMask);
  }

  int getTailLength(int index) {
    return minTailLength + (int) getValue(index, TAIL_LENGTH);
  }

  /** Returns the stored value, which for the timestamp and the tail length lacks the minimum. */
  long getValue(int index, int column) {
    return UnsafeApi.getLong(getRowAddress(index) + offsets[column]) & masks[column];
  }

  /** Accepts {@code edgeCount} too. Ascending indexes take constant time each. */
  long getTailAddress(int index) {
    if (masks[TAIL_LENGTH] == 0) {
      return getRowAddress(edgeCount) + (long) index * minTailLength;
    }
    if (index < tailIndex) {
      tailIndex = 0;
      tailAddress = getRowAddress(edgeCount);
    }
    while (tailIndex < index) {
      tailAddress += getTailLength(tailIndex++);
    }
    return tailAddress;
  }

  /** Returns the number of edges that are newer than {@code timestampMs}. */
  int countNewerEdges(long timestampMs) {
    int index = 0;
    while (index < edgeCount && getTimestampMs(index) > timestampMs) {
      index++;
    }
    return index;
  }

  private long getRowAddress(int index) {
    return rows + (long) index * rowBytes;
  }

  private long readVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = UnsafeApi.getByte(position++);
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
