package io.raftgraph.server;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Tracks whether every replica of the node has caught up with a leader, its traversal index has
 * been built, and the node accepts tokens. Thread-safe.
 */
final class ReadinessMonitor {
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_LAG_MS = 5000;

  private final BitSet unreadyLoops = new BitSet();
  private final Consumer<Boolean> listener;
  private boolean isStopping;

  /**
   * Creates a monitor that passes the node's readiness to {@code listener} when it may have
   * changed.
   */
  ReadinessMonitor(int loopCount, Consumer<Boolean> listener) {
    this.listener = listener;
    unreadyLoops.set(0, loopCount);
  }

  /** Starts to check the replicas of {@code loop}. Called before the loop runs. */
  void watchLoop(EngineLoop loop, Replicas replicas, BooleanSupplier acceptsTokens) {
    loop.scheduleRepeating(
        CHECK_INTERVAL_NS,
        () ->
            updateLoop(
                loop.getIndex(), acceptsTokens.getAsBoolean() && isCaughtUp(loop, replicas)));
  }

  synchronized boolean isReady() {
    return !isStopping && unreadyLoops.isEmpty();
  }

  synchronized void markStopping() {
    isStopping = true;
    listener.accept(false);
  }

  private synchronized void updateLoop(int loopIndex, boolean isCaughtUp) {
    if (unreadyLoops.get(loopIndex) == isCaughtUp) {
      unreadyLoops.flip(loopIndex);
      listener.accept(isReady());
    }
  }

  private static boolean isCaughtUp(EngineLoop loop, Replicas replicas) {
    return !loop.getNode().getIndexNodes().isOwnIndexStarting()
        && matchesAllReplicas(
            loop,
            replicas,
            replica ->
                replica.isCurrent() && (replica.isLeader() || replica.getLagMs() <= MAX_LAG_MS));
  }

  /**
   * Returns whether each voting replica that belongs to {@code loop} is open and meets {@code
   * condition}.
   */
  static boolean matchesAllReplicas(
      EngineLoop loop, Replicas replicas, Predicate<Replica> condition) {
    Topology topology = loop.getTopology();
    for (int shard = 0; shard < topology.getShardCount(); shard++) {
      if (loop.getNode().getShardLoop(shard).equals(loop)
          && topology.getPlacement(shard).getNodesList().contains(loop.getNodeId())) {
        Replica replica = replicas.get(shard);
        if (replica == null || !condition.test(replica)) {
          return false;
        }
      }
    }
    return true;
  }
}
