package io.raftgraph.server.grpc;

import io.raftgraph.server.loop.ServerLoop;

/**
 * Runs the flush of one connection or stream at the end of a cycle. A socket write costs about 30
 * µs, so a busy node flushes at most in every other cycle. Confined to the calling loop.
 */
final class PacedFlusher {
  private static final int MIN_BUSY_CYCLE_COUNT = 2;

  private final ServerLoop loop = ServerLoop.getCurrent();
  private final Runnable flush;
  private final Runnable cycleEndTask = this::onCycleEnd;
  private long lastFlushCycle;
  private boolean isRequested;

  PacedFlusher(Runnable flush) {
    this.flush = flush;
  }

  void requestFlush() {
    if (!isRequested) {
      isRequested = true;
      loop.runAfterCycle(cycleEndTask);
    }
  }

  private void onCycleEnd() {
    if (loop.isBusy() && loop.getCycleCount() - lastFlushCycle < MIN_BUSY_CYCLE_COUNT) {
      loop.runAfterNextCycle(cycleEndTask);
      return;
    }
    lastFlushCycle = loop.getCycleCount();
    isRequested = false;
    flush.run();
  }
}
