package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.PreparedRange;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.state.EntryPreparer;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.segment.EncodedRecords;
import java.util.ArrayDeque;
import java.util.function.Function;

/**
 * Applies copied records to a replica. Background threads decode them, and the loop only adds their
 * mutations to the graph's backlog.
 */
final class RecordApplier implements RecordTransfer.Sink<RecordApplier.Prepared> {
  /** A slow or full disk pauses the transfer at this much buffered log. */
  private static final long MAX_UNWRITTEN_BYTES = 16 << 20;

  /** {@code range} keeps its mutations in {@code buffer}. */
  record Prepared(PreparedRange range, WireWriter buffer) {}

  private final Replica replica;
  private final EngineLoop loop;
  private final ArrayDeque<WireWriter> freeBuffers = new ArrayDeque<>();

  RecordApplier(Replica replica) {
    this.replica = replica;
    this.loop = replica.getLoop();
  }

  @Override
  public Function<EncodedRecords, Prepared> createDecoder() {
    WireWriter buffer = freeBuffers.isEmpty() ? new WireWriter() : freeBuffers.pop();
    EntryPreparer preparer = new EntryPreparer(replica.getState(), buffer);
    return records -> new Prepared(PreparedRange.prepare(preparer, records), buffer);
  }

  @Override
  public void accept(Prepared prepared, Runnable onConsumed, Runnable onFailure) {
    Runnable apply =
        () -> {
          replica.applyCopiedRange(prepared.range());
          freeBuffers.push(prepared.buffer());

          (replica.isClosed() ? onFailure : onConsumed).run();
        };
    if (replica.getLog().getUnwrittenBytes() > MAX_UNWRITTEN_BYTES) {
      replica.getFileTasks().execute(replica.getLog()::sync, apply, _ -> onFailure.run());
    } else {
      loop.runNextCycle(apply);
    }
  }
}
