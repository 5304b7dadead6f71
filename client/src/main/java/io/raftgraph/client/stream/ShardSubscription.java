package io.raftgraph.client.stream;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.raftgraph.protocol.EncodedStreams;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one shard on a randomly chosen replica, and moves to the next replica after a failure. It
 * requests a batch only after the handler has finished the previous one.
 */
final class ShardSubscription {
  private static final Logger LOG = LoggerFactory.getLogger(ShardSubscription.class);

  /** Three heartbeat intervals of the server. */
  private static final long SILENCE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(2500);

  private static final int WARNING_FAILURE_COUNT = 10;
  private static final CallOptions CALL_OPTIONS =
      CallOptions.DEFAULT.withMaxInboundMessageSize(2 * Limits.MAX_CHANGE_BYTES);

  private final ConsumerContext context;
  private final int shard;
  private final long epoch;
  private final BatchDispatcher dispatcher;
  private final CompletableFuture<@Nullable Void> started = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();
  private @Nullable StartPosition start;
  private @Nullable String handledToken;
  private @Nullable ClientCall<SubscribeRequest, byte[]> call;
  private int replicaIndex = ThreadLocalRandom.current().nextInt(1 << 20);
  private int failureCount;
  private long lastActivityNs;
  private long silenceTimeoutNs = SILENCE_TIMEOUT_NS;
  private boolean isHandlerRunning;
  private boolean isStopped;
  private boolean isFenced;

  /** The error that ended the call while the handler was running. */
  private @Nullable RaftGraphException deferredError;

  ShardSubscription(
      ConsumerContext context,
      int shard,
      long epoch,
      @Nullable StartPosition start,
      @Nullable String token) {
    this.context = context;
    this.shard = shard;
    this.epoch = epoch;
    this.start = start;
    this.dispatcher =
        new BatchDispatcher(
            shard, context.options().isFiltered(), context.options().handler(), token);
  }

  /** Completes when the first batch, which fixes the start position, has been handled. */
  CompletableFuture<@Nullable Void> getStarted() {
    return started;
  }

  /** Completes after the end of the stream or {@link #stop}, once the handler has returned. */
  CompletableFuture<@Nullable Void> getEnded() {
    return ended;
  }

  /** Returns a token that covers only events for which the handler has returned. */
  @Nullable String getHandledToken() {
    return handledToken;
  }

  void connect() {
    if (isStopped) {
      return;
    }
    SubscribeRequest.Builder request =
        context.options().template().toBuilder().setShard(shard).setEpoch(epoch);
    String token = dispatcher.getBatchToken();
    if (token != null) {
      request.setToken(token);
    } else if (start != null) {
      start.applyTo(request);
    }
    try {
      List<Integer> replicas = context.client().getTopology().getReplicas(shard);
      int nodeId = replicas.get(Math.floorMod(replicaIndex++, replicas.size()));
      Channel channel = context.getChannel(nodeId);
      ClientCall<SubscribeRequest, byte[]> newCall =
          channel.newCall(EncodedStreams.SUBSCRIBE_METHOD, CALL_OPTIONS);
      call = newCall;
      lastActivityNs = System.nanoTime();
      newCall.start(new CallListener(newCall, channel), new Metadata());
      newCall.sendMessage(request.build());
      newCall.halfClose();
      newCall.request(1);
    } catch (RuntimeException e) {
      context.onFailure().accept(e);
    }
  }

  /** Stops because the shard has a newer owner in the consumer group. */
  void fence() {
    isFenced = true;
    stop();
  }

  boolean isFenced() {
    return isFenced;
  }

  void stop() {
    isStopped = true;
    cancelCall();
    if (!isHandlerRunning) {
      ended.complete(null);
    }
  }

  /** Leaves a replica that sends nothing, as when its process is paused. */
  void checkSilence(long nowNs) {
    if (call != null && !isHandlerRunning && nowNs - lastActivityNs > silenceTimeoutNs) {
      // A large batch on a slow network also looks like silence.
      silenceTimeoutNs = Math.min(2 * silenceTimeoutNs, 16 * SILENCE_TIMEOUT_NS);
      cancelCall();
      handleError(new RaftGraphException(ErrorCode.UNAVAILABLE, "the replica sent no heartbeat"));
    }
  }

  private void cancelCall() {
    ClientCall<SubscribeRequest, byte[]> cancelledCall = call;
    call = null;
    if (cancelledCall != null) {
      cancelledCall.cancel("the consumer left this replica", null);
    }
  }

  private void handleBatch(byte[] batch) {
    runHandler(
        () -> dispatcher.dispatchBatch(batch),
        () -> {
          if (dispatcher.getLastType() != StreamBatch.Type.ERROR) {
            if (failureCount == 0) {
              silenceTimeoutNs = SILENCE_TIMEOUT_NS;
            }
            failureCount = 0;
            started.complete(null);
          }
          RaftGraphException error = deferredError;
          deferredError = null;
          if (dispatcher.getLastType() == StreamBatch.Type.END) {
            stop();
          } else if (error != null) {
            handleError(error);
          } else if (call != null) {
            lastActivityNs = System.nanoTime();
            call.request(1);
          }
        });
  }

  private void handleError(RaftGraphException error) {
    ResetHandler resetHandler = context.options().resetHandler();
    if (isHandlerRunning) {
      deferredError = error;
    } else if (Errors.isTransient(error.getCode())) {
      retryLater(error);
    } else if (error.getCode() == ErrorCode.FENCED) {
      fence();
    } else if (error.getCode() == ErrorCode.TOKEN_EXPIRED && resetHandler != null) {
      dispatcher.clearPosition();
      start = StartPosition.snapshot();
      runHandler(() -> resetHandler.discardShard(shard), this::connect);
    } else {
      context.onFailure().accept(error);
    }
  }

  private void retryLater(RaftGraphException error) {
    context.scheduleRetry(failureCount++, this::connect);
    if (failureCount % WARNING_FAILURE_COUNT == 0) {
      LOG.warn(
          "The stream of shard {} failed {} times in a row; retrying: {}",
          shard,
          failureCount,
          error.getMessage());
    }
    if (failureCount > 1) {
      context.client().refreshTopology();
    }
  }

  private void runHandler(ConsumerContext.HandlerTask task, Runnable continuation) {
    isHandlerRunning = true;
    context.runHandler(
        task,
        () -> {
          isHandlerRunning = false;
          handledToken = dispatcher.getBatchToken();
          if (isStopped) {
            stop();
          } else {
            continuation.run();
          }
        });
  }

  /** Ignores the events of a call that is no longer the current one. */
  private final class CallListener extends ClientCall.Listener<byte[]> {
    private final ClientCall<SubscribeRequest, byte[]> source;
    private final Channel channel;

    CallListener(ClientCall<SubscribeRequest, byte[]> source, Channel channel) {
      this.channel = channel;
      this.source = source;
    }

    @Override
    public void onMessage(byte[] batch) {
      runIfCurrent(() -> handleBatch(batch));
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      runIfCurrent(
          () -> {
            call = null;
            handleError(
                ConsumerContext.convertFailure(status.asRuntimeException(trailers), channel));
          });
    }

    private void runIfCurrent(Runnable action) {
      context
          .getIoExecutor()
          .execute(
              () -> {
                if (source.equals(call)) {
                  action.run();
                }
              });
    }
  }
}
