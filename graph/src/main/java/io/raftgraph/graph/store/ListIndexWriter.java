package io.raftgraph.graph.store;

import java.io.IOException;

/** Collects the records of one list of a new snapshot, and writes its {@link ListIndex}. */
final class ListIndexWriter {
  private final NativeArray blockOffsets = new NativeArray();
  private final NativeArray identityHashes = new NativeArray();
  private final NativeArray slots = new NativeArray();
  private int recordCount;

  /** Starts a list, and returns whether it needs the other methods. */
  boolean beginList(int degree) {
    recordCount = 0;
    identityHashes.ensureCapacity((long) degree * Long.BYTES);
    return ListIndex.isPresent(degree);
  }

  /** {@code offset} is relative to the list. */
  void addRecord(long identityHash, long offset) {
    if (recordCount % ListIndex.BLOCK_RECORDS == 0) {
      blockOffsets.setLong(recordCount / ListIndex.BLOCK_RECORDS, offset);
    }
    identityHashes.setLong(recordCount++, identityHash);
  }

  void writeIndex(long recordBytes, SnapshotOutput output) throws IOException {
    PackedArrays.writeArray(
        ListIndex.getBlockCount(recordCount),
        ListIndex.getOffsetBits(recordBytes),
        blockOffsets::getLong,
        output);
    int slotCount = ListIndex.getSlotCount(recordCount);
    fillSlots(slotCount);
    PackedArrays.writeArray(
        slotCount,
        ListIndex.getEntryBits(recordCount),
        slot -> Integer.toUnsignedLong(slots.getInt(slot)),
        output);
  }

  private void fillSlots(int slotCount) {
    slots.clearInts(slotCount);
    int hashMask = ListIndex.getHashMask(recordCount);
    for (int index = 0; index < recordCount; index++) {
      long identityHash = identityHashes.getLong(index);
      int slot = ListIndex.getHomeSlot(identityHash, slotCount);
      while (slots.getInt(slot) != 0) {
        slot = slot + 1 == slotCount ? 0 : slot + 1;
      }
      slots.setInt(slot, ((int) identityHash & hashMask) | (index / ListIndex.BLOCK_RECORDS + 1));
    }
  }
}
