package io.raftgraph.engine.stream;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The newest applied entries of one replica, shared by all of its readers. Entries are copied into
 * recycled blocks, so that the collector never has to move millions of small, short-lived arrays.
 */
final class TailCache {
  private static final int MAX_BLOCK_BYTES = 60 << 10;

  private final ArrayDeque<EntryBlock> newestFirst = new ArrayDeque<>();
  private long sealedBytes;

  void appendEntry(long index, long term, boolean isData, byte[] payload, long capacityBytes) {
    EntryBlock block = newestFirst.peekFirst();
    if (block == null || block.getEndIndex() != index) {
      clear();
      block = new EntryBlock().reset(index);
      newestFirst.addFirst(block);
    } else if (block.getByteCount() >= Math.min(MAX_BLOCK_BYTES, capacityBytes / 2)) {
      sealedBytes += block.getByteCount();
      block = evictBlocks(capacityBytes).reset(index);
      newestFirst.addFirst(block);
    }
    block.appendEntry(term, isData, payload);
  }

  @Nullable EntryBlock findBlock(long index) {
    for (EntryBlock block : newestFirst) {
      if (block.contains(index)) {
        return block;
      }
    }
    return null;
  }

  void clear() {
    newestFirst.clear();
    sealedBytes = 0;
  }

  /** Shrinks the cache to {@code capacityBytes}, and returns an unused block. */
  private EntryBlock evictBlocks(long capacityBytes) {
    EntryBlock reusableBlock = null;
    while (sealedBytes > capacityBytes) {
      EntryBlock evictedBlock = newestFirst.removeLast();
      sealedBytes -= evictedBlock.getByteCount();
      if (evictedBlock.getByteCount() <= 2 * MAX_BLOCK_BYTES) {
        reusableBlock = evictedBlock;
      }
    }
    return reusableBlock == null ? new EntryBlock() : reusableBlock;
  }
}
