package io.raftgraph.graph.store;

import java.lang.foreign.MemorySegment;

/**
 * A snapshot's hash table from vertex hash to header offset. It uses linear probing without
 * wrap-around and a monotonic home slot, so its slots are in scan order.
 */
final class VertexTable {
  /** A slot is an int hash followed by a long header offset. */
  static final int SLOT_BYTES = Integer.BYTES + Long.BYTES;

  static final int EMPTY_HASH = -1;

  final int slotCount;
  private final MemorySegment content;
  private final long offset;
  private final int homeSlotCount;

  VertexTable(MemorySegment content, SnapshotFooter footer) {
    this.content = content;
    offset = footer.tableOffset();
    homeSlotCount = footer.homeSlotCount();
    slotCount = footer.slotCount();
  }

  static int getHomeSlot(int hash, int homeSlotCount) {
    return (int) (((long) hash * homeSlotCount) >>> (Integer.SIZE - 1));
  }

  /** Returns the first slot from the home of {@code hash} on that is empty or not below it. */
  int probe(int hash) {
    int slot = getHomeSlot(hash, homeSlotCount);
    while (Integer.compareUnsigned(getHash(slot), hash) < 0) {
      slot++;
    }
    return slot;
  }

  /** Returns the first occupied slot from {@code slot} on, or one not below {@link #slotCount}. */
  int skipEmptySlots(int slot) {
    while (slot < slotCount && getHash(slot) < 0) {
      slot++;
    }
    return slot;
  }

  int getHash(int slot) {
    return slot < slotCount
        ? content.get(Snapshot.INT, offset + (long) slot * SLOT_BYTES)
        : EMPTY_HASH;
  }

  long getHeaderOffset(int slot) {
    return content.get(Snapshot.LONG, offset + (long) slot * SLOT_BYTES + Integer.BYTES);
  }
}
