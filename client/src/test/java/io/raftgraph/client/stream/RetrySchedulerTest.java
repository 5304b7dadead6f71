package io.raftgraph.client.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetrySchedulerTest {
  private final List<Long> delaysMs = new ArrayList<>();
  private final List<Runnable> scheduledTasks = new ArrayList<>();
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(1) {
        @Override
        public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
          delaysMs.add(unit.toMillis(delay));
          scheduledTasks.add(task);
          return super.schedule(() -> {}, 0, unit);
        }
      };
  private final RetryScheduler scheduler = new RetryScheduler(executor);

  @AfterEach
  void stopExecutor() {
    executor.shutdownNow();
  }

  /** 1,000 uniform delays miss a quarter of the range with a probability below 1e-45. */
  @ParameterizedTest
  @CsvSource({"0, 300", "1, 600", "64, 1000"})
  void delaysCoverTheWholeBackoffRange(int failureCount, long expectedBoundMs) {
    for (int index = 0; index < 1000; index++) {
      scheduler.scheduleRetry(failureCount, () -> {});
      scheduledTasks.get(index).run();
    }

    assertThat(delaysMs)
        .map(delayMs -> Math.floorDiv(4 * (delayMs - 100), expectedBoundMs - 100))
        .containsOnly(0L, 1L, 2L, 3L);
  }

  @Test
  void retriesWithTheSameFailureCountShareOneDelay() {
    List<Integer> retriedShards = new ArrayList<>();
    scheduler.scheduleRetry(1, () -> retriedShards.add(0));
    scheduler.scheduleRetry(2, () -> retriedShards.add(1));
    scheduler.scheduleRetry(1, () -> retriedShards.add(2));

    scheduledTasks.get(0).run();

    assertThat(scheduledTasks).hasSize(2);
    assertThat(retriedShards).containsExactly(0, 2);
  }
}
