package io.raftgraph.graph.store;

/**
 * The layout of the index that follows the records of a long list in a snapshot. First come the
 * offsets of its blocks of {@link #BLOCK_RECORDS} records, as longs relative to the list. Then
 * comes a linear-probing table of ints with one entry per record: the block's index plus 1 in the
 * low bits, and bits of the identity's hash in the rest. 0 is an empty slot.
 */
final class ListIndex {
  static final int BLOCK_RECORDS = 16;
  static final int MAX_UNINDEXED_RECORDS = 64;

  private ListIndex() {}

  static boolean isPresent(int recordCount) {
    return recordCount > MAX_UNINDEXED_RECORDS;
  }

  static long getSizeBytes(int recordCount) {
    return isPresent(recordCount)
        ? (long) getBlockCount(recordCount) * Long.BYTES
            + (long) getSlotCount(recordCount) * Integer.BYTES
        : 0;
  }

  static int getBlockCount(int recordCount) {
    return Math.ceilDiv(recordCount, BLOCK_RECORDS);
  }

  static int getSlotCount(int recordCount) {
    return recordCount + recordCount / 4;
  }

  /** Returns the mask of the bits of an entry that hold the block. */
  static int getBlockMask(int recordCount) {
    return -1 >>> Integer.numberOfLeadingZeros(getBlockCount(recordCount));
  }

  static int getHomeSlot(long identityHash, int slotCount) {
    return (int) (((identityHash >>> Integer.SIZE) * slotCount) >>> Integer.SIZE);
  }
}
