package io.raftgraph.index.memory;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import org.agrona.UnsafeApi;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Allocates variable-size objects from aligned chunks, with a free list per size class. A freed
 * object is zeroed. A word may be read at any offset inside an object. Not thread-safe.
 *
 * <p>To compact, the owner calls {@link #beginEvacuation} and then copies each object that {@link
 * #isEvacuating}. Such a chunk is freed with its last object.
 */
public final class ObjectArena {
  public static final int CHUNK_BYTES = 256 << 10;

  /** Larger objects get a block of their own. */
  private static final int MAX_SMALL_BYTES = 16 << 10;

  /** Size classes are one word apart up to this size, and then 32 to each power of two. */
  private static final int MAX_EXACT_BYTES = 512;

  // The header of a chunk.
  private static final int LIVE_BYTES_OFFSET = 0;
  private static final int EVACUATING_OFFSET = Integer.BYTES;
  private static final int HEADER_BYTES = Long.BYTES;

  private static final int MIN_COMPACTION_GAIN_BYTES = 2 * CHUNK_BYTES;

  private final MemoryAccount account;
  private final LongHashSet chunks = new LongHashSet();
  private final Long2LongHashMap largeSizesByAddress = new Long2LongHashMap(0);

  /** By capacity in words. The first word of a free object is the address of the next. */
  private final long[] freeLists = new long[MAX_SMALL_BYTES / Long.BYTES + 1];

  private long position;
  private long limit;
  private long liveBytes;

  public ObjectArena(MemoryAccount account) {
    this.account = account;
  }

  /** Returns a reference to {@code byteCount} uninitialized bytes, at least one. */
  public long allocateObject(int byteCount) {
    if (byteCount > MAX_SMALL_BYTES) {
      long address = account.allocateBlock(byteCount + Long.BYTES);
      largeSizesByAddress.put(address, byteCount + Long.BYTES);
      return References.createReference(address, byteCount);
    }
    int capacity = getCapacity(byteCount);
    long address = freeLists[capacity / Long.BYTES];
    if (address != 0) {
      freeLists[capacity / Long.BYTES] = UnsafeApi.getLong(address);
    } else {
      if (capacity > limit - position) {
        addChunk();
      }
      address = position;
      position += capacity;
    }
    addLiveBytes(getChunk(address), capacity);
    return References.createReference(address, byteCount);
  }

  /** Returns a reference to a copy of the content of {@code source}. */
  public long storeObject(WireWriter source) {
    long reference = allocateObject(source.size());
    NativeBytes.copyFromArray(source.array(), 0, source.size(), References.getAddress(reference));
    return reference;
  }

  /** Returns a reference to a copy of an object that {@link #isEvacuating}. */
  public long copyObject(long reference) {
    int size = References.getSize(reference);
    long copy = allocateObject(size);
    UnsafeApi.copyMemory(References.getAddress(reference), References.getAddress(copy), size);
    return copy;
  }

  public void freeObject(long reference) {
    long address = References.getAddress(reference);
    int size = References.getSize(reference);
    if (size > MAX_SMALL_BYTES) {
      account.freeBlock(address, largeSizesByAddress.remove(address));
      return;
    }
    int capacity = getCapacity(size);
    NativeBytes.clearRange(address, size);
    long chunk = getChunk(address);
    int chunkLiveBytes = addLiveBytes(chunk, -capacity);
    if (UnsafeApi.getInt(chunk + EVACUATING_OFFSET) == 0) {
      UnsafeApi.putLong(address, freeLists[capacity / Long.BYTES]);
      freeLists[capacity / Long.BYTES] = address;
    } else if (chunkLiveBytes == 0) {
      freeChunk(chunk);
    }
  }

  /** Returns whether more than a quarter of the chunks' bytes are free. */
  public boolean needsCompaction() {
    long chunkBytes = (long) chunks.size() * CHUNK_BYTES;
    return chunkBytes - liveBytes > Math.max(chunkBytes / 4, MIN_COMPACTION_GAIN_BYTES);
  }

  /** Selects the chunks that are less than seven eighths full, and empties the free lists. */
  public void beginEvacuation() {
    Arrays.fill(freeLists, 0);
    position = limit;
    for (long chunk : listChunks()) {
      int chunkLiveBytes = UnsafeApi.getInt(chunk + LIVE_BYTES_OFFSET);
      if (chunkLiveBytes == 0) {
        freeChunk(chunk);
      } else if (chunkLiveBytes < CHUNK_BYTES / 8 * 7) {
        UnsafeApi.putInt(chunk + EVACUATING_OFFSET, 1);
      }
    }
  }

  public boolean isEvacuating(long reference) {
    return References.getSize(reference) <= MAX_SMALL_BYTES
        && UnsafeApi.getInt(getChunk(References.getAddress(reference)) + EVACUATING_OFFSET) != 0;
  }

  /**
   * Frees up to {@code maxBlockCount} blocks with their objects, and returns whether none remains.
   * Afterwards only this method may be called.
   */
  public boolean freeBlocks(int maxBlockCount) {
    for (int count = 0; count < maxBlockCount; count++) {
      if (!chunks.isEmpty()) {
        freeChunk(chunks.iterator().nextValue());
      } else if (!largeSizesByAddress.isEmpty()) {
        long address = largeSizesByAddress.keySet().iterator().nextValue();
        account.freeBlock(address, largeSizesByAddress.remove(address));
      } else {
        return true;
      }
    }
    return false;
  }

  private long[] listChunks() {
    return chunks.stream().mapToLong(Long::longValue).toArray();
  }

  private void addChunk() {
    long chunk = account.allocateBlock(CHUNK_BYTES);
    chunks.add(chunk);
    UnsafeApi.putLong(chunk, 0);
    position = chunk + HEADER_BYTES;
    limit = chunk + CHUNK_BYTES - Long.BYTES;
  }

  private void freeChunk(long chunk) {
    chunks.remove(chunk);
    account.freeBlock(chunk, CHUNK_BYTES);
  }

  private int addLiveBytes(long chunk, int byteCount) {
    liveBytes += byteCount;
    int chunkLiveBytes = UnsafeApi.getInt(chunk + LIVE_BYTES_OFFSET) + byteCount;
    UnsafeApi.putInt(chunk + LIVE_BYTES_OFFSET, chunkLiveBytes);
    return chunkLiveBytes;
  }

  private static long getChunk(long address) {
    return address & -CHUNK_BYTES;
  }

  private static int getCapacity(int byteCount) {
    int step =
        byteCount <= MAX_EXACT_BYTES ? Long.BYTES : Integer.highestOneBit(byteCount - 1) / 32;
    return (byteCount + step - 1) & -step;
  }
}
