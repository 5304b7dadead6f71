package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.PreparedRange;
import io.raftgraph.engine.shard.RangeArrayPool;
import io.raftgraph.engine.shard.RepairTarget;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.state.EntryPreparer;
import io.raftgraph.storage.segment.EncodedRecords;
import io.raftgraph.storage.segment.SegmentLog;
import java.util.ArrayDeque;
import java.util.function.Function;

/**
 * Applies copied records to a replica. Background threads decode them, and the loop inserts their
 * mutations into the delta.
 */
final class RecordApplier implements RecordTransfer.Sink<RecordApplier.Prepared> {
  /** A slow or full disk pauses the transfer at this much buffered log. */
  private static final long MAX_UNWRITTEN_BYTES = 16 << 20;

  /** {@code range} keeps its mutations in {@code output}. */
  record Prepared(PreparedRange range, EntryPreparer.Output output) {}

  private final RepairTarget target;
  private final Replica replica;
  private final EngineLoop loop;
  private final ArrayDeque<EntryPreparer.Output> freeOutputs = new ArrayDeque<>();

  private final RangeArrayPool arrays = new RangeArrayPool();

  RecordApplier(RepairTarget target) {
    this.target = target;
    this.replica = target.getReplica();
    this.loop = replica.getLoop();
  }

  @Override
  public byte[] allocateArray(int minLength) {
    return arrays.takeArray(minLength);
  }

  @Override
  public Function<EncodedRecords, Prepared> createDecoder() {
    EntryPreparer.Output output =
        freeOutputs.isEmpty() ? new EntryPreparer.Output() : freeOutputs.pop();
    EntryPreparer preparer = new EntryPreparer(replica.getState(), output);
    return records -> new Prepared(PreparedRange.prepare(preparer, records), output);
  }

  @Override
  public void accept(Prepared prepared, Runnable onConsumed, Runnable onFailure) {
    Runnable apply =
        () ->
            replica.runWhenCached(
                prepared.range()::probeMutations,
                () -> {
                  target.applyCopiedRange(prepared.range());
                  retireMemory(prepared);
                  (replica.isClosed() ? onFailure : onConsumed).run();
                });
    if (replica.getLog().getUnwrittenBytes() > MAX_UNWRITTEN_BYTES) {
      replica.getFileTasks().execute(replica.getLog()::sync, apply, _ -> onFailure.run());
    } else {
      loop.runNextCycle(apply);
    }
  }

  private void retireMemory(Prepared applied) {
    freeOutputs.push(applied.output());
    byte[] array = applied.range().records().getBytes();
    SegmentLog log = replica.getLog();
    long lastIndex = log.getLastIndex();
    arrays.retireArray(
        array, () -> log.getWrittenIndex() < lastIndex || replica.getState().retainsArray(array));
  }
}
