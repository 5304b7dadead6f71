package io.raftgraph.server.loop;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The thread of one event loop. Each iteration polls its sockets, runs one cycle of the engine and
 * writes the output. It blocks in the poll while nothing is due; on a node that is short of CPU
 * time it sleeps between iterations instead, and {@linkplain #awaitNextCycle polls} a few times
 * during that sleep.
 */
public final class ServerLoop extends FastThreadLocalThread {
  /** Data that waits to be written to a peer. */
  public interface Output {
    /** Returns false if the data is to be offered again in the next cycle. */
    boolean tryWrite(long nowNs, boolean isBusy);
  }

  private static final long TIME_SLICE_US = 700;
  private static final long NON_BLOCKING = -1;
  private static final long UNATTACHED_POLL_NS = TimeUnit.SECONDS.toNanos(1);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final int index;
  private final int loopCount;

  private final Pacer pacer;
  private final ManualIoEventLoop ioLoop;
  private final ArrayDeque<Runnable> afterInputTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> afterCycleTasks = new ArrayDeque<>();
  private final AtomicLong spareNs = new AtomicLong();
  private final AtomicLong requestCount = new AtomicLong();
  private final ArrayDeque<Runnable> afterNextCycleTasks = new ArrayDeque<>();
  private final Queue<Output> addedOutputs = new ConcurrentLinkedQueue<>();
  private final ArrayDeque<Output> outputs = new ArrayDeque<>();

  private boolean isBusy;

  /**
   * Whether the last cycle was paced and finished its reads, in a large cluster. Output then
   * follows the reads, so that one frame answers all of a peer's. Otherwise writes would wait for a
   * backlog of reads.
   */
  private boolean hasSpareTime;

  private final AtomicLong sendNs = new AtomicLong();
  private volatile int kernelThreadId;
  private volatile boolean wakeRequested;
  private @Nullable Engine attachedEngine;
  private @Nullable EngineLoop engineLoop;

  ServerLoop(int index, int loopCount, Pacer pacer) {
    super("loop-" + index);
    this.loopCount = loopCount;
    this.pacer = pacer;
    this.index = index;

    this.ioLoop =
        new ManualIoEventLoop(this, Sockets.createIoHandlerFactory()) {
          // Netty calls this after it has published that it may block, so no wake-up is lost.
          @Override
          protected boolean canBlock() {
            return !wakeRequested;
          }
        };
    setDaemon(true);
  }

  /** Returns the calling thread, which must be a loop. */
  public static ServerLoop getCurrent() {
    return (ServerLoop) Thread.currentThread();
  }

  /** Offers {@code output} in each cycle until it is written. Thread-safe. */
  public void addOutput(Output output) {
    addedOutputs.add(output);
    if (!ioLoop.inEventLoop()) {
      wake();
    }
  }

  /** Counts a client's request for the {@link Pacer}. Called on this thread. */
  public void countRequest() {
    requestCount.setRelease(requestCount.getPlain() + 1);
  }

  /** Thread-safe. */
  long getRequestCount() {
    return requestCount.getAcquire();
  }

  /** Returns the sum of {@link Pacer#getSpareNs} over all cycles. Thread-safe. */
  public long getSpareNs() {
    return spareNs.getAcquire();
  }

  /**
   * Like {@link #runAfterCycle}, for the next paced cycle. An unpaced loop would spin, so it waits
   * for {@code delayNs} instead. Called on this thread.
   */
  public void runAfterLaterCycle(long delayNs, Runnable task) {
    if (engineLoop != null && pacer.allowsBlockingPoll()) {
      engineLoop.schedule(delayNs, () -> runAfterCycle(task));
    } else {
      afterNextCycleTasks.add(task);
    }
  }

  /** Returns whether the current cycle is paced. */
  public boolean isBusy() {
    return isBusy;
  }

  /** Returns the time spent writing to sockets. Thread-safe. */
  long getSendNs() {
    return sendNs.getAcquire();
  }

  /** Returns 0 before the thread has started, and without a proc file system. Thread-safe. */
  int getKernelThreadId() {
    return kernelThreadId;
  }

  public Pacer getPacer() {
    return pacer;
  }

  public int getIndex() {
    return index;
  }

  /** Returns the Netty view of this loop. Its tasks run before the next engine cycle. */
  public EventLoop getIoLoop() {
    return ioLoop;
  }

  public boolean hasEngine() {
    return engineLoop != null;
  }

  /**
   * Returns the engine loop of this loop.
   *
   * @throws RaftGraphException {@code UNAVAILABLE} until the engine has started
   */
  public EngineLoop getEngineLoop() {
    if (engineLoop == null) {
      throw new RaftGraphException(
          ErrorCode.UNAVAILABLE,
          "this node is starting or is not yet in a cluster; retry, or run 'raftgraph admin init' to create a new cluster");
    }
    return engineLoop;
  }

  /** Returns the engine. Requires that {@link #getEngineLoop} has succeeded. */
  public Engine getEngine() {
    return requireNonNull(attachedEngine);
  }

  /** Runs {@code task} after the current or next engine cycle. Called on this thread. */
  public void runAfterCycle(Runnable task) {
    afterCycleTasks.add(task);
  }

  /**
   * Like {@link #runAfterCycle}, but also runs {@code task} after a poll between two cycles. It
   * must not write to a socket.
   */
  public void runAfterInput(Runnable task) {
    afterInputTasks.add(task);
  }

  /**
   * Like {@link EngineLoop#runAfterOutput}, but runs {@code task} at once if the engine has not
   * started.
   */
  public void runAfterOutput(Runnable task) {
    if (engineLoop == null) {
      task.run();
    } else {
      engineLoop.runAfterOutput(task);
    }
  }

  /** Causes another engine cycle. Thread-safe; makes a system call only if the loop is blocked. */
  public void wake() {
    if (!wakeRequested) {
      wakeRequested = true;
      ioLoop.wakeup();
    }
  }

  /** Starts to drive its loop of {@code engine}. Thread-safe. */
  public void attach(Engine engine) {
    ioLoop.execute(
        () -> {
          attachedEngine = engine;
          engineLoop = engine.getNode().getLoops().get(index);
        });
  }

  /** Netty otherwise recycles no object on this thread, and shares its buffer pools under locks. */
  @Override
  @SuppressWarnings("deprecation") // Its replacement calls it.
  public boolean willCleanupFastThreadLocals() {
    return true;
  }

  @Override
  public void run() {
    try {
      runCycles();
    } finally {
      FastThreadLocal.removeAll();
    }
  }

  private void runCycles() {
    kernelThreadId = ThreadStat.readOwnThreadId();
    ThreadScheduling.bindToOneOf(index, loopCount);
    ThreadScheduling.setTimeSlice(TIME_SLICE_US);
    long delayNs = 0;
    while (!ioLoop.isTerminated()) {
      long startNs = System.nanoTime();
      isBusy = pacer.isBusy(startNs);
      long blockedNs = pollSockets(startNs, delayNs);
      startNs += blockedNs;
      delayNs = runCycle(startNs);
      if (isBusy) {
        long cycleSpareNs = pacer.getSpareNs(startNs, System.nanoTime(), delayNs == 0 ? 0 : 1);
        long pollingNs = delayNs == 0 ? 0 : awaitNextCycle(startNs);
        spareNs.setRelease(spareNs.getPlain() + blockedNs + cycleSpareNs - pollingNs);
      }
    }
  }

  /** Waits for input for up to {@code delayNs}, and returns how long a busy loop was blocked. */
  private long pollSockets(long startNs, long delayNs) {
    boolean mayBlock = delayNs > 1 && (!isBusy || pacer.allowsBlockingPoll());
    if (!mayBlock || !isBusy) {
      ioLoop.run(mayBlock ? delayNs : NON_BLOCKING);
      return 0;
    }
    // The poll also handles the input that ends it.
    long startCpuNs = THREADS.getCurrentThreadCpuTime();
    ioLoop.run(delayNs);
    long cpuNs = THREADS.getCurrentThreadCpuTime() - startCpuNs;
    return Math.max(0, System.nanoTime() - startNs - cpuNs);
  }

  /**
   * Waits until one interval after {@code startNs}, and returns the time that it worked meanwhile.
   *
   * <p>Input that arrives early is handled early, so that the next cycle's packets include the
   * results of hand-offs and syncs. A poll costs far less than a round of packets, and a loop
   * without spare time makes none. See journal/cheaper-writes.md.
   */
  private long awaitNextCycle(long startNs) {
    long intervalNs = pacer.getCycleIntervalNs();
    long stepNs = Pacer.getPollIntervalNs(intervalNs);
    long endNs = startNs + intervalNs;
    long pollingNs = 0;
    EngineLoop engine = engineLoop;
    for (long pollNs = startNs + stepNs;
        engine != null && endNs - pollNs > stepNs / 2;
        pollNs += stepNs) {
      if (System.nanoTime() - pollNs > stepNs * 2 / 3) {
        continue;
      }
      Pacer.sleepUntil(pollNs);
      long pollStartNs = System.nanoTime();
      ioLoop.run(NON_BLOCKING);
      engine.handleInput();
      runTasks(afterInputTasks);
      boolean hasBacklog = engine.endCycle() == 0;
      engine.measureDelay();
      pollingNs += System.nanoTime() - pollStartNs;
      if (hasBacklog) {
        return pollingNs;
      }
    }
    Pacer.sleepUntil(endNs);
    return pollingNs;
  }

  /** Returns the time until the next cycle is due, like {@link EngineLoop#runCycle}. */
  private long runCycle(long startNs) {
    handleMessages();
    if (!hasSpareTime) {
      writeOutput();
    }
    long delayNs = engineLoop == null ? UNATTACHED_POLL_NS : engineLoop.endCycle();
    if (hasSpareTime) {
      handleMessages();
      writeOutput();
      delayNs = Math.min(delayNs, 1);
    }
    hasSpareTime = isBusy && delayNs > 0 && pacer.getPacketGapNs() > 0;
    return endCycle(startNs, delayNs);
  }

  /** Handles writes, replication and the other loops' messages. */
  private void handleMessages() {
    if (wakeRequested) {
      wakeRequested = false;
    }
    if (engineLoop != null) {
      engineLoop.beginCycle();
    }
  }

  private void writeOutput() {
    runTasks(afterInputTasks);
    while (!addedOutputs.isEmpty()) {
      outputs.add(addedOutputs.remove());
    }
    long nowNs = System.nanoTime();
    for (int count = outputs.size(); count > 0; count--) {
      Output output = outputs.remove();
      if (!output.tryWrite(nowNs, isBusy)) {
        outputs.add(output);
      }
    }
    flushClients(nowNs);
  }

  /** Uses the spare time of the cycle, and returns what remains of {@code delayNs}. */
  private long endCycle(long startNs, long delayNs) {
    EngineLoop engine = engineLoop;
    while (engine != null
        && delayNs > 0
        && (!isBusy || pacer.hasTimeForDeferredTask(startNs, System.nanoTime()))
        && engine.getDeferredTasks().runNextTask()) {
      delayNs = 1;
    }
    if (!isBusy) {
      flushClients(System.nanoTime());
    }
    while (!afterNextCycleTasks.isEmpty()) {
      afterCycleTasks.add(afterNextCycleTasks.remove());
    }
    if (engine != null) {
      engine.measureDelay();
    }

    return afterInputTasks.isEmpty()
            && afterCycleTasks.isEmpty()
            && outputs.isEmpty()
            && addedOutputs.isEmpty()
        ? delayNs
        : Math.min(delayNs, 1);
  }

  /** Counts the time since {@code sendStartNs} as spent on sending. */
  private void flushClients(long sendStartNs) {
    runTasks(afterInputTasks);
    runTasks(afterCycleTasks);
    // gRPC queues its writes as tasks, whose callbacks may give the engine more input.
    if (ioLoop.runNonBlockingTasks(0) > 0) {
      wakeRequested = true;
    }
    sendNs.setRelease(sendNs.getPlain() + System.nanoTime() - sendStartNs);
  }

  private static void runTasks(ArrayDeque<Runnable> tasks) {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
