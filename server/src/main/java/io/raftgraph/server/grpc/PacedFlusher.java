package io.raftgraph.server.grpc;

import io.raftgraph.server.loop.ServerLoop;

/**
 * Runs the flush of one connection or stream at the end of a cycle. A socket write costs about 30
 * µs, and the client as much, so a busy node skips some cycles. Confined to the calling loop.
 */
final class PacedFlusher {

  private final ServerLoop loop = ServerLoop.getCurrent();
  private final Runnable flush;
  private final Runnable cycleEndTask = this::onCycleEnd;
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
    long remainingNs = lastFlushNs + loop.getPacer().getResponseGapNs() - nowNs;
    if (loop.isBusy() && remainingNs > 0) {
      loop.runAfterLaterCycle(remainingNs, cycleEndTask);
      return;
    }
    lastFlushNs = nowNs;
    isRequested = false;
    flush.run();
  }
}
