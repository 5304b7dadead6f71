package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.MalformedDataException;

/** Reads and searches one list of a snapshot. */
final class SnapshotRecordReader extends RecordReader {
  /** Holds about 21 payment edges: a page of 20, and the one that shows that there are more. */
  private static final int FIRST_BATCH_BYTES = 1408;

  private static final int MAX_BATCH_BYTES = 16 << 10;
  private static final int SEARCH_BATCH_BYTES = 96;

  private final SnapshotWindow window = new SnapshotWindow();
  private Snapshot snapshot = Snapshot.EMPTY;
  private long listOffset;
  private long recordsEnd;
  private int recordCount;
  private long batchEndOffset;
  private int nextBatchBytes;

  /** Opens the current list of {@code header}. */
  void open(Snapshot source, VertexHeader header) {
    snapshot = source;
    listOffset = header.listOffset;
    recordsEnd = listOffset + header.recordBytes;
    recordCount = header.recordCount;
    source.content.checkRange(listOffset, header.recordBytes);
    moveTo(listOffset, FIRST_BATCH_BYTES);
  }

  /** Moves before the block whose range contains {@code position}. */
  void seekBlock(EdgeRecord position, SymbolTable labels) {
    if (!ListIndex.isPresent(recordCount)) {
      return;
    }
    int low = 0;
    int high = ListIndex.getBlockCount(recordCount) - 1;
    // Most windows end in the present, so the search tries the newest block first.
    for (int block = 1; low < high; block = (low + high + 1) >>> 1) {
      moveTo(getBlockOffset(block), SEARCH_BATCH_BYTES);
      if (next() && record.compare(position, labels) <= 0) {
        low = block;
      } else {
        high = block - 1;
      }
    }
    moveTo(getBlockOffset(low), FIRST_BATCH_BYTES);
  }

  /** Moves to the record with the identity of {@code position}, if there is one. */
  boolean findIdentity(EdgeRecord position) {
    if (!ListIndex.isPresent(recordCount)) {
      return scanForIdentity(position, recordCount);
    }
    long hash = position.hashIdentity();
    long tableOffset = recordsEnd + (long) ListIndex.getBlockCount(recordCount) * Long.BYTES;
    int slotCount = ListIndex.getSlotCount(recordCount);
    int blockMask = ListIndex.getBlockMask(recordCount);
    int slot = ListIndex.getHomeSlot(hash, slotCount);
    for (int probeCount = 0; probeCount < slotCount; probeCount++) {
      int entry = window.readInt(snapshot.content, tableOffset + (long) slot * Integer.BYTES);
      if (entry == 0) {
        return false;
      }
      if (((entry ^ (int) hash) & ~blockMask) == 0) {
        moveTo(getBlockOffset((entry & blockMask) - 1), FIRST_BATCH_BYTES);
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
    long remainingBytes = recordsEnd - offset;
    if (remainingBytes <= 0) {
      return false;
    }
    int batchBytes = (int) Math.min(remainingBytes, nextBatchBytes);
    nextBatchBytes = Math.min(2 * nextBatchBytes, MAX_BATCH_BYTES);
    int index = window.loadRange(snapshot.content, offset, batchBytes);
    int firstRecordBytes = Varints.skipDelimited(window.array(), index) - index;
    if (firstRecordBytes < 0 || firstRecordBytes > remainingBytes) {
      throw new MalformedDataException("the record at offset " + offset + " exceeds its list");
    }
    if (firstRecordBytes > batchBytes) {
      batchBytes = firstRecordBytes;
      index = window.loadRange(snapshot.content, offset, batchBytes);
    }
    setBatch(window.array(), index, batchBytes);
    batchEndOffset = offset + batchBytes;
    return true;
  }

  private long getBlockOffset(int block) {
    return listOffset + window.readLong(snapshot.content, recordsEnd + (long) block * Long.BYTES);
  }

  private void moveTo(long offset, int batchBytes) {
    batchEndOffset = offset;
    nextBatchBytes = batchBytes;
    discardBatch();
  }
}
