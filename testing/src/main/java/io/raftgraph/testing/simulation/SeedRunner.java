package io.raftgraph.testing.simulation;

import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/** Runs a range of seeds on several threads, and collects their failures and coverage. */
final class SeedRunner {
  private final Focus focus;
  private final BiConsumer<Long, Throwable> failureListener;
  private final Coverage coverage = new Coverage();
  private final SortedMap<Long, Throwable> failures = new ConcurrentSkipListMap<>();

  /** {@code failureListener} receives each failed seed at once, on the thread that ran it. */
  SeedRunner(Focus focus, BiConsumer<Long, Throwable> failureListener) {
    this.focus = focus;
    this.failureListener = failureListener;
  }

  /** Starts no further seed once {@code maxFailureCount} seeds have failed. */
  void runSeeds(long firstSeed, long seedCount, int threadCount, int maxFailureCount) {
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    Runnable worker =
        () -> {
          while (failures.size() < maxFailureCount) {
            long seed = nextSeed.getAndIncrement();
            if (seed >= firstSeed + seedCount) {
              return;
            }
            runSeed(seed);
          }
        };
    try (ExecutorService pool = Executors.newFixedThreadPool(threadCount)) {
      for (int i = 0; i < threadCount; i++) {
        pool.execute(worker);
      }
    }
  }

  SortedMap<Long, Throwable> getFailures() {
    return failures;
  }

  SortedMap<String, Long> getCoverage() {
    return coverage.getCounts();
  }

  private void runSeed(long seed) {
    Coverage seedCoverage = new Coverage();
    try {
      focus.runSeed(seed, seedCoverage);
    } catch (RuntimeException | Error e) {
      failures.put(seed, e);
      failureListener.accept(seed, e);
    }
    seedCoverage.increment("simulator.seeds");
    seedCoverage.getCounts().forEach(coverage::add);
  }
}
