package io.raftgraph.server;

import io.raftgraph.graph.memory.CLibrary;
import io.raftgraph.graph.memory.PageCache;
import io.raftgraph.server.loop.ThreadScheduling;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Linux's page cache, seen through {@code mincore} and {@code madvise}. While it holds all
 * snapshots, readers make no system call, and a thread watches the major faults of the process.
 */
final class SystemPageCache implements PageCache {
  /** Until the next poll, each fault may read megabytes, and so evict more pages. */
  private static final long BUSY_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long IDLE_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A process is busy above this share of one core. */
  private static final double MAX_IDLE_CPU_SHARE = 0.1;

  /** A major fault may be in any file, so it only starts a short search for misses. */
  private static final long PARTIAL_AFTER_FAULT_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long PARTIAL_AFTER_MISS_NS = TimeUnit.SECONDS.toNanos(10);

  /** The smallest page size. A larger one only makes {@link #recentPages} less effective. */
  private static final int PAGE_SHIFT = 12;

  /** {@code madvise} requires an address that is a multiple of it. */
  private static final long PAGE_BYTES = CLibrary.callFunction("getpagesize") & Integer.MAX_VALUE;

  private static final int MADV_WILLNEED = 3;
  private static final int RUSAGE_SELF = 0;

  private record Usage(long userTimeNs, long majorFaultCount) {}

  // The longs of struct rusage, which begins with ru_utime, and the index of ru_majflt.
  private static final int USAGE_FIELD_COUNT = 18;
  private static final int MAJOR_FAULT_FIELD = 9;

  /**
   * A direct-mapped table of the pages that were found since the last poll, which saves most system
   * calls of a scan. Threads race on it, which at worst costs a call or a page fault.
   */
  private final long[] recentPages = new long[4096];

  private final AtomicInteger preloadCount = new AtomicInteger();
  private volatile boolean isPartial;
  private volatile boolean hasRecentMiss;
  private volatile boolean hasRecentPreload;

  void startMonitor() {
    Thread.ofPlatform().name("page-cache").daemon().start(this::monitorFaults);
  }

  @Override
  public boolean isPartial() {
    return isPartial;
  }

  @Override
  public void reportEviction() {
    hasRecentMiss = true;
    isPartial = true;
  }

  @Override
  public void runPreload(Runnable preload) {
    preloadCount.incrementAndGet();
    try {
      preload.run();
    } finally {
      hasRecentPreload = true;
      preloadCount.decrementAndGet();
    }
  }

  @Override
  public boolean containsRange(MemorySegment file, long offset, long length) {
    long firstPage = (file.address() + offset) >>> PAGE_SHIFT;
    long lastPage = (file.address() + offset + length - 1) >>> PAGE_SHIFT;
    if (lastPage - firstPage <= 1 && isRecent(firstPage) && isRecent(lastPage)) {
      return true;
    }
    if (!file.asSlice(offset, length).isLoaded()) {
      return false;
    }
    recentPages[getSlot(firstPage)] = firstPage;
    recentPages[getSlot(lastPage)] = lastPage;
    return true;
  }

  /** The advice changes no content, so it is harmless if the address has been unmapped. */
  @Override
  public void requestRange(MemorySegment file, long offset, long length) {
    long address = file.address() + offset;
    long pageAddress = address & -PAGE_BYTES;
    CLibrary.callFunction("madvise", pageAddress, address + length - pageAddress, MADV_WILLNEED);
  }

  @Override
  public void loadRange(MemorySegment file, long offset, long length) {
    // MADV_WILLNEED, and then an access to each page, which waits for it without read-around.
    file.asSlice(offset, length).load();
  }

  private boolean isRecent(long page) {
    return recentPages[getSlot(page)] == page;
  }

  private int getSlot(long page) {
    return (int) page & (recentPages.length - 1);
  }

  private void monitorFaults() {
    ThreadScheduling.unbind();
    MemorySegment buffer = Arena.global().allocate(ValueLayout.JAVA_LONG, USAGE_FIELD_COUNT);
    Usage usage = readUsage(buffer);
    long partialUntilNs = System.nanoTime();
    for (long intervalNs = BUSY_POLL_INTERVAL_NS; ; ) {
      LockSupport.parkNanos(intervalNs);
      Usage previous = usage;
      usage = readUsage(buffer);
      boolean hadPreload = preloadCount.get() > 0 || hasRecentPreload;
      hasRecentPreload = false;
      long nowNs = System.nanoTime();
      if (hasRecentMiss) {
        hasRecentMiss = false;
        partialUntilNs = nowNs + PARTIAL_AFTER_MISS_NS;
      } else if (usage.majorFaultCount != previous.majorFaultCount && !hadPreload) {
        partialUntilNs = Math.max(partialUntilNs, nowNs + PARTIAL_AFTER_FAULT_NS);
      }
      if (isPartial || hadPreload) {
        Arrays.fill(recentPages, 0);
      }
      boolean isShort = nowNs < partialUntilNs;
      if (isPartial != isShort) {
        isPartial = isShort;
      }
      intervalNs =
          usage.userTimeNs - previous.userTimeNs > MAX_IDLE_CPU_SHARE * intervalNs
              ? BUSY_POLL_INTERVAL_NS
              : IDLE_POLL_INTERVAL_NS;
    }
  }

  private static Usage readUsage(MemorySegment buffer) {
    CLibrary.callFunction("getrusage", RUSAGE_SELF, buffer.address());
    return new Usage(
        TimeUnit.SECONDS.toNanos(buffer.getAtIndex(ValueLayout.JAVA_LONG, 0))
            + TimeUnit.MICROSECONDS.toNanos(buffer.getAtIndex(ValueLayout.JAVA_LONG, 1)),
        buffer.getAtIndex(ValueLayout.JAVA_LONG, MAJOR_FAULT_FIELD));
  }
}
