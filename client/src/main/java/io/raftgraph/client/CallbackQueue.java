package io.raftgraph.client;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the memory of the results that wait for an executor. Thread-safe. */
final class CallbackQueue {
  private final Executor executor;
  private final long maxQueuedBytes;
  private final AtomicLong queuedBytes = new AtomicLong();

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
    queuedBytes.addAndGet(byteCount);
    try {
      executor.execute(
          () -> {
            queuedBytes.addAndGet(-byteCount);
            callback.run();
          });
    } catch (RuntimeException rejection) {
      queuedBytes.addAndGet(-byteCount);
      throw rejection;
    }
  }
}
