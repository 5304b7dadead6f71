package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.storage.segment.EncodedRecords;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.segment.SegmentCopy;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies consecutive segments concurrently, and adopts them newest first. Background tasks and the
 * replica's loop use it in turn.
 */
final class SegmentTransfer {
  /** The entries after {@code start} through {@code lastIndex}. */
  record Range(LogPosition start, long lastIndex, long expectedBytes) {}

  private final class Sink implements RecordTransfer.Sink<EncodedRecords> {
    final Range range;
    @Nullable SegmentCopy copy;
    boolean isComplete;

    Sink(Range range) {
      this.range = range;
    }

    @Override
    public Function<EncodedRecords, EncodedRecords> createDecoder() {
      return Function.identity();
    }

    @Override
    public void accept(EncodedRecords records, Runnable onConsumed, Runnable onFailure) {
      replica
          .getFileTasks()
          .execute(
              () -> writeRecords(records),
              onConsumed,
              cause -> {
                localFailure = cause;
                onFailure.run();
              });
    }

    private void writeRecords(EncodedRecords records) {
      if (copy == null) {
        copy = replica.getLog().createCopy(range.start());
      }
      copy.append(records);
    }
  }

  private final Replica replica;
  private final List<Sink> sinks;
  private final IntConsumer onFinished;
  private final SourceSet sources;
  private final CopyBackoff backoff;
  private @Nullable Exception localFailure;
  private int pendingCount;
  private int adoptedCount;

  /** {@code ranges} is newest first. {@code onFinished} receives the number of adopted segments. */
  SegmentTransfer(
      Replica replica,
      List<Range> ranges,
      SourceSet sources,
      CopyBackoff backoff,
      IntConsumer onFinished) {
    this.sources = sources;
    this.backoff = backoff;
    this.replica = replica;
    this.sinks = ranges.stream().map(Sink::new).toList();
    this.onFinished = onFinished;
  }

  void start() {
    pendingCount = sinks.size();
    for (Sink sink : sinks) {
      new RecordTransfer<>(
              replica,
              sources,
              sink.range.start().index() + 1,
              sink.range.lastIndex(),
              sink,
              isComplete -> finishCopy(sink, isComplete))
          .start(sink.range.expectedBytes());
    }
  }

  private void finishCopy(Sink sink, boolean isComplete) {
    sink.isComplete = isComplete;
    if (--pendingCount == 0) {
      replica
          .getFileTasks()
          .execute(
              this::adoptCopies,
              this::finishTransfer,
              cause -> {
                localFailure = cause;
                discardCopies();
              });
    }
  }

  private void adoptCopies() {
    for (Sink sink : sinks) {
      if (!sink.isComplete || sink.copy == null || !replica.getLog().adopt(sink.copy)) {
        break;
      }
      adoptedCount++;
    }
    closeCopies();
  }

  /** Also runs after the replica has closed. */
  private void discardCopies() {
    replica
        .getLoop()
        .runInBackground(
            Platform.Pool.BULK,
            Executors.callable(this::closeCopies, this),
            _ -> finishTransfer(),
            _ -> finishTransfer());
  }

  private void closeCopies() {
    for (Sink sink : sinks) {
      SegmentCopy copy = sink.copy;
      sink.copy = null;
      if (copy != null) {
        copy.close();
      }
    }
  }

  private void finishTransfer() {
    if (localFailure != null) {
      backoff.recordFailure(replica, localFailure, sources.getReceivedBytes());
    } else if (adoptedCount > 0) {
      backoff.clearFailure(replica);
    }
    onFinished.accept(adoptedCount);
  }
}
