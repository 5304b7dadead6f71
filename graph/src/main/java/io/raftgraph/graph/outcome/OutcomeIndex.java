package io.raftgraph.graph.outcome;

import io.raftgraph.graph.memory.BlockPool;
import io.raftgraph.protocol.wire.WireReader;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * The hash index over the outcome records: partitions with linear probing over 8-byte slots.
 *
 * <p>A slot holds 24 bits of the key and the low 40 bits of the record's position. Expiry does not
 * touch the index: a slot whose position is before the queue's head is stale, and the next rebuild
 * drops it. A rebuild reads no record, and covers only one partition, so it is short.
 */
final class OutcomeIndex {
  static final long NOT_FOUND = -1;

  private static final int PARTITION_COUNT = 128;
  private static final int POSITION_BITS = 40;
  private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;
  private static final int TAG_BITS = Long.SIZE - POSITION_BITS;
  private static final int MIN_CAPACITY = 16;

  private final ByteQueue records;
  private final long[] addresses = new long[PARTITION_COUNT];
  private final int[] capacities = new int[PARTITION_COUNT];
  private final int[] usedCounts = new int[PARTITION_COUNT];
  private long memoryBytes;

  OutcomeIndex(ByteQueue records) {
    this.records = records;
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  /** Returns the position at which the records hold {@code key}, or {@link #NOT_FOUND}. */
  long findPosition(RequestKey key) {
    int partition = getPartition(key.low());
    int capacity = capacities[partition];
    long tag = getTag(key.high());
    for (int index = getHomeIndex(tag, capacity); ; index = (index + 1) & (capacity - 1)) {
      long slot = capacity == 0 ? 0 : getSlot(addresses[partition], index);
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

  long readHomeSlot(long keyHigh, long keyLow) {
    int partition = getPartition(keyLow);
    int capacity = capacities[partition];
    return capacity == 0
        ? 0
        : getSlot(addresses[partition], getHomeIndex(getTag(keyHigh), capacity));
  }

  void addPosition(long keyHigh, long keyLow, long position) {
    int partition = getPartition(keyLow);
    if (usedCounts[partition] >= capacities[partition] - capacities[partition] / 4) {
      rebuildPartition(partition);
    }
    insertSlot(partition, (getTag(keyHigh) << POSITION_BITS) | (position & POSITION_MASK));
  }

  /** Removes all entries and frees their memory. */
  void clear() {
    for (int partition = 0; partition < PARTITION_COUNT && memoryBytes > 0; partition++) {
      freeSlots(addresses[partition], capacities[partition]);
      addresses[partition] = 0;
      capacities[partition] = 0;
    }
  }

  private void rebuildPartition(int partition) {
    long oldAddress = addresses[partition];
    int oldCapacity = capacities[partition];
    int liveCount = 0;
    for (int index = 0; index < oldCapacity; index++) {
      long slot = getSlot(oldAddress, index);
      setSlot(oldAddress, liveCount, slot);
      liveCount += slot != 0 && isLive(slot) ? 1 : 0;
    }
    capacities[partition] =
        BitUtil.findNextPositivePowerOfTwo(Math.max(MIN_CAPACITY, liveCount + liveCount / 2));
    long byteCount = (long) capacities[partition] * Long.BYTES;
    addresses[partition] = BlockPool.SHARED.allocateBlock(byteCount);
    UnsafeApi.setMemory(addresses[partition], byteCount, (byte) 0);
    memoryBytes += byteCount;
    usedCounts[partition] = 0;
    for (int index = 0; index < liveCount; index++) {
      insertSlot(partition, getSlot(oldAddress, index));
    }
    freeSlots(oldAddress, oldCapacity);
  }

  private void freeSlots(long address, int capacity) {
    BlockPool.SHARED.freeBlock(address, (long) capacity * Long.BYTES);
    memoryBytes -= (long) capacity * Long.BYTES;
  }

  private void insertSlot(int partition, long slot) {
    long address = addresses[partition];
    int capacity = capacities[partition];
    int index = getHomeIndex(slot >>> POSITION_BITS, capacity);
    while (getSlot(address, index) != 0) {
      index = (index + 1) & (capacity - 1);
    }
    setSlot(address, index, slot);
    usedCounts[partition]++;
  }

  private boolean isLive(long slot) {
    return getPosition(slot) < records.getTail();
  }

  /** Returns the first position at or after the head that has the slot's low bits. */
  private long getPosition(long slot) {
    return records.getHead() + ((slot - records.getHead()) & POSITION_MASK);
  }

  private static long getSlot(long address, int index) {
    return UnsafeApi.getLong(address + (long) index * Long.BYTES);
  }

  private static void setSlot(long address, int index, long slot) {
    UnsafeApi.putLong(address + (long) index * Long.BYTES, slot);
  }

  private static int getPartition(long keyLow) {
    return (int) keyLow & (PARTITION_COUNT - 1);
  }

  private static int getHomeIndex(long tag, int capacity) {
    return (int) ((tag * capacity) >>> TAG_BITS);
  }

  /** Never returns 0, which marks an empty slot. */
  private static long getTag(long keyHigh) {
    return Math.max(1, keyHigh >>> POSITION_BITS);
  }
}
