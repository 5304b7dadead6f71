package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import io.raftgraph.graph.memory.BlockPool;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * A multimap from keys to {@link NodeArena} handles, with linear probing. A key is a uniformly
 * distributed hash of 31 bits followed by a tag of {@link #TAG_BITS}. The hash selects the home
 * slot and every run is kept sorted, so the table is in key order, and the entries of one hash are
 * adjacent. Its partitions grow independently, which bounds the pause of one rehash.
 *
 * <p>A slot address is valid until the next insertion or removal.
 */
final class OffHeapHashTable {
  static final int TAG_BITS = 8;
  static final int NO_HASH = -1;

  /** A slot omits these high bits of its key, and has the others in its high half. */
  private static final int PARTITION_BITS = 7;

  private static final int PARTITION_COUNT = 1 << PARTITION_BITS;
  private static final int SLOT_HASH_BITS = Integer.SIZE - TAG_BITS;
  private static final int SLOT_BYTES = Long.BYTES;
  private static final long EMPTY_SLOT = -1;
  private static final int INITIAL_CAPACITY_BITS = 3;
  private static final int ADDRESS_BITS = 58;
  private static final int MAX_LINEAR_PROBES = 24;

  /** By partition: its address, and above that the base-2 logarithm of its capacity. */
  private final long[] partitions = new long[PARTITION_COUNT];

  private final int[] sizes = new int[PARTITION_COUNT];
  private long allocatedBytes;

  /** Converts a 64-bit hash to a key. */
  static long toKey(long hash) {
    return hash >>> (Integer.SIZE - PARTITION_BITS);
  }

  static long toKey(int hash, int tag) {
    return ((long) hash << TAG_BITS) | tag;
  }

  static int getTag(long slot) {
    return UnsafeApi.getByte(slot + Integer.BYTES) & 0xFF;
  }

  static int getValue(long slot) {
    return UnsafeApi.getInt(slot);
  }

  /** Returns the following slot if it has the same key, or else {@code NULL}. */
  static long findNext(long slot) {
    return matchSlot(slot + SLOT_BYTES, UnsafeApi.getLong(slot), Integer.SIZE);
  }

  /** Returns the following slot if it has the same hash, or else {@code NULL}. */
  static long findNextOfHash(long slot) {
    return matchSlot(slot + SLOT_BYTES, UnsafeApi.getLong(slot), SLOT_HASH_BITS);
  }

  /** Adds the first slots of the search for {@code key}. */
  void addHomeSlot(long key, CacheLineLoader loader) {
    long partition = partitions[getPartitionIndex(key)];
    if (partition != NULL) {
      long slot = getHomeSlot(partition, toEntry(key, 0));
      loader.addRange(slot, (int) Math.min(5L * SLOT_BYTES, getSentinel(partition) - slot));
    }
  }

  /** Returns the first slot with {@code key}, or {@code NULL}. */
  long findFirst(long key) {
    return matchSlot(probe(key), toEntry(key, 0), Integer.SIZE);
  }

  /** Returns the slot of {@code hash} with the lowest tag, or {@code NULL}. */
  long findFirstOfHash(int hash) {
    long key = toKey(hash, 0);
    return matchSlot(probe(key), toEntry(key, 0), SLOT_HASH_BITS);
  }

  /** Returns the lowest hash in the table that is at least {@code hash}, or {@link #NO_HASH}. */
  int findCeilingHash(int hash) {
    long key = toKey(hash, 0);
    for (int index = getPartitionIndex(key); index < PARTITION_COUNT; index++) {
      if (sizes[index] == 0) {
        continue;
      }
      long slot = index == getPartitionIndex(key) ? probe(key) : getAddress(partitions[index]);
      for (long end = getSentinel(partitions[index]); slot < end; slot += SLOT_BYTES) {
        long entry = UnsafeApi.getLong(slot);
        if (entry != EMPTY_SLOT) {
          return (index << SLOT_HASH_BITS) | (int) (entry >>> (Long.SIZE - SLOT_HASH_BITS));
        }
      }
    }
    return NO_HASH;
  }

  void insert(long key, int value) {
    int index = getPartitionIndex(key);
    if (sizes[index] >= (5L << getCapacityBits(partitions[index])) / 8) {
      growPartition(index);
    }
    long slot = probe(key);
    long free = slot;
    while (UnsafeApi.getLong(free) != EMPTY_SLOT) {
      free += SLOT_BYTES;
    }
    if (free == getSentinel(partitions[index])) {
      growPartition(index);
      insert(key, value);
      return;
    }
    for (; free > slot; free -= SLOT_BYTES) {
      UnsafeApi.putLong(free, UnsafeApi.getLong(free - SLOT_BYTES));
    }
    UnsafeApi.putLong(slot, toEntry(key, value));
    sizes[index]++;
  }

  /** Changes the value of one entry with {@code key} and {@code oldValue}, which must exist. */
  void replaceValue(long key, int oldValue, int newValue) {
    UnsafeApi.putInt(getSlot(key, oldValue), newValue);
  }

  /** Removes one entry with {@code key} and {@code value}, which must exist. */
  void remove(long key, int value) {
    long partition = partitions[getPartitionIndex(key)];
    long slot = getSlot(key, value);
    for (long next = UnsafeApi.getLong(slot + SLOT_BYTES);
        next != EMPTY_SLOT && getHomeSlot(partition, next) <= slot;
        next = UnsafeApi.getLong(slot + SLOT_BYTES)) {
      UnsafeApi.putLong(slot, next);
      slot += SLOT_BYTES;
    }
    UnsafeApi.putLong(slot, EMPTY_SLOT);
    sizes[getPartitionIndex(key)]--;
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  void free() {
    for (long partition : partitions) {
      BlockPool.SHARED.freeBlock(getAddress(partition), getPartitionBytes(partition));
    }
    Arrays.fill(partitions, NULL);
    Arrays.fill(sizes, 0);
  }

  private long getSlot(long key, int value) {
    for (long slot = findFirst(key); slot != NULL; slot = findNext(slot)) {
      if (getValue(slot) == value) {
        return slot;
      }
    }
    throw new IllegalStateException("the hash table has no entry with the key and value " + value);
  }

  /**
   * Returns the first slot from the key's home on that is empty or has a key at least as large, or
   * {@code NULL} if the partition has no slots.
   */
  private long probe(long key) {
    long partition = partitions[getPartitionIndex(key)];
    if (partition == NULL) {
      return NULL;
    }
    long entry = toEntry(key, 0);
    long home = getHomeSlot(partition, entry);
    long slot = home;
    while (precedes(slot, entry)) {
      slot += SLOT_BYTES;
      if (slot - home == MAX_LINEAR_PROBES * SLOT_BYTES) {
        return searchBinary(slot, getSentinel(partition), entry);
      }
    }
    return slot;
  }

  /** Runs are long if a vertex has many labels. */
  private static long searchBinary(long low, long high, long entry) {
    while (low < high) {
      long middle = low + (((high - low) >>> 1) & -SLOT_BYTES);
      if (precedes(middle, entry)) {
        low = middle + SLOT_BYTES;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void growPartition(int index) {
    long oldAddress = getAddress(partitions[index]);
    long oldBytes = oldAddress == NULL ? 0 : getPartitionBytes(partitions[index]);
    int capacityBits = Math.max(INITIAL_CAPACITY_BITS, getCapacityBits(partitions[index]) + 1);
    long newBytes = (long) SLOT_BYTES << capacityBits;
    long target = BlockPool.SHARED.allocateBlock(newBytes);
    UnsafeApi.setMemory(target, newBytes, (byte) EMPTY_SLOT);
    long partition = ((long) capacityBits << ADDRESS_BITS) | target;
    partitions[index] = partition;

    // Doubling moves no home slot closer to the end, so the last run still fits.
    for (long slot = oldAddress; slot < oldAddress + oldBytes; slot += SLOT_BYTES) {
      long entry = UnsafeApi.getLong(slot);
      if (entry != EMPTY_SLOT) {
        target = Math.max(target, getHomeSlot(partition, entry));
        UnsafeApi.putLong(target, entry);
        target += SLOT_BYTES;
      }
    }
    BlockPool.SHARED.freeBlock(oldAddress, oldBytes);
    allocatedBytes += newBytes - oldBytes;
  }

  /** Returns {@code slot} if its high {@code bitCount} bits equal those of {@code entry}. */
  private static long matchSlot(long slot, long entry, int bitCount) {
    long actual = slot == NULL ? EMPTY_SLOT : UnsafeApi.getLong(slot);
    return (actual ^ entry) >>> (Long.SIZE - bitCount) == 0 && actual != EMPTY_SLOT ? slot : NULL;
  }

  /** An empty slot precedes no entry. */
  private static boolean precedes(long slot, long entry) {
    return Long.compareUnsigned(UnsafeApi.getLong(slot), entry) < 0;
  }

  /** Probes do not wrap around, so the last eighth of the slots are not home slots. */
  private static long getHomeSlot(long partition, long entry) {
    long hash = entry >>> (Long.SIZE - SLOT_HASH_BITS);
    long index = ((7 * hash) << getCapacityBits(partition)) >>> (SLOT_HASH_BITS + 3);
    return getAddress(partition) + index * SLOT_BYTES;
  }

  /** Returns the last slot of a partition, which stays empty and so ends every probe. */
  private static long getSentinel(long partition) {
    return getAddress(partition) + getPartitionBytes(partition) - SLOT_BYTES;
  }

  private static long getPartitionBytes(long partition) {
    return (long) SLOT_BYTES << getCapacityBits(partition);
  }

  private static int getCapacityBits(long partition) {
    return (int) (partition >>> ADDRESS_BITS);
  }

  private static long getAddress(long partition) {
    return partition & ((1L << ADDRESS_BITS) - 1);
  }

  private static int getPartitionIndex(long key) {
    return (int) (key >>> Integer.SIZE);
  }

  private static long toEntry(long key, int value) {
    return (key << Integer.SIZE) | Integer.toUnsignedLong(value);
  }
}
