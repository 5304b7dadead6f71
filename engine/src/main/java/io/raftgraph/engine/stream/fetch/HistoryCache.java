package io.raftgraph.engine.stream.fetch;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that one loop has last read from segments. Consumers that resume together then share
 * each read, and an entry of many batches is read once.
 */
final class HistoryCache {
  private record CachedBlock(int shard, EntryBlock block) {}

  private static final int MAX_BLOCK_COUNT = 256;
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

  /** Returns a block that holds the entry at {@code index} of {@code shard}. */
  @Nullable EntryBlock findBlock(int shard, long index) {
    for (CachedBlock cached : oldestFirst.reversed()) {
      if (cached.shard() == shard && cached.block().contains(index)) {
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
