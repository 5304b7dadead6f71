package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.Objects;
import org.agrona.UnsafeApi;
import org.agrona.collections.LongArrayList;

/** Allocates native memory from chunks that are freed together. Not thread-safe. */
final class OffHeapArena {
  static final long NULL = 0;
  private static final long ARRAY_BASE = UnsafeApi.arrayBaseOffset(byte[].class);

  /** Follows each chunk, so that a prefetch may overestimate the size of a node by this much. */
  static final int READABLE_PADDING_BYTES = 64;

  private static final int MIN_CHUNK_BYTES = 4 << 10;
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  private final LongArrayList chunks = new LongArrayList();

  /** Heads of the lists of recycled buffers, by the base-2 logarithm of their capacity. */
  private final long[] freeLists = new long[Integer.SIZE];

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
    UnsafeApi.putInt(address, bytes.length());
    copyFromHeap(bytes.array(), bytes.offset(), bytes.length(), address + Integer.BYTES);
  }

  /** Replaces the content of {@code buffer} by the string at {@code address}. */
  static WireWriter readString(long address, WireWriter buffer) {
    int length = UnsafeApi.getInt(address);
    buffer.clear().reserve(length);
    copyToHeap(address + Integer.BYTES, buffer.array(), length);
    return buffer;
  }

  static boolean equalsString(long address, Slice bytes) {
    int length = bytes.length();
    if (UnsafeApi.getInt(address) != length) {
      return false;
    }
    byte[] array = bytes.array();
    int offset = Objects.checkFromIndexSize(bytes.offset(), length, array.length);
    long heapOffset = ARRAY_BASE + offset;
    long content = address + Integer.BYTES;
    int index = 0;
    for (; index <= length - Long.BYTES; index += Long.BYTES) {
      if (UnsafeApi.getLong(content + index) != UnsafeApi.getLong(array, heapOffset + index)) {
        return false;
      }
    }
    for (; index < length; index++) {
      if (UnsafeApi.getByte(content + index) != array[offset + index]) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the capacity of the buffer that {@link #allocateBuffer} gives for {@code byteCount}.
   */
  static int getBufferCapacity(int byteCount) {
    return Integer.highestOneBit(Math.max(byteCount, 16) - 1) << 1;
  }

  /** Returns zeroed memory that lives as long as the arena. */
  long allocateNode(int byteCount) {
    long address = allocate(byteCount);
    for (int offset = 0; offset < byteCount; offset += Long.BYTES) {
      UnsafeApi.putLong(address + offset, 0);
    }
    return address;
  }

  /** Returns uninitialized memory that {@link #recycleBuffer} accepts. */
  long allocateBuffer(int byteCount) {
    int capacity = getBufferCapacity(byteCount);
    int sizeClass = Integer.numberOfTrailingZeros(capacity);
    long address = freeLists[sizeClass];
    if (address == NULL) {
      return allocate(capacity);
    }
    freeLists[sizeClass] = UnsafeApi.getLong(address);
    return address;
  }

  void recycleBuffer(long address, int byteCount) {
    int sizeClass = Integer.numberOfTrailingZeros(getBufferCapacity(byteCount));
    UnsafeApi.putLong(address, freeLists[sizeClass]);
    freeLists[sizeClass] = address;
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  void free() {
    chunks.forEachOrderedLong(UnsafeApi::freeMemory);
    chunks.clear();
  }

  private long allocate(int byteCount) {
    long alignedBytes = (byteCount + 7L) & -8;
    if (alignedBytes > limit - position) {
      long chunkBytes = Math.clamp(allocatedBytes / 4, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
      if (alignedBytes > chunkBytes / 2) {
        return allocateChunk(alignedBytes);
      }
      position = allocateChunk(chunkBytes);
      limit = position + chunkBytes;
    }
    long address = position;
    position += alignedBytes;
    return address;
  }

  private long allocateChunk(long byteCount) {
    long address = UnsafeApi.allocateMemory(byteCount + READABLE_PADDING_BYTES);
    chunks.addLong(address);
    allocatedBytes += byteCount;
    return address;
  }
}
