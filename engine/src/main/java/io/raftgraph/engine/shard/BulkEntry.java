package io.raftgraph.engine.shard;

import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.graph.state.EntryPreparer;
import io.raftgraph.graph.state.PreparedEntry;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.segment.LogEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A committed entry that a restart or a repair applies.
 *
 * @param prepared null unless it is a data entry whose changes were decoded in the background
 */
public record BulkEntry(LogEntry entry, @Nullable PreparedEntry prepared) {
  /** Prepares the data entries among {@code entries}. Any thread. */
  public static List<BulkEntry> prepareAll(EntryPreparer preparer, List<LogEntry> entries) {
    int payloadBytes = 0;
    for (LogEntry entry : entries) {
      payloadBytes +=
          entry.type() == Entry.COMMAND ? EntryCompression.getExpandedLength(entry.payload()) : 0;
    }
    preparer.reserveCapacity(payloadBytes);
    List<BulkEntry> results = new ArrayList<>(entries.size());
    for (LogEntry entry : entries) {
      results.add(
          new BulkEntry(
              entry,
              entry.type() == Entry.COMMAND ? preparer.prepareEntry(entry.payload()) : null));
    }
    return results;
  }
}
