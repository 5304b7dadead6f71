package io.raftgraph.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Extends {@code -XX:+AlwaysPreTouch} to most of the heap once the node has caught up. Touching it
 * at launch would delay a restart by seconds, and leaving it to the event loops would stall them.
 *
 * <p>On Linux, ZGC's heap is a file in memory. Reading a second mapping of that file allocates its
 * pages without involving the collector. See journal/warm-start.md.
 */
final class HeapWarmUp {
  private static final String HEAP_FILE_NAME = "/memfd:java_heap (deleted)";
  private static final long MIN_SOFT_LIMIT_BYTES = 1 << 30;
  private static final long POLL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_POLL_COUNT = 30;
  private static final double TOUCHED_FRACTION = 0.85;

  /**
   * Of the touched heap. The rest is a reserve for a collection that gets less CPU than the last
   * ones, as after a failover.
   */
  private static final double SOFT_LIMIT_FRACTION = 0.75;

  private static final long MAPPING_BYTES = 2 << 20;
  private static final long LOAD_BYTES = 32 << 10;

  /**
   * A step holds the CPU of a loop. It is limited by time, because a page fault is many times
   * slower if the hypervisor must allocate the page too. See journal/catch-up-latency.md.
   */
  private static final long STEP_DURATION_NS = TimeUnit.MICROSECONDS.toNanos(300);

  /**
   * The thread pauses for this multiple of each step's time. It has no low priority, because it
   * could then keep a safepoint or a lock of the kernel waiting.
   */
  private static final int PAUSE_FACTOR = 4;

  private HeapWarmUp() {}

  static void start(BooleanSupplier isCatchingUp) {
    Thread.ofPlatform().name("heap-warm-up").daemon().start(() -> growHeap(isCatchingUp));
  }

  static void growHeap(BooleanSupplier isCatchingUp) {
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
    long minLimitBytes = Math.min(MIN_SOFT_LIMIT_BYTES, (long) (SOFT_LIMIT_FRACTION * targetBytes));
    vm.setVMOption("SoftMaxHeapSize", Long.toString(minLimitBytes));
    int pollCount = 0;
    do {
      LockSupport.parkNanos(POLL_INTERVAL_NS);
    } while (isCatchingUp.getAsBoolean() && ++pollCount < MAX_POLL_COUNT);
    try {
      touchPages(
          targetBytes,
          touchedBytes -> {
            long limitBytes = Math.max(minLimitBytes, (long) (SOFT_LIMIT_FRACTION * touchedBytes));
            vm.setVMOption("SoftMaxHeapSize", Long.toString(limitBytes));
          });
    } catch (IOException e) {
      LoggerFactory.getLogger(HeapWarmUp.class)
          .info("cannot touch the heap in advance: {}", e.toString());
    }
  }

  static Path findHeapFile() throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors
          .filter(HeapWarmUp::isHeapFile)
          .findFirst()
          .orElseThrow(() -> new IOException("no open file is named " + HEAP_FILE_NAME));
    }
  }

  private static void touchPages(long targetBytes, LongConsumer onProgress) throws IOException {
    try (FileChannel heap = FileChannel.open(findHeapFile())) {
      long stepStartNs = System.nanoTime();
      for (long offset = 0; offset + MAPPING_BYTES <= targetBytes; offset += MAPPING_BYTES) {
        try (Arena arena = Arena.ofConfined()) {
          MemorySegment mapping =
              heap.map(FileChannel.MapMode.READ_ONLY, offset, MAPPING_BYTES, arena);
          for (long position = 0; position < MAPPING_BYTES; position += LOAD_BYTES) {
            mapping.asSlice(position, LOAD_BYTES).load();
            long stepNs = System.nanoTime() - stepStartNs;
            if (stepNs >= STEP_DURATION_NS) {
              LockSupport.parkNanos(PAUSE_FACTOR * stepNs);
              stepStartNs = System.nanoTime();
            }
          }
        }
        onProgress.accept(offset + MAPPING_BYTES);
      }
    }
  }

  private static boolean isHeapFile(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString().equals(HEAP_FILE_NAME);
    } catch (IOException _) {
      // The descriptor was closed after the listing.
      return false;
    }
  }
}
