package io.raftgraph.graph.outcome;

import io.raftgraph.protocol.wire.WireReader;

/**
 * One partition of the hash index over the outcome records: linear probing over 8-byte slots.
 *
 * <p>A slot holds 24 bits of the key and the low 40 bits of the record's position. Expiry does not
 * touch the index: a slot whose position is before the queue's head is stale, and the next rebuild
 * drops it. A rebuild reads no record, and covers only this partition, so it is short.
 */
final class IndexPartition {
  static final long NOT_FOUND = -1;

  private static final int POSITION_BITS = 40;
  private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;
  private static final int TAG_BITS = Long.SIZE - POSITION_BITS;
  private static final int MIN_CAPACITY = 16;

  private final ByteQueue records;
  private NativeBlock slots = allocateSlots(MIN_CAPACITY);
  private int capacity = MIN_CAPACITY;
  private int usedCount;

  IndexPartition(ByteQueue records) {
    this.records = records;
  }

  int getMemoryBytes() {
    return capacity * Long.BYTES;
  }

  /** Returns the position at which the records hold {@code key}, or {@link #NOT_FOUND}. */
  long find(RequestKey key) {
    long tag = getTag(key);
    for (int index = getHomeIndex(tag); ; index = getNextIndex(index)) {
      long slot = slots.buffer.getLong(index * Long.BYTES);
      if (slot == 0) {
        return NOT_FOUND;
      }
      if (slot >>> POSITION_BITS == tag && isLive(slot)) {
        byte[] storedKey = records.read(getPosition(slot), RequestKey.BYTES);
        if (RequestKey.decode(new WireReader(storedKey)).equals(key)) {
          return getPosition(slot);
        }
      }
    }
  }

  long readHomeSlot(RequestKey key) {
    return slots.buffer.getLong(getHomeIndex(getTag(key)) * Long.BYTES);
  }

  void add(RequestKey key, long position) {
    if (usedCount >= capacity - capacity / 4) {
      rebuild();
    }
    insertSlot((getTag(key) << POSITION_BITS) | (position & POSITION_MASK));
  }

  void release() {
    slots.release();
  }

  private void rebuild() {
    long[] liveSlots = new long[usedCount];
    int liveCount = 0;
    for (int index = 0; index < capacity; index++) {
      long slot = slots.buffer.getLong(index * Long.BYTES);
      if (slot != 0 && isLive(slot)) {
        liveSlots[liveCount++] = slot;
      }
    }
    slots.release();
    capacity = Math.max(MIN_CAPACITY, 2 * liveCount);
    slots = allocateSlots(capacity);
    usedCount = 0;
    for (int index = 0; index < liveCount; index++) {
      insertSlot(liveSlots[index]);
    }
  }

  private void insertSlot(long slot) {
    int index = getHomeIndex(slot >>> POSITION_BITS);
    while (slots.buffer.getLong(index * Long.BYTES) != 0) {
      index = getNextIndex(index);
    }
    slots.buffer.putLong(index * Long.BYTES, slot);
    usedCount++;
  }

  private boolean isLive(long slot) {
    return getPosition(slot) < records.getTail();
  }

  /** Returns the first position at or after the head that has the slot's low bits. */
  private long getPosition(long slot) {
    return records.getHead() + ((slot - records.getHead()) & POSITION_MASK);
  }

  private int getHomeIndex(long tag) {
    return (int) ((tag * capacity) >>> TAG_BITS);
  }

  private int getNextIndex(int index) {
    return index + 1 == capacity ? 0 : index + 1;
  }

  /** Never returns 0, which marks an empty slot. */
  private static long getTag(RequestKey key) {
    return Math.max(1, key.high() >>> POSITION_BITS);
  }

  private static NativeBlock allocateSlots(int slotCount) {
    NativeBlock block = new NativeBlock(slotCount * Long.BYTES);
    block.buffer.setMemory(0, slotCount * Long.BYTES, (byte) 0);
    return block;
  }
}
