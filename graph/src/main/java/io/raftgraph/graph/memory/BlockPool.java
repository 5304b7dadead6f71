package io.raftgraph.graph.memory;

import static io.raftgraph.graph.memory.SlabSource.SLAB_BYTES;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.agrona.UnsafeApi;

/**
 * Allocates native memory. A power of two from {@link #MIN_BLOCK_BYTES} to {@link #MAX_BLOCK_BYTES}
 * is cut from a huge page and reused; other sizes come from the C library.
 *
 * <p>It is lock-free, so that a preempted background thread cannot block an event loop.
 */
public final class BlockPool {
  public static final int MIN_BLOCK_BYTES = 4 << 10;
  public static final int MAX_BLOCK_BYTES = SLAB_BYTES;
  public static final BlockPool SHARED = new BlockPool();

  private static final long MIN_RETAINED_BYTES = 128 << 20;

  private final SlabSource slabs = new SlabSource();

  /** By the base-2 logarithm of the size. */
  private final List<Queue<Long>> freeBlocks =
      Stream.<Queue<Long>>generate(ConcurrentLinkedQueue::new).limit(Integer.SIZE).toList();

  private final AtomicLong slabBytes = new AtomicLong();
  private final AtomicLong usedBytes = new AtomicLong();
  private volatile Runnable slabListener = () -> {};

  BlockPool() {}

  /** Returns the address of {@code byteCount} uninitialized bytes. */
  public long allocateBlock(long byteCount) {
    if (!isPooled(byteCount)) {
      return UnsafeApi.allocateMemory(byteCount);
    }
    usedBytes.addAndGet(byteCount);
    Queue<Long> blocks = getFreeBlocks(byteCount);
    Long block = blocks.poll();
    if (block != null) {
      return block;
    }
    long slab = slabs.takeSlab();
    slabBytes.addAndGet(SLAB_BYTES);
    for (long offset = byteCount; offset < SLAB_BYTES; offset += byteCount) {
      blocks.add(slab + offset);
    }
    slabListener.run();
    return slab;
  }

  /** Frees the result of {@code allocateBlock(byteCount)}. Does nothing if {@code address} is 0. */
  public void freeBlock(long address, long byteCount) {
    if (address != 0 && isPooled(byteCount)) {
      usedBytes.addAndGet(-byteCount);
      getFreeBlocks(byteCount).add(address);
    } else {
      UnsafeApi.freeMemory(address);
    }
  }

  /** Sets the task that an allocating thread runs when {@link #extendReserve} has work. */
  public void setSlabListener(Runnable listener) {
    slabListener = listener;
  }

  /** Faults in one huge page for later allocations, and returns true, unless enough are ready. */
  public boolean extendReserve() {
    return slabs.extendReserve();
  }

  /** Returns the memory that is ready for reuse, without the reserve. */
  public long getFreeBytes() {
    return slabBytes.get() - usedBytes.get();
  }

  /** Returns free memory beyond a quarter of the used memory to the operating system. */
  public void releaseExcessMemory() {
    for (int blockBytes = MAX_BLOCK_BYTES;
        blockBytes >= MIN_BLOCK_BYTES && hasExcessMemory();
        blockBytes /= 2) {
      releaseFreeSlabs(blockBytes);
    }
  }

  private void releaseFreeSlabs(int blockBytes) {
    Queue<Long> blocks = getFreeBlocks(blockBytes);
    Map<Long, List<Long>> blocksBySlab = new TreeMap<>();
    for (Long block = blocks.poll(); block != null; block = blocks.poll()) {
      blocksBySlab.computeIfAbsent(block & -SLAB_BYTES, _ -> new ArrayList<>()).add(block);
    }
    blocksBySlab.forEach(
        (slab, slabBlocks) -> {
          if (slabBlocks.size() == SLAB_BYTES / blockBytes && hasExcessMemory()) {
            slabBytes.addAndGet(-SLAB_BYTES);
            slabs.releaseSlab(slab);
          } else {
            blocks.addAll(slabBlocks);
          }
        });
  }

  private boolean hasExcessMemory() {
    return getFreeBytes() > Math.max(MIN_RETAINED_BYTES, usedBytes.get() / 4);
  }

  private Queue<Long> getFreeBlocks(long blockBytes) {
    return freeBlocks.get(Long.numberOfTrailingZeros(blockBytes));
  }

  private static boolean isPooled(long byteCount) {
    return Long.bitCount(byteCount) == 1
        && byteCount >= MIN_BLOCK_BYTES
        && byteCount <= MAX_BLOCK_BYTES;
  }
}
