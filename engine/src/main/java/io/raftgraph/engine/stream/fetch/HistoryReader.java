package io.raftgraph.engine.stream.fetch;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.background.BackgroundScheduler;
import io.raftgraph.engine.background.BackgroundScheduler.Priority;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.stream.StreamSettings;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Runs one loop's reads of segments and of snapshots in the background, each kind one at a time and
 * within the loop's share of {@code stream.history.rate}. A subscription has at most one read
 * queued, so a queue's order is a round robin. Readers of the tail cache never wait here.
 */
public final class HistoryReader {
  /** One queued read. */
  interface Read {
    /** Returns whether an earlier read has made this one unnecessary. Called on the loop. */
    default boolean tryContinueFromCache() {
      return false;
    }

    /** Reads about {@code maxBytes} on a background thread, and returns the bytes read. */
    int readBytes(int maxBytes);

    /** Returns whether this read calls {@link #chargeBytes} for what it uses of its result. */
    default boolean isChargedByUse() {
      return false;
    }

    /** Called on the loop after {@link #readBytes}, with its exception if it threw one. */
    void onDone(@Nullable Exception failure);
  }

  private static final int MAX_QUEUE_LENGTH = 8192;
  static final int MIN_READ_BYTES = 4 << 10;

  /** Reads shrink as the queue grows, so that each reader is served well within a heartbeat. */
  private static final int ROUNDS_PER_SECOND = 5;

  private final EngineLoop loop;
  private final Counter readBytes;
  private final long loopRate;
  private final BackgroundQueue logQueue;
  private final BackgroundQueue snapshotQueue;

  public HistoryReader(EngineLoop loop, BackgroundScheduler scheduler) {
    this.loop = loop;
    this.readBytes = loop.getMeterRegistry().counter("raftgraph.stream.history.bytes");
    loopRate =
        Math.max(
            1,
            loop.getSettings().get(StreamSettings.HISTORY_RATE)
                / loop.getNode().getConfig().loopCount());
    logQueue = scheduler.createSerialQueue(Priority.CATCH_UP, loopRate);
    snapshotQueue = scheduler.createSerialQueue(Priority.CATCH_UP, loopRate);
  }

  /** Throws {@link RaftGraphException} if the queue is full. */
  void submitLogRead(Read read) {
    submitRead(logQueue, read);
  }

  /** Throws {@link RaftGraphException} if the queue is full. */
  void submitSnapshotRead(Read read) {
    double share = (double) logQueue.getRate() / loopRate;
    snapshotQueue.setRate(
        computeSnapshotRate(loopRate, share, 1 + snapshotQueue.getWaitingCount()));
    submitRead(snapshotQueue, read);
  }

  /** Counts {@code byteCount} against the rate of the log's reads. */
  void chargeBytes(long byteCount) {
    logQueue.chargeBytes(byteCount);
  }

  /**
   * Returns the base rate of the snapshot queue, which multiplies it by {@code share} once more.
   * Rows cost far more CPU per byte than the log, and need not gain on the writes, so they yield
   * further to live requests. The rate still serves {@code readerCount} readers within their
   * timeouts. See journal/bad-days.md.
   */
  static long computeSnapshotRate(long loopRate, double share, int readerCount) {
    double minRate = (double) readerCount * MIN_READ_BYTES * ROUNDS_PER_SECOND / share;
    return (long) Math.min((double) loopRate, Math.max(minRate, loopRate * share * share));
  }

  private void submitRead(BackgroundQueue queue, Read read) {
    if (queue.getWaitingCount() >= MAX_QUEUE_LENGTH) {
      throw new RaftGraphException(
          ErrorCode.OVERLOADED, "too many streams are reading history on this node; retry later");
    }
    queue.submitTask(loop, 0, () -> startRead(queue, read));
  }

  private void startRead(BackgroundQueue queue, Read read) {
    if (read.tryContinueFromCache()) {
      queue.finishTask(loop);
      return;
    }
    long shareBytes = queue.getRate() / ROUNDS_PER_SECOND / (1 + queue.getWaitingCount());
    int maxBytes = Math.clamp(shareBytes, MIN_READ_BYTES, Integer.MAX_VALUE);
    loop.runInBackground(
        Platform.Pool.IO,
        () -> read.readBytes(maxBytes),
        byteCount -> finishRead(queue, read, byteCount, null),
        failure -> finishRead(queue, read, 0, failure));
  }

  private void finishRead(
      BackgroundQueue queue, Read read, int byteCount, @Nullable Exception failure) {
    readBytes.increment(byteCount);
    queue.chargeBytes(read.isChargedByUse() ? 0 : byteCount);
    read.onDone(failure);
    queue.finishTask(loop);
  }
}
