package io.raftgraph.index.memory;

import static java.util.Comparator.comparingInt;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.agrona.UnsafeApi;

/**
 * Allocates variable-size objects from aligned chunks. It takes the smallest free range that is
 * large enough and splits it, but never joins ranges. A freed object is zeroed. {@link
 * NativeBytes#READABLE_BYTES} may be read at any offset inside an object, and at its end. Not
 * thread-safe.
 *
 * <p>To compact, the owner calls {@link #beginEvacuation} and then copies each object that {@link
 * #isEvacuating}. Such a chunk is freed with its last object.
 */
public final class ObjectArena {
  public static final int CHUNK_BYTES = 256 << 10;

  /** Larger objects get a block of their own. */
  private static final int MAX_SMALL_BYTES = 16 << 10;

  // The header of a chunk.
  private static final int LIVE_BYTES_OFFSET = 0;
  private static final int EVACUATING_OFFSET = Integer.BYTES;
  private static final int HEADER_BYTES = Long.BYTES;

  private static final int MIN_COMPACTION_GAIN_BYTES = 2 * CHUNK_BYTES;

  private final MemoryAccount account;

  /** In the order of their allocation, so that no decision depends on an address. */
  private final SequencedSet<Long> chunks = new LinkedHashSet<>();

  private final SequencedSet<Long> largeObjects = new LinkedHashSet<>();

  /** By size in words. The first word of a free range is the address of the next. */
  private final long[] freeLists = new long[MAX_SMALL_BYTES / Long.BYTES + 1];

  private final BitSet nonEmptyLists = new BitSet();

  private long position;
  private long limit;
  private long liveBytes;

  public ObjectArena(MemoryAccount account) {
    this.account = account;
  }

  /** Returns a reference to {@code byteCount} uninitialized bytes, at least one. */
  public long allocateObject(int byteCount) {
    if (byteCount > MAX_SMALL_BYTES) {
      long address = account.allocateBlock(byteCount + NativeBytes.READABLE_BYTES);
      largeObjects.add(address);
      return References.createReference(address, byteCount);
    }
    int capacity = (byteCount + Long.BYTES - 1) & -Long.BYTES;
    int wordCount = nonEmptyLists.nextSetBit(capacity / Long.BYTES);
    long address;
    if (wordCount >= 0) {
      address = freeLists[wordCount];
      freeLists[wordCount] = UnsafeApi.getLong(address);
      nonEmptyLists.set(wordCount, freeLists[wordCount] != 0);
      if (wordCount * Long.BYTES > capacity) {
        addFreeRange(address + capacity, wordCount * Long.BYTES - capacity);
      }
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
      largeObjects.remove(address);
      account.freeBlock(address);
      return;
    }
    NativeBytes.clearRange(address, size);
    long chunk = getChunk(address);
    int chunkLiveBytes = addLiveBytes(chunk, -size);
    if (UnsafeApi.getInt(chunk + EVACUATING_OFFSET) == 0) {
      addFreeRange(address, size);
    } else if (chunkLiveBytes == 0) {
      freeChunk(chunk);
    }
  }

  /** Returns whether more than an eighth of the chunks' bytes are free. */
  public boolean needsCompaction() {
    long chunkBytes = (long) chunks.size() * CHUNK_BYTES;
    return chunkBytes - liveBytes > Math.max(chunkBytes / 8, MIN_COMPACTION_GAIN_BYTES);
  }

  /**
   * Selects the sparsest chunks of which a sixteenth is free, until their objects have {@code
   * maxLiveBytes}. Empties the free lists.
   */
  public void beginEvacuation(long maxLiveBytes) {
    Arrays.fill(freeLists, 0);
    nonEmptyLists.clear();
    position = limit;
    long selectedBytes = 0;
    for (long chunk : chunks.stream().sorted(comparingInt(ObjectArena::getLiveBytes)).toList()) {
      int chunkLiveBytes = getLiveBytes(chunk);
      if (chunkLiveBytes == 0) {
        freeChunk(chunk);
      } else if (chunkLiveBytes < CHUNK_BYTES / 16 * 15 && selectedBytes < maxLiveBytes) {
        UnsafeApi.putInt(chunk + EVACUATING_OFFSET, 1);
        selectedBytes += chunkLiveBytes;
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
        freeChunk(chunks.getFirst());
      } else if (!largeObjects.isEmpty()) {
        account.freeBlock(largeObjects.removeFirst());
      } else {
        return true;
      }
    }
    return false;
  }

  private void addFreeRange(long address, int byteCount) {
    UnsafeApi.putLong(address, freeLists[byteCount / Long.BYTES]);
    freeLists[byteCount / Long.BYTES] = address;
    nonEmptyLists.set(byteCount / Long.BYTES);
  }

  private void addChunk() {
    long chunk = account.allocateBlock(CHUNK_BYTES);
    chunks.add(chunk);
    UnsafeApi.putLong(chunk, 0);
    position = chunk + HEADER_BYTES;
    limit = chunk + CHUNK_BYTES - NativeBytes.READABLE_BYTES;
  }

  private void freeChunk(long chunk) {
    chunks.remove(chunk);
    account.freeBlock(chunk);
  }

  private int addLiveBytes(long chunk, int byteCount) {
    liveBytes += byteCount;
    int chunkLiveBytes = getLiveBytes(chunk) + byteCount;
    UnsafeApi.putInt(chunk + LIVE_BYTES_OFFSET, chunkLiveBytes);
    return chunkLiveBytes;
  }

  private static long getChunk(long address) {
    return address & -CHUNK_BYTES;
  }

  private static int getLiveBytes(long chunk) {
    return UnsafeApi.getInt(chunk + LIVE_BYTES_OFFSET);
  }
}
