package io.raftgraph.client.stream;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * Runs a consumer's calls of {@link ChangeHandler#flushOutput} in turn. After one of them or the
 * handler has failed, all later ones fail, because the output of any shard may be lost. Confined to
 * the I/O executor.
 */
final class OutputFlusher {
  /** The flush of a handler that defers no output. */
  static final CompletionStage<?> NO_OUTPUT = CompletableFuture.completedStage(null);

  private final ConsumerContext context;
  private CompletableFuture<?> lastFlush = CompletableFuture.completedFuture(null);
  private boolean isFlushQueued;
  private long flushStartNs;

  OutputFlusher(ConsumerContext context) {
    this.context = context;
  }

  /** Returns a flush that starts after this call. All callers until its start share it. */
  CompletableFuture<?> flushOutput() {
    if (!isFlushQueued) {
      isFlushQueued = true;
      flushStartNs = lastFlush.isDone() ? System.nanoTime() : flushStartNs;
      lastFlush =
          lastFlush.thenComposeAsync(
              result -> {
                isFlushQueued = false;
                flushStartNs = System.nanoTime();
                checkHandler();
                return startFlush();
              },
              context.getIoExecutor());
    }
    return lastFlush;
  }

  /** Returns for how long the present flush has been running, or 0. */
  long getFlushTimeNs() {
    return lastFlush.isDone() ? 0 : System.nanoTime() - flushStartNs;
  }

  /** A handler call that overlaps the flush may have discarded output, and throw only later. */
  private CompletionStage<?> startFlush() {
    CompletionStage<?> flush = context.options().handler().flushOutput();
    return flush.equals(NO_OUTPUT)
        ? flush
        : flush
            .thenCompose(result -> context.handlerCalls().awaitRunningCalls())
            .thenRun(this::checkHandler);
  }

  private void checkHandler() {
    if (context.hasHandlerFailed().get()) {
      throw new IllegalStateException("the handler has failed, so its output may be incomplete");
    }
  }
}
