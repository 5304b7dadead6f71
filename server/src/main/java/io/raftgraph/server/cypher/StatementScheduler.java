package io.raftgraph.server.cypher;

import io.raftgraph.engine.Engine;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Keeps long statements from taking the cores of the event loops. While the cluster has live
 * traffic, they share an eighth of those cores in turns of one time slice, and slow down further as
 * background work does. Thread-safe.
 */
final class StatementScheduler {
  private static final int LOOPS_PER_PERMIT = 8;

  private final Semaphore permits;

  /** The part of the time in which a permit is used. Below 1 on a node with few loops. */
  private final double maxShare;

  StatementScheduler(int loopCount) {
    permits = new Semaphore(Math.max(1, loopCount / LOOPS_PER_PERMIT), /* fair= */ true);
    maxShare = Math.min(1, (double) loopCount / LOOPS_PER_PERMIT);
  }

  /** The turns of one statement. Confined to its thread. */
  final class Turn {
    private final Engine engine;
    private boolean hasPermit;
    private long startNs;

    private Turn(Engine engine) {
      this.engine = engine;
    }

    /** Waits for the next turn, or for at most {@code timeoutNs}. */
    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it.
    void begin(long timeoutNs) throws InterruptedException {
      if (engine.getNode().getLoad().hasLiveTraffic(getNowNs())) {
        hasPermit = permits.tryAcquire(timeoutNs, TimeUnit.NANOSECONDS);
        startNs = getNowNs();
      } else {
        // Virtual threads are not preempted.
        Thread.yield();
      }
    }

    /** Ends the current turn, if any, after a pause in proportion to its length. */
    void end() throws InterruptedException {
      if (hasPermit) {
        long nowNs = getNowNs();
        double share = maxShare * engine.getBackgroundShare().getShare(nowNs);
        TimeUnit.NANOSECONDS.sleep((long) ((double) (nowNs - startNs) * (1 / share - 1)));
        release();
      }
    }

    void release() {
      if (hasPermit) {
        hasPermit = false;
        permits.release();
      }
    }

    private long getNowNs() {
      return engine.getNode().getPlatform().getMonotonicTimeNs();
    }
  }

  Turn createTurn(Engine engine) {
    return new Turn(engine);
  }
}
