package io.raftgraph.engine.repair;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.shard.BulkEntry;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.graph.state.EntryPreparer;
import io.raftgraph.graph.state.PreparedEntry;
import io.raftgraph.storage.segment.SegmentRecord;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Applies copied records to a replica. Background threads decode them, and the loop only adds their
 * mutations to the graph's backlog.
 */
final class RecordApplier implements RecordTransfer.Sink {
  private static final int SLICE_BYTES = 256 << 10;
  private static final int LEADING_SLICE_BYTES = 32 << 10;

  /** A slow or full disk pauses the transfer at this much buffered log. */
  private static final long MAX_UNWRITTEN_BYTES = 16 << 20;

  private final Replica replica;
  private final EngineLoop loop;
  private final Map<Long, List<BulkEntry>> entriesByFirstIndex = new HashMap<>();

  RecordApplier(Replica replica) {
    this.replica = replica;
    this.loop = replica.getLoop();
  }

  @Override
  public void prepare(List<SegmentRecord> records, Runnable onPrepared) {
    EntryPreparer preparer = new EntryPreparer(replica.getState());
    loop.runInBackground(
        Platform.Pool.MAINTENANCE,
        () -> BulkEntry.prepareAll(preparer, records.stream().map(SegmentRecord::entry).toList()),
        entries -> {
          entriesByFirstIndex.put(records.getFirst().entry().index(), entries);
          onPrepared.run();
        },
        loop.getNode().getPlatform()::halt);
  }

  @Override
  public void accept(RecordTransfer transfer, List<SegmentRecord> records, Runnable onConsumed) {
    List<BulkEntry> entries =
        requireNonNull(entriesByFirstIndex.remove(records.getFirst().entry().index()));
    Runnable apply = () -> applySlice(transfer, entries.iterator(), onConsumed);
    if (replica.getLog().getUnwrittenBytes() > MAX_UNWRITTEN_BYTES) {
      replica.getFileTasks().execute(replica.getLog()::sync, apply, _ -> transfer.abort());
    } else {
      loop.runNextCycle(apply);
    }
  }

  private void applySlice(
      RecordTransfer transfer, Iterator<BulkEntry> entries, Runnable onConsumed) {
    if (replica.isClosed()) {
      transfer.abort();
      return;
    }
    // A digest or a bootstrap applies the whole backlog at once, which must not delay a leader.
    boolean isLeading =
        loop.getServices().get(Replicas.class).getAll().stream().anyMatch(Replica::isLeader);
    for (int remainingBytes = isLeading ? LEADING_SLICE_BYTES : SLICE_BYTES;
        remainingBytes > 0 && entries.hasNext(); ) {
      BulkEntry next = entries.next();
      PreparedEntry prepared = next.prepared();
      replica.applyCopiedEntry(next.entry(), isLeading ? null : prepared);
      remainingBytes -= prepared == null ? 0 : prepared.plainLength();
    }
    loop.getServices().get(BacklogApplier.class).onEntriesCopied();
    if (entries.hasNext()) {
      loop.runNextCycle(() -> applySlice(transfer, entries, onConsumed));
    } else {
      onConsumed.run();
    }
  }
}
