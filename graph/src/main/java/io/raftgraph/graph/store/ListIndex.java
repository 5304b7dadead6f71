package io.raftgraph.graph.store;

/**
 * The layout of the index that follows the records of a long list in a snapshot. It is two {@link
 * PackedArrays}. The first has the offsets of the blocks of {@link #BLOCK_RECORDS} records,
 * relative to the list. The second is a linear-probing table with one entry per record: the block's
 * index plus 1 in the low bits, and bits of the identity's hash in the rest. 0 is an empty slot.
 */
enum ListIndex {
  /** Formats 1 and 2: offsets of 64 bits and entries of 32. */
  FIXED_WIDTH,
  /** Offsets and entries have only the bits that their list needs. */
  PACKED;

  static final int BLOCK_RECORDS = 16;
  static final int MAX_UNINDEXED_RECORDS = 64;

  /** A lookup of an absent edge passes 12 entries on average, so one in 5 scans a block. */
  private static final int HASH_BITS = 6;

  static boolean isPresent(int recordCount) {
    return recordCount > MAX_UNINDEXED_RECORDS;
  }

  long getSizeBytes(int recordCount, long recordBytes) {
    return isPresent(recordCount)
        ? getBlockOffsetBytes(recordCount, recordBytes)
            + PackedArrays.getSizeBytes(getSlotCount(recordCount), getEntryBits(recordCount))
        : 0;
  }

  long getBlockOffsetBytes(int recordCount, long recordBytes) {
    return PackedArrays.getSizeBytes(getBlockCount(recordCount), getOffsetBits(recordBytes));
  }

  int getOffsetBits(long recordBytes) {
    return this == PACKED ? PackedArrays.getBitLength(recordBytes) : Long.SIZE;
  }

  int getEntryBits(int recordCount) {
    return this == PACKED
        ? Math.min(PackedArrays.getBitLength(getBlockCount(recordCount)) + HASH_BITS, Integer.SIZE)
        : Integer.SIZE;
  }

  /** Returns the mask of the bits of an entry that hold the hash. */
  int getHashMask(int recordCount) {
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
