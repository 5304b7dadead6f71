package io.raftgraph.client;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the memory of the results that wait for an executor. Thread-safe. */
final class CallbackQueue {
  /** Independent of {@code maxQueuedBytes}: each closed loop of the caller may need one refusal. */
  static final long MAX_REFUSAL_BYTES = 16 << 20;

  private final Executor executor;
  private final long maxQueuedBytes;
  private final AtomicLong queuedBytes = new AtomicLong();

  /** Separate, so that repeated refusals do not cause further ones. */
  private final AtomicLong refusalBytes = new AtomicLong();

  CallbackQueue(Executor executor, long maxQueuedBytes) {
    this.executor = executor;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /** For the one result of a blocking call, which the calling thread is waiting for. */
  static CallbackQueue createUnbounded(Executor executor) {
    return new CallbackQueue(executor, Long.MAX_VALUE);
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  boolean isFull() {
    return queuedBytes.get() > maxQueuedBytes;
  }

  /**
   * Counts {@code byteCount} until {@code callback} starts. Runs it on the calling thread if the
   * executor rejects it, because it may hold the only report of a saved write.
   */
  void addCallback(Runnable callback, long byteCount) {
    submitOrRun(executor, countUntilStart(callback, byteCount, queuedBytes));
  }

  /**
   * Queues {@code callback}, so that it does not recurse if it sends another request. Runs it on
   * the calling thread once {@link #MAX_REFUSAL_BYTES} are queued.
   *
   * @param loop submits the results too. A worker of a {@code ForkJoinPool} prefers the tasks that
   *     it submits itself, so its refusals would starve the results that keep the client full.
   */
  void addRefusal(Runnable callback, long byteCount, Executor loop) {
    if (refusalBytes.get() < MAX_REFUSAL_BYTES) {
      Runnable task = countUntilStart(callback, byteCount, refusalBytes);
      submitOrRun(loop, () -> submitOrRun(executor, task));
    } else {
      callback.run();
    }
  }

  private static Runnable countUntilStart(Runnable callback, long byteCount, AtomicLong counter) {
    counter.addAndGet(byteCount);
    return () -> {
      counter.addAndGet(-byteCount);
      callback.run();
    };
  }

  private static void submitOrRun(Executor executor, Runnable task) {
    try {
      executor.execute(task);
    } catch (RuntimeException rejection) {
      task.run();
    }
  }
}
