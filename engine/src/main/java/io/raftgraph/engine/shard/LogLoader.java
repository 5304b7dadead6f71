package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.graph.state.EntryPreparer;
import io.raftgraph.storage.OrderedTasks;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.segment.SegmentLog;
import java.util.ArrayList;
import java.util.List;

/** Applies a replica's own segments at start. Other threads read and prepare ranges ahead of it. */
final class LogLoader {
  private static final int RANGE_BYTES = 256 << 10;
  private static final int WINDOW_SIZE = 8;

  private final AppliedState applied;
  private final SegmentLog segments;
  private final OrderedTasks<List<BulkEntry>> ranges;
  private long submittedIndex;
  private long submittedOffset;

  LogLoader(Platform platform, SegmentLog segments, AppliedState applied) {
    this.applied = applied;
    this.segments = segments;
    ranges = new OrderedTasks<>(task -> platform.runInBackground(Platform.Pool.BULK, task));
    submittedIndex = applied.getIndex();
    submittedOffset =
        segments.findIndexedPosition(position -> position.index() <= applied.getIndex()).offset();
  }

  /**
   * Applies all entries after the applied index. Blocks.
   *
   * @throws CorruptFileException if a segment is damaged or missing
   */
  void applyRemainingEntries() {
    while (applied.getIndex() < segments.getLastIndex()) {
      while (ranges.getUnconsumedCount() < WINDOW_SIZE
          && submittedIndex < segments.getLastIndex()) {
        submitNextRange();
      }
      for (BulkEntry entry : ranges.takeResult()) {
        applied.apply(entry.entry(), entry.prepared());
      }
    }
  }

  private void submitNextRange() {
    submittedOffset += RANGE_BYTES;
    long firstIndex = submittedIndex + 1;
    long lastIndex =
        segments.findIndexedPosition(position -> position.offset() <= submittedOffset).index();
    if (lastIndex >= firstIndex) {
      submittedIndex = lastIndex;
      EntryPreparer preparer = new EntryPreparer(applied.getState());
      ranges.submit(() -> BulkEntry.prepareAll(preparer, readEntries(firstIndex, lastIndex)));
    }
  }

  private List<LogEntry> readEntries(long firstIndex, long lastIndex) {
    List<LogEntry> entries = new ArrayList<>();
    for (long index = firstIndex; index <= lastIndex; index = firstIndex + entries.size()) {
      if (!entries.addAll(segments.readEntries(index, lastIndex, Integer.MAX_VALUE))) {
        throw new CorruptFileException(
            ShardLog.getDirectory(applied.getState().getShard()), "entry " + index + " is missing");
      }
    }
    return entries;
  }
}
