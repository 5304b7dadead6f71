package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.storage.segment.SegmentRecord;
import java.util.Iterator;
import java.util.List;

/** Applies copied records to a replica in slices, so that its loop keeps serving live traffic. */
final class RecordApplier implements RecordTransfer.Sink {
  private static final int SLICE_BYTES = 32 << 10;

  /** A slow or full disk pauses the transfer at this much buffered log. */
  private static final long MAX_UNWRITTEN_BYTES = 16 << 20;

  private final Replica replica;

  RecordApplier(Replica replica) {
    this.replica = replica;
  }

  @Override
  public void accept(RecordTransfer transfer, List<SegmentRecord> records, Runnable onConsumed) {
    Runnable apply = () -> applySlice(transfer, records.iterator(), onConsumed);
    if (replica.getLog().getUnwrittenBytes() > MAX_UNWRITTEN_BYTES) {
      replica.getFileTasks().execute(replica.getLog()::sync, apply, _ -> transfer.abort());
    } else {
      replica.getLoop().runNextCycle(apply);
    }
  }

  private void applySlice(
      RecordTransfer transfer, Iterator<SegmentRecord> records, Runnable onConsumed) {
    if (replica.isClosed()) {
      transfer.abort();
      return;
    }
    EngineLoop loop = replica.getLoop();
    Platform platform = loop.getNode().getPlatform();
    long startNs = platform.getMonotonicTimeNs();
    for (int byteCount = 0; byteCount < SLICE_BYTES && records.hasNext(); ) {
      SegmentRecord record = records.next();
      replica.applyCopiedEntry(record.entry());
      byteCount += record.getEncodedSize();
    }
    loop.getMeterRegistry()
        .counter("raftgraph.repair.apply.seconds")
        .increment((platform.getMonotonicTimeNs() - startNs) / 1e9);
    if (records.hasNext()) {
      loop.runNextCycle(() -> applySlice(transfer, records, onConsumed));
    } else {
      onConsumed.run();
    }
  }
}
