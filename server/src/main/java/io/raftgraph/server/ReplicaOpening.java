package io.raftgraph.server;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Finds out when a starting node has opened all its replicas. */
final class ReplicaOpening {
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private ReplicaOpening() {}

  /** Runs {@code onOpened} once, on one of the loops of {@code node}. */
  static void awaitReplicas(Node node, Runnable onOpened) {
    AtomicInteger remainingLoopCount = new AtomicInteger(node.getLoops().size());
    node.broadcast(
        loop ->
            awaitLoop(
                loop,
                () -> {
                  if (remainingLoopCount.decrementAndGet() == 0) {
                    onOpened.run();
                  }
                }));
  }

  private static void awaitLoop(EngineLoop loop, Runnable onOpened) {
    if (ReadinessMonitor.matchesAllReplicas(loop, _ -> true)) {
      onOpened.run();
    } else {
      loop.schedule(CHECK_INTERVAL_NS, () -> awaitLoop(loop, onOpened));
    }
  }
}
