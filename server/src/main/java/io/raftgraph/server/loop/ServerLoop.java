package io.raftgraph.server.loop;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One event loop: its sockets and its engine loop. One {@link LoopRunner} at a time runs it, which
 * the methods below call "this thread".
 */
public final class ServerLoop {
  /** Data that waits to be written to a peer. */
  public interface Output {
    /** Returns false if the data is to be offered again in the next cycle. */
    boolean tryWrite(long nowNs, boolean isBusy);
  }

  private static final long NON_BLOCKING = -1;
  private static final long UNATTACHED_POLL_NS = TimeUnit.SECONDS.toNanos(1);

  private final int index;

  private final Pacer pacer;
  private final ManualIoEventLoop ioLoop;
  private final ArrayDeque<Runnable> afterCycleTasks = new ArrayDeque<>();
  private final AtomicLong spareNs = new AtomicLong();
  private final ArrayDeque<Runnable> afterNextCycleTasks = new ArrayDeque<>();
  private final Queue<Output> addedOutputs = new ConcurrentLinkedQueue<>();
  private final ArrayDeque<Output> outputs = new ArrayDeque<>();
  private final AtomicReference<@Nullable Thread> owner;
  private long delayNs;
  private boolean isBusy;
  private long cycleCount;
  private volatile boolean wakeRequested;
  private @Nullable Engine attachedEngine;
  private @Nullable EngineLoop engineLoop;

  ServerLoop(int index, Pacer pacer) {
    this.pacer = pacer;
    this.index = index;

    this.ioLoop =
        new ManualIoEventLoop(null, Sockets.createIoHandlerFactory()) {
          // Netty calls this after it has published that it may block, so no wake-up is lost.
          @Override
          protected boolean canBlock() {
            return !wakeRequested;
          }
        };
    this.owner = findOwnerReference(ioLoop);
  }

  /** Returns the loop that the calling thread is running. */
  public static ServerLoop getCurrent() {
    return ((LoopRunner) Thread.currentThread()).getCurrentLoop();
  }

  /** Returns the loop whose peer connections all loops of the calling thread share. */
  public static ServerLoop getSendingLoop() {
    return ((LoopRunner) Thread.currentThread()).getFirstLoop();
  }

  /** Offers {@code output} in each cycle until it is written. Thread-safe. */
  public void addOutput(Output output) {
    addedOutputs.add(output);
    if (!ioLoop.inEventLoop()) {
      wake();
    }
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

  /** Returns the Netty view of this loop. Its tasks run before the next engine cycle. */
  public EventLoop getIoLoop() {
    return ioLoop;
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

  boolean tryAcquire() {
    return owner.compareAndSet(null, Thread.currentThread());
  }

  void release() {
    owner.set(null);
  }

  void addSpareNs(long durationNs) {
    spareNs.setRelease(spareNs.getPlain() + durationNs);
  }

  void pollSockets(boolean isPaced, long maxBlockingNs) {
    isBusy = isPaced;
    ioLoop.run(maxBlockingNs <= 1 || isPaced ? NON_BLOCKING : maxBlockingNs);
  }

  /** Handles writes, replication and the other loops' messages. */
  void beginCycle() {
    if (wakeRequested) {
      wakeRequested = false;
    }
    if (engineLoop != null) {
      engineLoop.beginCycle();
    }
    delayNs = Long.MAX_VALUE;
  }

  /** Repeats {@link #beginCycle} if there is new input or output. */
  void repeatBeginIfNeeded() {
    long readDelayNs = delayNs;
    if (ioLoop.runNonBlockingTasks(0) > 0
        || wakeRequested
        || readDelayNs <= 1
        || !afterCycleTasks.isEmpty()) {
      beginCycle();
      flushClients();
      delayNs = readDelayNs;
    }
  }

  void writeToPeers() {
    while (!addedOutputs.isEmpty()) {
      outputs.add(addedOutputs.remove());
    }
    long nowNs = outputs.isEmpty() ? 0 : System.nanoTime();
    for (int count = outputs.size(); count > 0; count--) {
      Output output = outputs.remove();
      if (!output.tryWrite(nowNs, isBusy)) {
        outputs.add(output);
      }
    }
  }

  void runReads() {
    delayNs = engineLoop == null ? UNATTACHED_POLL_NS : engineLoop.endCycle();
  }

  /**
   * Uses the spare time of the round that began at {@code startNs}, and returns the time until the
   * next is due.
   */
  long endCycle(long startNs) {
    EngineLoop engine = engineLoop;
    while (engine != null
        && delayNs > 0
        && (!isBusy || pacer.getSpareNs(startNs, System.nanoTime(), 1) >= 0)
        && engine.getDeferredTasks().runNextTask()) {
      delayNs = 1;
    }
    if (!isBusy) {
      flushClients();
    }
    while (!afterNextCycleTasks.isEmpty()) {
      afterCycleTasks.add(afterNextCycleTasks.remove());
    }
    cycleCount++;

    return afterCycleTasks.isEmpty() && outputs.isEmpty() && addedOutputs.isEmpty()
        ? delayNs
        : Math.min(delayNs, 1);
  }

  /** Netty sets the owner only once, although nothing else ties its loop to a thread. */
  @SuppressWarnings("unchecked")
  private static AtomicReference<@Nullable Thread> findOwnerReference(ManualIoEventLoop loop) {
    try {
      Field field = ManualIoEventLoop.class.getDeclaredField("owningThread");
      field.setAccessible(true);
      return (AtomicReference<@Nullable Thread>) requireNonNull(field.get(loop));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Netty has no field owningThread", e);
    }
  }

  void flushClients() {
    while (!afterCycleTasks.isEmpty()) {
      afterCycleTasks.remove().run();
    }
    // gRPC queues its writes as tasks, whose callbacks may give the engine more input.
    if (ioLoop.runNonBlockingTasks(0) > 0) {
      wakeRequested = true;
    }
  }
}
