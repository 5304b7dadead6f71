package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

/** Reads a chain of {@link RecordBlocks}. No batch spans two blocks. */
final class DeltaRecordReader extends RecordReader {
  /** The assumed size of a record, from which the size of a first batch follows. */
  static final int TYPICAL_RECORD_BYTES = 64;

  private byte[] buffer = new byte[0];
  private long block;
  private int batchOffset;
  private int batchEndOffset;
  private int maxBatchBytes;

  DeltaRecordReader open(long firstBlock) {
    return open(firstBlock, 0, Integer.MAX_VALUE);
  }

  /** Starts at the record at {@code offset} in the content of {@code firstBlock}. */
  DeltaRecordReader open(long firstBlock, int offset, int firstBatchBytes) {
    block = firstBlock;
    batchEndOffset = offset;
    maxBatchBytes = firstBatchBytes;
    discardBatch();
    return this;
  }

  /** Returns the offset of the current record in the content of its block. */
  int getRecordOffset() {
    return batchOffset + record.start;
  }

  @Override
  boolean loadBatch(int unreadBytes) {
    batchOffset = batchEndOffset - unreadBytes;
    while (batchOffset == RecordBlocks.getSize(block)) {
      long nextBlock = RecordBlocks.getNext(block);
      if (nextBlock == NULL) {
        return false;
      }
      block = nextBlock;
      batchOffset = 0;
      batchEndOffset = 0;
    }
    int remainingBytes = RecordBlocks.getSize(block) - batchOffset;
    copyBatch(Math.min(remainingBytes, maxBatchBytes));
    if (Varints.skipDelimited(buffer, 0) > maxBatchBytes) {
      copyBatch(remainingBytes);
    }
    return true;
  }

  private void copyBatch(int length) {
    if (buffer.length < length + ShortRanges.MAX_BYTES) {
      buffer = new byte[Math.max(length + ShortRanges.MAX_BYTES, 2 * buffer.length)];
    }
    OffHeapArena.copyToHeap(RecordBlocks.getContent(block) + batchOffset, buffer, length);
    batchEndOffset = batchOffset + length;
    setBatch(buffer, 0, length);
  }
}
