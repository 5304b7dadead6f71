package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

/** Reads a chain of {@link RecordBlocks}, one block per batch. */
final class DeltaRecordReader extends RecordReader {
  private long nextBlock;

  DeltaRecordReader open(long firstBlock) {
    nextBlock = firstBlock;
    discardBatch();
    return this;
  }

  @Override
  int loadBatch(int consumedBytes) {
    while (nextBlock != NULL) {
      long block = nextBlock;
      nextBlock = RecordBlocks.getNext(block);
      int size = RecordBlocks.getSize(block);
      if (size > 0) {
        OffHeapArena.copyToHeap(RecordBlocks.getContent(block), prepareBuffer(size), size);
        return size;
      }
    }
    return 0;
  }
}
