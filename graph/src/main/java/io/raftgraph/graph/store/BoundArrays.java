package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import org.agrona.UnsafeApi;

/**
 * Operations on an off-heap sorted array that maps positions to long values. An array is named by
 * the address of its descriptor, which is empty if zeroed. As in a {@link PositionArray}, a search
 * reads a whole key only if its timestamp and prefix do not decide.
 */
final class BoundArrays {
  static final int DESCRIPTOR_BYTES = 16;
  private static final int BUFFER = 0;
  private static final int SIZE = 8;
  private static final int CAPACITY_BYTES = 12;

  private static final int TIMESTAMP = 0;
  private static final int PREFIX = 8;
  private static final int VALUE = 16;

  /** The address of the identity, as a string of {@link OffHeapArena}. */
  private static final int KEY = 24;

  private static final int ENTRY_BYTES = 32;

  private static final ThreadLocal<EdgeRecord> KEY_COPIES =
      ThreadLocal.withInitial(EdgeRecord::new);

  private BoundArrays() {}

  static int getSize(long array) {
    return UnsafeApi.getInt(array + SIZE);
  }

  static long getValue(long array, int index) {
    return UnsafeApi.getLong(getEntry(array, index) + VALUE);
  }

  /** Returns the index of the last entry that is not after {@code position}, or -1. */
  static int findFloor(long array, EdgeRecord position, SymbolTable labels) {
    int low = -1;
    int high = getSize(array) - 1;
    long prefix = high < 0 ? 0 : PositionArray.computePrefix(position);
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (compareEntry(getEntry(array, middle), position, prefix, labels) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Inserts an entry with a copy of the key of {@code position}. */
  static void insertPosition(
      OffHeapArena arena, long array, int index, EdgeRecord position, long value) {
    int keyBytes = position.versionOffset() - position.identityOffset;
    long key = arena.allocateBuffer(Integer.BYTES + keyBytes);
    OffHeapArena.writeString(key, position.array, position.identityOffset, keyBytes);
    long entry = insertEntry(arena, array, index);
    UnsafeApi.putLong(entry + TIMESTAMP, position.timestampMs);
    UnsafeApi.putLong(entry + PREFIX, PositionArray.computePrefix(position));
    UnsafeApi.putLong(entry + VALUE, value);
    UnsafeApi.putLong(entry + KEY, key);
  }

  /** Inserts an entry whose value is {@code child}, and which shares the first key of that. */
  static void insertChild(OffHeapArena arena, long array, int index, long child) {
    long entry = insertEntry(arena, array, index);
    UnsafeApi.copyMemory(getEntry(child, 0), entry, ENTRY_BYTES);
    UnsafeApi.putLong(entry + VALUE, child);
  }

  /** Removes an entry of {@link #insertPosition}, and recycles its key. */
  static void removePosition(OffHeapArena arena, long array, int index) {
    long key = UnsafeApi.getLong(getEntry(array, index) + KEY);
    arena.recycleBuffer(key, Integer.BYTES + UnsafeApi.getInt(key));
    removeEntry(array, index);
  }

  static void removeEntry(long array, int index) {
    int size = getSize(array) - 1;
    long entry = getEntry(array, index);
    UnsafeApi.copyMemory(entry + ENTRY_BYTES, entry, (long) (size - index) * ENTRY_BYTES);
    UnsafeApi.putInt(array + SIZE, size);
  }

  /** Moves the upper half of {@code array} to the empty array {@code target}. */
  static void moveUpperHalf(OffHeapArena arena, long array, long target) {
    int keptCount = getSize(array) / 2;
    int movedCount = getSize(array) - keptCount;
    ensureCapacity(arena, target, movedCount);
    UnsafeApi.copyMemory(
        getEntry(array, keptCount), getEntry(target, 0), (long) movedCount * ENTRY_BYTES);
    UnsafeApi.putInt(array + SIZE, keptCount);
    UnsafeApi.putInt(target + SIZE, movedCount);
  }

  static void recycleBuffer(OffHeapArena arena, long array) {
    long buffer = UnsafeApi.getLong(array + BUFFER);
    if (buffer != NULL) {
      arena.recycleBuffer(buffer, UnsafeApi.getInt(array + CAPACITY_BYTES));
    }
  }

  private static long getEntry(long array, int index) {
    return UnsafeApi.getLong(array + BUFFER) + (long) index * ENTRY_BYTES;
  }

  /** Returns the address of the new, uninitialized entry. */
  private static long insertEntry(OffHeapArena arena, long array, int index) {
    int size = getSize(array);
    ensureCapacity(arena, array, size + 1);
    long entry = getEntry(array, index);
    UnsafeApi.copyMemory(entry, entry + ENTRY_BYTES, (long) (size - index) * ENTRY_BYTES);
    UnsafeApi.putInt(array + SIZE, size + 1);
    return entry;
  }

  private static void ensureCapacity(OffHeapArena arena, long array, int entryCount) {
    if (entryCount * ENTRY_BYTES > UnsafeApi.getInt(array + CAPACITY_BYTES)) {
      int capacity = OffHeapArena.getCapacity(OffHeapArena.getSizeClass(entryCount * ENTRY_BYTES));
      long buffer = arena.allocateBuffer(capacity);
      UnsafeApi.copyMemory(getEntry(array, 0), buffer, (long) getSize(array) * ENTRY_BYTES);
      recycleBuffer(arena, array);
      UnsafeApi.putLong(array + BUFFER, buffer);
      UnsafeApi.putInt(array + CAPACITY_BYTES, capacity);
    }
  }

  private static int compareEntry(
      long entry, EdgeRecord position, long prefix, SymbolTable labels) {
    long timestampMs = UnsafeApi.getLong(entry + TIMESTAMP);
    int order =
        PositionArray.compareHeads(
            timestampMs, UnsafeApi.getLong(entry + PREFIX), position.timestampMs, prefix);
    if (order != 0) {
      return order;
    }
    EdgeRecord key = KEY_COPIES.get();
    key.loadSortKey(timestampMs, UnsafeApi.getLong(entry + KEY));
    return key.compare(position, labels);
  }
}
