package io.raftgraph.graph.memory;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.UnsafeApi;

/** Supplies aligned slabs of one huge page. Their addresses stay reserved forever. Lock-free. */
final class SlabSource {
  static final int SLAB_BYTES = 2 << 20;

  private static final int PAGE_BYTES = 4 << 10;
  private static final int REGION_SLAB_COUNT = 64;
  private static final int RESERVE_SLAB_COUNT = 16;
  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;

  private final Queue<Long> residentSlabs = new ConcurrentLinkedQueue<>();
  private final Queue<Long> untouchedSlabs = new ConcurrentLinkedQueue<>();

  /** Includes the slabs that are being faulted in, so that one missing slab occupies one thread. */
  private final AtomicInteger reserveCount = new AtomicInteger();

  long takeSlab() {
    Long slab = residentSlabs.poll();
    if (slab == null) {
      return takeUntouchedSlab();
    }
    reserveCount.decrementAndGet();
    return slab;
  }

  /** Faults in one slab, and returns true, unless the reserve is complete. */
  boolean extendReserve() {
    if (reserveCount.get() >= RESERVE_SLAB_COUNT) {
      return false;
    }
    reserveCount.incrementAndGet();
    long slab = takeUntouchedSlab();
    for (int offset = 0; offset < SLAB_BYTES; offset += PAGE_BYTES) {
      UnsafeApi.putByte(slab + offset, (byte) 0);
    }
    return residentSlabs.add(slab);
  }

  /** Returns the memory of {@code slab} to the operating system. */
  void releaseSlab(long slab) {
    adviseKernel(slab, SLAB_BYTES, MADV_DONTNEED);
    untouchedSlabs.add(slab);
  }

  private long takeUntouchedSlab() {
    Long slab = untouchedSlabs.poll();
    if (slab != null) {
      return slab;
    }
    long regionBytes = (long) REGION_SLAB_COUNT * SLAB_BYTES;
    long region =
        (UnsafeApi.allocateMemory(regionBytes + SLAB_BYTES) + SLAB_BYTES - 1) & -SLAB_BYTES;
    adviseKernel(region, regionBytes, MADV_HUGEPAGE);
    for (long offset = SLAB_BYTES; offset < regionBytes; offset += SLAB_BYTES) {
      untouchedSlabs.add(region + offset);
    }
    return region;
  }

  private static void adviseKernel(long address, long byteCount, int advice) {
    if (IS_LINUX) {
      CLibrary.callFunction("madvise", address, byteCount, advice);
    }
  }
}
