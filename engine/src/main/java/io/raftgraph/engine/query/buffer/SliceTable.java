package io.raftgraph.engine.query.buffer;

import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Distinct byte strings, indexed in insertion order, each with a long value. It holds no object per
 * entry.
 */
public final class SliceTable {
  /** The value of a new entry. */
  public static final long INITIAL_VALUE = Long.MIN_VALUE;

  /** A reused table begins with room for a typical result. */
  private static final int REUSED_SLOT_COUNT = 512;

  private static final int MAX_INITIAL_CAPACITY = 1024;
  public static final int TYPICAL_KEY_BYTES = 28;
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  /** {@link ShortRanges#hashRange} needs one multiplication for this many bytes. */
  private static final int HASH_BLOCK_BYTES = 16;

  private static final byte VERTEX_TAG =
      Varints.getDelimitedTag(TraverseResponse.VERTICES_FIELD_NUMBER);

  /** The room after a key for its tag, its length, and the excess of a copy by words. */
  private static final int SPARE_BYTES = 24;

  /** Each entry as a {@code vertices} field of a response. */
  private byte[] bytes;

  private int byteCount;

  /** A Bloom filter of the hashes. */
  private long hashBits;

  private final Slice view = new Slice();

  /** Open addressing over the first {@link #slotCount} elements: an entry's index + 1, or 0. */
  private int[] slots;

  private int slotCount;

  /** Two per entry: its hash combined with its end offset, and its value. */
  private long[] entries;

  private int size;

  public SliceTable(long expectedSize) {
    int capacity = Math.clamp(expectedSize, 1, MAX_INITIAL_CAPACITY);
    bytes = new byte[capacity * (TYPICAL_KEY_BYTES + 2) + SPARE_BYTES];
    entries = new long[2 * capacity];
    slotCount = Integer.highestOneBit(4 * capacity - 1);
    slots = new int[slotCount];
  }

  SliceTable clear() {
    byteCount = 0;
    hashBits = 0;
    size = 0;
    resetSlots(REUSED_SLOT_COUNT);
    return this;
  }

  public int size() {
    return size;
  }

  public long getMemoryBytes() {
    return byteCount + (long) size * ENTRY_OVERHEAD_BYTES;
  }

  /** Returns a view of an entry that is valid until the next call of this method. */
  public Slice get(int index) {
    return Varints.wrapDelimited(bytes, getStartOffset(index) + 1, view);
  }

  public long getValue(int index) {
    return entries[2 * index + 1];
  }

  public void setValue(int index, long value) {
    entries[2 * index + 1] = value;
  }

  /** Returns the index of {@code key}, or -1. */
  public int indexOf(Slice key) {
    return slots[
            findSlot(
                key.array(),
                key.offset(),
                key.length(),
                hashKey(key.array(), key.offset(), key.length()))]
        - 1;
  }

  /**
   * Adds the neighbors of the edges that begin from {@code start} to before {@code end} of a record
   * of {@link EdgeListReader}, and sets {@code bits} in their values, which start at 0.
   *
   * @return the offset of the next edge
   */
  public int addNeighbors(
      byte[] record, int start, int end, long bits, @Nullable SliceTable excluded) {
    long excludedHashBits = excluded == null ? 0 : excluded.hashBits;
    int offset = start;
    while (offset < end) {
      int length = Varints.readInt(record, offset);
      int keyOffset = length <= Byte.MAX_VALUE ? offset + 1 : Varints.skip(record, offset);
      offset = Varints.skipDelimited(record, keyOffset + length);
      int hash = hashKey(record, keyOffset, length);
      if ((excludedHashBits & (1L << hash)) != 0
          && excluded != null
          && excluded.slots[excluded.findSlot(record, keyOffset, length, hash)] != 0) {
        continue;
      }
      int slot = findSlot(record, keyOffset, length, hash);
      int entryNumber = slots[slot];
      if (entryNumber == 0) {
        appendEntry(slot, record, keyOffset, length, hash, bits);
      } else {
        entries[2 * entryNumber - 1] |= bits;
      }
    }
    return offset;
  }

  /** Appends the entries from {@code fromIndex} to before {@code toIndex} to a response. */
  public void writeVertexFields(int fromIndex, int toIndex, WireWriter response) {
    int start = getStartOffset(fromIndex);
    response.writeRaw(bytes, start, getStartOffset(toIndex) - start);
  }

  /** Adds {@code key}, and returns whether it was absent. */
  public boolean add(Slice key) {
    int oldSize = size;
    return intern(key) == oldSize;
  }

  /** Returns the index of {@code key}, after adding it if it was absent. */
  public int intern(Slice key) {
    byte[] array = key.array();
    int hash = hashKey(array, key.offset(), key.length());
    int slot = findSlot(array, key.offset(), key.length(), hash);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    appendEntry(slot, array, key.offset(), key.length(), hash, INITIAL_VALUE);
    return size - 1;
  }

  /** Adds {@code key} with {@code value}, or lowers its value to that. Returns its index. */
  public int putMinimum(Slice key, long value) {
    int oldSize = size;
    int index = intern(key);
    setValue(index, index == oldSize ? value : Math.min(value, getValue(index)));
    return index;
  }

  private void appendEntry(int slot, byte[] key, int offset, int length, int hash, long value) {
    int index = size;
    if (2 * index == entries.length) {
      growEntries();
    }
    if (bytes.length - byteCount < length + SPARE_BYTES) {
      growBytes(length);
    }
    byte[] target = bytes;
    target[byteCount] = VERTEX_TAG;
    byteCount =
        ShortRanges.appendRange(
            key, offset, length, target, WireWriter.setVarint(target, byteCount + 1, length));
    entries[2 * index] = ((long) hash << Integer.SIZE) | byteCount;
    entries[2 * index + 1] = value;
    hashBits |= 1L << hash;
    slots[slot] = ++size;
    if (2 * size > slotCount) {
      growSlots();
    }
  }

  private void growEntries() {
    entries = Arrays.copyOf(entries, 2 * entries.length);
  }

  private void growBytes(int keyBytes) {
    bytes = Arrays.copyOf(bytes, 2 * byteCount + keyBytes + SPARE_BYTES);
  }

  private static int hashKey(byte[] key, int offset, int length) {
    return length > HASH_BLOCK_BYTES && length <= 2 * HASH_BLOCK_BYTES
        ? 31 * ShortRanges.hashRange(key, offset, HASH_BLOCK_BYTES)
            + ShortRanges.hashRange(key, offset + length - HASH_BLOCK_BYTES, HASH_BLOCK_BYTES)
        : ShortRanges.hashRange(key, offset, length);
  }

  private int getHash(int index) {
    return (int) (entries[2 * index] >>> Integer.SIZE);
  }

  private int getStartOffset(int index) {
    return index == 0 ? 0 : (int) entries[2 * (index - 1)];
  }

  private int findSlot(byte[] key, int offset, int length, int hash) {
    int slot = hash & (slotCount - 1);
    return slots[slot] == 0 ? slot : probeSlots(key, offset, length, hash);
  }

  private int probeSlots(byte[] key, int offset, int length, int hash) {
    for (int slot = hash & (slotCount - 1); ; slot = (slot + 1) & (slotCount - 1)) {
      int index = slots[slot] - 1;
      if (index < 0 || (getHash(index) == hash && hasKey(index, key, offset, length))) {
        return slot;
      }
    }
  }

  private boolean hasKey(int index, byte[] key, int offset, int length) {
    int end = getStartOffset(index + 1);
    return Varints.readInt(bytes, getStartOffset(index) + 1) == length
        && Arrays.equals(bytes, end - length, end, key, offset, offset + length);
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
