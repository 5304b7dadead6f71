package io.raftgraph.client.stream;

import java.util.concurrent.CompletableFuture;

/**
 * Runs a member's calls of {@link ChangeHandler#flushOutput} in turn. After one of them or the
 * handler has failed, all later ones fail, because the output of any shard may be lost. Confined to
 * the I/O executor.
 */
final class OutputFlusher {
  private final ConsumerContext context;
  private CompletableFuture<?> lastFlush = CompletableFuture.completedFuture(null);
  private boolean isFlushQueued;

  OutputFlusher(ConsumerContext context) {
    this.context = context;
  }

  /** Returns a flush that starts after this call. All callers until its start share it. */
  CompletableFuture<?> flushOutput() {
    if (!isFlushQueued) {
      isFlushQueued = true;
      lastFlush =
          lastFlush.thenComposeAsync(
              result -> {
                isFlushQueued = false;
                checkHandler();
                return context
                    .options()
                    .handler()
                    .flushOutput()
                    .thenRunAsync(this::checkHandler, context.getIoExecutor());
              },
              context.getIoExecutor());
    }
    return lastFlush;
  }

  private void checkHandler() {
    if (context.hasHandlerFailed().get()) {
      throw new IllegalStateException("the handler has failed, so its output may be incomplete");
    }
  }
}
