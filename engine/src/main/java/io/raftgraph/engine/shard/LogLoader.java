package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.graph.state.EntryPreparer;
import io.raftgraph.storage.OrderedTasks;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.segment.SegmentRange;
import java.util.List;
import java.util.stream.Stream;

/** Applies a replica's own segments at start. Other threads read and prepare ranges ahead of it. */
final class LogLoader {
  private static final int RANGE_BYTES = 192 << 10;
  private static final int WINDOW_SIZE = 8;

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
      if (tasks.getUnconsumedCount() == WINDOW_SIZE) {
        applyRange(tasks.takeResult(), applied, arrays);
      }
      SegmentRange range = ranges.get(rangeIndex);
      EntryPreparer preparer =
          new EntryPreparer(applied.getState(), outputs.get(rangeIndex % WINDOW_SIZE));
      byte[] array = arrays.takeArray((int) range.getSizeBytes());
      tasks.submit(() -> PreparedRange.prepare(preparer, segments.readRange(range, array)));
    }
    while (tasks.getUnconsumedCount() > 0) {
      applyRange(tasks.takeResult(), applied, arrays);
    }
  }

  private static void applyRange(PreparedRange range, AppliedState applied, RangeArrayPool arrays) {
    applied.applyRange(range, _ -> {});
    byte[] array = range.records().getBytes();
    arrays.retireArray(array, () -> applied.getState().retainsArray(array));
  }
}
