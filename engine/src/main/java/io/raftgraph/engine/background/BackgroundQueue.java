package io.raftgraph.engine.background;

import io.raftgraph.engine.background.BackgroundScheduler.Priority;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts tasks in order, at the rate of a token bucket. A task starts once the bytes of all earlier
 * ones are covered. Thread-safe; a method with a {@code loop} parameter is called on that loop.
 */
public final class BackgroundQueue {
  /** The most unused time that a queue makes up for. */
  private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Shorter pauses of a background thread are merged. */
  private static final long MIN_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A new rate or a refund by {@link #chargeBytes} reaches a waiting task within this time. */
  private static final long MAX_TIMER_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MAX_TIME_PER_CYCLE_NS = TimeUnit.MICROSECONDS.toNanos(250);

  /**
   * The disk transfers of a busy node's queue take at most one part in this many of the time,
   * because a WAL sync waits for each of them. See journal/checkpoint-latency.md.
   */
  private static final int TRANSFER_TIME_DIVISOR = 10;

  private static final long MAX_TRANSFER_PAUSE_NS = TimeUnit.SECONDS.toNanos(1);

  private record Task(EngineLoop loop, long byteCount, Runnable action) {}

  private final BackgroundScheduler scheduler;
  private final Platform platform;
  private final Priority priority;
  private final boolean isSerial;
  private final SequencedMap<Runnable, Task> urgentTasks = new LinkedHashMap<>();
  private final SequencedMap<Runnable, Task> tasks = new LinkedHashMap<>();
  private long baseRate;
  private long maxRate = Long.MAX_VALUE;
  private double growthPerNs;

  /** Negative while the queue is ahead of its rate. */
  private double availableBytes;

  private long refillTimeNs;

  /** For how long tasks have been waiting, since the last second in which none did. */
  private long backlogNs;

  private long backlogTimeNs;
  private long taskStartNs;

  /** The end of the pause after the last disk transfer. */
  private volatile long transferEndNs;

  /** Whether {@link #dispatchTasks} is running or scheduled. */
  private boolean isDispatching;

  /** Identifies the timer that will call {@link #dispatchTasks}. Any other timer does nothing. */
  private @Nullable Object dispatchTimer;

  private boolean isSerialTaskRunning;

  BackgroundQueue(
      BackgroundScheduler scheduler,
      Platform platform,
      Priority priority,
      long bytesPerSecond,
      boolean isSerial) {
    this.scheduler = scheduler;
    this.platform = platform;
    this.priority = priority;
    this.baseRate = bytesPerSecond;
    this.isSerial = isSerial;
  }

  /** Adds the base rate for each {@code period} of a backlog, so that every backlog ends. */
  public synchronized void setRateGrowth(Duration period, long maxBytesPerSecond) {
    growthPerNs = 1.0 / period.toNanos();
    maxRate = maxBytesPerSecond;
  }

  public synchronized void setRate(long bytesPerSecond) {
    refillBucket();
    baseRate = bytesPerSecond;
  }

  /** Returns the present bytes per second, with growth and priorities applied. */
  public synchronized long getRate() {
    // The share only delays the growth, so a backlog still ends under any load.
    double factor = (1 + growthPerNs * backlogNs) * scheduler.getShare(priority, refillTimeNs);
    long rate = Math.min(maxRate, (long) (baseRate * factor));
    return Math.max(1, rate / scheduler.getRateDivisor(priority, refillTimeNs));
  }

  public synchronized int getWaitingCount() {
    return urgentTasks.size() + tasks.size();
  }

  /**
   * Runs {@code action}, which must not be waiting already, in a later task of {@code loop}. The
   * caller bounds its waiting tasks; work for a peer or a client uses one of the next two methods.
   */
  public void submitTask(EngineLoop loop, long byteCount, Runnable action) {
    addTask(tasks, new Task(loop, byteCount, action));
  }

  /**
   * Like {@link #submitTask}, for work that answers {@code caller}. It is dropped if the caller has
   * gone by then. Not for a serial queue.
   */
  public void submitCall(EngineLoop loop, long byteCount, Caller caller, Runnable action) {
    Runnable task =
        () -> {
          if (caller.leaveQueue()) {
            action.run();
          } else {
            correctTaskBytes(loop, byteCount, 0);
          }
        };
    if (caller.tryEnterQueue(() -> true, () -> cancelTask(task))) {
      submitTask(loop, byteCount, task);
    }
  }

  /** Like {@link #submitTask}, but runs {@code onTimeout} instead after {@code timeoutNs}. */
  public void submitTaskWithTimeout(
      EngineLoop loop, long byteCount, Runnable action, long timeoutNs, Runnable onTimeout) {
    submitTask(loop, byteCount, action);
    loop.schedule(
        timeoutNs,
        () -> {
          if (cancelTask(action)) {
            onTimeout.run();
          }
        });
  }

  /** Like {@link #submitTask}, but ahead of the tasks of that method. */
  public void submitUrgentTask(EngineLoop loop, long byteCount, Runnable action) {
    addTask(urgentTasks, new Task(loop, byteCount, action));
  }

  /** Returns whether {@code action} was still waiting. */
  public synchronized boolean cancelTask(Runnable action) {
    refillBucket();
    return tasks.remove(action) != null || urgentTasks.remove(action) != null;
  }

  /** Lets a serial queue start its next task. */
  public synchronized void finishTask(EngineLoop loop) {
    isSerialTaskRunning = false;
    requestDispatch(loop);
  }

  /**
   * Counts {@code byteCount} against the rate; a negative one is a refund. Returns the nanoseconds
   * until all counted bytes are covered.
   */
  public synchronized long chargeBytes(long byteCount) {
    refillBucket();
    availableBytes -= byteCount;
    long delayNs = (long) Math.ceil(Math.max(0, -availableBytes) * 1e9 / getRate());
    scheduler.markBusy(priority, refillTimeNs + Math.min(delayNs, MAX_TIMER_NS));
    return delayNs;
  }

  /**
   * Replaces the {@code expectedBytes} of a started task by its {@code actualBytes}. The next task
   * then waits only for those, instead of for a timer that was set for {@code expectedBytes}.
   */
  public synchronized void correctTaskBytes(EngineLoop loop, long expectedBytes, long actualBytes) {
    chargeBytes(actualBytes - expectedBytes);
    if (actualBytes < expectedBytes && dispatchTimer != null) {
      dispatchTimer = null;
      loop.runAtCycleEnd(() -> dispatchTasks(loop));
    }
  }

  /** Pauses the calling background thread after it has processed {@code byteCount} bytes. */
  public void throttleThread(long byteCount) {
    long delayNs = chargeBytes(byteCount);
    if (delayNs >= MIN_PAUSE_NS) {
      platform.pauseBackgroundTask(delayNs);
    }
  }

  /**
   * Runs {@code transfer}, which occupies the disk, for the running task of a serial queue. On a
   * busy node, then pauses the calling thread in proportion to the duration of {@code transfer}.
   *
   * @return whether the node is busy
   */
  public boolean runDiskTransfer(Runnable transfer) {
    long startNs = platform.getMonotonicTimeNs();
    transfer.run();
    long pauseNs = computePauseNs(startNs, platform.getMonotonicTimeNs());
    boolean isBusy = platform.isBusy();
    if (isBusy && pauseNs > 0) {
      platform.pauseBackgroundTask(pauseNs);
    }
    transferEndNs = platform.getMonotonicTimeNs();
    return isBusy;
  }

  /** Returns the pause, which shrinks as the backlog or the task gets older, so that both end. */
  private synchronized long computePauseNs(long startNs, long endNs) {
    double growth = 1 + growthPerNs * Math.max(backlogNs, endNs - taskStartNs);
    long periodNs = (long) (TRANSFER_TIME_DIVISOR * (endNs - startNs) / growth);
    long elapsedNs = endNs - Math.max(transferEndNs, taskStartNs);
    return Math.min(periodNs - elapsedNs, MAX_TRANSFER_PAUSE_NS);
  }

  private synchronized void addTask(SequencedMap<Runnable, Task> queue, Task task) {
    refillBucket();
    queue.put(task.action(), task);
    requestDispatch(task.loop());
  }

  private void requestDispatch(EngineLoop loop) {
    if (!isDispatching) {
      isDispatching = true;
      loop.runAtCycleEnd(() -> dispatchTasks(loop));
    }
  }

  private void dispatchTasks(EngineLoop loop) {
    long deadlineNs = platform.getMonotonicTimeNs() + MAX_TIME_PER_CYCLE_NS;
    do {
      Task task = takeDueTask(loop);
      if (task == null) {
        return;
      }
      if (task.loop().equals(loop)) {
        task.action().run();
      } else {
        task.loop().execute(task.action());
      }
    } while (platform.getMonotonicTimeNs() < deadlineNs);
    loop.runNextCycle(() -> dispatchTasks(loop));
  }

  /** Sets a timer on {@code loop} if the next task is not due. */
  private synchronized @Nullable Task takeDueTask(EngineLoop loop) {
    if (isSerialTaskRunning || getWaitingCount() == 0) {
      isDispatching = false;
      return null;
    }
    long delayNs = chargeBytes(0);
    if (delayNs > 0) {
      Object timer = new Object();
      dispatchTimer = timer;
      loop.schedule(
          Math.min(delayNs, MAX_TIMER_NS),
          () -> {
            if (takeTimer(timer)) {
              dispatchTasks(loop);
            }
          });
      return null;
    }
    Task task = (urgentTasks.isEmpty() ? tasks : urgentTasks).pollFirstEntry().getValue();
    availableBytes -= task.byteCount();
    taskStartNs = refillTimeNs;
    isSerialTaskRunning = isSerial;
    return task;
  }

  private synchronized boolean takeTimer(Object timer) {
    if (!timer.equals(dispatchTimer)) {
      return false;
    }
    dispatchTimer = null;
    return true;
  }

  private void refillBucket() {
    long elapsedNs = platform.getMonotonicTimeNs() - refillTimeNs;
    double bytesPerNs = getRate() / 1e9;
    double refilledBytes = Math.min(availableBytes + elapsedNs * bytesPerNs, BURST_NS * bytesPerNs);
    // Waiting tasks keep a refund beyond the burst, because its charge has already delayed them.
    availableBytes =
        getWaitingCount() > 0 ? Math.max(availableBytes, refilledBytes) : refilledBytes;
    refillTimeNs += elapsedNs;
    if (getWaitingCount() > 0) {
      backlogNs += elapsedNs;
      backlogTimeNs = refillTimeNs;
    } else if (refillTimeNs - backlogTimeNs > TimeUnit.SECONDS.toNanos(1)) {
      backlogNs = 0;
    }
  }
}
