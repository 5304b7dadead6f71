package io.raftgraph.client.stream;

import static java.util.Objects.requireNonNull;

import io.grpc.netty.shaded.io.netty.util.concurrent.EventExecutor;
import io.grpc.netty.shaded.io.netty.util.concurrent.FutureListener;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the changes of some or all shards to a {@link ChangeHandler}, each shard in commit order
 * and with no gap. It retries for as long as the cluster is unavailable, and stops only on a final
 * error, such as {@code TOKEN_EXPIRED} or an exception from the handler. Thread-safe.
 */
public final class ChangeConsumer implements AutoCloseable {
  private static final long START_TIMEOUT_SECONDS = 30;
  private static final long ROUTING_REFRESH_INTERVAL_MS = 3000;

  private final CompletableFuture<@Nullable Void> joined = new CompletableFuture<>();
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
            new HeartbeatLimiter(),
            new BatchMerger(System::nanoTime),
            new AtomicLong(System.nanoTime()),
            new AtomicBoolean(),
            new HandlerCalls(),
            this::fail);
  }

  /** Returns a builder of a consumer that uses {@code client}. Close the consumer first. */
  public static ConsumerBuilder newBuilder(RaftGraphClient client) {
    return new ConsumerBuilder(client);
  }

  static ChangeConsumer start(
      RaftGraphClient client, ConsumerOptions options, @Nullable Executor handlerExecutor) {
    if (options.startsAtLatest() && options.hasGroup()) {
      ChangeConsumer member = new ChangeConsumer(client, options, handlerExecutor);
      member.startAndAwait(member.joined);
      return member;
    }
    options.checkTokens(() -> client.getTopology().getShardCount());
    boolean needsTokens = options.startsAtLatest() && options.isFollowing();
    ChangeConsumer consumer =
        new ChangeConsumer(
            client, needsTokens ? addStartTokens(client, options) : options, handlerExecutor);
    client.getExecutor().execute(consumer::startShards);
    return consumer;
  }

  /**
   * Reads the start position of each shard that has no token. A separate consumer does that,
   * because the application's handler may need a lock or a thread that the caller holds.
   */
  static ConsumerOptions addStartTokens(RaftGraphClient client, ConsumerOptions options) {
    Map<Integer, String> tokens = new HashMap<>(options.tokens());
    Set<Integer> shards = options.listShards(client.getTopology().getShardCount());
    shards.removeAll(tokens.keySet());
    if (shards.isEmpty()) {
      return options;
    }
    ChangeHandler tokenCollector =
        new ChangeHandler() {
          @Override
          public void onChange(ChangeEvent event) {}

          @Override
          public void onToken(int shard, String token) {
            tokens.putIfAbsent(shard, token);
          }
        };
    SubscribeRequest template = SubscribeRequest.newBuilder().setFollow(false).build();
    ChangeConsumer reader =
        new ChangeConsumer(
            client,
            new ConsumerOptions(
                template, shards, options.start(), Map.of(), tokenCollector, null, null, true),
            Runnable::run);
    reader.startAndAwait(reader.started);
    reader.close();
    return options.withTokens(tokens);
  }

  /**
   * Starts the consumer and waits for {@code event}. Throws the error that stops it before that.
   */
  private void startAndAwait(CompletableFuture<@Nullable Void> event) {
    StartPosition start = context.options().start();
    long timeoutSeconds = START_TIMEOUT_SECONDS + (start == null ? 0 : start.getDelayMs() / 1000);
    Runnable checkTimeout =
        () -> {
          if (!event.isDone()) {
            fail(
                new RaftGraphException(
                    ErrorCode.UNAVAILABLE,
                    "the consumer got no start position within "
                        + timeoutSeconds
                        + " s; every shard needs a reachable leader"));
          }
        };
    context
        .client()
        .awaitResult(
            () -> {
              context.getIoExecutor().execute(this::startShards);
              context.schedule(TimeUnit.SECONDS.toMillis(timeoutSeconds), checkTimeout);
              // The second timeout ends the wait if the I/O thread has terminated.
              return CompletableFuture.anyOf(event, completion)
                  .orTimeout(2 * timeoutSeconds, TimeUnit.SECONDS);
            });
  }

  /** Returns a future that completes when every shard has handled its first batch. */
  public CompletableFuture<@Nullable Void> getStarted() {
    return started.copy();
  }

  /**
   * Returns a future that completes when the consumer has stopped, or fails with its final error.
   * It completes on the client's I/O thread.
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
   * leaves. Waits for that, unless called from a handler or on the client's I/O thread.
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
    if (!ConsumerContext.isInHandler() && !getLoop().inEventLoop()) {
      completion.handle((result, error) -> true).join();
    }
  }

  private EventExecutor getLoop() {
    return (EventExecutor) context.getIoExecutor();
  }

  /** The I/O thread drops its timers when it ends, so no shard would ever stop. */
  private void failAfterTermination() {
    context.hasHandlerFailed().set(true);
    if (failure == null) {
      failure = ConsumerContext.createClosedError();
    }
    complete();
  }

  private void startShards() {
    FutureListener<Object> onTerminated = future -> failAfterTermination();
    getLoop().terminationFuture().addListener(onTerminated);
    completion.whenComplete(
        (result, error) -> getLoop().terminationFuture().removeListener(onTerminated));
    try {
      shards =
          context.options().hasGroup()
              ? new GroupMember(context, () -> joined.complete(null))
              : new FixedShardSet(context, context.client().getTopology().getShardCount());
      shards.start(() -> started.complete(null), this::stop);
      scheduleRoutingRefresh();
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  /** Streams carry no routing version, and every known node may be replaced in time. */
  private void scheduleRoutingRefresh() {
    context.schedule(
        ROUTING_REFRESH_INTERVAL_MS,
        () -> {
          if (!isStopping) {
            context.client().refreshTopology();
            scheduleRoutingRefresh();
          }
        });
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
