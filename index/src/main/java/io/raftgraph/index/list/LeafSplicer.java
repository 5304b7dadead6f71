package io.raftgraph.index.list;

import static io.raftgraph.index.list.ListEditor.NO_RANK;

import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.memory.NativeBytes;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Edits a copy of a leaf without decoding its edges, if the new edge fits its column widths, minima
 * and prefix. Most changes do. Reusable.
 */
final class LeafSplicer {
  private final LeafReader leaf = new LeafReader();
  private final Slice tail = new Slice();

  /**
   * Replaces the content of {@code output} by the edited leaf and returns true, unless it would be
   * empty, exceed {@code maxBytes} or need another format.
   *
   * @param removedIndex the edge to remove, or {@link ListEditor#NO_RANK}
   * @param insertedIndex the index of {@code inserted} in the result
   */
  boolean trySplice(
      long address,
      int columnCount,
      int removedIndex,
      @Nullable EdgeBuffer inserted,
      int insertedIndex,
      int maxBytes,
      WireWriter output) {
    leaf.wrapLeaf(address, columnCount);
    int oldCount = leaf.getLeafEdgeCount();
    int count = oldCount - (removedIndex == NO_RANK ? 0 : 1) + (inserted == null ? 0 : 1);
    if (count == 0
        || count > ListFormat.MAX_LEAF_EDGES
        || (inserted != null && !acceptsEdge(inserted))) {
      return false;
    }
    NativeBytes.appendRange(address, getSuffixOffset(oldCount), output.clear());
    output.array()[0] = (byte) count;
    // Suffixes follow the rows, so editing them first keeps the offsets of the rows valid.
    int removedSuffixBytes = 0;
    if (removedIndex != NO_RANK) {
      int offset = getSuffixOffset(removedIndex);
      removedSuffixBytes = getSuffixOffset(removedIndex + 1) - offset;
      resizeRange(output, offset, removedSuffixBytes, 0);
    }
    if (inserted != null) {
      int offset =
          removedIndex != NO_RANK && removedIndex < insertedIndex
              ? getSuffixOffset(insertedIndex + 1) - removedSuffixBytes
              : getSuffixOffset(insertedIndex);
      int length = tail.length() - leaf.getPrefixLength();
      resizeRange(output, offset, 0, length);
      System.arraycopy(tail.array(), leaf.getPrefixLength(), output.array(), offset, length);
    }
    if (removedIndex != NO_RANK) {
      resizeRange(output, getRowOffset(removedIndex), leaf.getRowBytes(), 0);
    }
    if (inserted != null) {
      resizeRange(output, getRowOffset(insertedIndex), 0, leaf.getRowBytes());
      writeRow(inserted, getRowOffset(insertedIndex), output);
    }
    return output.size() <= maxBytes;
  }

  /** Returns the timestamp of the first edge of the last result. */
  long getNewestTimestampMs(WireWriter output) {
    long stored = ShortRanges.getLong(output.array(), getRowOffset(0) + Integer.BYTES);
    return leaf.getMinimum(Columns.TIMESTAMP) + (stored & leaf.getColumnMask(Columns.TIMESTAMP));
  }

  private boolean acceptsEdge(EdgeBuffer edge) {
    long excessBits = 0;
    for (int column = Columns.TIMESTAMP; column < edge.getColumnCount(); column++) {
      excessBits |=
          (edge.getValue(0, column) - leaf.getMinimum(column)) & ~leaf.getColumnMask(column);
    }
    edge.getTails(tail);
    return excessBits == 0 && edge.readTailWord(0, leaf.getPrefixLength()) == leaf.getPrefix();
  }

  private void writeRow(EdgeBuffer edge, int rowOffset, WireWriter output) {
    byte[] bytes = output.array();
    for (int column = 0; column < edge.getColumnCount(); column++) {
      int offset = rowOffset + leaf.getColumnOffset(column);
      long otherBytes = ShortRanges.getLong(bytes, offset) & ~leaf.getColumnMask(column);
      ShortRanges.setLong(
          bytes, offset, otherBytes | (edge.getValue(0, column) - leaf.getMinimum(column)));
    }
  }

  private int getRowOffset(int index) {
    return (int) (leaf.getRowAddress(index) - leaf.getLeafAddress());
  }

  private int getSuffixOffset(int index) {
    return (int) (leaf.getSuffixAddress(index) - leaf.getLeafAddress());
  }

  /** Moves the bytes after a range. Leaves a word of capacity after the content. */
  private static void resizeRange(WireWriter buffer, int offset, int oldLength, int newLength) {
    int oldSize = buffer.reserve(newLength + Long.BYTES);
    byte[] bytes = buffer.array();
    System.arraycopy(
        bytes, offset + oldLength, bytes, offset + newLength, oldSize - offset - oldLength);
    buffer.truncate(oldSize - oldLength + newLength);
  }
}
