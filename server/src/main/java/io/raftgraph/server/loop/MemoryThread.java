package io.raftgraph.server.loop;

import io.raftgraph.graph.memory.BlockPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Takes the page faults of {@link BlockPool#SHARED} off the event loops, and releases its excess.
 */
public final class MemoryThread {
  private static final long RELEASE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(30);

  private MemoryThread() {}

  public static void start() {
    Thread thread =
        ThreadScheduling.createLowPriorityBuilder()
            .name("memory")
            .start(MemoryThread::maintainPool);
    BlockPool.SHARED.setSlabListener(() -> LockSupport.unpark(thread));
  }

  private static void maintainPool() {
    ThreadScheduling.unbind();
    long releaseTimeNs = System.nanoTime();
    while (true) {
      if (System.nanoTime() - releaseTimeNs >= RELEASE_INTERVAL_NS) {
        BlockPool.SHARED.releaseExcessMemory();
        releaseTimeNs = System.nanoTime();
      }
      if (!BlockPool.SHARED.extendReserve()) {
        LockSupport.parkNanos(RELEASE_INTERVAL_NS);
      }
    }
  }
}
