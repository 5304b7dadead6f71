package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.graph.state.EntryPreparer;
import io.raftgraph.storage.OrderedTasks;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.segment.SegmentRange;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** Applies a replica's own segments at start. Other threads read and prepare ranges ahead of it. */
final class LogLoader {
  private static final int RANGE_BYTES = 192 << 10;
  private static final int WINDOW_SIZE = 8;

  /** A range above this size is one large entry, and preparing it takes several times its size. */
  private static final int MAX_PIPELINED_RANGE_BYTES = 4 * RANGE_BYTES;

  /** The replicas of a process load concurrently, but few at a time apply such a range. */
  private static final Semaphore LARGE_RANGE_PERMITS = new Semaphore(2);

  private LogLoader() {}

  /**
   * Applies all entries after the applied index. Blocks.
   *
   * @throws CorruptFileException if a segment is damaged or missing
   */
  static void applyRemainingEntries(Platform platform, SegmentLog segments, AppliedState applied) {
    if (applied.getIndex() >= segments.getLastIndex()) {
      return;
    }
    List<SegmentRange> ranges = segments.splitAfter(applied.getIndex(), RANGE_BYTES);
    OrderedTasks<PreparedRange> tasks =
        new OrderedTasks<>(task -> platform.runInBackground(Platform.Pool.BULK, task));
    List<EntryPreparer.Output> outputs =
        Stream.generate(EntryPreparer.Output::new).limit(WINDOW_SIZE).toList();
    RangeArrayPool arrays = new RangeArrayPool();
    for (int rangeIndex = 0; rangeIndex < ranges.size(); rangeIndex++) {
      SegmentRange range = ranges.get(rangeIndex);
      boolean isLarge = range.getSizeBytes() > MAX_PIPELINED_RANGE_BYTES;
      while (tasks.getUnconsumedCount() >= (isLarge ? 1 : WINDOW_SIZE)) {
        applyRange(tasks.takeResult(), applied, arrays);
      }
      if (isLarge) {
        applyLargeRange(segments, range, applied);
        continue;
      }
      EntryPreparer preparer =
          new EntryPreparer(applied.getState(), outputs.get(rangeIndex % WINDOW_SIZE));
      byte[] array = arrays.takeArray((int) range.getSizeBytes());
      tasks.submit(() -> PreparedRange.prepare(preparer, segments.readRange(range, array)));
    }
    while (tasks.getUnconsumedCount() > 0) {
      applyRange(tasks.takeResult(), applied, arrays);
    }
  }

  private static void applyLargeRange(
      SegmentLog segments, SegmentRange range, AppliedState applied) {
    LARGE_RANGE_PERMITS.acquireUninterruptibly();
    try {
      EntryPreparer preparer = new EntryPreparer(applied.getState(), new EntryPreparer.Output());
      byte[] array = new byte[(int) range.getSizeBytes()];
      applied.applyRange(
          PreparedRange.prepare(preparer, segments.readRange(range, array)), _ -> {});
    } finally {
      LARGE_RANGE_PERMITS.release();
    }
  }

  private static void applyRange(PreparedRange range, AppliedState applied, RangeArrayPool arrays) {
    applied.applyRange(range, _ -> {});
    byte[] array = range.records().getBytes();
    arrays.retireArray(array, () -> applied.getState().retainsArray(array));
  }
}
