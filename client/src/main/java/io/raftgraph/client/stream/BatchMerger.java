package io.raftgraph.client.stream;

import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the queued batches of a shard that share one handler task and one {@link
 * ChangeHandler#onToken}. With one small batch per task, a busy shard could not keep up with a
 * handler that is slow for all other shards. Confined to the client's I/O thread.
 */
final class BatchMerger {
  /** The default of {@code stream.batch.size}, so that a handler buffers no more than it would. */
  private static final int MAX_MERGED_BYTES = 32 << 10;

  /** Bounds how much older the tokens of the other shards become. */
  private static final long MAX_TIME_LIMIT_NS = TimeUnit.SECONDS.toNanos(5);

  private final LongSupplier nanoClock;
  private int openMergeCount;

  BatchMerger(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Selects a prefix of {@code queuedBatches} to follow a batch of {@code firstBatchBytes}. */
  Merge openMerge(int firstBatchBytes, Iterable<byte[]> queuedBatches) {
    List<byte[]> batches = new ArrayList<>();
    int byteCount = firstBatchBytes;
    int endIndex = 0;
    for (byte[] batch : queuedBatches) {
      byteCount += batch.length;
      if (byteCount > MAX_MERGED_BYTES) {
        break;
      }
      batches.add(batch);
      long type = BatchDispatcher.readTypeNumber(new WireReader(batch));
      if (type == StreamBatch.Type.CHANGES_VALUE) {
        // Excludes a trailing heartbeat, which a later one may replace in the queue.
        endIndex = batches.size();
      } else if (type != StreamBatch.Type.HEARTBEAT_VALUE) {
        break;
      }
    }
    return new Merge(batches.subList(0, endIndex));
  }

  /** The batches that one handler task may add to its first one. */
  final class Merge {
    private final List<byte[]> batches;
    private final long openTimeNs = nanoClock.getAsLong();
    private final int concurrentMergeCount;
    private long deadlineNs;
    private int takenCount;

    private Merge(List<byte[]> batches) {
      this.batches = batches;
      concurrentMergeCount = batches.isEmpty() ? 1 : ++openMergeCount;
    }

    /**
     * Called on the handler's thread, before the first batch. The time limit is the task's wait for
     * that thread, divided among the open merges. Equally busy shards therefore still alternate.
     */
    void startTimer() {
      long nowNs = nanoClock.getAsLong();
      deadlineNs = nowNs + Math.min(nowNs - openTimeNs, MAX_TIME_LIMIT_NS) / concurrentMergeCount;
    }

    /** Called on the handler's thread. Returns null after the last batch or the time limit. */
    byte @Nullable [] takeBatch() {
      return takenCount < batches.size() && nanoClock.getAsLong() - deadlineNs < 0
          ? batches.get(takenCount++)
          : null;
    }

    /** Ends the merge after its task, and returns the number of batches that it took. */
    int finishMerge() {
      if (!batches.isEmpty()) {
        openMergeCount--;
      }
      return takenCount;
    }
  }
}
