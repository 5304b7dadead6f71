package io.raftgraph.client.stream;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Runs a consumer's retries after an exponential backoff with jitter. Retries with the same failure
 * count share a delay, so the shards of a failed node reconnect in one request.
 */
final class RetryScheduler {
  /**
   * After a crash, the other nodes first need their CPUs for elections and the requests that
   * waited.
   */
  private static final long MIN_DELAY_MS = 100;

  private static final long FIRST_BACKOFF_MS = 300;
  private static final long MAX_BACKOFF_MS = 1000;

  private final ScheduledExecutorService ioExecutor;
  private final Map<Integer, List<Runnable>> tasksByFailureCount = new HashMap<>();

  RetryScheduler(ScheduledExecutorService ioExecutor) {
    this.ioExecutor = ioExecutor;
  }

  void scheduleRetry(int failureCount, Runnable task) {
    List<Runnable> tasks =
        tasksByFailureCount.computeIfAbsent(failureCount, count -> new ArrayList<>());
    tasks.add(task);
    if (tasks.size() == 1) {
      long boundMs = Math.min(MAX_BACKOFF_MS, FIRST_BACKOFF_MS << Math.min(failureCount, 10));
      ioExecutor.schedule(
          () -> {
            tasksByFailureCount.remove(failureCount);
            tasks.forEach(Runnable::run);
          },
          ThreadLocalRandom.current().nextLong(MIN_DELAY_MS, boundMs),
          TimeUnit.MILLISECONDS);
    }
  }
}
