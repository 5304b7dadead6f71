package io.raftgraph.engine.query;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * Distinct byte strings, indexed in insertion order, each with a long value. It holds no object per
 * entry.
 */
final class SliceTable {
  /** The value of a new entry. */
  static final long INITIAL_VALUE = Long.MIN_VALUE;

  /** A reused table begins with room for a typical result. */
  private static final int REUSED_SLOT_COUNT = 512;

  private static final int MAX_INITIAL_CAPACITY = 1024;
  static final int TYPICAL_KEY_BYTES = 28;
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  private final WireWriter bytes;
  private final Slice view = new Slice();

  /** Open addressing over the first {@link #slotCount} elements: an entry's index + 1, or 0. */
  private int[] slots;

  private int slotCount;

  /** Two per entry: the upper half of its hash combined with its end offset, and its value. */
  private long[] entries;

  private int size;

  SliceTable(long expectedSize) {
    int capacity = Math.clamp(expectedSize, 1, MAX_INITIAL_CAPACITY);
    bytes = new WireWriter(capacity * TYPICAL_KEY_BYTES);
    entries = new long[2 * capacity];
    slotCount = Integer.highestOneBit(4 * capacity - 1);
    slots = new int[slotCount];
  }

  SliceTable clear() {
    bytes.clear();
    size = 0;
    resetSlots(REUSED_SLOT_COUNT);
    return this;
  }

  int size() {
    return size;
  }

  long getMemoryBytes() {
    return bytes.size() + (long) size * ENTRY_OVERHEAD_BYTES;
  }

  /** Returns a view of an entry that is valid until the next call of this method. */
  Slice get(int index) {
    int start = getStartOffset(index);
    return view.wrap(bytes.array(), start, getStartOffset(index + 1) - start);
  }

  /** Returns the shard of the vertex whose id is the entry at {@code index}. */
  int getShard(int index, int shardCount) {
    return ShardRouting.getShard(entries[2 * index], shardCount);
  }

  long getValue(int index) {
    return entries[2 * index + 1];
  }

  void setValue(int index, long value) {
    entries[2 * index + 1] = value;
  }

  /** Returns the index of {@code key}, or -1. */
  int indexOf(Slice key) {
    return indexOf(key, hashKey(key));
  }

  int indexOf(Slice key, int hash) {
    return slots[findSlot(key, hash)] - 1;
  }

  /** Adds {@code key} if it is absent, and sets {@code bits} in its value, which starts at 0. */
  void addBits(Slice key, int hash, long bits) {
    int slot = findSlot(key, hash);
    int entryNumber = slots[slot];
    if (entryNumber == 0) {
      appendEntry(slot, key, hash, bits);
    } else {
      entries[2 * entryNumber - 1] |= bits;
    }
  }

  /** Appends the entries from {@code fromIndex} to before {@code toIndex} as a repeated field. */
  void writeFields(int fromIndex, int toIndex, int fieldNumber, WireWriter output) {
    for (int index = fromIndex; index < toIndex; index++) {
      get(index).writeField(output, fieldNumber);
    }
  }

  /** Adds {@code key}, and returns whether it was absent. */
  boolean add(Slice key) {
    int oldSize = size;
    return intern(key) == oldSize;
  }

  /** Returns the index of {@code key}, after adding it if it was absent. */
  int intern(Slice key) {
    int hash = hashKey(key);
    int slot = findSlot(key, hash);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    appendEntry(slot, key, hash, INITIAL_VALUE);
    return size - 1;
  }

  private void appendEntry(int slot, Slice key, int hash, long value) {
    if (2 * size == entries.length) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
    }
    key.writeTo(bytes);
    entries[2 * size] = ((long) hash << Integer.SIZE) | bytes.size();
    setValue(size, value);
    slots[slot] = ++size;
    if (2 * size > slotCount) {
      growSlots();
    }
  }

  static int hashKey(Slice key) {
    return (int)
        (ShardRouting.hashVertex(key.array(), key.offset(), key.length()) >>> Integer.SIZE);
  }

  private int getHash(int index) {
    return (int) (entries[2 * index] >>> Integer.SIZE);
  }

  private int getStartOffset(int index) {
    return index == 0 ? 0 : (int) entries[2 * (index - 1)];
  }

  private int findSlot(Slice key, int hash) {
    for (int slot = hash & (slotCount - 1); ; slot = (slot + 1) & (slotCount - 1)) {
      int index = slots[slot] - 1;
      if (index < 0 || (getHash(index) == hash && hasKey(index, key))) {
        return slot;
      }
    }
  }

  private boolean hasKey(int index, Slice key) {
    return Arrays.equals(
        bytes.array(),
        getStartOffset(index),
        getStartOffset(index + 1),
        key.array(),
        key.offset(),
        key.end());
  }

  private void growSlots() {
    resetSlots(4 * slotCount);
    for (int index = 0; index < size; index++) {
      int slot = getHash(index) & (slotCount - 1);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slotCount - 1);
      }
      slots[slot] = index + 1;
    }
  }

  private void resetSlots(int newSlotCount) {
    slotCount = newSlotCount;
    if (slotCount > slots.length) {
      slots = new int[slotCount];
    } else {
      Arrays.fill(slots, 0, slotCount, 0);
    }
  }
}
