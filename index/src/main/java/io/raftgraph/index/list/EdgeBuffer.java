package io.raftgraph.index.list;

import static io.raftgraph.index.list.Columns.NEIGHBOR;
import static io.raftgraph.index.list.Columns.TAIL_LENGTH;
import static io.raftgraph.index.list.Columns.TIMESTAMP;

import com.google.protobuf.CodedOutputStream;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;

/** Decoded edge halves on the heap, from which leaves are encoded. Reusable. */
public final class EdgeBuffer {
  private final LeafReader leaf = new LeafReader();
  private final WireWriter tails = new WireWriter();

  /** The {@link Columns} of each edge in turn. */
  private long[] values = new long[0];

  private int[] widths = new int[0];
  private int columnCount;
  private int edgeCount;

  /** Removes all edges, and sets the number of columns of the next ones. */
  public EdgeBuffer reset(int newColumnCount) {
    columnCount = newColumnCount;
    if (widths.length < columnCount) {
      widths = new int[columnCount];
    }
    edgeCount = 0;
    tails.clear();
    return this;
  }

  public int getColumnCount() {
    return columnCount;
  }

  public int getEdgeCount() {
    return edgeCount;
  }

  public long getValue(int index, int column) {
    return values[index * columnCount + column];
  }

  public void setValue(int index, int column, long value) {
    values[index * columnCount + column] = value;
  }

  /** Appends an edge whose columns are 0, and returns the buffer to which its tail is appended. */
  public WireWriter beginEdge(long timestampMs) {
    ensureCapacity(edgeCount + 1);
    Arrays.fill(values, edgeCount * columnCount, (edgeCount + 1) * columnCount, 0);
    setValue(edgeCount, TIMESTAMP, timestampMs);
    setValue(edgeCount++, TAIL_LENGTH, tails.size());
    return tails;
  }

  public void endEdge() {
    setValue(edgeCount - 1, TAIL_LENGTH, tails.size() - getValue(edgeCount - 1, TAIL_LENGTH));
  }

  /** Points {@code result} at the tails of all edges. */
  Slice getTails(Slice result) {
    return result.wrap(tails);
  }

  /** Zeroes the copies of keys and values that this buffer holds. */
  public void clearBuffers() {
    Arrays.fill(values, 0);
    Arrays.fill(tails.array(), (byte) 0);
  }

  /** Returns about the size of a leaf with all edges. */
  int estimateLeafBytes() {
    return tails.size() + 3 * edgeCount * columnCount;
  }

  /** Returns the first {@code length} bytes of the tail at {@code offset}, at most a word. */
  long readTailWord(int offset, int length) {
    tails.truncate(tails.reserve(Long.BYTES));
    return ShortRanges.getLong(tails.array(), offset) & LeafReader.getByteMask(length);
  }

  void appendLeaf(long address) {
    leaf.wrapLeaf(address, columnCount);
    ensureCapacity(edgeCount + leaf.getLeafEdgeCount());
    for (int index = 0; index < leaf.getLeafEdgeCount(); index++, edgeCount++) {
      leaf.moveToRow(index);
      for (int column = 0; column < columnCount; column++) {
        setValue(edgeCount, column, leaf.getValue(column) + leaf.getMinimum(column));
      }
      leaf.appendTail(tails);
    }
  }

  /** Inserts the only edge of {@code source} before the edge {@code index}. */
  void insertEdge(int index, EdgeBuffer source) {
    ensureCapacity(edgeCount + 1);
    int offset = index * columnCount;
    System.arraycopy(
        values, offset, values, offset + columnCount, edgeCount * columnCount - offset);
    System.arraycopy(source.values, 0, values, offset, columnCount);
    edgeCount++;
    int tailOffset = sumTailLengths(0, index);
    int length = source.tails.size();
    int oldSize = tails.reserve(length);
    byte[] bytes = tails.array();
    System.arraycopy(bytes, tailOffset, bytes, tailOffset + length, oldSize - tailOffset);
    System.arraycopy(source.tails.array(), 0, bytes, tailOffset, length);
  }

  void removeEdge(int index) {
    int tailOffset = sumTailLengths(0, index);
    int length = (int) getValue(index, TAIL_LENGTH);
    byte[] bytes = tails.array();
    System.arraycopy(
        bytes, tailOffset + length, bytes, tailOffset, tails.size() - tailOffset - length);
    tails.truncate(tails.size() - length);
    int offset = index * columnCount;
    edgeCount--;
    System.arraycopy(
        values, offset + columnCount, values, offset, edgeCount * columnCount - offset);
  }

  /** Appends a leaf with the edges from {@code start} to before {@code end}, at least one. */
  void encodeLeaf(int start, int end, WireWriter output) {
    long minTimestampMs = getValue(end - 1, TIMESTAMP);
    long minTailLength = Long.MAX_VALUE;
    for (int index = start; index < end; index++) {
      minTailLength = Math.min(minTailLength, getValue(index, TAIL_LENGTH));
    }
    output.writeByte(end - start);
    int rowBytes = Integer.BYTES;
    for (int column = TIMESTAMP; column < columnCount; column++) {
      long minimum = getMinimum(column, minTimestampMs, minTailLength);
      long usedBits = 0;
      for (int index = start; index < end; index++) {
        usedBits |= getValue(index, column) - minimum;
      }
      widths[column] = (Long.SIZE + 7 - Long.numberOfLeadingZeros(usedBits)) / Byte.SIZE;
      rowBytes += widths[column];
    }
    int tailOffset = sumTailLengths(0, start);
    int prefixLength = findPrefixLength(start, end, tailOffset, minTailLength);
    // The neighbor's width is constant, so its bits hold the length of the prefix.
    widths[NEIGHBOR] = prefixLength;
    for (int column = 0; column < columnCount; column += 2) {
      output.writeByte(widths[column] | (column + 1 < columnCount ? widths[column + 1] << 4 : 0));
    }
    output.writeVarint(CodedOutputStream.encodeZigZag64(minTimestampMs)).writeVarint(minTailLength);
    output.writeRaw(tails.array(), tailOffset, prefixLength);
    widths[NEIGHBOR] = Integer.BYTES;
    // Each value is written as a word, whose high bytes the next value overwrites.
    int position = output.reserve((end - start) * rowBytes + Long.BYTES);
    byte[] bytes = output.array();
    for (int index = start; index < end; index++) {
      for (int column = 0; column < columnCount; column++) {
        long minimum = getMinimum(column, minTimestampMs, minTailLength);
        ShortRanges.setLong(bytes, position, getValue(index, column) - minimum);
        position += widths[column];
      }
    }
    output.truncate(position);
    for (int index = start; index < end; index++) {
      int length = (int) getValue(index, TAIL_LENGTH);
      output.writeRaw(tails.array(), tailOffset + prefixLength, length - prefixLength);
      tailOffset += length;
    }
  }

  /** Returns the number of bytes with which the tails from {@code firstOffset} on all start. */
  private int findPrefixLength(int start, int end, int firstOffset, long minTailLength) {
    if (end - start == 1) {
      return 0;
    }
    long firstWord = readTailWord(firstOffset, LeafReader.MAX_PREFIX_LENGTH);
    long differentBits = 0;
    int offset = firstOffset;
    for (int index = start; index < end; index++) {
      differentBits |= firstWord ^ ShortRanges.getLong(tails.array(), offset);
      offset += (int) getValue(index, TAIL_LENGTH);
    }
    return (int) Math.min(minTailLength, Long.numberOfTrailingZeros(differentBits) / Byte.SIZE);
  }

  private static long getMinimum(int column, long minTimestampMs, long minTailLength) {
    if (column == TIMESTAMP) {
      return minTimestampMs;
    }
    return column == TAIL_LENGTH ? minTailLength : 0;
  }

  private int sumTailLengths(int start, int end) {
    long sum = 0;
    for (int index = start; index < end; index++) {
      sum += getValue(index, TAIL_LENGTH);
    }
    return (int) sum;
  }

  private void ensureCapacity(int count) {
    if (values.length < count * columnCount) {
      values = Arrays.copyOf(values, 2 * count * columnCount);
    }
  }
}
