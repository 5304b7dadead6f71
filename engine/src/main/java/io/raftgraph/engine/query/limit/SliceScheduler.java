package io.raftgraph.engine.query.limit;

import io.raftgraph.engine.runtime.EngineLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Runs the continuations of long reads in turn, at most one per loop cycle. The delay that they add
 * to other work is therefore one slice per cycle, however many there are.
 *
 * <p>While the loop has other work, a slice waits for a bounded time, so that the output of that
 * work leaves first.
 */
public final class SliceScheduler {
  /** A loop that starts its next cycle within this time has handled nothing else. */
  private static final long MAX_EMPTY_CYCLE_NS = TimeUnit.MICROSECONDS.toNanos(10);

  private static final long MAX_DEFERRAL_NS = TimeUnit.MICROSECONDS.toNanos(400);

  private final EngineLoop loop;
  private final ArrayDeque<Runnable> continuations = new ArrayDeque<>();
  private long lastCycleNs;
  private long lastSliceEndNs;

  public SliceScheduler(EngineLoop loop) {
    this.loop = loop;
    lastSliceEndNs = loop.getNowNs();
    lastCycleNs = lastSliceEndNs;
  }

  /** A long read misses the cache more often, so its later slices are shorter than its first. */
  public static int getContinuationCost(int firstSliceCost) {
    return Math.ceilDiv(firstSliceCost, 2);
  }

  public void scheduleSlice(Runnable continuation) {
    if (continuations.isEmpty()) {
      loop.runNextCycle(this::runNextSlice);
    }
    continuations.add(continuation);
  }

  private void runNextSlice() {
    long nowNs = loop.getNowNs();
    if (nowNs - lastCycleNs > MAX_EMPTY_CYCLE_NS && nowNs - lastSliceEndNs < MAX_DEFERRAL_NS) {
      lastCycleNs = nowNs;
      loop.runNextCycle(this::runNextSlice);
      return;
    }
    Runnable continuation = continuations.remove();
    if (!continuations.isEmpty()) {
      loop.runNextCycle(this::runNextSlice);
    }
    continuation.run();
    lastSliceEndNs = loop.getNode().getPlatform().getMonotonicTimeNs();
    lastCycleNs = lastSliceEndNs;
  }
}
