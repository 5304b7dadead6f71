package io.raftgraph.engine.clock;

import io.raftgraph.graph.log.EntryReader;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.segment.SegmentLog;

/**
 * Searches a log by its entries' own times. The times of its positions never decrease, so they stay
 * in the future after logged time was reset.
 */
public final class LoggedTimeSearch {
  private LoggedTimeSearch() {}

  /**
   * Returns the index of the last entry that was logged before {@code timeMs}, or 0 if the times of
   * the positions must decide. Blocks.
   *
   * @param nowMs cluster time
   */
  public static long findLastIndexBefore(SegmentLog log, long timeMs, long nowMs) {
    long maxValidTimeMs = nowMs + ClusterClock.STEP_DELAY_MS;
    if (log.getEnd().timeMs() <= maxValidTimeMs) {
      return 0;
    }
    long foundIndex = 0;
    long low = log.getFirstIndex();
    long high = log.getLastIndex();
    while (low <= high) {
      long middle = (low + high) >>> 1;
      long loggedTimeMs = readLoggedTimeMs(log, middle, nowMs);
      foundIndex = loggedTimeMs < timeMs ? middle : foundIndex;
      if (loggedTimeMs < timeMs || loggedTimeMs > maxValidTimeMs) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return foundIndex;
  }

  /** An entry without a time takes that of the next entry, or {@code nowMs} at the log's end. */
  private static long readLoggedTimeMs(SegmentLog log, long firstIndex, long nowMs) {
    for (long index = firstIndex; index <= log.getLastIndex(); index++) {
      LogEntry entry = log.readEntries(index, 1).getFirst();
      if (entry.type() == Entry.COMMAND) {
        return new EntryReader().wrap(entry.payload()).loggedTimeMs();
      }
    }
    return nowMs;
  }
}
