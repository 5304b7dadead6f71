package io.raftgraph.testing.simulation;

import io.raftgraph.graph.memory.PageCache;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.SplittableRandom;

/**
 * The page cache of one process. Its pages are tiny, so that reads of small snapshots miss at every
 * step. A new mapping has no cached page.
 */
final class SimulatedPageCache implements PageCache {
  private static final int PAGE_BYTES = 128;

  private final SplittableRandom random;
  private final IdentityHashMap<MemorySegment, BitSet> cachedPagesByFile = new IdentityHashMap<>();

  /** If false, all pages are cached. */
  boolean isPartial;

  /** The chance that a lookup first evicts all pages of its file. */
  double evictionChance;

  /** The chance that a load finds an unreadable page. */
  double readErrorChance;

  /** Set while a background task runs. */
  boolean isInBackground;

  /** The loads for which an event loop has waited. */
  long blockingLoadCount;

  SimulatedPageCache(long seed) {
    random = new SplittableRandom(seed);
  }

  @Override
  public boolean isPartial() {
    return isPartial;
  }

  @Override
  public boolean containsRange(MemorySegment file, long offset, long length) {
    if (!isPartial) {
      return true;
    }
    if (random.nextDouble() < evictionChance) {
      cachedPagesByFile.remove(file);
    }
    return getCachedPages(file).nextClearBit(getPage(offset)) > getPage(offset + length - 1);
  }

  @Override
  public void requestRange(MemorySegment file, long offset, long length) {}

  @Override
  public void loadRange(MemorySegment file, long offset, long length) {
    if (!file.scope().isAlive()) {
      throw new IllegalStateException("the file is unmapped");
    }
    if (random.nextDouble() < readErrorChance) {
      throw new InternalError("a page is unreadable");
    }
    blockingLoadCount += isInBackground ? 0 : 1;
    MemorySegment range = file.asSlice(offset, length);
    getCachedPages(file).set(getPage(offset), getPage(offset + range.byteSize() - 1) + 1);
  }

  private BitSet getCachedPages(MemorySegment file) {
    return cachedPagesByFile.computeIfAbsent(file, _ -> new BitSet());
  }

  private static int getPage(long offset) {
    return Math.toIntExact(offset / PAGE_BYTES);
  }
}
