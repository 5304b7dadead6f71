package io.raftgraph.index.list;

import static io.raftgraph.index.list.ListFormat.ENTRY_BYTES;

import io.raftgraph.graph.store.KeyCodec;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.index.dictionary.DictionaryCursor;
import io.raftgraph.index.memory.NativeBytes;
import io.raftgraph.index.memory.References;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;

/** A reusable cursor that reads the edges of one stored list by their rank. */
public final class ListCursor extends LeafReader {
  /** {@link KeyCodec} reads whole words after the end of a key. */
  private static final int READ_PADDING_BYTES = 2 * Long.BYTES;

  /** The array of a tail has this much after it, in which the caller may encode the columns. */
  private static final int SPARE_BYTES_PER_COLUMN = 2 * Long.BYTES;

  private final WireWriter tailBuffer = new WireWriter(0);
  private final WireWriter keyBuffer = new WireWriter(0);
  private final Slice tail = new Slice();
  private final Slice key = new Slice();

  private int columnCount;
  private int degree;

  /** NULL unless the list has inner nodes. */
  private long root;

  private int height;

  /** The ranks of the edges of the open leaf. */
  private int leafStart;

  private int leafEnd;

  /** The rank of the edge whose tail is in {@link #tail}, or -1. */
  private int tailRank;

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  /** {@code list} is the address of a stored list, or 0 for the empty one. */
  public void open(long list, int listColumnCount) {
    columnCount = listColumnCount;
    degree = ListFormat.getDegree(list);
    root = References.NULL;
    leafStart = 0;
    leafEnd = 0;
    tailRank = -1;
    if (list == 0) {
      return;
    }
    if (!ListFormat.isTree(list)) {
      wrapLeaf(list, columnCount);
      leafEnd = degree;
    } else if (ListFormat.getHeight(list) == 0) {
      openLeaf(ListFormat.getRoot(list), 0);
    } else {
      root = ListFormat.getRoot(list);
      height = ListFormat.getHeight(list);
    }
  }

  public int getDegree() {
    return degree;
  }

  /** {@code rank} must be below the degree. */
  public void moveTo(int rank) {
    if (rank < leafStart || rank >= leafEnd) {
      descendToRank(rank);
    }
    moveToRow(rank - leafStart);
  }

  /** Returns the address of the current edge's leaf and the edge's index in it. */
  public long getPosition() {
    return (getLeafAddress() << Byte.SIZE) | getRowIndex();
  }

  /** Returns whether {@code position} is in the leaf that this cursor has read last. */
  public boolean isInLeaf(long position) {
    return position >>> Byte.SIZE == getLeafAddress();
  }

  /** Opens the leaf of {@code position} as if it were the whole list. */
  public void openLeafAt(long position, int listColumnCount) {
    open(0, listColumnCount);
    wrapLeaf(position >>> Byte.SIZE, listColumnCount);
    leafEnd = getLeafEdgeCount();
    degree = leafEnd;
  }

  /** Requires {@link #isInLeaf}. */
  public void moveToPosition(long position) {
    moveToRow(Byte.toUnsignedInt((byte) position));
  }

  /** Returns the number of edges that are newer than {@code timestampMs}. Moves this cursor. */
  public int countNewerEdges(long timestampMs) {
    if (root != References.NULL) {
      descendToTimestamp(timestampMs);
    }
    return degree == 0 ? 0 : leafStart + countNewerRows(timestampMs);
  }

  /** Returns the number of edges at or after {@code timestampMs}. Moves this cursor. */
  public int countEdgesFrom(long timestampMs) {
    return timestampMs == Long.MIN_VALUE ? degree : countNewerEdges(timestampMs - 1);
  }

  /**
   * Returns the rank of the edge with this position in edge order. If there is none, returns the
   * complement of the rank that it would have. Moves this cursor.
   */
  public int searchPosition(
      long timestampMs, Slice neighborId, Slice edgeKey, DictionaryCursor dictionary) {
    int low = countNewerEdges(timestampMs);
    if (low == degree) {
      return ~low;
    }
    moveTo(low);
    int high = getTimestampMs() == timestampMs ? countEdgesFrom(timestampMs) : low;
    while (low < high) {
      int middle = (low + high) >>> 1;
      moveTo(middle);
      Slice middleId = dictionary.getEncodedId(getNeighbor());
      int order =
          middleId.equals(neighborId)
              ? getKey().compareTo(edgeKey)
              : VertexIds.compare(middleId, neighborId);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~low;
  }

  /** Scans the list, and returns the rank of an edge, or -1. Moves this cursor. */
  public int scanForEdge(int neighbor, Slice edgeKey) {
    for (int rank = 0; rank < degree; rank = leafEnd) {
      moveTo(rank);
      for (int index = findNeighborRow(neighbor, 0);
          index >= 0;
          index = findNeighborRow(neighbor, index + 1)) {
        moveToRow(index);
        if (getKey().equals(edgeKey)) {
          return leafStart + index;
        }
      }
    }
    return -1;
  }

  /** Returns a copy of the current edge's tail, which starts with its stored key. */
  public Slice getTail() {
    if (tailRank != leafStart + getRowIndex()) {
      int length = getTailLength();
      appendTail(tailBuffer.clear());
      tailBuffer.reserve(READ_PADDING_BYTES + columnCount * SPARE_BYTES_PER_COLUMN);
      tail.wrap(tailBuffer.array(), 0, length);
      tailRank = leafStart + getRowIndex();
    }
    return tail;
  }

  public Slice getKey() {
    return KeyCodec.decodeKey(getTail().array(), 0, keyBuffer, key);
  }

  /** Zeroes the copies of keys and values that this cursor holds. */
  public void clearBuffers() {
    tailRank = -1;
    Arrays.fill(tailBuffer.array(), (byte) 0);
    Arrays.fill(keyBuffer.array(), (byte) 0);
  }

  private void descendToRank(int rank) {
    if (rank < 0 || rank >= degree) {
      throw new IndexOutOfBoundsException("rank " + rank + " of a list of degree " + degree);
    }
    long node = root;
    int start = 0;
    for (int level = height; level > 0; level--) {
      long entry = References.getAddress(node);
      while (start + ListFormat.getEdgeCount(entry) <= rank) {
        start += ListFormat.getEdgeCount(entry);
        entry += ENTRY_BYTES;
      }
      node = ListFormat.getChild(entry);
    }
    openLeaf(node, start);
  }

  /** Opens the last leaf that has a newer edge than {@code timestampMs}, or the first. */
  private void descendToTimestamp(long timestampMs) {
    long node = root;
    int start = 0;
    for (int level = height; level > 0; level--) {
      long entry = References.getAddress(node);
      long lastEntry = entry + References.getSize(node) - ENTRY_BYTES;
      while (entry < lastEntry
          && ListFormat.getNewestTimestampMs(entry + ENTRY_BYTES) > timestampMs) {
        start += ListFormat.getEdgeCount(entry);
        entry += ENTRY_BYTES;
      }
      node = ListFormat.getChild(entry);
    }
    openLeaf(node, start);
  }

  private void openLeaf(long reference, int start) {
    wrapLeaf(References.getAddress(reference), columnCount);
    leafStart = start;
    leafEnd = start + getLeafEdgeCount();
    loadedSum += NativeBytes.loadCacheLines(getRowAddress(0), getLeafEdgeCount() * getRowBytes());
  }
}
