package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.READABLE_PADDING_BYTES;

import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * Allocates the nodes of a delta, which never move, and names them by 32-bit handles: a page number
 * and an offset in words. No handle is -1, and 0 stands for {@code NULL}. Not thread-safe.
 */
final class NodeArena {
  private static final int OFFSET_BITS = 15;
  private static final int MIN_PAGE_BYTES = 512;
  private static final int MAX_PAGE_BYTES = Long.BYTES << OFFSET_BITS;
  private static final int MAX_PAGE_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);

  private final OffHeapArena arena;
  private long[] pageAddresses = new long[8];
  private int page;
  private int pageBytes;
  private int usedBytes;

  /** The nodes live as long as {@code arena}. */
  NodeArena(OffHeapArena arena) {
    this.arena = arena;
  }

  long getAddress(int handle) {
    return pageAddresses[handle >>> OFFSET_BITS]
        + (handle & ((1L << OFFSET_BITS) - 1)) * Long.BYTES;
  }

  /** Returns the handle of {@code byteCount} zeroed bytes. */
  int allocateNode(int byteCount) {
    int alignedBytes = (byteCount + Long.BYTES - 1) & -Long.BYTES;
    if (alignedBytes > pageBytes - usedBytes) {
      addPage(alignedBytes);
    }
    int handle = (page << OFFSET_BITS) | (usedBytes / Long.BYTES);
    for (int end = usedBytes + alignedBytes; usedBytes < end; usedBytes += Long.BYTES) {
      UnsafeApi.putLong(pageAddresses[page] + usedBytes, 0);
    }
    return handle;
  }

  private void addPage(int minBytes) {
    if (page + 1 == MAX_PAGE_COUNT) {
      throw new IllegalStateException("the nodes of a delta exceed " + MAX_PAGE_COUNT + " pages");
    }
    if (++page == pageAddresses.length) {
      pageAddresses = Arrays.copyOf(pageAddresses, 2 * page);
    }
    int paddedBytes =
        Math.clamp(
            Long.highestOneBit(arena.getAllocatedBytes() / 8), MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    pageBytes = Math.max(minBytes, paddedBytes - READABLE_PADDING_BYTES);
    pageAddresses[page] = arena.allocate(pageBytes);
    usedBytes = 0;
  }
}
