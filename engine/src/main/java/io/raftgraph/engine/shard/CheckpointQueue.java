package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Platform;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Lets a node's checkpoints run one at a time, at a bounded rate. Thread-safe. */
final class CheckpointQueue {
  /**
   * The rate grows by its configured value for each such period that the oldest waiting checkpoint
   * has waited.
   */
  private static final long BACKLOG_PERIOD_NS = TimeUnit.SECONDS.toNanos(30);

  /**
   * Shorter pauses are merged. A checkpoint then runs for a fraction of a millisecond at a time.
   */
  private static final long MIN_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The most time in syncs and run queues that a checkpoint makes up for by omitting pauses. */
  private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(8);

  private record Request(long timeNs, EngineLoop loop, Runnable start) {}

  private final Platform platform;
  private final long bytesPerSecond;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private final SnapshotRecycler recycler;
  private boolean isRunning;

  /** When the bytes written so far are due. Only the running checkpoint uses it. */
  private long dueTimeNs;

  CheckpointQueue(Node node) {
    this.platform = node.getPlatform();
    this.recycler = new SnapshotRecycler(node);
    this.bytesPerSecond =
        Math.max(1, node.getConfig().settings().get(ShardSettings.CHECKPOINT_RATE));
  }

  /**
   * Runs {@code start} on {@code loop} when no other checkpoint runs. {@link #release} must follow.
   */
  synchronized void acquire(EngineLoop loop, Runnable start) {
    requests.add(new Request(loop.getNowNs(), loop, start));
    if (!isRunning) {
      release();
    }
  }

  SnapshotRecycler getRecycler() {
    return recycler;
  }

  synchronized void release() {
    Request next = requests.poll();
    isRunning = next != null;
    if (next != null) {
      next.loop().execute(next.start());
    }
  }

  /** Pauses the running checkpoint after it wrote {@code byteCount} bytes. */
  void throttle(long byteCount) {
    long nowNs = platform.getMonotonicTimeNs();
    dueTimeNs =
        Math.clamp(dueTimeNs, nowNs - MAX_DELAY_NS, nowNs + MIN_PAUSE_NS)
            + TimeUnit.SECONDS.toNanos(byteCount) / getCurrentRate();
    if (dueTimeNs - nowNs >= MIN_PAUSE_NS) {
      platform.pauseBackgroundTask(dueTimeNs - nowNs);
    }
  }

  private synchronized long getCurrentRate() {
    Request oldest = requests.peek();
    return oldest == null
        ? bytesPerSecond
        : bytesPerSecond
            * (1 + (platform.getMonotonicTimeNs() - oldest.timeNs()) / BACKLOG_PERIOD_NS);
  }
}
