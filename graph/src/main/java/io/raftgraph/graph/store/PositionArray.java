package io.raftgraph.graph.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A sorted array of positions. A search reads only one array of timestamps and identity prefixes,
 * unless two positions agree in both.
 */
final class PositionArray {
  private static final int TIMESTAMP = 0;
  private static final int PREFIX = 1;
  private static final int ENTRY_LONGS = 2;

  /** A prefix is a one-byte label symbol followed by this many bytes of the neighbor's key. */
  private static final int KEY_PREFIX_BYTES = 7;

  private long[] entries = new long[2 * ENTRY_LONGS];
  private final List<EdgeRecord> positions = new ArrayList<>(2);

  int size() {
    return positions.size();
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
  void insertEntry(int index, EdgeRecord position) {
    int usedLongs = size() * ENTRY_LONGS;
    if (usedLongs == entries.length) {
      entries = Arrays.copyOf(entries, 2 * usedLongs);
    }
    int offset = index * ENTRY_LONGS;
    System.arraycopy(entries, offset, entries, offset + ENTRY_LONGS, usedLongs - offset);
    entries[offset + TIMESTAMP] = position.timestampMs;
    entries[offset + PREFIX] = computePrefix(position);
    positions.add(index, position);
  }

  void removeEntry(int index) {
    positions.remove(index);
    int offset = index * ENTRY_LONGS;
    System.arraycopy(entries, offset + ENTRY_LONGS, entries, offset, size() * ENTRY_LONGS - offset);
  }

  private int compareEntry(int index, EdgeRecord position, long prefix, SymbolTable labels) {
    int offset = index * ENTRY_LONGS;
    int order =
        compareHeads(
            entries[offset + TIMESTAMP], entries[offset + PREFIX], position.timestampMs, prefix);
    return order != 0 ? order : positions.get(index).compare(position, labels);
  }

  /** Orders two positions by their timestamps and prefixes; 0 if those do not decide. */
  static int compareHeads(long timestampMs, long prefix, long otherTimestampMs, long otherPrefix) {
    if (timestampMs != otherTimestampMs) {
      return Long.compare(otherTimestampMs, timestampMs);
    }
    boolean hasSameLabel = (prefix ^ otherPrefix) >>> (KEY_PREFIX_BYTES * Byte.SIZE) == 0;
    return hasSameLabel ? Long.compare(prefix, otherPrefix) : 0;
  }

  /** Returns -1, which decides no comparison, unless the label has a one-byte dictionary symbol. */
  static long computePrefix(EdgeRecord position) {
    byte[] array = position.array;
    int offset = position.identityOffset;
    if (offset == position.end || array[offset] < 0 || SymbolTable.isInline(array, offset)) {
      return -1;
    }
    return ((long) array[offset] << (KEY_PREFIX_BYTES * Byte.SIZE))
        | (KeyCodec.readSortWord(array, offset + 1, 0) >>> Byte.SIZE);
  }
}
