package io.raftgraph.storage;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Computes results ahead of one consuming thread, and returns them in order. The consumer runs each
 * task that no other thread has started, so it needs no free thread of the executor.
 */
public final class OrderedTasks<T> {
  private final Executor executor;
  private final ArrayDeque<CompletableFuture<T>> unconsumedResults = new ArrayDeque<>();

  /** The executor's queue refers to no task, so it retains no consumed result. */
  private final Queue<Runnable> unstartedTasks = new ConcurrentLinkedQueue<>();

  public OrderedTasks(Executor executor) {
    this.executor = executor;
  }

  public void submit(Supplier<T> task) {
    unconsumedResults.add(CompletableFuture.supplyAsync(task, unstartedTasks::add));
    executor.execute(this::runUnstartedTask);
  }

  public int getUnconsumedCount() {
    return unconsumedResults.size();
  }

  /** Returns the oldest unconsumed result, or throws what its task threw. Blocks. */
  public T takeResult() {
    CompletableFuture<T> result = unconsumedResults.remove();
    boolean hasUnstartedTask = true;
    while (hasUnstartedTask && !result.isDone()) {
      hasUnstartedTask = runUnstartedTask();
    }
    try {
      return result.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) requireNonNull(e.getCause());
    }
  }

  private boolean runUnstartedTask() {
    Runnable task = unstartedTasks.poll();
    if (task != null) {
      task.run();
    }
    return task != null;
  }
}
