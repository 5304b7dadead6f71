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
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A major fault may be in any file, so it only starts a short search for misses. */
  private static final int POLLS_AFTER_FAULT = 20;

  private static final int POLLS_AFTER_MISS = 200;

  /** The smallest page size. A larger one only makes {@link #recentPages} less effective. */
  private static final int PAGE_SHIFT = 12;

  /** {@code madvise} requires an address that is a multiple of it. */
  private static final long PAGE_BYTES = CLibrary.callFunction("getpagesize") & Integer.MAX_VALUE;

  private static final int MADV_WILLNEED = 3;
  private static final int RUSAGE_SELF = 0;

  // The longs of struct rusage, and the index of ru_majflt.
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
    MemorySegment usage = Arena.global().allocate(ValueLayout.JAVA_LONG, USAGE_FIELD_COUNT);
    long faultCount = readMajorFaultCount(usage);
    int remainingPollCount = 0;
    while (true) {
      LockSupport.parkNanos(POLL_INTERVAL_NS);
      long previousFaultCount = faultCount;
      faultCount = readMajorFaultCount(usage);
      boolean hasFault =
          faultCount != previousFaultCount && preloadCount.get() == 0 && !hasRecentPreload;
      hasRecentPreload = false;
      if (hasRecentMiss) {
        hasRecentMiss = false;
        remainingPollCount = POLLS_AFTER_MISS;
      } else {
        remainingPollCount = Math.max(remainingPollCount - 1, hasFault ? POLLS_AFTER_FAULT : 0);
      }
      Arrays.fill(recentPages, 0);
      isPartial = remainingPollCount > 0;
    }
  }

  private static long readMajorFaultCount(MemorySegment usage) {
    CLibrary.callFunction("getrusage", RUSAGE_SELF, usage.address());
    return usage.getAtIndex(ValueLayout.JAVA_LONG, MAJOR_FAULT_FIELD);
  }
}
