package io.raftgraph.bulk;

import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs blocking tasks on a bounded number of threads. */
public final class ParallelTasks {
  /** Work on one item. */
  @FunctionalInterface
  public interface Task<T> {
    void run(T item) throws Exception;
  }

  private ParallelTasks() {}

  /**
   * Runs {@code task} for all {@code items}. The first failure interrupts the rest and is thrown.
   */
  public static <T> void runForEach(List<T> items, int threadCount, Task<T> task) throws Exception {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      CompletionService<T> completions = new ExecutorCompletionService<>(executor);
      for (T item : items) {
        var _ =
            completions.submit(
                () -> {
                  task.run(item);
                  return item;
                });
      }
      try {
        for (int count = 0; count < items.size(); count++) {
          completions.take().get();
        }
      } catch (ExecutionException e) {
        throw e.getCause() instanceof Exception cause ? cause : e;
      } finally {
        executor.shutdownNow();
      }
    }
  }
}
