package io.raftgraph.graph.memory;

import java.lang.foreign.MemorySegment;

/**
 * The operating system's cache of a node's mapped files. Only performance depends on it: a page may
 * be evicted right after any call. Thread-safe. See journal/page-cache.md.
 */
public interface PageCache {
  /** For memory that is never evicted. */
  PageCache COMPLETE =
      new PageCache() {
        @Override
        public boolean isPartial() {
          return false;
        }

        @Override
        public boolean containsRange(MemorySegment file, long offset, long length) {
          return true;
        }

        @Override
        public void requestRange(MemorySegment file, long offset, long length) {}

        @Override
        public void loadRange(MemorySegment file, long offset, long length) {}
      };

  /**
   * Returns whether pages were evicted lately. Readers then call {@link #containsRange} before each
   * access, because a page fault would block them while the kernel reads megabytes around it.
   */
  boolean isPartial();

  /** Sets {@link #isPartial} for a while, because a page of a preloaded file was missing. */
  default void reportEviction() {}

  /** Runs {@code preload}, whose page faults are no sign of a shortage. */
  default void runPreload(Runnable preload) {
    preload.run();
  }

  /** Returns whether all pages of the range are cached. */
  boolean containsRange(MemorySegment file, long offset, long length);

  /** Starts reading the missing pages of the range, and does not wait for them. */
  void requestRange(MemorySegment file, long offset, long length);

  /**
   * Reads the missing pages of the range, and no others. Blocks.
   *
   * @throws InternalError if a page is unreadable
   * @throws IllegalStateException if {@code file} has been unmapped
   */
  void loadRange(MemorySegment file, long offset, long length);
}
