package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import io.raftgraph.graph.memory.BlockPool;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * A multimap from uniformly distributed positive keys to long values, with linear probing. The high
 * bits of a key select its home slot and every run is kept sorted, so the table is also in key
 * order. Its partitions grow independently, which bounds the pause of one rehash.
 *
 * <p>A slot address is valid until the next insertion or removal.
 */
final class OffHeapHashTable {
  private static final int PARTITION_BITS = 7;
  private static final int PARTITION_COUNT = 1 << PARTITION_BITS;
  private static final int SLOT_BYTES = 2 * Long.BYTES;
  private static final int INITIAL_CAPACITY_BITS = 3;
  private static final long EMPTY_KEY = 0;

  private final long[] addresses = new long[PARTITION_COUNT];
  private final byte[] capacityBits = new byte[PARTITION_COUNT];
  private final int[] sizes = new int[PARTITION_COUNT];
  private long allocatedBytes;

  /** Converts a 64-bit hash to a valid key. */
  static long toKey(long hash) {
    return (hash >>> 1) | 1;
  }

  /**
   * Returns a key whose partition follows from the high bits of the non-negative {@code prefix}.
   */
  static long toKey(int prefix, long hash) {
    long partition = (long) prefix >>> (Integer.SIZE - 1 - PARTITION_BITS);
    return toKey((partition << (Long.SIZE - PARTITION_BITS)) | (hash >>> PARTITION_BITS));
  }

  static long getKey(long slot) {
    return UnsafeApi.getLong(slot);
  }

  static long getValue(long slot) {
    return UnsafeApi.getLong(slot + Long.BYTES);
  }

  /** Returns the following slot if it has the same key, or else {@code NULL}. */
  static long findNext(long slot) {
    return getKey(slot + SLOT_BYTES) == getKey(slot) ? slot + SLOT_BYTES : NULL;
  }

  /** Adds the first slots of the search for {@code key}. */
  void addHomeSlot(long key, CacheLineLoader loader) {
    if (addresses[getPartition(key)] != NULL) {
      long slot = getHomeSlot(key);
      loader.addRange(slot, (int) Math.min(5L * SLOT_BYTES, getSentinel(getPartition(key)) - slot));
    }
  }

  /** Returns the value of the first slot with {@code key}, or {@code NULL}. */
  long findFirstValue(long key) {
    long slot = findFirst(key);
    return slot == NULL ? NULL : getValue(slot);
  }

  /** Returns the first slot with {@code key}, or {@code NULL}. */
  long findFirst(long key) {
    if (addresses[getPartition(key)] == NULL) {
      return NULL;
    }
    long slot = probe(key);
    return getKey(slot) == key ? slot : NULL;
  }

  /** Returns the first slot whose key is at least {@code key}, or {@code NULL}. */
  long findCeiling(long key) {
    for (int partition = getPartition(key); partition < PARTITION_COUNT; partition++) {
      if (sizes[partition] == 0) {
        continue;
      }
      long slot = partition == getPartition(key) ? probe(key) : addresses[partition];
      for (long end = getSentinel(partition); slot < end; slot += SLOT_BYTES) {
        if (getKey(slot) != EMPTY_KEY) {
          return slot;
        }
      }
    }
    return NULL;
  }

  void insert(long key, long value) {
    int partition = getPartition(key);
    if (sizes[partition] >= (5L << capacityBits[partition]) / 8) {
      growPartition(partition);
    }
    long slot = probe(key);
    long free = slot;
    while (getKey(free) != EMPTY_KEY) {
      free += SLOT_BYTES;
    }
    if (free == getSentinel(partition)) {
      growPartition(partition);
      insert(key, value);
      return;
    }
    for (; free > slot; free -= SLOT_BYTES) {
      setSlot(free, getKey(free - SLOT_BYTES), getValue(free - SLOT_BYTES));
    }
    setSlot(slot, key, value);
    sizes[partition]++;
  }

  /** Removes one entry with {@code key} and {@code value}, if there is one. */
  void remove(long key, long value) {
    long slot = findFirst(key);
    while (slot != NULL && getValue(slot) != value) {
      slot = findNext(slot);
    }
    if (slot == NULL) {
      return;
    }
    for (long next = slot + SLOT_BYTES;
        getKey(next) != EMPTY_KEY && getHomeSlot(getKey(next)) <= slot;
        next += SLOT_BYTES) {
      setSlot(slot, getKey(next), getValue(next));
      slot = next;
    }
    setSlot(slot, EMPTY_KEY, 0);
    sizes[getPartition(key)]--;
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  void free() {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      BlockPool.SHARED.freeBlock(addresses[partition], getPartitionBytes(partition));
    }
    Arrays.fill(addresses, NULL);
    Arrays.fill(sizes, 0);
  }

  /** Returns the first slot from the key's home on that is empty or has a key at least as large. */
  private long probe(long key) {
    long slot = getHomeSlot(key);
    while (getKey(slot) != EMPTY_KEY && getKey(slot) < key) {
      slot += SLOT_BYTES;
    }
    return slot;
  }

  private long getHomeSlot(long key) {
    int partition = getPartition(key);
    long fraction = (key << (PARTITION_BITS + 1)) >>> 1;
    long index = (fraction - (fraction >>> 3)) >>> (Long.SIZE - 1 - capacityBits[partition]);
    return addresses[partition] + index * SLOT_BYTES;
  }

  /** Returns the last slot of a partition, which stays empty and so ends every probe. */
  private long getSentinel(int partition) {
    return addresses[partition] + getPartitionBytes(partition) - SLOT_BYTES;
  }

  /** Probes do not wrap around, so the last eighth of the slots are not home slots. */
  private long getPartitionBytes(int partition) {
    return (long) SLOT_BYTES << capacityBits[partition];
  }

  private void growPartition(int partition) {
    long oldAddress = addresses[partition];
    long oldBytes = oldAddress == NULL ? 0 : getPartitionBytes(partition);
    capacityBits[partition] = (byte) Math.max(INITIAL_CAPACITY_BITS, capacityBits[partition] + 1);
    long newBytes = getPartitionBytes(partition);
    long target = BlockPool.SHARED.allocateBlock(newBytes);
    UnsafeApi.setMemory(target, newBytes, (byte) 0);
    addresses[partition] = target;
    // Doubling moves no home slot closer to the end, so the last run still fits.
    for (long slot = oldAddress; slot < oldAddress + oldBytes; slot += SLOT_BYTES) {
      if (getKey(slot) != EMPTY_KEY) {
        target = Math.max(target, getHomeSlot(getKey(slot)));
        setSlot(target, getKey(slot), getValue(slot));
        target += SLOT_BYTES;
      }
    }
    BlockPool.SHARED.freeBlock(oldAddress, oldBytes);
    allocatedBytes += newBytes - oldBytes;
  }

  private static int getPartition(long key) {
    return (int) (key >>> (Long.SIZE - 1 - PARTITION_BITS));
  }

  private static void setSlot(long slot, long key, long value) {
    UnsafeApi.putLong(slot, key);
    UnsafeApi.putLong(slot + Long.BYTES, value);
  }
}
