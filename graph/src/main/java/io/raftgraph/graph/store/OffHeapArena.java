package io.raftgraph.graph.store;

import io.raftgraph.graph.memory.BlockPool;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Objects;
import org.agrona.UnsafeApi;
import org.agrona.collections.LongArrayList;

/** Allocates native memory from chunks that are freed together. Not thread-safe. */
final class OffHeapArena {
  static final long NULL = 0;
  private static final long ARRAY_BASE = ShortRanges.ARRAY_BASE;

  /** Ends each chunk, so that a prefetch or a word access may exceed an allocation by this much. */
  static final int READABLE_PADDING_BYTES = 64;

  private static final int MIN_CHUNK_BYTES = BlockPool.MIN_BLOCK_BYTES;
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /** Pairs of address and size. */
  private final LongArrayList chunks = new LongArrayList();

  /** Heads of the lists of recycled buffers, by size class. */
  private final long[] freeLists = new long[2 * Integer.SIZE];

  private long position;
  private long limit;
  private long allocatedBytes;

  static void copyToHeap(long address, byte[] target, int length) {
    Objects.checkFromIndexSize(0, length, target.length);
    UnsafeApi.copyMemory(null, address, target, ARRAY_BASE, length);
  }

  static void copyFromHeap(byte[] source, int offset, int length, long address) {
    Objects.checkFromIndexSize(offset, length, source.length);
    UnsafeApi.copyMemory(source, ARRAY_BASE + offset, null, address, length);
  }

  /** Returns the size of {@code bytes} as a string: an int length followed by the bytes. */
  static int getStringSize(Slice bytes) {
    return Integer.BYTES + bytes.length();
  }

  static void writeString(long address, Slice bytes) {
    writeString(address, bytes.array(), bytes.offset(), bytes.length());
  }

  static void writeString(long address, byte[] array, int offset, int length) {
    UnsafeApi.putInt(address, length);
    copyFromHeap(array, offset, length, address + Integer.BYTES);
  }

  /** Replaces the content of {@code buffer} by the string at {@code address}. */
  static WireWriter readString(long address, WireWriter buffer) {
    int length = UnsafeApi.getInt(address);
    buffer.clear().reserve(length);
    copyToHeap(address + Integer.BYTES, buffer.array(), length);
    return buffer;
  }

  static boolean equalsString(long address, byte[] array, int offset, int length) {
    return UnsafeApi.getInt(address) == length
        && equalsRange(address + Integer.BYTES, array, offset, length);
  }

  static boolean equalsRange(long content, byte[] array, int offset, int length) {
    int last = length - Long.BYTES;
    long difference = 0;
    if (last < 0) {
      for (int index = 0; index < length; index++) {
        difference |= UnsafeApi.getByte(content + index) ^ array[offset + index];
      }
      return difference == 0;
    }
    for (int index = 0; index < last; index += Long.BYTES) {
      if (UnsafeApi.getLong(content + index) != ShortRanges.getLong(array, offset + index)) {
        return false;
      }
    }
    return UnsafeApi.getLong(content + last) == ShortRanges.getLong(array, offset + last);
  }

  /** Returns the class of the buffer that {@link #allocateBuffer} gives for {@code byteCount}. */
  static int getSizeClass(int byteCount) {
    int lastOffset = Math.max(byteCount, 16) - 1;
    int shift = Integer.SIZE - 2 - Integer.numberOfLeadingZeros(lastOffset);
    return 2 * shift + (lastOffset >>> shift) - 1;
  }

  /** Capacities are 16, 24, 32, 48 and so on. Class 0 has none. */
  static int getCapacity(int sizeClass) {
    return ((2 + (sizeClass & 1)) << (sizeClass >>> 1)) & -Long.BYTES;
  }

  /** Returns uninitialized memory that {@link #recycleBuffer} accepts. */
  long allocateBuffer(int byteCount) {
    int sizeClass = getSizeClass(byteCount);
    long address = freeLists[sizeClass];
    if (address == NULL) {
      return allocate(getCapacity(sizeClass));
    }
    freeLists[sizeClass] = UnsafeApi.getLong(address);
    return address;
  }

  void recycleBuffer(long address, int byteCount) {
    int sizeClass = getSizeClass(byteCount);
    UnsafeApi.putLong(address, freeLists[sizeClass]);
    freeLists[sizeClass] = address;
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  void free() {
    for (int index = 0; index < chunks.size(); index += 2) {
      BlockPool.SHARED.freeBlock(chunks.getLong(index), chunks.getLong(index + 1));
    }
    chunks.clear();
  }

  /** Returns uninitialized memory that lives as long as the arena. */
  long allocate(int byteCount) {
    long alignedBytes = (byteCount + 7L) & -8;
    if (alignedBytes > limit - position) {
      long chunkBytes =
          Math.clamp(Long.highestOneBit(allocatedBytes / 4), MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
      if (alignedBytes > chunkBytes / 4) {
        return allocateChunk(alignedBytes + READABLE_PADDING_BYTES);
      }
      position = allocateChunk(chunkBytes);
      limit = position + chunkBytes - READABLE_PADDING_BYTES;
    }
    long address = position;
    position += alignedBytes;
    return address;
  }

  private long allocateChunk(long byteCount) {
    long address = BlockPool.SHARED.allocateBlock(byteCount);
    chunks.addLong(address);
    chunks.addLong(byteCount);
    allocatedBytes += byteCount;
    return address;
  }
}
