package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

/** Reads a chain of {@link RecordBlocks}. No batch spans two blocks. */
final class DeltaRecordReader extends RecordReader {
  private static final int MIN_BATCH_BYTES = 128;

  private byte[] buffer = new byte[0];
  private long block;
  private int batchOffset;
  private int batchEndOffset;

  /** What remains of the caller's estimate. Once it is used up, batches are whole blocks. */
  private int expectedBytes;

  /** Keeps the compiler from removing the load that prefetches the next descriptor. */
  @SuppressWarnings("UnusedVariable")
  private int nextBlockBytes;

  DeltaRecordReader open(long firstBlock) {
    return open(firstBlock, 0, Integer.MAX_VALUE);
  }

  /** Starts at the record at {@code offset} in the content of {@code firstBlock}. */
  DeltaRecordReader open(long firstBlock, int offset, int expectedBytes) {
    block = firstBlock;
    batchEndOffset = offset;
    this.expectedBytes = expectedBytes;
    discardBatch();
    return this;
  }

  /** Like {@link #next} after {@link #open(long)}, but stays in that block. */
  boolean nextInBlock() {
    return record.end < RecordBlocks.getSize(block) && next();
  }

  /** Searches only {@code searchedBlock} for the identity of {@code position}. */
  boolean scanBlock(long searchedBlock, EdgeRecord position) {
    open(searchedBlock);
    while (nextInBlock()) {
      if (record.hasIdentityOf(position)) {
        return true;
      }
    }
    return false;
  }

  long getBlock() {
    return block;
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
    int batchBytes = remainingBytes;
    if (expectedBytes > 0) {
      batchBytes = Math.min(remainingBytes, Math.max(expectedBytes, MIN_BATCH_BYTES));
      expectedBytes -= batchBytes;
    } else if (RecordBlocks.getNext(block) != NULL) {
      nextBlockBytes = RecordBlocks.getSize(RecordBlocks.getNext(block));
    }
    copyBatch(batchBytes);
    if (Varints.skipDelimited(buffer, 0) > batchBytes) {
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
