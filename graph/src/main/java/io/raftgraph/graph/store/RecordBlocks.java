package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import org.agrona.UnsafeApi;

/**
 * Operations on a block of a delta: sorted records packed against the end of a buffer, so that
 * adding the newest record moves nothing. A block is named by the address of its descriptor.
 */
final class RecordBlocks {
  static final int DESCRIPTOR_BYTES = 30;
  private static final int BUFFER = 0;
  private static final int NEXT = 8;
  private static final int SIZE = 16;

  /**
   * The descriptor's handle. The first block of a set, whose descriptor is embedded, has the handle
   * of the descriptor that its content will move to.
   */
  private static final int ID = 20;

  /** Identifies the block's set, from 1 on. This and the id are 0 until the set has two blocks. */
  private static final int TREE_NUMBER = 24;

  private static final int SIZE_CLASS = 28;

  private RecordBlocks() {}

  static int getSize(long block) {
    return UnsafeApi.getInt(block + SIZE);
  }

  static int getId(long block) {
    return UnsafeApi.getInt(block + ID);
  }

  static int getTreeNumber(long block) {
    return UnsafeApi.getInt(block + TREE_NUMBER);
  }

  static void setIds(long block, int id, int treeNumber) {
    UnsafeApi.putInt(block + ID, id);
    UnsafeApi.putInt(block + TREE_NUMBER, treeNumber);
  }

  static int getFreeBytes(long block) {
    return getCapacity(block) - getSize(block);
  }

  static long getNext(long block) {
    return UnsafeApi.getLong(block + NEXT);
  }

  static void setNext(long block, long next) {
    UnsafeApi.putLong(block + NEXT, next);
  }

  /** Returns the address of the first record. */
  static long getContent(long block) {
    return UnsafeApi.getLong(block + BUFFER) + getFreeBytes(block);
  }

  /** Inserts a range of {@code source} before the content byte at {@code offset}. */
  static void insertBytes(
      OffHeapArena arena, long block, int offset, byte[] source, int sourceOffset, int length) {
    int size = getSize(block);
    if (length > getFreeBytes(block)) {
      int capacity = OffHeapArena.getCapacity(OffHeapArena.getSizeClass(size + length));
      long buffer = arena.allocateBuffer(capacity);
      UnsafeApi.copyMemory(getContent(block), buffer + capacity - size, size);
      recycleBuffer(arena, block);
      setBuffer(block, buffer, capacity);
    }
    long content = getContent(block);
    if (offset > 0) {
      UnsafeApi.copyMemory(content, content - length, offset);
    }
    OffHeapArena.copyFromHeap(source, sourceOffset, length, content - length + offset);
    UnsafeApi.putInt(block + SIZE, size + length);
  }

  /**
   * Gives the buffer of {@code source}, with its content from {@code offset} on, to the new block
   * {@code target}, and an empty one of {@code capacity} bytes to {@code source}.
   */
  static void moveSuffix(OffHeapArena arena, long source, int offset, long target, int capacity) {
    setBuffer(target, UnsafeApi.getLong(source + BUFFER), getCapacity(source));
    UnsafeApi.putInt(target + SIZE, getSize(source) - offset);
    setBuffer(source, arena.allocateBuffer(capacity), capacity);
    UnsafeApi.putInt(source + SIZE, 0);
  }

  /**
   * Returns the size of some leading records whose timestamps exceed {@code timestampMs}; usually
   * all.
   */
  static int skipNewerRecords(long block, long timestampMs) {
    long content = getContent(block);
    int size = getSize(block);
    int offset = 0;
    while (offset < size) {
      long word = UnsafeApi.getLong(content + offset);
      if (!EdgeRecord.hasShortHead(word) || EdgeRecord.decodeTimestamp(word) <= timestampMs) {
        break;
      }
      offset += 1 + (byte) word;
    }
    return offset;
  }

  /**
   * Returns true if {@code offset} is the end, and usually if its record is older than {@code
   * timestampMs}.
   */
  static boolean isEndOrOlder(long block, int offset, long timestampMs) {
    if (offset == getSize(block)) {
      return true;
    }
    long word = UnsafeApi.getLong(getContent(block) + offset);
    return EdgeRecord.hasShortHead(word) && EdgeRecord.decodeTimestamp(word) < timestampMs;
  }

  static void addContent(long block, int maxBytes, CacheLineLoader loader) {
    loader.addRange(getContent(block), Math.min(getSize(block), maxBytes));
  }

  static void removeBytes(long block, int offset, int length) {
    long content = getContent(block);
    UnsafeApi.copyMemory(content, content + length, offset);
    UnsafeApi.putInt(block + SIZE, getSize(block) - length);
  }

  static void recycleBuffer(OffHeapArena arena, long block) {
    long buffer = UnsafeApi.getLong(block + BUFFER);
    if (buffer != NULL) {
      arena.recycleBuffer(buffer, getCapacity(block));
    }
  }

  private static int getCapacity(long block) {
    return OffHeapArena.getCapacity(UnsafeApi.getByte(block + SIZE_CLASS));
  }

  private static void setBuffer(long block, long buffer, int capacity) {
    UnsafeApi.putLong(block + BUFFER, buffer);
    UnsafeApi.putByte(block + SIZE_CLASS, (byte) OffHeapArena.getSizeClass(capacity));
  }
}
