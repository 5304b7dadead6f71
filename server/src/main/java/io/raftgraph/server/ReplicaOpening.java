package io.raftgraph.server;

import io.raftgraph.engine.Engine;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.shard.Replicas;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Finds out when a starting node has opened all its replicas. */
final class ReplicaOpening {
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private ReplicaOpening() {}

  /** Runs {@code onOpened} once, on one of the loops of {@code node}. */
  static void awaitReplicas(Engine engine, Runnable onOpened) {
    Node node = engine.getNode();
    AtomicInteger remainingLoopCount = new AtomicInteger(node.getLoops().size());
    node.broadcast(
        loop ->
            awaitLoop(
                loop,
                engine.getReplicas(loop),
                () -> {
                  if (remainingLoopCount.decrementAndGet() == 0) {
                    onOpened.run();
                  }
                }));
  }

  private static void awaitLoop(EngineLoop loop, Replicas replicas, Runnable onOpened) {
    if (ReadinessMonitor.matchesAllReplicas(loop, replicas, _ -> true)) {
      onOpened.run();
    } else {
      loop.schedule(CHECK_INTERVAL_NS, () -> awaitLoop(loop, replicas, onOpened));
    }
  }
}
