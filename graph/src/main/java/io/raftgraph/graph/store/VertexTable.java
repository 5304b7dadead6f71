package io.raftgraph.graph.store;

import io.raftgraph.storage.file.MappingFaults;

/**
 * A reusable reader of a snapshot's hash table from vertex hash to header offset. The table uses
 * linear probing without wrap-around and a monotonic home slot, so its slots are in scan order.
 */
final class VertexTable {
  static final int EMPTY_HASH = -1;

  int slotCount;

  private final SnapshotWindow window = new SnapshotWindow();
  private SnapshotContent content = SnapshotContent.EMPTY;
  private long offset;
  private int homeSlotCount;
  private int slotBytes;

  /** A slot is an int hash followed by the header offset, which is an unsigned int or a long. */
  static int getSlotBytes(boolean hasFixedWidth, long tableOffset) {
    boolean hasIntOffsets = !hasFixedWidth && tableOffset >>> Integer.SIZE == 0;
    return Integer.BYTES + (hasIntOffsets ? Integer.BYTES : Long.BYTES);
  }

  /** Extracts the header offset from the 8 bytes that follow a slot's hash. */
  private static long maskHeaderOffset(long word, int slotBytes) {
    return slotBytes == 2 * Integer.BYTES ? Integer.toUnsignedLong((int) word) : word;
  }

  VertexTable open(Snapshot snapshot) {
    content = snapshot.content;
    slotBytes = snapshot.vertexSlotBytes;
    offset = snapshot.footer.tableOffset();
    homeSlotCount = snapshot.footer.homeSlotCount();
    slotCount = snapshot.footer.slotCount();
    return this;
  }

  static int getHomeSlot(int hash, int homeSlotCount) {
    return (int) (((long) hash * homeSlotCount) >>> (Integer.SIZE - 1));
  }

  static long getHomeSlotOffset(Snapshot snapshot, int hash) {
    return snapshot.footer.tableOffset()
        + (long) getHomeSlot(hash, snapshot.footer.homeSlotCount()) * snapshot.vertexSlotBytes;
  }

  /**
   * Returns the first header offset of {@code hash}, or -1. Unverified, so only for prefetching.
   */
  static long guessHeaderOffset(Snapshot snapshot, int hash) {
    try {
      long headerOffset = readUnverifiedHeaderOffset(snapshot, hash);
      MappingFaults.throwPendingFault();
      return headerOffset;
    } catch (InternalError _) {
      return -1;
    }
  }

  private static long readUnverifiedHeaderOffset(Snapshot snapshot, int hash) {
    SnapshotContent content = snapshot.content;
    long slotOffset = getHomeSlotOffset(snapshot, hash);
    while (Integer.compareUnsigned((int) content.getUnverifiedLong(slotOffset), hash) < 0) {
      slotOffset += snapshot.vertexSlotBytes;
    }
    return (int) content.getUnverifiedLong(slotOffset) == hash
        ? maskHeaderOffset(
            content.getUnverifiedLong(slotOffset + Integer.BYTES), snapshot.vertexSlotBytes)
        : -1;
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
        ? window.readInt(content, offset + (long) slot * slotBytes)
        : EMPTY_HASH;
  }

  long getHeaderOffset(int slot) {
    return maskHeaderOffset(
        window.readLong(content, offset + (long) slot * slotBytes + Integer.BYTES), slotBytes);
  }
}
