package io.raftgraph.engine.stream;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs one loop's reads of segments and snapshots in the background, one at a time and within the
 * loop's share of {@code stream.history.rate}. A subscription has at most one read queued, so the
 * queue's order is a round robin. Readers of the tail cache never wait here.
 */
final class HistoryScheduler {
  /** One queued read. */
  interface Read {
    /** Reads about {@code maxBytes} on a background thread, and returns the bytes read. */
    int readBytes(int maxBytes);

    /** Called on the loop after {@link #readBytes}, with its exception if it threw one. */
    void onDone(@Nullable Exception failure);
  }

  private static final int MAX_QUEUE_LENGTH = 8192;
  static final int MIN_READ_BYTES = 4 << 10;

  /** Reads shrink as the queue grows, so that each reader is served well within a heartbeat. */
  private static final long ROUND_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final EngineLoop loop;
  private final double bytesPerNs;
  private final Counter readBytes;
  private final ArrayDeque<Read> queue = new ArrayDeque<>();

  /** The time at which the budget has covered all earlier reads. */
  private long budgetTimeNs;

  private boolean isRunning;

  HistoryScheduler(EngineLoop loop) {
    this.loop = loop;
    double nodeBytesPerNs = Math.max(1, loop.getSettings().get(StreamSettings.HISTORY_RATE)) / 1e9;
    this.bytesPerNs = nodeBytesPerNs / loop.getNode().getConfig().loopCount();
    this.readBytes = loop.getMeterRegistry().counter("raftgraph.stream.history.bytes");
  }

  /** Throws {@link RaftGraphException} if the queue is full. */
  void checkCapacity() {
    if (queue.size() >= MAX_QUEUE_LENGTH) {
      throw new RaftGraphException(
          ErrorCode.OVERLOADED, "too many streams are reading history on this node; retry later");
    }
  }

  void submitRead(Read read) {
    checkCapacity();
    queue.add(read);
    if (!isRunning) {
      runNextRead();
    }
  }

  private void runNextRead() {
    isRunning = !queue.isEmpty();
    if (!isRunning) {
      return;
    }
    if (budgetTimeNs > loop.getNowNs()) {
      loop.schedule(budgetTimeNs - loop.getNowNs(), this::runNextRead);
      return;
    }
    int maxBytes = (int) Math.max(MIN_READ_BYTES, bytesPerNs * ROUND_NS / queue.size());
    Read read = queue.remove();
    loop.runInBackground(
        Platform.Pool.IO,
        () -> read.readBytes(maxBytes),
        byteCount -> finishRead(read, byteCount, null),
        failure -> finishRead(read, 0, failure));
  }

  private void finishRead(Read read, int byteCount, @Nullable Exception failure) {
    readBytes.increment(byteCount);
    budgetTimeNs =
        Math.max(budgetTimeNs, loop.getNowNs() - BURST_NS) + (long) (byteCount / bytesPerNs);
    read.onDone(failure);
    runNextRead();
  }
}
