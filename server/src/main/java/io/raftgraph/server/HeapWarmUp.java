package io.raftgraph.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.raftgraph.server.loop.ThreadScheduling;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Extends {@code -XX:+AlwaysPreTouch} to most of the heap once the node has caught up. Touching it
 * at launch would delay a restart by seconds, and leaving it to the event loops would stall them.
 * See journal/restart.md.
 */
final class HeapWarmUp {
  private static final long CATCH_UP_HEAP_BYTES = 1 << 30;
  private static final long POLL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_POLL_COUNT = 30;

  /** The rest stays free for the node while the filler arrays are alive. */
  private static final double TOUCHED_FRACTION = 0.85;

  /**
   * Of the touched heap. The rest is a reserve for a collection that gets less CPU than the last
   * ones, as after a failover.
   */
  private static final double SOFT_LIMIT_FRACTION = 0.75;

  /** Below ZGC's limit for small objects, so the heap grows by only 2 MiB at a time. */
  private static final int FILLER_BYTES = 250 << 10;

  private HeapWarmUp() {}

  static Thread start(BooleanSupplier isCatchingUp) {
    return ThreadScheduling.createLowPriorityBuilder()
        .name("heap-warm-up")
        .start(() -> growHeap(isCatchingUp));
  }

  private static void growHeap(BooleanSupplier isCatchingUp) {
    HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long targetBytes =
        Math.min(
            (long) (TOUCHED_FRACTION * Runtime.getRuntime().maxMemory()),
            Long.parseLong(vm.getVMOption("SoftMaxHeapSize").getValue()));
    if (Runtime.getRuntime().totalMemory() >= targetBytes
        || Stream.of("UseZGC", "AlwaysPreTouch")
            .anyMatch(name -> vm.getVMOption(name).getValue().equals("false"))) {
      return;
    }
    vm.setVMOption("SoftMaxHeapSize", Long.toString(Math.min(CATCH_UP_HEAP_BYTES, targetBytes)));
    int pollCount = 0;
    do {
      LockSupport.parkNanos(POLL_INTERVAL_NS);
    } while (isCatchingUp.getAsBoolean() && ++pollCount < MAX_POLL_COUNT);
    vm.setVMOption("SoftMaxHeapSize", Long.toString(targetBytes));
    List<byte[]> fillers = new ArrayList<>();
    while (Runtime.getRuntime().totalMemory() < targetBytes
        && fillers.size() < targetBytes / FILLER_BYTES) {
      fillers.add(new byte[FILLER_BYTES]);
    }
    fillers.clear();
    vm.setVMOption("SoftMaxHeapSize", Long.toString((long) (SOFT_LIMIT_FRACTION * targetBytes)));
    System.gc();
  }
}
