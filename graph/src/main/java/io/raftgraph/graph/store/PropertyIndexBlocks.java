package io.raftgraph.graph.store;

import io.raftgraph.graph.memory.BlockPool;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.UnsafeApi;

/**
 * Operations on the off-heap blocks of a {@link PropertyIndex}, which are slotted pages:
 *
 * <pre>
 * block = entry count:i32, offset of the keys:i32, slot*, free bytes, key*
 * slot  = vertex hash:i32, key offset:i16, key length:i16
 * </pre>
 *
 * Slots are sorted by key and then by hash. The keys are contiguous, in any order.
 */
final class PropertyIndexBlocks {
  static final int BLOCK_BYTES = BlockPool.MIN_BLOCK_BYTES;

  private static final int KEYS_OFFSET_FIELD = Integer.BYTES;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int KEY_OFFSET_FIELD = Integer.BYTES;
  private static final int KEY_LENGTH_FIELD = KEY_OFFSET_FIELD + Short.BYTES;
  private static final int SLOT_BYTES = KEY_LENGTH_FIELD + Short.BYTES;

  /** The allocated blocks of the process. */
  private static final AtomicLong BLOCK_COUNT = new AtomicLong();

  private PropertyIndexBlocks() {}

  static long getAllocatedBytes() {
    return BLOCK_COUNT.get() * BLOCK_BYTES;
  }

  static long allocateBlock() {
    long block = BlockPool.SHARED.allocateBlock(BLOCK_BYTES);
    BLOCK_COUNT.incrementAndGet();
    UnsafeApi.putInt(block, 0);
    UnsafeApi.putInt(block + KEYS_OFFSET_FIELD, BLOCK_BYTES);
    return block;
  }

  static void freeBlock(long block) {
    BlockPool.SHARED.freeBlock(block, BLOCK_BYTES);
    BLOCK_COUNT.decrementAndGet();
  }

  static int getEntryCount(long block) {
    return UnsafeApi.getInt(block);
  }

  /** Returns the bytes of the slots and keys. */
  static int getUsedBytes(long block) {
    return getEntryCount(block) * SLOT_BYTES + BLOCK_BYTES - getKeysOffset(block);
  }

  static boolean hasCapacityFor(long block, Slice key) {
    return HEADER_BYTES + getUsedBytes(block) + SLOT_BYTES + key.length() <= BLOCK_BYTES;
  }

  static int getVertexHash(long block, int index) {
    return UnsafeApi.getInt(getSlot(block, index));
  }

  /** Compares the entry at {@code index} with ({@code key}, {@code vertexHash}). */
  static int compareEntry(long block, int index, Slice key, int vertexHash) {
    long slot = getSlot(block, index);
    long address = block + getKeyOffset(slot);
    int length = getKeyLength(slot);
    byte[] array = key.array();
    for (int offset = 0, end = Math.min(length, key.length()); offset < end; offset++) {
      int order =
          Byte.compareUnsigned(UnsafeApi.getByte(address + offset), array[key.offset() + offset]);
      if (order != 0) {
        return order;
      }
    }
    return length != key.length()
        ? length - key.length()
        : Integer.compare(UnsafeApi.getInt(slot), vertexHash);
  }

  /** Returns the number of entries that precede ({@code key}, {@code vertexHash}). */
  static int countPrecedingEntries(long block, Slice key, int vertexHash) {
    int low = 0;
    for (int high = getEntryCount(block); low < high; ) {
      int middle = (low + high) >>> 1;
      if (compareEntry(block, middle, key, vertexHash) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Requires {@link #hasCapacityFor}. */
  static void insertEntry(long block, int index, Slice key, int vertexHash) {
    long keyAddress = insertSlot(block, index, key.length(), vertexHash);
    OffHeapArena.copyFromHeap(key.array(), key.offset(), key.length(), keyAddress);
  }

  /** Appends the entries of {@code source} from {@code startIndex} to before {@code endIndex}. */
  static long appendEntries(long source, int startIndex, int endIndex, long target) {
    for (int index = startIndex; index < endIndex; index++) {
      long slot = getSlot(source, index);
      int length = getKeyLength(slot);
      long keyAddress = insertSlot(target, getEntryCount(target), length, UnsafeApi.getInt(slot));
      UnsafeApi.copyMemory(source + getKeyOffset(slot), keyAddress, length);
    }
    return target;
  }

  /** Removes an entry, and overwrites its key. */
  static void removeEntry(long block, int index) {
    long slot = getSlot(block, index);
    int keyOffset = getKeyOffset(slot);
    int length = getKeyLength(slot);
    int keysOffset = getKeysOffset(block);
    int newCount = getEntryCount(block) - 1;
    UnsafeApi.copyMemory(slot + SLOT_BYTES, slot, (long) (newCount - index) * SLOT_BYTES);
    UnsafeApi.copyMemory(block + keysOffset, block + keysOffset + length, keyOffset - keysOffset);
    UnsafeApi.setMemory(block + keysOffset, length, (byte) 0);
    UnsafeApi.putInt(block, newCount);
    UnsafeApi.putInt(block + KEYS_OFFSET_FIELD, keysOffset + length);
    for (int otherIndex = 0; otherIndex < newCount; otherIndex++) {
      long otherSlot = getSlot(block, otherIndex);
      int offset = getKeyOffset(otherSlot);
      // The order of the keys is random, so a branch would be mispredicted.
      int shift = length & ((offset - keyOffset) >> (Integer.SIZE - 1));
      UnsafeApi.putShort(otherSlot + KEY_OFFSET_FIELD, (short) (offset + shift));
    }
  }

  /** Returns the address to which the caller copies the key. */
  private static long insertSlot(long block, int index, int keyLength, int vertexHash) {
    int count = getEntryCount(block);
    int keyOffset = getKeysOffset(block) - keyLength;
    long slot = getSlot(block, index);
    UnsafeApi.copyMemory(slot, slot + SLOT_BYTES, (long) (count - index) * SLOT_BYTES);
    UnsafeApi.putInt(slot, vertexHash);
    UnsafeApi.putShort(slot + KEY_OFFSET_FIELD, (short) keyOffset);
    UnsafeApi.putShort(slot + KEY_LENGTH_FIELD, (short) keyLength);
    UnsafeApi.putInt(block, count + 1);
    UnsafeApi.putInt(block + KEYS_OFFSET_FIELD, keyOffset);
    return block + keyOffset;
  }

  private static long getSlot(long block, int index) {
    return block + HEADER_BYTES + (long) index * SLOT_BYTES;
  }

  private static int getKeysOffset(long block) {
    return UnsafeApi.getInt(block + KEYS_OFFSET_FIELD);
  }

  private static int getKeyOffset(long slot) {
    return UnsafeApi.getShort(slot + KEY_OFFSET_FIELD);
  }

  private static int getKeyLength(long slot) {
    return UnsafeApi.getShort(slot + KEY_LENGTH_FIELD);
  }
}
