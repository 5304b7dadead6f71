package io.raftgraph.server.loop;

import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The thread of one event loop. Each iteration polls the sockets, runs one cycle of the engine and
 * writes its output. It blocks in the poll while nothing is due.
 */
public final class LoopThread extends FastThreadLocalThread {
  private static final long TIME_SLICE_US = 700;
  private static final long NON_BLOCKING = -1;
  private static final long UNATTACHED_POLL_NS = TimeUnit.SECONDS.toNanos(1);

  private final int index;
  private final int loopCount;
  private final Pacer pacer;
  private final ManualIoEventLoop ioLoop;
  private final ArrayDeque<Runnable> afterCycleTasks = new ArrayDeque<>();
  private final AtomicLong spareNs = new AtomicLong();
  private final ArrayDeque<Runnable> afterNextCycleTasks = new ArrayDeque<>();
  private boolean isBusy;
  private long cycleCount;
  private volatile boolean wakeRequested;
  private @Nullable EngineLoop engineLoop;

  LoopThread(int index, int loopCount, Pacer pacer) {
    super("loop-" + index);
    this.pacer = pacer;
    this.index = index;
    this.loopCount = loopCount;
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

  /** Returns the calling thread, which must be a loop thread. */
  public static LoopThread getCurrent() {
    return (LoopThread) Thread.currentThread();
  }

  /** Returns the sum of {@link Pacer#getSpareNs} over all cycles. Thread-safe. */
  public long getSpareNs() {
    return spareNs.getAcquire();
  }

  /** Like {@link #runAfterCycle}, one cycle later. Called on this thread. */
  public void runAfterNextCycle(Runnable task) {
    afterNextCycleTasks.add(task);
  }

  /** Returns whether the current cycle is paced. */
  public boolean isBusy() {
    return isBusy;
  }

  public long getCycleCount() {
    return cycleCount;
  }

  public Pacer getPacer() {
    return pacer;
  }

  public int getIndex() {
    return index;
  }

  /** Returns the Netty view of this thread. Its tasks run before the next engine cycle. */
  public EventLoop getIoLoop() {
    return ioLoop;
  }

  /**
   * Returns the engine loop of this thread.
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

  /** Runs {@code task} after the current or next engine cycle. Called on this thread. */
  public void runAfterCycle(Runnable task) {
    afterCycleTasks.add(task);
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

  /** Starts to drive {@code loop}. Thread-safe. */
  public void attach(EngineLoop loop) {
    ioLoop.execute(() -> engineLoop = loop);
  }

  @Override
  public void run() {
    ThreadScheduling.bindToOneOf(index, loopCount);
    ThreadScheduling.setTimeSlice(TIME_SLICE_US);
    long delayNs = 0;
    long startNs = System.nanoTime();
    while (!ioLoop.isTerminated()) {
      long endNs = System.nanoTime();
      int intervalCount = delayNs == 0 ? 0 : 1;
      spareNs.setRelease(spareNs.getPlain() + pacer.getSpareNs(startNs, endNs, intervalCount));
      startNs = pacer.pause(startNs, intervalCount);
      delayNs -= startNs - endNs;
      isBusy = pacer.isBusy(startNs);
      ioLoop.run(delayNs <= 1 || isBusy ? NON_BLOCKING : delayNs);
      delayNs = runCycle(startNs);
    }
  }

  private long runCycle(long startNs) {
    if (wakeRequested) {
      wakeRequested = false;
    }
    EngineLoop engine = engineLoop;
    if (engine != null) {
      engine.beginCycle();
    }
    flushClients();
    long delayNs = engine == null ? UNATTACHED_POLL_NS : engine.endCycle();
    while (engine != null
        && delayNs > 0
        && pacer.getSpareNs(startNs, System.nanoTime(), 1) >= 0
        && engine.getSpareTimeTasks().runNextTask()) {
      delayNs = 1;
    }
    if (!isBusy) {
      flushClients();
    }
    while (!afterNextCycleTasks.isEmpty()) {
      afterCycleTasks.add(afterNextCycleTasks.remove());
    }
    cycleCount++;

    return afterCycleTasks.isEmpty() ? delayNs : Math.min(delayNs, 1);
  }

  private void flushClients() {
    while (!afterCycleTasks.isEmpty()) {
      afterCycleTasks.remove().run();
    }
    // gRPC queues its writes as tasks, whose callbacks may give the engine more input.
    if (ioLoop.runNonBlockingTasks(0) > 0) {
      wakeRequested = true;
    }
  }
}
