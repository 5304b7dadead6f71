package io.raftgraph.server.grpc;

import io.raftgraph.server.loop.ServerLoop;

/**
 * Runs the flush of one connection or stream at the end of a cycle. A socket write costs about 30
 * µs, so a busy node flushes at most in every other cycle, and less often in a large cluster.
 * Confined to the calling loop.
 */
final class PacedFlusher {
  private static final int MIN_BUSY_CYCLE_COUNT = 2;

  private final ServerLoop loop = ServerLoop.getCurrent();
  private final Runnable flush;
  private final Runnable cycleEndTask = this::onCycleEnd;
  private long lastFlushCycle;
  private long lastFlushNs = System.nanoTime();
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
    long nowNs = System.nanoTime();
    if (loop.isBusy()
        && (loop.getCycleCount() - lastFlushCycle < MIN_BUSY_CYCLE_COUNT
            || nowNs - lastFlushNs < loop.getPacer().getPacketGapNs() * 3 / 4)) {
      loop.runAfterNextCycle(cycleEndTask);
      return;
    }
    lastFlushCycle = loop.getCycleCount();
    lastFlushNs = nowNs;
    isRequested = false;
    flush.run();
  }
}
