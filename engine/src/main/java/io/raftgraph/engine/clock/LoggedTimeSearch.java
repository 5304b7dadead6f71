package io.raftgraph.engine.clock;

import io.raftgraph.graph.log.EntryReader;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.segment.SegmentLog;
import java.util.List;

/**
 * Searches a log by its entries' own times. The times of its positions never decrease, so they stay
 * in the future after logged time was reset.
 */
public final class LoggedTimeSearch {
  private static final int READ_BYTES = 1 << 20;

  private LoggedTimeSearch() {}

  /**
   * Returns the index of the last entry that was logged before {@code timeMs} and precedes all
   * entries that were logged from then until now, or 0 if the times of the positions must decide.
   * Scans linearly, because the entries' times are not sorted. Blocks.
   *
   * @param nowMs cluster time
   */
  public static long findLastIndexBefore(SegmentLog log, long timeMs, long nowMs) {
    long maxValidTimeMs = nowMs + ClusterClock.STEP_DELAY_MS;
    if (log.getEnd().timeMs() <= maxValidTimeMs) {
      return 0;
    }
    LogPosition before = log.findPosition(position -> position.timeMs() < timeMs);
    long foundIndex = 0;
    long lastIndex = log.getLastIndex();
    for (long index = before == null ? log.getFirstIndex() : before.index() + 1;
        index <= lastIndex; ) {
      List<LogEntry> entries = log.readEntries(index, READ_BYTES);
      for (LogEntry entry : entries) {
        if (entry.type() == Entry.COMMAND) {
          long loggedTimeMs = new EntryReader().wrap(entry.payload()).loggedTimeMs();
          if (loggedTimeMs < timeMs) {
            foundIndex = entry.index();
          } else if (loggedTimeMs <= maxValidTimeMs) {
            return foundIndex;
          }
        }
      }
      index = entries.getLast().index() + 1;
    }
    return foundIndex;
  }
}
