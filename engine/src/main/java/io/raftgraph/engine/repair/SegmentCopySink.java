package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.storage.segment.EncodedRecords;
import io.raftgraph.storage.segment.SegmentCopy;
import io.raftgraph.storage.segment.SegmentRange;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes one transferred segment. Its first background task also creates the file and its last also
 * adopts it, because each task waits in the pool's queue. The tasks and the loop use it in turn.
 */
final class SegmentCopySink implements RecordTransfer.Sink<EncodedRecords> {
  private final Replica replica;
  private final SegmentRange range;
  private @Nullable SegmentCopy openCopy;
  private boolean isAdopted;

  SegmentCopySink(Replica replica, SegmentRange range) {
    this.replica = replica;
    this.range = range;
  }

  @Override
  public Function<EncodedRecords, EncodedRecords> createDecoder() {
    return Function.identity();
  }

  @Override
  public void accept(EncodedRecords records, Runnable onConsumed, Runnable onFailure) {
    replica.getFileTasks().execute(() -> writeRecords(records), onConsumed, _ -> onFailure.run());
  }

  /** Deletes an incomplete copy, and tells {@code onFinished} whether the segment was adopted. */
  void finishCopy(Consumer<Boolean> onFinished) {
    if (openCopy == null) {
      replica.getLoop().runNextCycle(() -> onFinished.accept(isAdopted));
      return;
    }
    replica
        .getLoop()
        .runInBackground(
            Platform.Pool.BULK,
            Executors.callable(openCopy::close, false),
            onFinished,
            _ -> onFinished.accept(false));
  }

  private void writeRecords(EncodedRecords records) {
    SegmentCopy copy = openCopy == null ? replica.getLog().createCopy(range.start()) : openCopy;
    openCopy = copy;
    copy.append(records);
    if (copy.getRange().end().index() == range.end().index()) {
      isAdopted = replica.getLog().adopt(copy);
      copy.close();
      openCopy = null;
    }
  }
}
