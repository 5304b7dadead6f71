package io.raftgraph.index.dictionary;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.memory.MemoryAccount;
import io.raftgraph.index.memory.NativeBytes;
import io.raftgraph.index.memory.ObjectArena;
import io.raftgraph.index.memory.PageTable;
import io.raftgraph.index.memory.References;
import io.raftgraph.protocol.wire.WireWriter;
import org.agrona.UnsafeApi;

/**
 * The stored id and the reference count of each vertex of one shard, by its index. Any thread may
 * read a slot and change its count; the other methods need the lock of the {@link DictionaryShard}.
 *
 * <pre>
 * slot = stored id padded with zeros to 20 bytes, count:i32
 *      | 0xFF, 3 zeros, length:i32, reference to the stored id, 4 zeros, count:i32
 * </pre>
 */
final class KeySlots {
  /** Enough for a label symbol and a UUID. */
  static final int INLINE_BYTES = 20;

  /** The count of a slot that is free, or that waits for its readers. */
  static final int REMOVED = -1;

  static final int SLOT_BYTES = INLINE_BYTES + Integer.BYTES;

  static final int SLOTS_PER_PAGE = PageTable.PAGE_BYTES / SLOT_BYTES;
  private static final byte OVERFLOW_MARKER = (byte) 0xFF;
  private static final int LENGTH_OFFSET = Integer.BYTES;
  private static final int REFERENCE_OFFSET = Long.BYTES;
  private static final int NO_INDEX = -1;

  final PageTable pages;
  private final ObjectArena longIds;
  private final int maxSlotCount;
  private int slotCount;

  /** The first bytes of a free slot are the index of the next. */
  private int firstFreeIndex = NO_INDEX;

  KeySlots(MemoryAccount account, int maxSlotCount) {
    pages = new PageTable(account);
    longIds = new ObjectArena(account);
    this.maxSlotCount = maxSlotCount;
  }

  long getAddress(int index) {
    return pages.getPages()[index / SLOTS_PER_PAGE] + (long) (index % SLOTS_PER_PAGE) * SLOT_BYTES;
  }

  long getCountAddress(int index) {
    return getAddress(index) + INLINE_BYTES;
  }

  /** {@code storedId} is padded like a slot. */
  boolean hasStoredId(int index, Slice storedId) {
    long slot = getAddress(index);
    byte[] bytes = storedId.array();
    int start = storedId.offset();
    if (storedId.length() == INLINE_BYTES) {
      return UnsafeApi.getLong(slot) == ShortRanges.getLong(bytes, start)
          && UnsafeApi.getLong(slot + Long.BYTES) == ShortRanges.getLong(bytes, start + Long.BYTES)
          && UnsafeApi.getInt(slot + 2 * Long.BYTES)
              == ShortRanges.getInt(bytes, start + 2 * Long.BYTES);
    }
    if (!hasOverflow(slot) || UnsafeApi.getInt(slot + LENGTH_OFFSET) != storedId.length()) {
      return false;
    }
    long content = getOverflowAddress(slot);
    for (int offset = 0; offset < storedId.length(); offset++) {
      if (UnsafeApi.getByte(content + offset) != bytes[start + offset]) {
        return false;
      }
    }
    return true;
  }

  /** Replaces the content of {@code output} by the stored id in {@code slot}, perhaps padded. */
  static void readStoredId(long slot, WireWriter output) {
    output.clear();
    if (hasOverflow(slot)) {
      NativeBytes.appendRange(
          getOverflowAddress(slot), UnsafeApi.getInt(slot + LENGTH_OFFSET), output);
    } else {
      output.reserve(SLOT_BYTES);
      tryCopyInlineId(slot, output.array());
      output.truncate(INLINE_BYTES);
    }
  }

  /** Copies {@code slot} to the start of {@code target}, and returns whether it holds the id. */
  @CanIgnoreReturnValue
  static boolean tryCopyInlineId(long slot, byte[] target) {
    long firstWord = UnsafeApi.getLong(slot);
    ShortRanges.setLong(target, 2 * Long.BYTES, UnsafeApi.getLong(slot + 2 * Long.BYTES));
    ShortRanges.setLong(target, Long.BYTES, UnsafeApi.getLong(slot + Long.BYTES));
    ShortRanges.setLong(target, 0, firstWord);
    return (byte) firstWord != OVERFLOW_MARKER;
  }

  /** Returns the index of a new slot with the count 1. */
  int addSlot(Slice storedId) {
    int index = firstFreeIndex;
    if (index != NO_INDEX) {
      firstFreeIndex = UnsafeApi.getInt(getAddress(index));
    } else if (slotCount == maxSlotCount) {
      throw new IllegalStateException("a shard has more than " + maxSlotCount + " vertices");
    } else {
      index = slotCount++;
      pages.ensurePageCount(index / SLOTS_PER_PAGE + 1);
    }
    long slot = getAddress(index);
    if (storedId.length() == INLINE_BYTES) {
      NativeBytes.copyFromArray(storedId.array(), storedId.offset(), INLINE_BYTES, slot);
    } else {
      UnsafeApi.putInt(slot, Byte.toUnsignedInt(OVERFLOW_MARKER));
      UnsafeApi.putInt(slot + LENGTH_OFFSET, storedId.length());
      UnsafeApi.putLong(slot + REFERENCE_OFFSET, longIds.allocateObject(storedId.length()));
      NativeBytes.copyFromArray(
          storedId.array(), storedId.offset(), storedId.length(), getOverflowAddress(slot));
    }
    UnsafeApi.putIntRelease(null, slot + INLINE_BYTES, 1);
    return index;
  }

  /** Zeroes the id of a {@link #REMOVED} slot that no thread reads, and reuses its index. */
  void freeSlot(int index) {
    long slot = getAddress(index);
    if (hasOverflow(slot)) {
      longIds.freeObject(UnsafeApi.getLong(slot + REFERENCE_OFFSET));
    }
    NativeBytes.clearRange(slot, INLINE_BYTES);
    UnsafeApi.putInt(slot, firstFreeIndex);
    firstFreeIndex = index;
  }

  void freeMemory() {
    pages.freePages();
    longIds.freeBlocks(Integer.MAX_VALUE);
  }

  private static boolean hasOverflow(long slot) {
    return UnsafeApi.getByte(slot) == OVERFLOW_MARKER;
  }

  private static long getOverflowAddress(long slot) {
    return References.getAddress(UnsafeApi.getLong(slot + REFERENCE_OFFSET));
  }
}
