package io.raftgraph.engine.stream;

import java.util.ArrayDeque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the history blocks that a fetch could not finish. Without it, an entry of many batches
 * would be read from its segment once per batch.
 */
final class LargeBlockCache {
  private record CachedBlock(int shard, EntryBlock block) {}

  private static final int MAX_BLOCK_COUNT = 64;
  private static final long MAX_BYTES = 16 << 20;

  private final ArrayDeque<CachedBlock> oldestFirst = new ArrayDeque<>();
  private long byteCount;

  void putBlock(int shard, EntryBlock block) {
    byteCount += block.getByteCount();
    while (!oldestFirst.isEmpty()
        && (byteCount > MAX_BYTES || oldestFirst.size() >= MAX_BLOCK_COUNT)) {
      byteCount -= oldestFirst.remove().block().getByteCount();
    }
    oldestFirst.add(new CachedBlock(shard, block));
  }

  /** Removes and returns a block that holds the entry at {@code index} of {@code shard}. */
  @Nullable EntryBlock takeBlock(int shard, long index) {
    for (Iterator<CachedBlock> blocks = oldestFirst.iterator(); blocks.hasNext(); ) {
      CachedBlock cached = blocks.next();
      if (cached.shard() == shard && cached.block().contains(index)) {
        blocks.remove();
        byteCount -= cached.block().getByteCount();
        return cached.block();
      }
    }
    return null;
  }

  void clear() {
    oldestFirst.clear();
    byteCount = 0;
  }
}
