package io.raftgraph.graph.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets an event loop read a store without waiting for the disk. Within {@link #tryRead}, a read
 * that reaches an uncached page of a snapshot is aborted. Another thread then loads the recorded
 * ranges, and the caller repeats the read. Everywhere else, a read waits for its page.
 *
 * <p>An aborted read leaves its cursors undefined until they are opened again. An update of the
 * store is never aborted. One thread at a time owns an instance. See journal/page-cache.md.
 */
public final class MissingPages {
  /** The result of a {@link #tryRead} that was aborted. */
  public static final int ABORTED = Integer.MIN_VALUE;

  /** A part of a snapshot's file. */
  record Range(SnapshotFile file, long offset, long length) {}

  /** Unwinds to {@link #tryRead}. */
  private static final class AbortException extends RuntimeException {
    private static final long serialVersionUID = 1;

    AbortException() {
      super("a page of the snapshot is not cached", null, false, false);
    }
  }

  /** What one thread does at a miss. */
  static final class ThreadState {
    /** Present within {@link #tryRead}. */
    @Nullable MissingPages collector;

    /** Returns once {@code ranges} are cached, or aborts the read in progress. */
    void handleMiss(List<Range> ranges) {
      if (collector != null) {
        ranges.forEach(collector::addRange);
        throw new AbortException();
      }
      loadRanges(ranges.stream().map(range -> extendRange(range, range.file.readAhead)).toList());
    }
  }

  private static final ThreadLocal<ThreadState> THREAD_STATES =
      ThreadLocal.withInitial(ThreadState::new);

  private final ReadAhead readAhead = new ReadAhead();
  private final List<Range> ranges = new ArrayList<>();

  static ThreadState getThreadState() {
    return THREAD_STATES.get();
  }

  /** Returns the result of {@code read}, or {@link #ABORTED}. Not reentrant. */
  public int tryRead(IntSupplier read) {
    ThreadState state = getThreadState();
    state.collector = this;
    try {
      return read.getAsInt();
    } catch (AbortException _) {
      return ABORTED;
    } finally {
      state.collector = null;
    }
  }

  /** Returns whether no read was aborted since the last {@link #loadPages}. */
  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  /**
   * Reads the recorded ranges of all of {@code batch} concurrently, and clears them. A snapshot
   * that cannot be read reports that by {@link Snapshot#getCorruption}. Blocks.
   *
   * @return the size of the ranges
   */
  public static long loadPages(List<MissingPages> batch) {
    List<Range> allRanges = new ArrayList<>();
    for (MissingPages pages : batch) {
      allRanges.addAll(pages.ranges);
      pages.ranges.clear();
    }
    loadRanges(allRanges);
    return allRanges.stream().mapToLong(Range::length).sum();
  }

  private void addRange(Range range) {
    ranges.add(extendRange(range, readAhead));
  }

  private static Range extendRange(Range range, ReadAhead readAhead) {
    long length = readAhead.selectLength(range.offset, range.length);
    return new Range(
        range.file, range.offset, Math.min(length, range.file.getSizeBytes() - range.offset));
  }

  private static void loadRanges(List<Range> ranges) {
    if (ranges.size() > 1) {
      ranges.forEach(range -> range.file.requestRange(range.offset, range.length));
    }
    ranges.forEach(range -> range.file.loadRange(range.offset, range.length));
  }
}
