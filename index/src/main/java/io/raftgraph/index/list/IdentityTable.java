package io.raftgraph.index.list;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.memory.MemoryAccount;
import java.util.function.LongToIntFunction;
import org.agrona.UnsafeApi;

/**
 * A multimap from the hash of an edge's identity to its timestamp, for the long lists of one part.
 * A change that moves an edge lacks its former timestamp, which this supplies. Only the part's
 * writer uses it. Its segments grow and shrink independently, which bounds the pause of a rehash.
 */
public final class IdentityTable {
  private static final int SEGMENT_COUNT = 256;

  /** A tag, which is 0 in an empty slot, and a timestamp. */
  private static final int SLOT_BYTES = Integer.BYTES + Long.BYTES;

  private static final double MAX_LOAD = 0.85;

  /** The load after a rehash depends on the segment, so that segments become full in turn. */
  private static final double MIN_LOAD_AFTER_REHASH = 0.5;

  private static final double LOAD_PER_SEGMENT = 0.2 / SEGMENT_COUNT;
  private static final double MIN_LOAD = 0.25;

  private final MemoryAccount account;

  // By segment.
  private final long[] addresses = new long[SEGMENT_COUNT];
  private final int[] capacities = new int[SEGMENT_COUNT];
  private final int[] entryCounts = new int[SEGMENT_COUNT];

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  public IdentityTable(MemoryAccount account) {
    this.account = account;
  }

  /** {@code listId} distinguishes the lists of the part. */
  public static long hashIdentity(long listId, int neighbor, Slice edgeKey) {
    long hash = (edgeKey.hash64() + listId * 0x9E3779B97F4A7C15L + neighbor) * 0xC2B2AE3D27D4EB4FL;
    return (hash ^ (hash >>> 29)) * 0x9E3779B97F4A7C15L;
  }

  public void addEntry(long hash, long timestampMs) {
    int segment = getSegment(hash);
    if (++entryCounts[segment] > MAX_LOAD * capacities[segment]) {
      rehashSegment(segment);
    }
    insertEntry(segment, getTag(hash), timestampMs);
  }

  /** Adds {@code count} entries, whose cache misses overlap. */
  public void addEntries(long[] hashes, long[] timestampsMs, int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      int segment = getSegment(hashes[index]);
      if (capacities[segment] > 0) {
        sum += readTag(segment, getHome(segment, getTag(hashes[index])));
      }
    }
    loadedSum += sum;
    for (int index = 0; index < count; index++) {
      addEntry(hashes[index], timestampsMs[index]);
    }
  }

  /**
   * Passes each timestamp of {@code hash} to {@code search}, and returns its first result that is
   * not negative, or -1.
   */
  public int searchEntries(long hash, LongToIntFunction search) {
    int segment = getSegment(hash);
    if (capacities[segment] == 0) {
      return -1;
    }
    for (int slot = getHome(segment, getTag(hash));
        readTag(segment, slot) != 0;
        slot = getNext(segment, slot)) {
      if (readTag(segment, slot) == getTag(hash)) {
        int result = search.applyAsInt(readTimestampMs(segment, slot));
        if (result >= 0) {
          return result;
        }
      }
    }
    return -1;
  }

  /** Removes one entry, which must exist. */
  public void removeEntry(long hash, long timestampMs) {
    int segment = getSegment(hash);
    int hole = getHome(segment, getTag(hash));
    while (readTag(segment, hole) != getTag(hash)
        || readTimestampMs(segment, hole) != timestampMs) {
      if (readTag(segment, hole) == 0) {
        throw new IllegalStateException("the identity table lacks an edge of its list");
      }
      hole = getNext(segment, hole);
    }
    // Backward-shift deletion: an entry moves into the hole unless that precedes its home slot.
    int capacity = capacities[segment];
    for (int slot = getNext(segment, hole);
        readTag(segment, slot) != 0;
        slot = getNext(segment, slot)) {
      int home = getHome(segment, readTag(segment, slot));
      if (Math.floorMod(slot - home, capacity) >= Math.floorMod(slot - hole, capacity)) {
        writeSlot(segment, hole, readTag(segment, slot), readTimestampMs(segment, slot));
        hole = slot;
      }
    }
    writeSlot(segment, hole, 0, 0);
    if (--entryCounts[segment] < MIN_LOAD * capacity) {
      rehashSegment(segment);
    }
  }

  public void freeMemory() {
    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      freeSlots(addresses[segment], capacities[segment]);
      capacities[segment] = 0;
    }
  }

  private void rehashSegment(int segment) {
    long oldAddress = addresses[segment];
    int oldCapacity = capacities[segment];
    double load = MIN_LOAD_AFTER_REHASH + segment * LOAD_PER_SEGMENT;
    int capacity = (int) Math.ceil(entryCounts[segment] / load);
    capacities[segment] = capacity;
    addresses[segment] =
        capacity == 0 ? 0 : account.allocateZeroedBlock((long) capacity * SLOT_BYTES);
    for (int slot = 0; slot < oldCapacity; slot++) {
      long address = oldAddress + (long) slot * SLOT_BYTES;
      if (UnsafeApi.getInt(address) != 0) {
        insertEntry(segment, UnsafeApi.getInt(address), UnsafeApi.getLong(address + Integer.BYTES));
      }
    }
    freeSlots(oldAddress, oldCapacity);
  }

  private void freeSlots(long address, int capacity) {
    if (capacity > 0) {
      account.freeBlock(address);
    }
  }

  private void insertEntry(int segment, int tag, long timestampMs) {
    int slot = getHome(segment, tag);
    while (readTag(segment, slot) != 0) {
      slot = getNext(segment, slot);
    }
    writeSlot(segment, slot, tag, timestampMs);
  }

  private int readTag(int segment, int slot) {
    return UnsafeApi.getInt(addresses[segment] + (long) slot * SLOT_BYTES);
  }

  private long readTimestampMs(int segment, int slot) {
    return UnsafeApi.getLong(addresses[segment] + (long) slot * SLOT_BYTES + Integer.BYTES);
  }

  private void writeSlot(int segment, int slot, int tag, long timestampMs) {
    long address = addresses[segment] + (long) slot * SLOT_BYTES;
    UnsafeApi.putInt(address, tag);
    UnsafeApi.putLong(address + Integer.BYTES, timestampMs);
  }

  private int getHome(int segment, int tag) {
    return (int) ((Integer.toUnsignedLong(tag) * capacities[segment]) >>> Integer.SIZE);
  }

  private int getNext(int segment, int slot) {
    return slot + 1 == capacities[segment] ? 0 : slot + 1;
  }

  private static int getSegment(long hash) {
    return (int) (hash >>> 24) & (SEGMENT_COUNT - 1);
  }

  private static int getTag(long hash) {
    return (int) (hash >>> Integer.SIZE) | 1;
  }
}
