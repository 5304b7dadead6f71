package io.raftgraph.graph.store;

/**
 * The layout of the index that follows the records of a long list in a snapshot. It is two {@link
 * PackedArrays}. The first has the offsets of the blocks of {@link #BLOCK_RECORDS} records,
 * relative to the list. The second is a linear-probing table with one entry per record: the block's
 * index plus 1 in the low bits, and bits of the identity's hash in the rest. 0 is an empty slot.
 */
final class ListIndex {
  static final int BLOCK_RECORDS = 16;
  static final int MAX_UNINDEXED_RECORDS = 64;

  /** A lookup of an absent edge passes 12 entries on average, so one in 5 scans a block. */
  private static final int HASH_BITS = 6;

  private ListIndex() {}

  static boolean isPresent(int recordCount) {
    return recordCount > MAX_UNINDEXED_RECORDS;
  }

  static long getSizeBytes(int recordCount, long recordBytes) {
    return isPresent(recordCount)
        ? getBlockOffsetBytes(recordCount, recordBytes)
            + PackedArrays.getSizeBytes(getSlotCount(recordCount), getEntryBits(recordCount))
        : 0;
  }

  static long getBlockOffsetBytes(int recordCount, long recordBytes) {
    return PackedArrays.getSizeBytes(getBlockCount(recordCount), getOffsetBits(recordBytes));
  }

  static int getOffsetBits(long recordBytes) {
    return PackedArrays.getBitLength(recordBytes);
  }

  static int getEntryBits(int recordCount) {
    return Math.min(
        PackedArrays.getBitLength(getBlockCount(recordCount)) + HASH_BITS, Integer.SIZE);
  }

  /** Returns the mask of the bits of an entry that hold the hash. */
  static int getHashMask(int recordCount) {
    return (-1 >>> (Integer.SIZE - getEntryBits(recordCount))) & ~getBlockMask(recordCount);
  }

  /** Returns the mask of the bits of an entry that hold the block. */
  static int getBlockMask(int recordCount) {
    return -1 >>> Integer.numberOfLeadingZeros(getBlockCount(recordCount));
  }

  static int getBlockCount(int recordCount) {
    return Math.ceilDiv(recordCount, BLOCK_RECORDS);
  }

  static int getSlotCount(int recordCount) {
    return recordCount + recordCount / 4;
  }

  static int getHomeSlot(long identityHash, int slotCount) {
    return (int) (((identityHash >>> Integer.SIZE) * slotCount) >>> Integer.SIZE);
  }
}
