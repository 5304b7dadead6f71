package io.raftgraph.graph.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A sorted array that maps positions to long values. A search reads only one array of timestamps
 * and identity prefixes, unless two positions agree in both.
 */
final class PositionArray {
  private static final int TIMESTAMP = 0;
  private static final int PREFIX = 1;
  private static final int VALUE = 2;
  private static final int ENTRY_LONGS = 3;

  /** A prefix is a one-byte label symbol followed by this many bytes of the neighbor's key. */
  private static final int KEY_PREFIX_BYTES = 7;

  private long[] entries = new long[2 * ENTRY_LONGS];
  private final List<EdgeRecord> positions = new ArrayList<>(2);

  int size() {
    return positions.size();
  }

  long getValue(int index) {
    return entries[index * ENTRY_LONGS + VALUE];
  }

  EdgeRecord getPosition(int index) {
    return positions.get(index);
  }

  /** Returns the index of the last entry that is not after {@code position}, or -1. */
  int findFloor(EdgeRecord position, SymbolTable labels) {
    long prefix = computePrefix(position);
    int low = -1;
    int high = size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (compareEntry(middle, position, prefix, labels) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Keeps a reference to {@code position}. */
  void insertEntry(int index, EdgeRecord position, long value) {
    int usedLongs = size() * ENTRY_LONGS;
    if (usedLongs == entries.length) {
      entries = Arrays.copyOf(entries, 2 * usedLongs);
    }
    int offset = index * ENTRY_LONGS;
    System.arraycopy(entries, offset, entries, offset + ENTRY_LONGS, usedLongs - offset);
    entries[offset + TIMESTAMP] = position.timestampMs;
    entries[offset + PREFIX] = computePrefix(position);
    entries[offset + VALUE] = value;
    positions.add(index, position);
  }

  void removeEntry(int index) {
    positions.remove(index);
    int offset = index * ENTRY_LONGS;
    System.arraycopy(entries, offset + ENTRY_LONGS, entries, offset, size() * ENTRY_LONGS - offset);
  }

  PositionArray removeUpperHalf() {
    PositionArray upper = new PositionArray();
    List<EdgeRecord> moved = positions.subList(size() / 2, size());
    upper.entries = Arrays.copyOfRange(entries, size() / 2 * ENTRY_LONGS, size() * ENTRY_LONGS);
    upper.positions.addAll(moved);
    moved.clear();
    return upper;
  }

  private int compareEntry(int index, EdgeRecord position, long prefix, SymbolTable labels) {
    long timestampMs = entries[index * ENTRY_LONGS + TIMESTAMP];
    if (timestampMs != position.timestampMs) {
      return Long.compare(position.timestampMs, timestampMs);
    }
    long entryPrefix = entries[index * ENTRY_LONGS + PREFIX];
    boolean hasSameLabel = (entryPrefix ^ prefix) >>> (KEY_PREFIX_BYTES * Byte.SIZE) == 0;
    return hasSameLabel && entryPrefix != prefix
        ? Long.compare(entryPrefix, prefix)
        : positions.get(index).compare(position, labels);
  }

  /** Returns -1, which decides no comparison, unless the label has a one-byte dictionary symbol. */
  private static long computePrefix(EdgeRecord position) {
    byte[] array = position.array;
    int offset = position.identityOffset;
    if (offset == position.end || array[offset] < 0 || SymbolTable.isInline(array, offset)) {
      return -1;
    }
    return ((long) array[offset] << (KEY_PREFIX_BYTES * Byte.SIZE))
        | (KeyCodec.readSortWord(array, offset + 1, 0) >>> Byte.SIZE);
  }
}
