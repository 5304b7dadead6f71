package io.raftgraph.engine.shard;

import io.raftgraph.graph.state.EntryPreparer;
import io.raftgraph.graph.state.PreparedEntries;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.MissingPages;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.segment.EncodedRecords;
import io.raftgraph.storage.segment.LogEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Committed records that a background thread has decoded for a restart or a repair. */
public record PreparedRange(EncodedRecords records, List<Run> runs) {
  /**
   * Consecutive entries that are applied in one step. Only the last can change a system value.
   *
   * @param prepared null if the run is one entry that is no data entry
   */
  record Run(
      int startOffset,
      int endOffset,
      long lastIndex,
      long lastTerm,
      @Nullable PreparedEntries prepared) {}

  /** Any thread. */
  public static PreparedRange prepare(EntryPreparer preparer, EncodedRecords records) {
    List<Run> runs = new ArrayList<>();
    for (int offset = 0; offset < records.getSizeBytes(); offset = runs.getLast().endOffset()) {
      runs.add(prepareRun(preparer, records, offset));
    }
    return new PreparedRange(records, runs);
  }

  /** Records the pages that applying the range to {@code state} would wait for. */
  public void probeMutations(ShardState state, MissingPages pages) {
    for (Run run : runs) {
      if (run.prepared() != null) {
        run.prepared().probeMutations(state.getGraph(), pages);
      }
    }
  }

  /** Returns copies of the entries of {@code run}. */
  List<LogEntry> decodeEntries(Run run) {
    List<LogEntry> entries = new ArrayList<>();
    EncodedRecords.Cursor cursor = records.openCursor(run.startOffset());
    while (cursor.getEndOffset() < run.endOffset() && cursor.nextRecord()) {
      entries.add(cursor.decodeRecord().entry());
    }
    return entries;
  }

  private static Run prepareRun(EntryPreparer preparer, EncodedRecords records, int startOffset) {
    EncodedRecords.Cursor cursor = records.openCursor(startOffset);
    int lastOffset = startOffset;
    boolean canContinue = true;
    while (canContinue && cursor.nextRecord() && cursor.getType() == Entry.COMMAND) {
      lastOffset = cursor.getOffset();
      int payloadOffset = cursor.getPayloadOffset();
      canContinue =
          preparer.addEntry(
              new Slice()
                  .wrap(records.getBytes(), payloadOffset, cursor.getEndOffset() - payloadOffset));
    }
    EncodedRecords.Cursor last = records.openCursor(lastOffset);
    last.nextRecord();
    return new Run(
        startOffset,
        last.getEndOffset(),
        last.getIndex(),
        last.getTerm(),
        last.getType() == Entry.COMMAND ? preparer.takeEntries() : null);
  }
}
