package io.raftgraph.graph.store;

import io.raftgraph.graph.memory.BlockPool;
import java.lang.invoke.VarHandle;
import org.agrona.UnsafeApi;

/**
 * A direct-mapped, off-heap cache of the {@link ListLocation}s of one snapshot. A hit is one cache
 * miss instead of verified reads of the vertex table and the header. The snapshot is immutable, so
 * nothing is ever invalidated.
 *
 * <p>Thread-safe: each entry has a sequence lock, which is odd during a write. Nobody waits for it.
 */
final class ListLocationCache {
  private static final int SNAPSHOT_BYTES_PER_CACHE_BYTE = 16;
  private static final int NARROW_ENTRY_BYTES = 64;
  private static final int WIDE_ENTRY_BYTES = 128;

  /** The first word of an entry has the list's offset in this many low bits, and then the lock. */
  private static final int OFFSET_BITS = 38;

  private static final long LOCK_INCREMENT = 1L << OFFSET_BITS;

  private static final int NEWEST_TIMESTAMP = 8;
  private static final int RECORD_BYTES = 16;
  private static final int RECORD_COUNT = 20;
  private static final int NAME = 24;

  private final int sizeBytes;
  private final int entryBytes;
  private final long address;
  private volatile boolean needsWideEntries;

  ListLocationCache(long snapshotBytes, boolean hasWideEntries) {
    sizeBytes =
        Integer.highestOneBit(
            Math.clamp(
                snapshotBytes / SNAPSHOT_BYTES_PER_CACHE_BYTE,
                WIDE_ENTRY_BYTES,
                BlockPool.MAX_BLOCK_BYTES));
    entryBytes = hasWideEntries ? WIDE_ENTRY_BYTES : NARROW_ENTRY_BYTES;
    address = BlockPool.SHARED.allocateBlock(sizeBytes);
    UnsafeApi.setMemory(address, sizeBytes, (byte) 0);
  }

  /** Returns whether a list was not cached because only a wide entry would hold its name. */
  boolean needsWideEntries() {
    return needsWideEntries;
  }

  void addEntry(ListId list, CacheLineLoader loader) {
    loader.addRange(getEntry(list), entryBytes);
  }

  /** Fills {@code result} and returns true if the location of {@code list} is cached. */
  boolean readLocation(ListId list, ListLocation result) {
    long entry = getEntry(list);
    long firstWord = UnsafeApi.getLongVolatile(null, entry);
    if ((firstWord & LOCK_INCREMENT) != 0 || !list.hasName(entry + NAME)) {
      return false;
    }
    result.listOffset = firstWord & (LOCK_INCREMENT - 1);
    result.newestMs = UnsafeApi.getLong(entry + NEWEST_TIMESTAMP);
    result.recordBytes = UnsafeApi.getInt(entry + RECORD_BYTES);
    result.recordCount = UnsafeApi.getInt(entry + RECORD_COUNT);
    VarHandle.acquireFence();
    return UnsafeApi.getLongVolatile(null, entry) == firstWord;
  }

  void writeLocation(ListId list, ListLocation location) {
    int requiredBytes = NAME + Integer.BYTES + list.nameBytes;
    if (requiredBytes > entryBytes) {
      if (requiredBytes <= WIDE_ENTRY_BYTES && !needsWideEntries) {
        needsWideEntries = true;
      }
      return;
    }
    long entry = getEntry(list);
    long unlocked = UnsafeApi.getLongVolatile(null, entry) & ~LOCK_INCREMENT;
    if (location.recordBytes > Integer.MAX_VALUE
        || location.listOffset >= LOCK_INCREMENT
        || !UnsafeApi.compareAndSetLong(null, entry, unlocked, unlocked + LOCK_INCREMENT)) {
      return;
    }
    UnsafeApi.putLong(entry + NEWEST_TIMESTAMP, location.newestMs);
    UnsafeApi.putInt(entry + RECORD_BYTES, (int) location.recordBytes);
    UnsafeApi.putInt(entry + RECORD_COUNT, location.recordCount);
    list.writeName(entry + NAME);
    UnsafeApi.putLongRelease(
        null, entry, (unlocked & -LOCK_INCREMENT) + 2 * LOCK_INCREMENT + location.listOffset);
  }

  void free() {
    BlockPool.SHARED.freeBlock(address, sizeBytes);
  }

  private long getEntry(ListId list) {
    return address
        + (((list.tableKey * ListId.HASH_MULTIPLIER) >>> Integer.SIZE) & (sizeBytes - entryBytes));
  }
}
