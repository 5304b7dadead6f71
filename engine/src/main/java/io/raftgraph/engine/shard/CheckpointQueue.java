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

  private record Request(long timeNs, EngineLoop loop, Runnable start) {}

  private final Platform platform;
  private final long bytesPerSecond;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private boolean isRunning;

  CheckpointQueue(Node node) {
    this.platform = node.getPlatform();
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

  synchronized void release() {
    Request next = requests.poll();
    isRunning = next != null;
    if (next != null) {
      next.loop().execute(next.start());
    }
  }

  /** Pauses the running checkpoint after it wrote {@code byteCount} bytes. */
  void throttle(long byteCount) {
    platform.pauseBackgroundTask(TimeUnit.SECONDS.toNanos(byteCount) / getCurrentRate());
  }

  private synchronized long getCurrentRate() {
    Request oldest = requests.peek();
    return oldest == null
        ? bytesPerSecond
        : bytesPerSecond
            * (1 + (platform.getMonotonicTimeNs() - oldest.timeNs()) / BACKLOG_PERIOD_NS);
  }
}
