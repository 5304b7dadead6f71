package io.raftgraph.engine.query.index.operator;

import java.util.Arrays;

/** Distinct long keys, indexed in insertion order, each with a long value. Reusable. */
public final class LongTable {
  /** The value of a new entry. */
  public static final long INITIAL_VALUE = Long.MIN_VALUE;

  private static final int INITIAL_SLOT_COUNT = 256;

  /** A table that grew beyond this many slots does not keep its arrays for the next use. */
  private static final int MAX_RETAINED_SLOT_COUNT = 4096;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Open addressing over the first {@link #slotCount} elements: an entry's index + 1, or 0. */
  private int[] slots = new int[INITIAL_SLOT_COUNT];

  /** Two per entry: its key and its value. */
  private long[] entries = new long[INITIAL_SLOT_COUNT];

  private int slotCount = INITIAL_SLOT_COUNT;
  private int size;

  LongTable clear() {
    if (slots.length > MAX_RETAINED_SLOT_COUNT) {
      slots = new int[INITIAL_SLOT_COUNT];
      entries = new long[INITIAL_SLOT_COUNT];
    }
    size = 0;
    slotCount = INITIAL_SLOT_COUNT;
    Arrays.fill(slots, 0, slotCount, 0);
    return this;
  }

  public int size() {
    return size;
  }

  public long getKey(int index) {
    return entries[2 * index];
  }

  /** Returns a key that is a vertex. */
  public int getVertex(int index) {
    return (int) entries[2 * index];
  }

  public long getValue(int index) {
    return entries[2 * index + 1];
  }

  public void setValue(int index, long value) {
    entries[2 * index + 1] = value;
  }

  /** Returns the index of {@code key}, or -1. */
  public int indexOf(long key) {
    return slots[findSlot(key)] - 1;
  }

  public boolean contains(long key) {
    return indexOf(key) >= 0;
  }

  /** Adds {@code key}, and returns whether it was absent. */
  public boolean add(long key) {
    int oldSize = size;
    return intern(key) == oldSize;
  }

  /** Returns the index of {@code key}, after adding it if it was absent. */
  public int intern(long key) {
    int slot = findSlot(key);
    return slots[slot] != 0 ? slots[slot] - 1 : appendEntry(slot, key, INITIAL_VALUE);
  }

  /** Adds {@code key} with {@code value}, or lowers its value to that. Returns its index. */
  public int putMinimum(long key, long value) {
    int slot = findSlot(key);
    int index = slots[slot] - 1;
    if (index < 0) {
      return appendEntry(slot, key, value);
    }
    setValue(index, Math.min(value, getValue(index)));
    return index;
  }

  /** Adds {@code key} with the value {@code bits}, or sets them in its value. */
  public void putBits(long key, long bits) {
    int slot = findSlot(key);
    if (slots[slot] == 0) {
      appendEntry(slot, key, bits);
    } else {
      entries[2 * slots[slot] - 1] |= bits;
    }
  }

  private int appendEntry(int slot, long key, long value) {
    int index = size++;
    entries[2 * index] = key;
    entries[2 * index + 1] = value;
    slots[slot] = size;
    if (2 * size == slotCount) {
      growSlots();
    }
    return index;
  }

  private int findSlot(long key) {
    int mask = slotCount - 1;
    int slot = (int) ((key * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(mask));
    while (slots[slot] != 0 && entries[2 * slots[slot] - 2] != key) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void growSlots() {
    slotCount *= 4;
    if (slotCount > slots.length) {
      slots = new int[slotCount];
      entries = Arrays.copyOf(entries, slotCount);
    } else {
      Arrays.fill(slots, 0, slotCount, 0);
    }
    for (int index = 0; index < size; index++) {
      slots[findSlot(getKey(index))] = index + 1;
    }
  }
}
