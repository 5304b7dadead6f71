package io.raftgraph.engine.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One event loop of a node, without a thread: the platform calls {@link #receive} and {@link
 * #runCycle}.
 *
 * <p>Only {@link #execute} may be called from another thread. An exception that escapes a handler
 * or a task halts the node, because the loop's state may then be inconsistent.
 */
public final class EngineLoop implements Executor {
  private static final int MAX_TASKS_PER_CYCLE = 1024;

  /** A longer cycle would hold back its output while the loops that wait for it are idle. */
  private static final long MAX_TASK_TIME_PER_CYCLE_NS = TimeUnit.MICROSECONDS.toNanos(500);

  /**
   * While a backlog of tasks lasts, their time per cycle grows by this per cycle. Otherwise a
   * saturated loop would accept new requests while forwarded Raft messages queue without limit.
   */
  private static final long TASK_TIME_INCREMENT_NS = TimeUnit.MICROSECONDS.toNanos(250);

  private static final long MAX_EXTRA_TASK_TIME_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long MAX_TIME_AFTER_OUTPUT_NS = TimeUnit.MICROSECONDS.toNanos(700);

  /**
   * After this many cycles with a backlog of reads, each gives them {@link #TASK_TIME_INCREMENT_NS}
   * more. Longer cycles cost less per request.
   */
  private static final int MIN_BACKLOG_CYCLES = 3;

  private static final int MAX_BACKLOG_CYCLES = 11;

  private static final int MAX_LOCAL_ROUNDS_PER_CYCLE = 4;
  private static final long MAX_IDLE_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long MIN_SPREAD_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A loop that runs at all reads the clock at least once per {@link #MAX_IDLE_NS}. */
  private static final long MIN_STALL_NS = 2 * MAX_IDLE_NS;

  /** The time in which a loop reads the input that arrived during a stall. */
  private static final long STALL_RECOVERY_NS = TimeUnit.SECONDS.toNanos(3);

  private final Node node;
  private final Platform platform;
  private final int index;
  private final Topology topology;
  private final RandomGenerator random;
  private final RandomGenerator spreadRandom;
  private final Endpoints endpoints = new Endpoints(this);
  private final Timers timers = new Timers();
  private final Timers repeatingTimers = new Timers();
  private final Queue<Runnable> submittedTasks = new ConcurrentLinkedQueue<>();
  private final ArrayDeque<Runnable> nextCycleTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> afterInputTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> cycleEndTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> beforeReadTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> afterOutputTasks = new ArrayDeque<>();
  private final DeferredTasks deferredTasks = new DeferredTasks(this);
  private final LoopDelay delay;
  private final Suspensions suspensions;
  private final Runnable roundEndTask = this::endRound;
  private final Runnable roundMarkerTask = this::queueRoundEnd;
  private final Messenger messenger;
  private final ShardCalls calls;
  private long nowNs;
  private long wallTimeMs;
  private boolean hasRunCycle;
  private long stallRecoveryEndNs = Long.MIN_VALUE;
  private long extraTaskTimeNs;
  private int backlogCycleCount;

  /** Whether the end of the round in progress is queued behind a backlog. */
  private boolean isRoundEndQueued;

  EngineLoop(Node node, int index, Topology topology) {
    this.node = node;
    this.platform = node.getPlatform();
    this.index = index;
    this.topology = topology;
    this.delay = node.getLoad().addLoop();
    this.suspensions = new Suspensions(platform);
    this.random = platform.createRandom();
    this.spreadRandom = new SplittableRandom(((long) getNodeId() << Integer.SIZE) + index);
    refreshClock();
    this.messenger = new Messenger(this);
    this.calls = new ShardCalls(this);
  }

  public Node getNode() {
    return node;
  }

  public int getNodeId() {
    return node.getConfig().nodeId();
  }

  public int getIndex() {
    return index;
  }

  public Settings getSettings() {
    return node.getConfig().settings();
  }

  public MeterRegistry getMeterRegistry() {
    return platform.getMeterRegistry();
  }

  public Topology getTopology() {
    return topology;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public Endpoints getEndpoints() {
    return endpoints;
  }

  public Messenger getMessenger() {
    return messenger;
  }

  public DeferredTasks getDeferredTasks() {
    return deferredTasks;
  }

  public ShardCalls getCalls() {
    return calls;
  }

  /** Returns the monotonic time of the last {@link #refreshClock}. */
  public long getNowNs() {
    return nowNs;
  }

  /** Returns the wall time of the last {@link #refreshClock}. */
  public long getWallTimeMs() {
    return wallTimeMs;
  }

  /** Returns the suspensions up to the last {@link #refreshClock}. */
  public Suspensions getSuspensions() {
    return suspensions;
  }

  /**
   * Reads the clocks. The platform calls this before it passes a batch of requests to endpoints.
   */
  public void refreshClock() {
    long previousNs = nowNs;
    nowNs = platform.getMonotonicTimeNs();
    wallTimeMs = platform.getWallTimeMs();
    suspensions.recordSample(nowNs, wallTimeMs);
    delay.beginRound(nowNs);
    if (nowNs - previousNs > MIN_STALL_NS && hasRunCycle) {
      stallRecoveryEndNs = nowNs + STALL_RECOVERY_NS;
    }
  }

  /** Returns whether a request that is read now may have waited in its socket for any time. */
  public boolean hasRecentStall() {
    return nowNs < stallRecoveryEndNs;
  }

  /** Runs {@code task} on this loop. Thread-safe. */
  @Override
  public void execute(Runnable task) {
    submittedTasks.add(task);
    platform.wakeLoop(index);
  }

  /** Runs {@code task} once, after this cycle's input and before its output is sent. */
  public void runAtCycleEnd(Runnable task) {
    cycleEndTasks.add(task);
  }

  /**
   * Like {@link #runAtCycleEnd}, but also {@link #handleInput} runs {@code task}. For work that
   * another thread of this node waits for.
   */
  public void runAfterInput(Runnable task) {
    afterInputTasks.add(task);
  }

  /**
   * Runs {@code task} once, after the sockets are polled again. Long work uses this between slices.
   */
  public void runNextCycle(Runnable task) {
    nextCycleTasks.add(task);
  }

  /**
   * Runs {@code task} once, after a cycle's output is sent. Reads use this, so that they run
   * together and each of a write's many hops waits for less work. The task's own messages leave
   * with the next cycle.
   */
  public void runAfterOutput(Runnable task) {
    afterOutputTasks.addLast(task);
  }

  /** Runs {@code task} once, after this cycle's output and outside the time limit of reads. */
  public void runBeforeReads(Runnable task) {
    beforeReadTasks.add(task);
  }

  /** Like {@link #runAfterOutput}, but ahead of the other tasks. */
  public void continueAfterOutput(Runnable task) {
    afterOutputTasks.addFirst(task);
  }

  public void schedule(long delayNs, Runnable task) {
    timers.add(nowNs + Math.max(1, delayNs), task);
  }

  /**
   * Runs {@code task} once, at the next multiple of {@code periodNs}, so that timers share
   * wake-ups.
   */
  public void scheduleAligned(long periodNs, Runnable task) {
    timers.add(getNextMultipleNs(periodNs), task);
  }

  /**
   * Runs {@code task} at every multiple of {@code periodNs} until the node stops. While the node is
   * idle, a run is deferred to the next full second; see {@link #markActive}. While it is busy,
   * each task with a long period has its own delay of under half of that, because together they
   * would stall all loops for milliseconds. See journal/cheaper-writes.md.
   */
  public void scheduleRepeating(long periodNs, Runnable task) {
    long busyDelayNs =
        periodNs < MIN_SPREAD_PERIOD_NS
            ? 0
            : spreadRandom.nextLong(Math.min(periodNs, MAX_IDLE_NS) / 2);
    scheduleRepetition(periodNs, busyDelayNs, task);
  }

  private void scheduleRepetition(long periodNs, long busyDelayNs, Runnable task) {
    repeatingTimers.add(
        getNextMultipleNs(periodNs) + (platform.isBusy() ? busyDelayNs : 0),
        () -> {
          task.run();
          scheduleRepetition(periodNs, busyDelayNs, task);
        });
  }

  /**
   * Keeps the repeating timers of all loops on time for the next 300 ms. Work that depends on a
   * period below {@link #MAX_IDLE_NS} calls this while it lasts.
   */
  public void markActive() {
    node.markActive(nowNs);
  }

  /** Returns whether no loop has called {@link #markActive} lately. */
  public boolean isNodeIdle() {
    return nowNs > node.getActiveUntilNs();
  }

  /** Runs {@code task} in {@code pool}, and then one of the callbacks on this loop. */
  public <T> void runInBackground(
      Platform.Pool pool, Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    platform.runInBackground(
        pool,
        () -> {
          try {
            T result = task.call();
            execute(() -> onSuccess.accept(result));
          } catch (Exception e) {
            execute(() -> onFailure.accept(e));
          } catch (Error e) {
            platform.halt(e);
          }
        });
  }

  /**
   * Handles a batch from another node. Keeps no reference to {@code batch}. {@link #runCycle} must
   * follow.
   */
  public void receive(int senderNode, byte[] batch, int offset, int length) {
    try {
      refreshClock();
      messenger.dispatch(senderNode, batch, offset, length);
    } catch (RuntimeException | Error e) {
      platform.halt(e);
    }
  }

  /**
   * Runs pending tasks and timers, and sends all output.
   *
   * @return the time in nanoseconds until the next cycle is due if no input arrives; 0 if work
   *     remains, and 1 if only output does
   */
  public long runCycle() {
    beginCycle();
    long delayNs = endCycle();
    measureDelay();
    return delayNs;
  }

  /** The first part of {@link #runCycle}, which ends with the output. */
  public void beginCycle() {
    try {
      refreshClock();
      hasRunCycle = true;
      for (int count = nextCycleTasks.size(); count > 0; count--) {
        nextCycleTasks.remove().run();
      }
      runSubmittedTasks();
      deferredTasks.runOverdueTasks();
      timers.runExpired(nowNs);
      if (getRepeatingDeadlineNs() <= nowNs) {
        repeatingTimers.runExpired(nowNs);
      }
      sendOutput(true);
    } catch (RuntimeException | Error e) {
      platform.halt(e);
    }
  }

  /**
   * Replaces {@link #beginCycle} between two paced cycles. It handles messages and starts WAL
   * writes, but leaves timers, proposals and acknowledgements to the next cycle, so that entries
   * and packets do not multiply.
   */
  public void handleInput() {
    try {
      refreshClock();
      runSubmittedTasks();
      sendOutput(false);
    } catch (RuntimeException | Error e) {
      platform.halt(e);
    }
  }

  /** The second part of {@link #runCycle}, which runs reads. */
  public long endCycle() {
    try {
      while (!beforeReadTasks.isEmpty()) {
        beforeReadTasks.remove().run();
      }
      runAfterOutputTasks();
      backlogCycleCount =
          Math.clamp(
              backlogCycleCount + (afterOutputTasks.isEmpty() ? -1L : 1L), 0, MAX_BACKLOG_CYCLES);
      messenger.flushToLoops();
    } catch (RuntimeException | Error e) {
      platform.halt(e);
    }
    if (!afterOutputTasks.isEmpty() || !nextCycleTasks.isEmpty()) {
      return 0;
    }
    if (messenger.hasUnsentMessages()
        || !cycleEndTasks.isEmpty()
        || !afterInputTasks.isEmpty()
        || !beforeReadTasks.isEmpty()) {
      return 1;
    }
    long deadlineNs = Math.min(timers.getNextDeadlineNs(), getRepeatingDeadlineNs());
    return Math.clamp(
        Math.min(deadlineNs, deferredTasks.getNextDeadlineNs()) - nowNs, 0, MAX_IDLE_NS);
  }

  /** The last part of {@link #runCycle}, after which the thread may sleep. */
  public void measureDelay() {
    if (isRoundEndQueued) {
      return;
    }
    isRoundEndQueued = true;
    if (extraTaskTimeNs > 0) {
      submittedTasks.add(roundMarkerTask);
    } else if (!afterOutputTasks.isEmpty()) {
      queueRoundEnd();
    } else {
      endRound();
    }
  }

  /** Returns the recent {@link LoopDelay} of this loop, or 0 if it had time to spare. */
  public long getSaturatedDelayNs() {
    return delay.getSaturatedDelayNs(nowNs);
  }

  private void queueRoundEnd() {
    runAfterOutput(roundEndTask);
  }

  private void endRound() {
    isRoundEndQueued = false;
    delay.endRound(platform.getMonotonicTimeNs());
  }

  private long getRepeatingDeadlineNs() {
    long deadlineNs = repeatingTimers.getNextDeadlineNs();
    return deadlineNs <= node.getActiveUntilNs() || deadlineNs == Long.MAX_VALUE
        ? deadlineNs
        : Math.ceilDiv(deadlineNs, MAX_IDLE_NS) * MAX_IDLE_NS;
  }

  private long getNextMultipleNs(long periodNs) {
    return nowNs + periodNs - Math.floorMod(nowNs, periodNs);
  }

  private void runSubmittedTasks() {
    int taskCount = 0;
    messenger.flushToLoops();
    do {
      Runnable task = submittedTasks.poll();
      if (task == null) {
        extraTaskTimeNs = 0;
        return;
      }
      task.run();
      messenger.flushToLoops();
    } while (++taskCount < MAX_TASKS_PER_CYCLE
        && platform.getMonotonicTimeNs() - nowNs < MAX_TASK_TIME_PER_CYCLE_NS + extraTaskTimeNs);
    extraTaskTimeNs = Math.min(extraTaskTimeNs + TASK_TIME_INCREMENT_NS, MAX_EXTRA_TASK_TIME_NS);
    runNextCycle(() -> {});
  }

  private void runAfterOutputTasks() {
    if (afterOutputTasks.isEmpty()) {
      return;
    }
    refreshClock();
    long endNs =
        nowNs
            + MAX_TIME_AFTER_OUTPUT_NS
            + Math.max(0, backlogCycleCount - MIN_BACKLOG_CYCLES) * TASK_TIME_INCREMENT_NS;
    for (int count = 1; !afterOutputTasks.isEmpty() && count < MAX_TASKS_PER_CYCLE; count++) {
      afterOutputTasks.remove().run();
      if (platform.getMonotonicTimeNs() > endNs) {
        break;
      }
    }
  }

  private void sendOutput(boolean endsCycle) {
    int round = 0;
    do {
      messenger.dispatchLocalMessages();
      for (Runnable task = pollOutputTask(endsCycle);
          task != null;
          task = pollOutputTask(endsCycle)) {
        task.run();
      }
    } while (messenger.hasLocalMessages() && ++round < MAX_LOCAL_ROUNDS_PER_CYCLE);
    messenger.flush();
  }

  private @Nullable Runnable pollOutputTask(boolean endsCycle) {
    return (endsCycle && !cycleEndTasks.isEmpty() ? cycleEndTasks : afterInputTasks).poll();
  }
}
