package io.raftgraph.server;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.raftgraph.server.loop.Pacer;
import io.raftgraph.server.loop.ThreadScheduling;
import io.raftgraph.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the group commits of the write-ahead log. Appends that arrive during one sync share the
 * next.
 */
final class WalThread {
  private static final long[] FSYNC_BUCKETS_US = {
    250, 500, 1000, 2500, 5000, 10_000, 25_000, 100_000, 1_000_000
  };

  /** Shorter than that of the loops, which every write would otherwise wait for twice. */
  private static final long TIME_SLICE_US = 100;

  /**
   * At equal priority, a loop near the end of its slice keeps the CPU until the next scheduler
   * tick. See journal/write-latency.md.
   */
  private static final int NICE_DECREMENT = 10;

  private final Pacer pacer;
  private final Counter fsyncCounter;
  private final Timer fsyncTimer;
  private volatile @Nullable Thread thread;

  /**
   * Set before the writer's last look at the queue. While it syncs or is paced, a wake-up would be
   * wasted.
   */
  private volatile boolean mayPark;

  WalThread(MeterRegistry registry, Pacer pacer) {
    this.pacer = pacer;
    fsyncCounter = registry.counter("raftgraph.wal.fsyncs");
    fsyncTimer =
        Timer.builder("raftgraph.wal.fsync.duration")
            .serviceLevelObjectives(
                LongStream.of(FSYNC_BUCKETS_US)
                    .map(TimeUnit.MICROSECONDS::toNanos)
                    .mapToObj(Duration::ofNanos)
                    .toArray(Duration[]::new))
            .register(registry);
  }

  void start(WriteAheadLog wal) {
    Thread writer = Thread.ofPlatform().name("wal").daemon().unstarted(() -> commitBatches(wal));
    thread = writer;
    writer.start();
  }

  /** Thread-safe. Makes a system call only if the writer is parked. */
  void wake() {
    if (mayPark) {
      LockSupport.unpark(thread);
    }
  }

  private void commitBatches(WriteAheadLog wal) {
    ThreadScheduling.unbind();
    ThreadScheduling.raisePriority(TIME_SLICE_US, NICE_DECREMENT);
    while (true) {
      long startNs = System.nanoTime();
      mayPark = true;
      if (wal.writeBatch()) {
        mayPark = false;
        wal.syncBatch();
        // With direct I/O, a slow device delays the write as much as the sync.
        fsyncTimer.record(System.nanoTime() - startNs, TimeUnit.NANOSECONDS);
        fsyncCounter.increment();
        if (pacer.isBusy(System.nanoTime())) {
          pacer.sleepAfterSync(startNs);
        }
      } else {
        LockSupport.park();
      }
    }
  }
}
