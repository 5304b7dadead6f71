package io.raftgraph.graph.store;

import io.raftgraph.graph.memory.PageCache;
import io.raftgraph.storage.file.ChunkTable;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.MappingFaults;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The mapping of a snapshot: which of its pages are cached, and the damage that was found in it.
 * Thread-safe. Loading needs no reference to the snapshot, and does nothing after the unmapping.
 */
final class SnapshotFile {
  /** For the readers that wait for their pages. */
  final ReadAhead readAhead = new ReadAhead();

  private final String path;
  private final MemorySegment content;
  private final PageCache pageCache;
  private volatile boolean isPreloading;
  private volatile @Nullable CorruptFileException corruption;

  SnapshotFile(String path, MemorySegment content, PageCache pageCache) {
    this.path = path;
    this.content = content;
    this.pageCache = pageCache;
  }

  long getSizeBytes() {
    return content.byteSize();
  }

  boolean isPartiallyCached() {
    return isPreloading || pageCache.isPartial();
  }

  @Nullable CorruptFileException getCorruption() {
    return corruption;
  }

  CorruptFileException recordCorruption(CorruptFileException damage) {
    corruption = damage;
    return damage;
  }

  /** Waits until both ranges are cached, or aborts the read; see {@link MissingPages}. */
  void awaitRanges(long firstOffset, long firstLength, long secondOffset, long secondLength) {
    boolean hasFirst = pageCache.containsRange(content, firstOffset, firstLength);
    boolean hasSecond = pageCache.containsRange(content, secondOffset, secondLength);
    if (hasFirst && hasSecond) {
      return;
    }
    // An unreadable page would be missing at every attempt.
    CorruptFileException damage = corruption;
    if (damage != null) {
      throw damage;
    }
    if (!isPreloading) {
      pageCache.reportEviction();
    }
    List<MissingPages.Range> ranges = new ArrayList<>(2);
    if (!hasFirst) {
      ranges.add(new MissingPages.Range(this, firstOffset, firstLength));
    }
    if (!hasSecond) {
      ranges.add(new MissingPages.Range(this, secondOffset, secondLength));
    }
    MissingPages.getThreadState().handleMiss(ranges);
  }

  void requestRange(long offset, long length) {
    pageCache.requestRange(content, offset, length);
  }

  void loadRange(long offset, long length) {
    readUnlessUnmapped(
        () -> {
          pageCache.loadRange(content, offset, length);
          MappingFaults.throwPendingFault();
        });
  }

  /** Reads and verifies the file on {@code executor}, unless all of it is cached. */
  void startPreload(ChunkTable table, Executor executor) {
    isPreloading = true;
    executor.execute(
        () -> {
          pageCache.runPreload(() -> readUnlessUnmapped(() -> verifyUnlessCached(table)));
          isPreloading = false;
        });
  }

  /**
   * Page faults let the kernel read ahead into huge pages, which {@link #loadRange} does not. So a
   * cached chunk may have been read a moment ago, and is verified too.
   */
  private void verifyUnlessCached(ChunkTable table) {
    if (!pageCache.containsRange(content, 0, content.byteSize())) {
      table.verifyContent(path, content);
    }
  }

  private void readUnlessUnmapped(Runnable read) {
    try {
      read.run();
    } catch (InternalError e) {
      corruption = MappingFaults.toCorruption(path, e);
    } catch (CorruptFileException e) {
      corruption = e;
    } catch (IllegalStateException e) {
      if (content.scope().isAlive()) {
        throw e;
      }
    }
  }
}
