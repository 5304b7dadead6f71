package io.raftgraph.engine.query.index;

import io.raftgraph.engine.admission.AdaptiveLimit;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.runtime.EngineLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Bounds the reads that run on the shards although the traversal index covers them. Such a read
 * costs several times more there, on the nodes and connections that also carry the feed. So the
 * window grows only on demand, and only while messages between nodes do not queue. See
 * journal/index-fallbacks.md. Owned by one loop.
 */
final class FallbackWindow {
  private static final int MIN_SIZE = 32;
  private static final int MAX_SIZE = 2048;

  /**
   * Between two updates of the size. An execution also leaves the window after this time, so that
   * those which wait for an unavailable shard do not displace the others.
   */
  private static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Keeps the lag of an index well below the time for which its reads wait. */
  private static final double TARGET_QUEUEING_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(40);

  /** The share of the size that remains after a period without demand. */
  private static final double DECAY_FACTOR = 0.9;

  private record Slot(QueryExecution execution, long expiryNs) {}

  private final EngineLoop loop;
  private final AdaptiveLimit size = new AdaptiveLimit(MIN_SIZE, MAX_SIZE);
  private final List<Slot> slots = new ArrayList<>();
  private long periodStartNs;
  private long cleanupTimeNs;
  private boolean hasDemand;

  FallbackWindow(EngineLoop loop) {
    this.loop = loop;
    size.setValue(MIN_SIZE);
    periodStartNs = loop.getNowNs();
  }

  boolean isFull() {
    long nowNs = loop.getNowNs();
    updateSize(nowNs);
    if (nowNs != cleanupTimeNs) {
      cleanupTimeNs = nowNs;
      slots.removeIf(slot -> slot.execution().isFinished() || nowNs - slot.expiryNs() >= 0);
    }
    return slots.size() >= (int) size.getValue();
  }

  /** Records that a read which only the shards can answer waits for a slot. */
  void recordDemand() {
    hasDemand = true;
  }

  /** Returns a plan that runs {@code plan}, and occupies a slot meanwhile. */
  Consumer<QueryExecution> trackPlan(Consumer<QueryExecution> plan) {
    return execution -> {
      plan.accept(execution);
      if (!execution.isFinished()) {
        slots.add(new Slot(execution, loop.getNowNs() + PERIOD_NS));
      }
    };
  }

  private void updateSize(long nowNs) {
    long periodCount = (nowNs - periodStartNs) / PERIOD_NS;
    if (periodCount == 0) {
      return;
    }
    if (hasDemand) {
      size.update(loop.getNode().getPeerHealth().getQueueingDelayNs() / TARGET_QUEUEING_DELAY_NS);
      periodCount--;
    }
    size.setValue(size.getValue() * StrictMath.pow(DECAY_FACTOR, (double) periodCount));
    periodStartNs = nowNs;
    hasDemand = false;
  }
}
