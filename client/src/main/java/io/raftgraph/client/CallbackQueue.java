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

  /** Counts {@code byteCount} until {@code callback} starts. Throws if the executor does. */
  void addCallback(Runnable callback, long byteCount) {
    submitCallback(callback, byteCount, queuedBytes);
  }

  /**
   * Like {@link #addCallback}, so that a callback that sends another request does not recurse. Runs
   * {@code callback} on the calling thread once {@link #MAX_REFUSAL_BYTES} are queued.
   */
  void addRefusal(Runnable callback, long byteCount) {
    if (refusalBytes.get() < MAX_REFUSAL_BYTES) {
      submitCallback(callback, byteCount, refusalBytes);
    } else {
      callback.run();
    }
  }

  private void submitCallback(Runnable callback, long byteCount, AtomicLong byteCounter) {
    byteCounter.addAndGet(byteCount);
    try {
      executor.execute(
          () -> {
            byteCounter.addAndGet(-byteCount);
            callback.run();
          });
    } catch (RuntimeException rejection) {
      byteCounter.addAndGet(-byteCount);
      throw rejection;
    }
  }
}
