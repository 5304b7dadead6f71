package io.raftgraph.engine.query.index;

import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Bounds the reads that run on the shards although the traversal index covers them. Such a read
 * costs several times more there, on the nodes and connections that also carry the feed. So the
 * window grows only on demand, and shrinks while a shard depends on a congested node. See
 * journal/index-fallbacks.md. Owned by one loop.
 */
final class FallbackWindow {
  private static final int MIN_SIZE = 4;
  private static final int IDLE_SIZE = 32;
  private static final int MAX_SIZE = 2048;

  /**
   * Between two updates of the size. An execution also leaves the window after this time, so that
   * those which wait for an unavailable shard do not displace the others.
   */
  private static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(200);

  // The change of the size in one period: with demand, with congestion, and with neither.
  private static final double GROWTH_FACTOR = 1.25;
  private static final double BACKOFF_FACTOR = 0.5;
  private static final double DECAY_FACTOR = 0.9;

  private record Slot(QueryExecution execution, long expiryNs) {}

  private final EngineLoop loop;
  private final List<Slot> slots = new ArrayList<>();
  private double size = IDLE_SIZE;
  private long periodStartNs;
  private long cleanupTimeNs;
  private boolean hasDemand;

  FallbackWindow(EngineLoop loop) {
    this.loop = loop;
    periodStartNs = loop.getNowNs();
  }

  boolean isFull() {
    long nowNs = loop.getNowNs();
    updateSize(nowNs);
    if (nowNs != cleanupTimeNs) {
      cleanupTimeNs = nowNs;
      slots.removeIf(slot -> slot.execution().isFinished() || nowNs - slot.expiryNs() >= 0);
    }
    return slots.size() >= (int) size;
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
    if (dependsOnCongestedNode()) {
      size = Math.max(MIN_SIZE, size * BACKOFF_FACTOR);
    } else if (hasDemand) {
      size = Math.min(MAX_SIZE, size * GROWTH_FACTOR);
    } else if (size < IDLE_SIZE) {
      size = Math.min(IDLE_SIZE, size * StrictMath.pow(GROWTH_FACTOR, (double) periodCount));
    } else {
      size = Math.max(IDLE_SIZE, size * StrictMath.pow(DECAY_FACTOR, (double) periodCount));
    }
    periodStartNs = nowNs;
    hasDemand = false;
  }

  /**
   * Returns whether a shard has a connected majority only with a congested node. While a rack is
   * down that holds for any such node, and the hops of nearly every read reach it.
   */
  private boolean dependsOnCongestedNode() {
    Topology topology = loop.getTopology();
    PeerHealth health = loop.getNode().getPeerHealth();
    for (int shard = 0; shard < topology.getShardCount(); shard++) {
      List<Integer> nodes = topology.getPlacement(shard).getNodesList();
      int connectedCount = 0;
      int congestedCount = 0;
      for (int node : nodes) {
        if (node == loop.getNodeId() || topology.isConnected(node)) {
          connectedCount++;
          congestedCount += health.isCongested(node) ? 1 : 0;
        }
      }
      int quorumSize = nodes.size() / 2 + 1;
      if (connectedCount >= quorumSize && connectedCount - congestedCount < quorumSize) {
        return true;
      }
    }
    return false;
  }
}
