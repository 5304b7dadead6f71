package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.MalformedDataException;

/** Reads and searches one list of a snapshot. */
final class SnapshotRecordReader extends RecordReader {
  static final int MAX_BATCH_BYTES = 16 << 10;

  private static final int SEARCH_BATCH_BYTES = 96;

  /** Covers the length of any record. */
  private static final int MIN_BATCH_BYTES = 8;

  private final SnapshotWindow window = new SnapshotWindow();
  private final ListLocation list;
  private SnapshotContent content = SnapshotContent.EMPTY;
  private long batchEndOffset;

  /** The offset in the snapshot of the first byte of the record's array. */
  private long arrayOffset;

  private int nextBatchBytes;

  /** The reader follows changes of {@code list} when it is opened again. */
  SnapshotRecordReader(ListLocation list) {
    this.list = list;
  }

  /** Moves before the first record. The first batch will have about {@code batchCount} records. */
  void open(Snapshot snapshot, int batchCount) {
    content = snapshot.content;
    moveTo(list.listOffset, list.estimateBytes(batchCount));
  }

  long getRecordOffset() {
    return arrayOffset + record.start;
  }

  /**
   * If deleted pages follow the current record, moves to a deleted record near their end and
   * returns true.
   */
  boolean skipPages(DeletedPages deletedPages) {
    if (!ListIndex.isPresent(list.recordCount)) {
      return false;
    }
    long offset = getRecordOffset();
    long runEnd = deletedPages.findLivePage(offset);
    if (runEnd - offset <= DeletedPages.PAGE_BYTES) {
      return false;
    }
    int low = 0;
    int high = ListIndex.getBlockCount(list.recordCount) - 1;
    while (low < high) {
      int block = (low + high + 1) >>> 1;
      if (getBlockOffset(block) < runEnd) {
        low = block;
      } else {
        high = block - 1;
      }
    }
    moveTo(Math.max(offset, getBlockOffset(low)), list.estimateBytes(ListIndex.BLOCK_RECORDS));
    return next();
  }

  /** Moves before the block whose range contains {@code position}. */
  void seekBlock(EdgeRecord position, SymbolTable labels) {
    if (!ListIndex.isPresent(list.recordCount)) {
      return;
    }
    int low = 0;
    int high = ListIndex.getBlockCount(list.recordCount) - 1;
    // Most windows end in the present, so the search tries the newest block first.
    for (int block = 1; low < high; block = (low + high + 1) >>> 1) {
      moveTo(getBlockOffset(block), SEARCH_BATCH_BYTES);
      if (next() && record.compare(position, labels) <= 0) {
        low = block;
      } else {
        high = block - 1;
      }
    }
    moveTo(getBlockOffset(low), list.estimateBytes(ListIndex.BLOCK_RECORDS));
  }

  /** Moves to the record with the identity of {@code position}, if there is one. */
  boolean findIdentity(Snapshot snapshot, EdgeRecord position) {
    open(snapshot, list.recordCount);
    if (!ListIndex.isPresent(list.recordCount)) {
      return scanForIdentity(position, list.recordCount);
    }
    long hash = position.hashIdentity();
    long tableOffset = list.getIdentityTableOffset();
    int entryBits = ListIndex.getEntryBits(list.recordCount);
    int hashMask = ListIndex.getHashMask(list.recordCount);
    int slotCount = ListIndex.getSlotCount(list.recordCount);
    int blockMask = ListIndex.getBlockMask(list.recordCount);
    int slot = ListIndex.getHomeSlot(hash, slotCount);
    for (int probeCount = 0; probeCount < slotCount; probeCount++) {
      int entry = (int) PackedArrays.readElement(content, window, tableOffset, slot, entryBits);
      if (entry == 0) {
        return false;
      }
      if (((entry ^ (int) hash) & hashMask) == 0) {
        moveTo(
            getBlockOffset((entry & blockMask) - 1), list.estimateBytes(ListIndex.BLOCK_RECORDS));
        if (scanForIdentity(position, ListIndex.BLOCK_RECORDS)) {
          return true;
        }
      }
      slot = slot + 1 == slotCount ? 0 : slot + 1;
    }
    throw new MalformedDataException("the index at offset " + tableOffset + " has no empty slot");
  }

  @Override
  boolean loadBatch(int unreadBytes) {
    long offset = batchEndOffset - unreadBytes;
    long remainingBytes = list.listOffset + list.recordBytes - offset;
    if (remainingBytes <= 0) {
      return false;
    }
    int batchBytes = (int) Math.min(remainingBytes, nextBatchBytes);
    nextBatchBytes = Math.min(2 * nextBatchBytes, MAX_BATCH_BYTES);
    int index = window.loadRange(content, offset, batchBytes);
    int firstRecordBytes = Varints.skipDelimited(window.array(), index) - index;
    if (firstRecordBytes < 0 || firstRecordBytes > remainingBytes) {
      throw new MalformedDataException("the record at offset " + offset + " exceeds its list");
    }
    if (firstRecordBytes > batchBytes) {
      batchBytes = firstRecordBytes;
      index = window.loadRange(content, offset, batchBytes);
    }
    setBatch(window.array(), index, batchBytes);
    arrayOffset = offset - index;
    batchEndOffset = offset + batchBytes;
    return true;
  }

  private long getBlockOffset(int block) {
    long indexOffset = list.listOffset + list.recordBytes;
    int offsetBits = ListIndex.getOffsetBits(list.recordBytes);
    return list.listOffset
        + PackedArrays.readElement(content, window, indexOffset, block, offsetBits);
  }

  private void moveTo(long offset, int batchBytes) {
    batchEndOffset = offset;
    nextBatchBytes = Math.max(batchBytes, MIN_BATCH_BYTES);
    discardBatch();
  }
}
