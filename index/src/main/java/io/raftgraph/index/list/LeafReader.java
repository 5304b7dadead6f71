package io.raftgraph.index.list;

import static io.raftgraph.index.list.Columns.EMPTY_MASK;
import static io.raftgraph.index.list.Columns.TAIL_LENGTH;
import static io.raftgraph.index.list.Columns.TIMESTAMP;

import com.google.protobuf.CodedInputStream;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.index.memory.NativeBytes;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * A reusable view of a leaf in native memory, and of one current edge.
 *
 * <pre>
 * leaf  = edgeCount:u8 sizes minTimestamp:zigzag varint minTailLength:varint prefix row* suffix*
 * sizes = 4 bits for the length of the prefix, and for the bytes of each column after the neighbor
 * row   = neighbor:i32 and the other {@link Columns}; timestamp and tail length less their minimum
 * </pre>
 *
 * An edge's tail is the prefix followed by its suffix. So a filter or a sum reads only rows, and a
 * column whose values are all 0 takes no memory.
 */
public sealed class LeafReader permits ListCursor {
  static final int MAX_PREFIX_LENGTH = Long.BYTES;

  /** For each column in turn: its offset in a row, and the mask of its bytes. */
  private long[] columns = new long[0];

  private long leafAddress;
  private int edgeCount;
  private int rowBytes;
  private long rows;
  private long minTimestampMs;
  private int minTailLength;
  private int prefixLength;

  // Copies from the array, for the columns that each step of a scan reads.
  private long timestampMask;
  private long emptyMaskOffset;
  private long emptyMaskMask;

  private int rowIndex;
  private long row;

  /** The end of the varint that was read last. */
  private long position;

  /** The suffix at {@link #suffixAddress} belongs to this edge. */
  private int suffixIndex;

  private long suffixAddress;

  LeafReader() {}

  /** Returns a mask of the low {@code byteCount} bytes of a word. */
  static long getByteMask(int byteCount) {
    return ~(-1L << (4 * byteCount) << (4 * byteCount));
  }

  public final int getNeighbor() {
    return UnsafeApi.getInt(row);
  }

  public final long getTimestampMs() {
    return minTimestampMs + (UnsafeApi.getLong(row + Integer.BYTES) & timestampMask);
  }

  public final int getEmptyMask() {
    return (int) (UnsafeApi.getLong(row + emptyMaskOffset) & emptyMaskMask);
  }

  public final int getTailLength() {
    return minTailLength + (int) getValue(TAIL_LENGTH);
  }

  /** Returns the stored value, which for the timestamp and the tail length lacks the minimum. */
  public final long getValue(int column) {
    return readValue(row, column);
  }

  final void wrapLeaf(long address, int columnCount) {
    if (columns.length < 2 * columnCount) {
      columns = new long[2 * columnCount];
    }
    long[] descriptors = columns;
    descriptors[2 * Columns.NEIGHBOR + 1] = getByteMask(Integer.BYTES);
    int offset = Integer.BYTES;
    for (int column = TIMESTAMP; column < columnCount; column++) {
      int width = (UnsafeApi.getByte(address + 1 + (column >>> 1)) >>> (4 * (column & 1))) & 0xF;
      descriptors[2 * column] = offset;
      descriptors[2 * column + 1] = getByteMask(width);
      offset += width;
    }
    timestampMask = descriptors[2 * TIMESTAMP + 1];
    emptyMaskOffset = descriptors[2 * EMPTY_MASK];
    emptyMaskMask = descriptors[2 * EMPTY_MASK + 1];
    rowBytes = offset;
    leafAddress = address;
    edgeCount = UnsafeApi.getByte(address);
    prefixLength = UnsafeApi.getByte(address + 1) & 0xF;
    position = address + 1 + ((columnCount + 1) >>> 1);
    minTimestampMs = CodedInputStream.decodeZigZag64(readVarint());
    minTailLength = (int) readVarint();
    rows = position + prefixLength;
    suffixIndex = Integer.MAX_VALUE;
  }

  final void moveToRow(int index) {
    rowIndex = index;
    row = getRowAddress(index);
  }

  final int getRowIndex() {
    return rowIndex;
  }

  final long getLeafAddress() {
    return leafAddress;
  }

  final int getLeafEdgeCount() {
    return edgeCount;
  }

  final int getRowBytes() {
    return rowBytes;
  }

  /** Accepts the number of edges too. */
  final long getRowAddress(int index) {
    return rows + (long) index * rowBytes;
  }

  final int getColumnOffset(int column) {
    return (int) columns[2 * column];
  }

  final long getColumnMask(int column) {
    return columns[2 * column + 1];
  }

  /** Returns what is added to the stored values of {@code column}. */
  final long getMinimum(int column) {
    if (column == TIMESTAMP) {
      return minTimestampMs;
    }
    return column == TAIL_LENGTH ? minTailLength : 0;
  }

  final int getPrefixLength() {
    return prefixLength;
  }

  final long getPrefix() {
    return UnsafeApi.getLong(rows - prefixLength) & getByteMask(prefixLength);
  }

  /** Accepts the number of edges too. Ascending indexes take constant time each. */
  final long getSuffixAddress(int index) {
    int minLength = minTailLength - prefixLength;
    if (getColumnMask(TAIL_LENGTH) == 0) {
      return getRowAddress(edgeCount) + (long) index * minLength;
    }
    if (index < suffixIndex) {
      suffixIndex = 0;
      suffixAddress = getRowAddress(edgeCount);
    }
    while (suffixIndex < index) {
      suffixAddress += minLength + readValue(getRowAddress(suffixIndex++), TAIL_LENGTH);
    }
    return suffixAddress;
  }

  /** Appends the tail of the current edge. */
  final void appendTail(WireWriter output) {
    int offset = output.reserve(Long.BYTES);
    ShortRanges.setLong(output.array(), offset, getPrefix());
    output.truncate(offset + prefixLength);
    NativeBytes.appendRange(getSuffixAddress(rowIndex), getTailLength() - prefixLength, output);
  }

  /**
   * Reads edges from the current one on, and appends up to {@code maxCount} that {@code filter}
   * accepts. Stops at the leaf's end, and before an edge that is older than {@code fromMs} or has
   * nothing in the filter's column. Returns the number of edges that it has read.
   */
  public final int selectRun(
      RunFilter filter, long fromMs, int maxCount, long tag, SelectedEdges output) {
    int property = filter.propertyIndex();
    int column = property < 0 ? Columns.NEIGHBOR : Columns.FIRST_PROPERTY + property;
    long valueOffset = columns[2 * column];
    long valueMask = columns[2 * column + 1];
    long emptyMask = property < 0 ? 0 : emptyMaskMask & (1L << property);
    long min = filter.min();
    long signedSpan = filter.max() - min + Long.MIN_VALUE;
    output.reserveEdges(edgeCount);
    int[] neighbors = output.neighbors;
    long[] timestampsMs = output.timestampsMs;
    long[] positions = output.positions;
    int size = output.size;
    int maxSize = size + Math.min(maxCount, edgeCount);
    long firstPosition = (leafAddress << Byte.SIZE) | rowIndex;
    int rowCount = edgeCount - rowIndex;
    int readCount = 0;
    for (long address = row; readCount < rowCount && size < maxSize; address += rowBytes) {
      long timestampMs =
          minTimestampMs + (UnsafeApi.getLong(address + Integer.BYTES) & timestampMask);
      if (timestampMs < fromMs || (UnsafeApi.getLong(address + emptyMaskOffset) & emptyMask) != 0) {
        break;
      }
      // Every edge is written and only a match is kept, because a filter's outcome is
      // unpredictable.
      neighbors[size] = UnsafeApi.getInt(address);
      timestampsMs[size] = timestampMs;
      positions[size] = firstPosition + readCount++;
      long value =
          CodedInputStream.decodeZigZag64(UnsafeApi.getLong(address + valueOffset) & valueMask);
      size += value - min + Long.MIN_VALUE <= signedSpan ? 1 : 0;
    }
    Arrays.fill(output.tags, output.size, size, tag);
    output.size = size;
    return readCount;
  }

  /** Returns the number of this leaf's edges that are newer than {@code timestampMs}. */
  final int countNewerRows(long timestampMs) {
    int index = 0;
    for (long address = rows + Integer.BYTES;
        index < edgeCount
            && minTimestampMs + (UnsafeApi.getLong(address) & timestampMask) > timestampMs;
        address += rowBytes) {
      index++;
    }
    return index;
  }

  /** Returns the index of the first edge from {@code start} on with {@code neighbor}, or -1. */
  final int findNeighborRow(int neighbor, int start) {
    long address = getRowAddress(start);
    for (int index = start; index < edgeCount; index++, address += rowBytes) {
      if (UnsafeApi.getInt(address) == neighbor) {
        return index;
      }
    }
    return -1;
  }

  private long readValue(long rowAddress, int column) {
    return UnsafeApi.getLong(rowAddress + columns[2 * column]) & columns[2 * column + 1];
  }

  private long readVarint() {
    long address = position;
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = UnsafeApi.getByte(address++);
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        position = address;
        return value;
      }
    }
  }
}
