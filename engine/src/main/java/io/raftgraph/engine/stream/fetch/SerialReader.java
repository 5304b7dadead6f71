package io.raftgraph.engine.stream.fetch;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the reads of one {@link Source} in the background, one at a time and at the rate of a {@link
 * BackgroundQueue}. Each read is chosen when it can start, so it serves every fetch that has asked
 * for its data by then. Owned by one loop.
 */
final class SerialReader {
  /** The waiting fetches. */
  interface Source {
    boolean isEmpty();

    /** Returns the next read, of at most about {@code maxBytes}. Requires a waiting fetch. */
    Read takeRead(int maxBytes);
  }

  interface Read {
    /** Runs on a background thread, and returns the bytes read. */
    int readBytes();

    /** Returns whether the fetches pay for what they use of the result, instead of for the read. */
    default boolean isChargedByUse() {
      return false;
    }

    /**
     * Called on the loop after {@link #readBytes}, with its exception if it threw one. Returns one
     * task for each fetch that continues.
     */
    List<Runnable> finishRead(@Nullable Exception failure);
  }

  static final int MIN_READ_BYTES = 4 << 10;

  /** At a low rate, reads shrink so that a second has this many. */
  static final int MIN_READS_PER_SECOND = 5;

  /** Behind a read that takes longer, as on a stalled disk, callers try other replicas. */
  private static final long MAX_READ_TIME_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long MAX_TIME_PER_CYCLE_NS = TimeUnit.MICROSECONDS.toNanos(500);

  private final EngineLoop loop;
  private final BackgroundQueue queue;
  private final Source source;
  private final Counter readBytes;
  private final Runnable startTask = this::startRead;

  /** From the submission of {@link #startTask} until the fetches of its read have continued. */
  private boolean isActive;

  /** When the running read counts as stalled. */
  private long stallTimeNs = Long.MAX_VALUE;

  SerialReader(EngineLoop loop, BackgroundQueue queue, Source source) {
    this.loop = loop;
    this.queue = queue;
    this.source = source;
    this.readBytes = loop.getMeterRegistry().counter("raftgraph.stream.history.bytes");
  }

  boolean isAdvancing() {
    return loop.getNowNs() < stallTimeNs;
  }

  /** Must follow each addition to the source. */
  void requestRead() {
    if (!isActive && !source.isEmpty()) {
      isActive = true;
      queue.submitTask(loop, 0, startTask);
    }
  }

  private void startRead() {
    if (source.isEmpty()) {
      isActive = false;
      return;
    }
    Read read =
        source.takeRead(
            Math.clamp(queue.getRate() / MIN_READS_PER_SECOND, MIN_READ_BYTES, Integer.MAX_VALUE));
    stallTimeNs = loop.getNowNs() + MAX_READ_TIME_NS;
    loop.runInBackground(
        Platform.Pool.IO,
        read::readBytes,
        byteCount -> finishRead(read, byteCount, null),
        failure -> finishRead(read, 0, failure));
  }

  private void finishRead(Read read, int byteCount, @Nullable Exception failure) {
    stallTimeNs = Long.MAX_VALUE;
    readBytes.increment(byteCount);
    queue.chargeBytes(read.isChargedByUse() ? 0 : byteCount);
    continueFetches(read.finishRead(failure).iterator());
  }

  private void continueFetches(Iterator<Runnable> tasks) {
    Platform platform = loop.getNode().getPlatform();
    long endNs = platform.getMonotonicTimeNs() + MAX_TIME_PER_CYCLE_NS;
    while (tasks.hasNext()) {
      tasks.next().run();
      if (tasks.hasNext() && platform.getMonotonicTimeNs() >= endNs) {
        loop.runNextCycle(() -> continueFetches(tasks));
        return;
      }
    }
    isActive = false;
    requestRead();
  }
}
