package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import io.raftgraph.protocol.wire.WireWriter;

/** Reads a chain of {@link RecordBlocks}, one block per batch. */
final class DeltaRecordReader extends RecordReader {
  private final WireWriter buffer = new WireWriter(0);
  private long nextBlock;

  DeltaRecordReader open(long firstBlock) {
    nextBlock = firstBlock;
    discardBatch();
    return this;
  }

  @Override
  boolean loadBatch(int unreadBytes) {
    while (nextBlock != NULL) {
      long block = nextBlock;
      nextBlock = RecordBlocks.getNext(block);
      int size = RecordBlocks.getSize(block);
      if (size > 0) {
        buffer.clear().reserve(size + ShortRanges.MAX_BYTES);
        OffHeapArena.copyToHeap(RecordBlocks.getContent(block), buffer.array(), size);
        setBatch(buffer.array(), 0, size);
        return true;
      }
    }
    return false;
  }
}
