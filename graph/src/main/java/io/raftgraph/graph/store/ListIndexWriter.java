package io.raftgraph.graph.store;

import java.io.IOException;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/** Collects the records of one list of a new snapshot, and writes its {@link ListIndex}. */
final class ListIndexWriter {
  private final LongArrayList blockOffsets = new LongArrayList();
  private long[] identityHashes = new long[0];
  private int[] slots = new int[0];
  private int recordCount;

  /** Starts a list, and returns whether it needs the other methods. */
  boolean beginList(int degree) {
    recordCount = 0;
    blockOffsets.clear();
    if (identityHashes.length < degree) {
      identityHashes = new long[degree];
    }
    return ListIndex.isPresent(degree);
  }

  /** {@code offset} is relative to the list. */
  void addRecord(long identityHash, long offset) {
    if (recordCount % ListIndex.BLOCK_RECORDS == 0) {
      blockOffsets.addLong(offset);
    }
    identityHashes[recordCount++] = identityHash;
  }

  void writeIndex(long recordBytes, SnapshotOutput output) throws IOException {
    PackedArrays.writeArray(
        blockOffsets.size(), ListIndex.getOffsetBits(recordBytes), blockOffsets::getLong, output);
    int slotCount = ListIndex.getSlotCount(recordCount);
    fillSlots(slotCount);
    PackedArrays.writeArray(
        slotCount,
        ListIndex.getEntryBits(recordCount),
        slot -> Integer.toUnsignedLong(slots[slot]),
        output);
  }

  private void fillSlots(int slotCount) {
    if (slots.length < slotCount) {
      slots = new int[slotCount];
    }
    Arrays.fill(slots, 0, slotCount, 0);
    int hashMask = ListIndex.getHashMask(recordCount);
    for (int index = 0; index < recordCount; index++) {
      int slot = ListIndex.getHomeSlot(identityHashes[index], slotCount);
      while (slots[slot] != 0) {
        slot = slot + 1 == slotCount ? 0 : slot + 1;
      }
      slots[slot] =
          ((int) identityHashes[index] & hashMask) | (index / ListIndex.BLOCK_RECORDS + 1);
    }
  }
}
