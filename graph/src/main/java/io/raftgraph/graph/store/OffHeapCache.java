package io.raftgraph.graph.store;

import io.raftgraph.graph.memory.BlockPool;
import io.raftgraph.protocol.wire.WireWriter;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * Maps hashes to short byte strings in a fixed amount of native memory, and evicts the oldest.
 * Distinct hashes can collide, so an entry must contain its key. Thread-safe and lock-free.
 *
 * <p>Each writing thread appends to a ring buffer of its own. A shared index has one cache line of
 * slots per bucket, so a lookup is two cache misses. A reader copies an entry, and then checks that
 * the ring has not reached it again. A race on a slot can lose an entry, but never restores one.
 */
public final class OffHeapCache implements AutoCloseable {
  /** Entries are padded to a multiple of this size. */
  public static final int UNIT_BYTES = 32;

  // A slot is 0, or these fields from its lowest bit on. Sizes and positions are in units.
  private static final int SIZE_BITS = 8;
  private static final int RING_BITS = 8;
  private static final int TAG_BITS = 12;
  private static final int POSITION_SHIFT = SIZE_BITS + RING_BITS + TAG_BITS;
  private static final long TAG_MASK = ((1L << TAG_BITS) - 1) << (SIZE_BITS + RING_BITS);

  private static final int MAX_ENTRY_BYTES = ((1 << SIZE_BITS) - 1) * UNIT_BYTES;
  private static final int BUCKET_BYTES = 64;
  private static final int RING_BYTES_PER_INDEX_BYTE = 16;
  private static final int MIN_RING_BYTES = BUCKET_BYTES * RING_BYTES_PER_INDEX_BYTE;
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /** Up to this size, a writer sweeps the whole index before a slot's position can repeat. */
  private static final long MAX_SIZE_BYTES = 16L << 30;

  /** Adds the entries of one thread. */
  public final class Writer {
    private final int ring;
    private long position;

    private Writer(int ring) {
      this.ring = ring;
    }

    /** Stores the content of {@code entry} under {@code hash}, unless it is too large. */
    public void putEntry(long hash, WireWriter entry) {
      int byteCount = BitUtil.align(entry.size(), UNIT_BYTES);
      if (byteCount > Math.min(MAX_ENTRY_BYTES, chunkBytes)) {
        return;
      }
      if (position + byteCount > ringLimits.get(ring)) {
        beginChunk();
      }
      OffHeapArena.copyFromHeap(entry.array(), 0, entry.size(), getAddress(ring, position));
      UnsafeApi.putLongRelease(
          null,
          selectSlot(hash),
          ((position / UNIT_BYTES) << POSITION_SHIFT)
              | (hash & TAG_MASK)
              | ((long) ring << SIZE_BITS)
              | (byteCount / UNIT_BYTES));
      position += byteCount;
    }

    private void beginChunk() {
      position = ringLimits.get(ring);
      int block = getBlockIndex(ring, position);
      if (ringBlocks[block] == 0) {
        ringBlocks[block] = BlockPool.SHARED.allocateBlock(1L << blockShift);
      }
      ringLimits.set(ring, position + chunkBytes);
      VarHandle.storeStoreFence();
      clearEvictedSlots(getBucketAt(position / chunkBytes));
    }

    /** Returns the address of the slot with the tag of {@code hash}, or else of the oldest slot. */
    private long selectSlot(long hash) {
      long bucket = getBucket(hash);
      long oldestAddress = bucket;
      long oldestAge = 0;
      for (long address = bucket; address < bucket + BUCKET_BYTES; address += Long.BYTES) {
        long slot = UnsafeApi.getLongVolatile(null, address);
        if (hasTag(slot, hash)) {
          return address;
        }
        long age = slot == 0 ? Long.MAX_VALUE : getAgeBytes(slot);
        oldestAddress = age > oldestAge ? address : oldestAddress;
        oldestAge = Math.max(age, oldestAge);
      }
      return oldestAddress;
    }
  }

  private final long ringBytes;
  private final int blockShift;
  private final int chunkBytes;
  private final long indexBytes;
  private final int indexBlockBytes;
  private final long[] indexBlocks;

  /** Allocated on first use, and published by the first slot that refers to them. */
  private final long[] ringBlocks;

  /** By ring: the position up to which it may have been written. Positions only grow. */
  private final AtomicLongArray ringLimits;

  /** Creates a cache with up to {@code sizeBytes} of entries, and an index of 1/16 of that. */
  public OffHeapCache(long sizeBytes, int writerCount) {
    Objects.checkIndex(writerCount - 1, 1 << RING_BITS);
    ringBytes =
        Long.highestOneBit(
            Math.max(Math.min(sizeBytes, MAX_SIZE_BYTES) / writerCount, MIN_RING_BYTES));
    blockShift = Long.numberOfTrailingZeros(Math.min(ringBytes, BlockPool.MAX_BLOCK_BYTES));
    chunkBytes = (int) Math.min(ringBytes / 2, MAX_CHUNK_BYTES);
    ringBlocks = new long[(int) ((ringBytes * writerCount) >>> blockShift)];
    ringLimits = new AtomicLongArray(writerCount);
    indexBytes = Long.highestOneBit(ringBytes * writerCount / RING_BYTES_PER_INDEX_BYTE);
    indexBlockBytes = (int) Math.min(indexBytes, BlockPool.MAX_BLOCK_BYTES);
    indexBlocks = new long[(int) (indexBytes / indexBlockBytes)];
    for (int block = 0; block < indexBlocks.length; block++) {
      indexBlocks[block] = BlockPool.SHARED.allocateBlock(indexBlockBytes);
      UnsafeApi.setMemory(indexBlocks[block], indexBlockBytes, (byte) 0);
    }
  }

  /** Must be called at most once for each {@code writerIndex}. */
  public Writer createWriter(int writerIndex) {
    return new Writer(Objects.checkIndex(writerIndex, ringLimits.length()));
  }

  /**
   * Appends to {@code target} an entry that may have {@code hash}, followed by padding. Returns
   * false if there is none; appended bytes are then invalid.
   */
  public boolean appendEntry(long hash, WireWriter target) {
    long slot = findSlot(hash);
    if (slot == 0) {
      return false;
    }
    int offset = target.reserve(getSizeBytes(slot));
    UnsafeApi.copyMemory(
        null,
        getAddress(slot),
        target.array(),
        ShortRanges.ARRAY_BASE + offset,
        getSizeBytes(slot));
    VarHandle.acquireFence();
    return getAgeBytes(slot) <= ringBytes;
  }

  /** Removes every entry whose {@code putEntry} with {@code hash} happened before this call. */
  public void removeEntries(long hash) {
    long bucket = getBucket(hash);
    for (long address = bucket; address < bucket + BUCKET_BYTES; address += Long.BYTES) {
      if (hasTag(UnsafeApi.getLongVolatile(null, address), hash)) {
        UnsafeApi.putLongRelease(null, address, 0);
      }
    }
  }

  /**
   * Loads the entries of the first {@code count} of up to 64 {@code hashes} into the processor's
   * cache. Returns the bit set of the indexes that probably have one.
   */
  public long prefetchEntries(long[] hashes, int count, CacheLineLoader loader) {
    for (int index = 0; index < count; index++) {
      loader.addRange(getBucket(hashes[index]), BUCKET_BYTES);
    }
    loader.loadAddresses();
    long hits = 0;
    for (int index = 0; index < count; index++) {
      long slot = findSlot(hashes[index]);
      if (slot != 0 && getAgeBytes(slot) <= ringBytes) {
        loader.addRange(getAddress(slot), getSizeBytes(slot));
        hits |= 1L << index;
      }
    }
    loader.loadAddresses();
    return hits;
  }

  /** Frees the memory. No other thread may use the cache any more. */
  @Override
  public void close() {
    freeBlocks(ringBlocks, 1L << blockShift);
    freeBlocks(indexBlocks, indexBlockBytes);
  }

  private static void freeBlocks(long[] blocks, long blockBytes) {
    for (long block : blocks) {
      BlockPool.SHARED.freeBlock(block, blockBytes);
    }
    Arrays.fill(blocks, 0);
  }

  /** Returns a slot with the tag of {@code hash}, or 0. It has no branch on the slot's index. */
  private long findSlot(long hash) {
    long bucket = getBucket(hash);
    long matches = 0;
    for (int index = 0; index < BUCKET_BYTES / Long.BYTES; index++) {
      long slot = UnsafeApi.getLong(bucket + (long) index * Long.BYTES);
      matches |= ((((slot ^ hash) & TAG_MASK) - 1) >>> 63) << index;
    }
    long index = Long.numberOfTrailingZeros(matches) % (BUCKET_BYTES / Long.BYTES);
    long slot = UnsafeApi.getLongVolatile(null, bucket + index * Long.BYTES);
    return hasTag(slot, hash) ? slot : 0;
  }

  private void clearEvictedSlots(long bucket) {
    for (long address = bucket; address < bucket + BUCKET_BYTES; address += Long.BYTES) {
      if (getAgeBytes(UnsafeApi.getLongVolatile(null, address)) > ringBytes) {
        UnsafeApi.putLongRelease(null, address, 0);
      }
    }
  }

  private long getBucket(long hash) {
    return getBucketAt(hash >>> POSITION_SHIFT);
  }

  private long getBucketAt(long bucketNumber) {
    long offset = (bucketNumber * BUCKET_BYTES) & (indexBytes - 1);
    return indexBlocks[(int) (offset / BlockPool.MAX_BLOCK_BYTES)]
        + offset % BlockPool.MAX_BLOCK_BYTES;
  }

  /** Returns the distance from the entry of {@code slot} to its ring's limit. */
  private long getAgeBytes(long slot) {
    long limit = ringLimits.get(getRing(slot)) / UNIT_BYTES;
    return ((limit - (slot >>> POSITION_SHIFT)) & (-1L >>> POSITION_SHIFT)) * UNIT_BYTES;
  }

  private long getAddress(long slot) {
    return getAddress(getRing(slot), (slot >>> POSITION_SHIFT) * UNIT_BYTES);
  }

  private long getAddress(int ring, long position) {
    return ringBlocks[getBlockIndex(ring, position)] + (position & ((1L << blockShift) - 1));
  }

  private int getBlockIndex(int ring, long position) {
    return (int) ((ring * ringBytes + (position & (ringBytes - 1))) >>> blockShift);
  }

  private static boolean hasTag(long slot, long hash) {
    return ((slot ^ hash) & TAG_MASK) == 0;
  }

  private static int getRing(long slot) {
    return (int) (slot >>> SIZE_BITS) & ((1 << RING_BITS) - 1);
  }

  private static int getSizeBytes(long slot) {
    return ((int) slot & ((1 << SIZE_BITS) - 1)) * UNIT_BYTES;
  }
}
