package io.raftgraph.engine.index.source;

import io.raftgraph.engine.index.message.EntryRun;
import io.raftgraph.engine.index.message.LogRequest;
import io.raftgraph.engine.index.message.PartPosition;
import io.raftgraph.engine.index.message.ProjectedChanges;
import io.raftgraph.engine.index.message.SnapshotPage;
import io.raftgraph.engine.shard.AppliedState;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.graph.store.Snapshot;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.segment.SegmentLog;
import java.util.List;

/** Reads and projects pages of logs and snapshots. Thread-safe; all methods block. */
final class PageReader {
  /** What a row that the layout omits counts against the page size. */
  private static final int SKIPPED_ROW_BYTES = 32;

  /** Bounds the log that is read for a page, in page sizes, if the layout omits most of it. */
  private static final int MAX_READ_FACTOR = 4;

  /** Takes about 0.1 ms to project. */
  private static final int YIELD_INTERVAL_BYTES = 32 << 10;

  /** {@code readBytes} is its cost. */
  record Page(WireWriter content, long readBytes) {}

  private final int pageBytes;

  PageReader(int pageBytes) {
    this.pageBytes = pageBytes;
  }

  /**
   * Returns the reply to a {@link LogRequest}, or throws {@link LogRequest#NEEDS_SNAPSHOT}. Runs
   * {@code yieldCpu} after each {@link #YIELD_INTERVAL_BYTES} of entries.
   */
  Page readEntries(
      SegmentLog log, IndexLayout layout, long previousIndex, long lastIndex, Runnable yieldCpu) {
    LogPosition start = log.getStart();
    List<LogEntry> entries = log.readEntries(previousIndex + 1, lastIndex, pageBytes);
    List<LogEntry> previous =
        start.index() == previousIndex
            ? List.of()
            : log.readEntries(previousIndex, previousIndex, 1);
    if (entries.isEmpty() || (previous.isEmpty() && start.index() != previousIndex)) {
      throw new RaftGraphException(
          LogRequest.NEEDS_SNAPSHOT, "the log lacks the entry after " + previousIndex);
    }
    WireWriter run = new WireWriter();
    EntryRun.writeHeader(
        previousIndex, previous.isEmpty() ? start.term() : previous.getFirst().term(), run);
    ProjectedChanges changes = new ProjectedChanges();
    long readBytes = 0;
    long nextYieldBytes = YIELD_INTERVAL_BYTES;
    long nextIndex = previousIndex + 1;
    // Each page costs the index a round trip, so it is filled by the size of what the layout keeps.
    while (!entries.isEmpty()) {
      for (LogEntry entry : entries) {
        EntryRun.writeEntry(
            layout,
            new Entry(entry.index(), entry.term(), entry.type(), entry.payload()),
            changes,
            run);
        readBytes += entry.payload().length;
        if (readBytes >= nextYieldBytes) {
          nextYieldBytes = readBytes + YIELD_INTERVAL_BYTES;
          yieldCpu.run();
        }
      }
      nextIndex = entries.getLast().index() + 1;
      boolean isFull =
          run.size() >= pageBytes * 3 / 4 || readBytes >= (long) MAX_READ_FACTOR * pageBytes;
      entries =
          isFull || nextIndex > lastIndex
              ? List.of()
              : log.readEntries(nextIndex, lastIndex, pageBytes);
    }
    WireWriter content = new WireWriter(1 + run.size()).writeBoolean(nextIndex <= lastIndex);
    return new Page(content.writeRaw(run.array(), 0, run.size()), readBytes);
  }

  /** Returns the {@link SnapshotPage} after {@code rowPosition}. */
  Page readRows(Snapshot snapshot, SnapshotId id, IndexLayout layout, byte[] rowPosition) {
    RowCursor rows =
        new RowCursor(
            snapshot,
            rowPosition,
            list -> ProjectedChanges.findEdgeLabel(layout, list.label(), list.direction()) != null);
    ProjectedChanges changes = new ProjectedChanges();
    WireWriter output = new WireWriter(pageBytes + pageBytes / 8);
    int readBytes = 0;
    while (readBytes < pageBytes && rows.next()) {
      int start = output.size();
      changes.writeRow(layout, rows, start > 0 && rows.continuesList(), output);
      readBytes += Math.max(SKIPPED_ROW_BYTES, output.size() - start);
    }
    Configuration configuration =
        id.index() == 0 ? Configuration.EMPTY : AppliedState.readConfiguration(snapshot);
    WireWriter content = new WireWriter();
    new SnapshotPage(
            new PartPosition(id.index(), id.term(), configuration),
            readBytes < pageBytes ? new byte[0] : rows.getPosition())
        .writeTo(content);
    return new Page(content.writeRaw(output.array(), 0, output.size()), readBytes);
  }
}
