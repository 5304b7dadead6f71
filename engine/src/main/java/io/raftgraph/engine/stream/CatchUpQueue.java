package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.EngineLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Paces the subscriptions of one loop that are starting or behind. Their tasks run in round robin,
 * in bursts that are too short to delay requests or live subscriptions.
 *
 * <p>The rate starts low, so that a reconnect storm takes little of the loop. It rises to {@code
 * stream.catch_up.rate} while tasks are waiting, so that a large backlog still ends.
 */
final class CatchUpQueue {
  /** The least that a task counts against the rate, for its messages and tokens. */
  static final int MIN_TASK_BYTES = 8 << 10;

  /** What a start counts against the rate: its calls and a small first batch. */
  private static final int START_BYTES = 2 * MIN_TASK_BYTES;

  private static final long BURST_NS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final long MIN_BACKLOG_AGE_NS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_BACKLOG_AGE_NS = TimeUnit.SECONDS.toNanos(16);

  private record PendingTask(int byteCount, Runnable task) {}

  private final EngineLoop loop;
  private final double maxBytesPerNs;
  private final SequencedMap<Subscription, PendingTask> tasks = new LinkedHashMap<>();

  /** These precede {@code tasks}, whose round can take a second in a reconnect storm. */
  private final SequencedMap<Subscription, PendingTask> starts = new LinkedHashMap<>();

  /** Grows while tasks are waiting, and shrinks otherwise. The rate is proportional to it. */
  private long backlogAgeNs = MIN_BACKLOG_AGE_NS;

  private long updateTimeNs;

  /** The time at which the rate has covered all earlier tasks. */
  private long budgetTimeNs;

  private boolean isScheduled;

  CatchUpQueue(EngineLoop loop) {
    this.loop = loop;
    this.maxBytesPerNs = Math.max(1, loop.getSettings().get(StreamSettings.CATCH_UP_RATE)) / 1e9;
  }

  /**
   * Queues the only pending {@code task} of {@code subscription}, which sends about {@code
   * byteCount} bytes.
   */
  void addTask(Subscription subscription, int byteCount, Runnable task) {
    tasks.put(subscription, new PendingTask(Math.max(MIN_TASK_BYTES, byteCount), task));
    scheduleTasks();
  }

  void addStart(Subscription subscription, Runnable task) {
    starts.put(subscription, new PendingTask(START_BYTES, task));
    scheduleTasks();
  }

  void removeTask(Subscription subscription) {
    starts.remove(subscription);
    tasks.remove(subscription);
  }

  private boolean hasTasks() {
    return !starts.isEmpty() || !tasks.isEmpty();
  }

  private void scheduleTasks() {
    if (!isScheduled && hasTasks()) {
      updateBacklogAge();
      isScheduled = true;
      loop.schedule(budgetTimeNs + BURST_NS / 2 - loop.getNowNs(), this::runTasks);
    }
  }

  private void runTasks() {
    updateBacklogAge();
    double bytesPerNs = maxBytesPerNs * backlogAgeNs / MAX_BACKLOG_AGE_NS;
    budgetTimeNs = Math.max(budgetTimeNs, loop.getNowNs() - BURST_NS);
    while (hasTasks() && budgetTimeNs < loop.getNowNs()) {
      PendingTask pending = (starts.isEmpty() ? tasks : starts).pollFirstEntry().getValue();
      budgetTimeNs += (long) Math.ceil(pending.byteCount() / bytesPerNs);
      pending.task().run();
    }
    isScheduled = false;
    scheduleTasks();
  }

  private void updateBacklogAge() {
    long elapsedNs = loop.getNowNs() - updateTimeNs;
    updateTimeNs = loop.getNowNs();
    backlogAgeNs =
        Math.clamp(
            backlogAgeNs + (isScheduled ? elapsedNs : -elapsedNs / 4),
            MIN_BACKLOG_AGE_NS,
            MAX_BACKLOG_AGE_NS);
  }
}
