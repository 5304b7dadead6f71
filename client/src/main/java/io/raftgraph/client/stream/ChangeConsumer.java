package io.raftgraph.client.stream;

import static java.util.Objects.requireNonNull;

import io.raftgraph.client.RaftGraphClient;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the changes of some or all shards to a {@link ChangeHandler}, each shard in commit order
 * and with no gap. It retries for as long as the cluster is unavailable, and stops only on a final
 * error, such as {@code TOKEN_EXPIRED} or an exception from the handler. Thread-safe.
 */
public final class ChangeConsumer implements AutoCloseable {
  private static final long TICK_INTERVAL_MS = 500;

  private final CompletableFuture<@Nullable Void> started = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
  private final ConsumerContext context;
  private final @Nullable ExecutorService ownedExecutor;

  // Confined to the client's I/O thread.
  private @Nullable ShardSet shards;
  private @Nullable Throwable failure;
  private boolean isStopping;

  private ChangeConsumer(
      RaftGraphClient client, ConsumerOptions options, @Nullable Executor handlerExecutor) {
    ownedExecutor =
        handlerExecutor == null
            ? Executors.newSingleThreadExecutor(task -> new Thread(task, "raftgraph-consumer"))
            : null;
    Executor executor = handlerExecutor != null ? handlerExecutor : requireNonNull(ownedExecutor);
    context =
        new ConsumerContext(
            client,
            options,
            executor,
            new NodeCalls(),
            new RetryScheduler(client.getExecutor()),
            new AtomicBoolean(),
            this::fail);
  }

  /** Returns a builder of a consumer that uses {@code client}. Close the consumer first. */
  public static ConsumerBuilder newBuilder(RaftGraphClient client) {
    return new ConsumerBuilder(client);
  }

  static ChangeConsumer start(
      RaftGraphClient client, ConsumerOptions options, @Nullable Executor handlerExecutor) {
    ChangeConsumer consumer = new ChangeConsumer(client, options, handlerExecutor);
    client.getExecutor().execute(consumer::startShards);
    return consumer;
  }

  /**
   * Returns a future that completes when every shard has its start position. With {@link
   * StartPosition#latest}, every later write is delivered.
   */
  public CompletableFuture<@Nullable Void> getStarted() {
    return started.copy();
  }

  /**
   * Returns a future that completes when the consumer has stopped, or fails with its final error.
   */
  public CompletableFuture<@Nullable Void> getCompletion() {
    return completion.copy();
  }

  /**
   * Waits until the consumer has stopped.
   *
   * @throws RuntimeException the final error; a checked one is wrapped in {@link
   *     CompletionException}
   */
  public void awaitCompletion() throws InterruptedException {
    try {
      completion.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new CompletionException(e.getCause());
    }
  }

  /**
   * Stops the consumer after the batches in progress; a group member also acknowledges them and
   * leaves. Waits for that, unless called from a handler.
   */
  @Override
  public void close() {
    if (completion.isDone()) {
      return;
    }
    try {
      context.getIoExecutor().execute(this::stop);
    } catch (RejectedExecutionException e) {
      complete();
    }
    if (!ConsumerContext.isInHandler()) {
      completion.handle((result, error) -> true).join();
    }
  }

  private void startShards() {
    try {
      shards =
          context.options().hasGroup()
              ? new GroupMember(context)
              : new FixedShardSet(context, context.client().getTopology().getShardCount());
      shards.start(() -> started.complete(null), this::stop);
      runTick();
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  private void runTick() {
    if (!isStopping && shards != null) {
      shards.onTick(System.nanoTime());
      context.schedule(TICK_INTERVAL_MS, this::runTick);
    }
  }

  private void fail(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
    stop();
  }

  private void stop() {
    if (isStopping) {
      return;
    }
    isStopping = true;
    if (shards == null) {
      complete();
    } else {
      shards.stop(this::complete);
    }
  }

  private void complete() {
    if (ownedExecutor != null) {
      ownedExecutor.shutdown();
    }
    if (failure == null) {
      started.cancel(false);
      completion.complete(null);
    } else {
      started.completeExceptionally(failure);
      completion.completeExceptionally(failure);
    }
  }
}
