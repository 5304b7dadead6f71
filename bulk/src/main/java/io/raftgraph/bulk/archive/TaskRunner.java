package io.raftgraph.bulk.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Runs blocking tasks concurrently. With a direct executor, they run in order on the caller. */
public record TaskRunner(Executor executor) {
  /**
   * Returns the results in the order of {@code items}. After a failure it starts no further task,
   * waits for the running ones, and throws that failure.
   */
  public <T, R> List<R> mapItems(List<T> items, int maxConcurrency, Function<T, R> task) {
    AtomicInteger nextIndex = new AtomicInteger();
    Map<Integer, R> resultsByIndex = new ConcurrentSkipListMap<>();
    Runnable worker =
        () -> {
          try {
            for (int index; (index = nextIndex.getAndIncrement()) < items.size(); ) {
              resultsByIndex.put(index, task.apply(items.get(index)));
            }
          } finally {
            nextIndex.set(items.size());
          }
        };
    try {
      CompletableFuture.allOf(
              IntStream.range(0, Math.min(maxConcurrency, items.size()))
                  .mapToObj(_ -> CompletableFuture.runAsync(worker, executor))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
    return List.copyOf(resultsByIndex.values());
  }

  /** Like {@link #mapItems}, for tasks without a result. */
  public <T> void runForEach(List<T> items, int maxConcurrency, Consumer<T> task) {
    var _ =
        mapItems(
            items,
            maxConcurrency,
            item -> {
              task.accept(item);
              return item;
            });
  }
}
