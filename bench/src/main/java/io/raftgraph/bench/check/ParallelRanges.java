package io.raftgraph.bench.check;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Processes items on all cores. Costly items are adjacent, so the workers take small ranges in
 * turn.
 */
final class ParallelRanges {
  private ParallelRanges() {}

  /**
   * Passes each of the items 0 to {@code itemCount - 1} to one worker from {@code workerFactory}.
   */
  static void runWorkers(int itemCount, int rangeLength, Supplier<IntConsumer> workerFactory) {
    AtomicInteger nextItem = new AtomicInteger();
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            _ -> {
              IntConsumer worker = workerFactory.get();
              for (int first; (first = nextItem.getAndAdd(rangeLength)) < itemCount; ) {
                for (int item = first; item < Math.min(first + rangeLength, itemCount); item++) {
                  worker.accept(item);
                }
              }
            });
  }
}
