package io.raftgraph.engine.stream.fetch;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The newest applied entries of one replica. Its loop appends, and all loops of the node read,
 * without waiting for each other. Entries are copied into recycled blocks, so that the collector
 * never has to move millions of small, short-lived arrays.
 */
public final class TailCache {
  private static final int MAX_BLOCK_BYTES = 60 << 10;
  private static final int BLOCK_BYTES_PER_ENTRY = 128;

  private final List<EntryBlock> newestFirst = new CopyOnWriteArrayList<>();

  /** An evicted block is recycled only if no scan is in progress after its removal. */
  private final AtomicInteger scanCount = new AtomicInteger();

  private final AtomicLong endIndex;

  // Confined to the appending loop.
  private @Nullable EntryBlock openBlock;
  private long byteCount;

  TailCache(long firstIndex) {
    endIndex = new AtomicLong(firstIndex);
  }

  /** Returns the index after the last entry. */
  public long getEndIndex() {
    return endIndex.get();
  }

  /** Appends the entry at {@link #getEndIndex}. Full blocks take at most {@code capacityBytes}. */
  void appendEntry(long term, boolean isData, byte[] payload, long capacityBytes) {
    if (openBlock == null || !openBlock.hasCapacityFor(payload)) {
      openBlock = allocateBlock(payload, capacityBytes);
      byteCount += openBlock.getByteCount();
      newestFirst.addFirst(openBlock);
    }
    openBlock.appendEntry(term, isData, payload);
    endIndex.setRelease(endIndex.getPlain() + 1);
  }

  /** Advances {@code scanner} until it is full or its next entry is not cached. */
  public void scanEntries(LogScanner scanner, WireWriter output) {
    scanCount.incrementAndGet();
    try {
      while (!scanner.isFull() && scanner.getNextIndex() < getEndIndex()) {
        EntryBlock block = findBlock(scanner.getNextIndex());
        if (block == null) {
          return;
        }
        scanner.scanBlock(block, output);
      }
    } finally {
      scanCount.decrementAndGet();
    }
  }

  private @Nullable EntryBlock findBlock(long index) {
    for (EntryBlock block : newestFirst) {
      if (block.contains(index)) {
        return block;
      }
    }
    return null;
  }

  /**
   * Shrinks the cache to {@code capacityBytes}, and returns an empty block that fits {@code
   * payload}.
   */
  private EntryBlock allocateBlock(byte[] payload, long capacityBytes) {
    EntryBlock evictedBlock = null;
    while (byteCount > capacityBytes) {
      evictedBlock = newestFirst.removeLast();
      byteCount -= evictedBlock.getByteCount();
    }
    if (evictedBlock != null
        && evictedBlock.getByteCount() <= 2 * MAX_BLOCK_BYTES
        && scanCount.get() == 0
        && evictedBlock.reset(getEndIndex()).hasCapacityFor(payload)) {
      return evictedBlock;
    }
    int blockBytes = (int) Math.min(MAX_BLOCK_BYTES, capacityBytes / 2);
    return new EntryBlock(
        getEndIndex(),
        Math.max(blockBytes, payload.length),
        1 + blockBytes / BLOCK_BYTES_PER_ENTRY);
  }
}
