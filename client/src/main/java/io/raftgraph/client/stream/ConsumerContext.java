package io.raftgraph.client.stream;

import io.grpc.Channel;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.UnaryCalls;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * What the parts of one consumer share. Their state is confined to the client's I/O thread.
 *
 * @param sessionDeadlineNs in a group, the time before which the session cannot have timed out
 * @param hasHandlerFailed once true, the handler is not called again: a call for another shard
 *     could commit the partial effects of the failed one
 * @param onFailure stops the consumer with a final error
 */
record ConsumerContext(
    RaftGraphClient client,
    ConsumerOptions options,
    Executor handlerExecutor,
    NodeCalls calls,
    RetryScheduler retries,
    HeartbeatLimiter heartbeats,
    BatchMerger merger,
    AtomicLong sessionDeadlineNs,
    AtomicBoolean hasHandlerFailed,
    HandlerCalls handlerCalls,
    Consumer<Throwable> onFailure) {
  private static final ThreadLocal<Boolean> IN_HANDLER = ThreadLocal.withInitial(() -> false);

  /** Application code, which may block or throw. */
  interface HandlerTask {
    void run() throws Exception;
  }

  ScheduledExecutorService getIoExecutor() {
    return client.getExecutor();
  }

  void schedule(long delayMs, Runnable task) {
    getIoExecutor().schedule(task, delayMs, TimeUnit.MILLISECONDS);
  }

  /**
   * Runs {@code task} on the handler executor, then {@code continuation} on the I/O thread. If
   * {@code task} throws, the consumer fails before {@code continuation} runs.
   */
  void runHandler(HandlerTask task, Runnable continuation) {
    Runnable onReturned =
        () -> {
          handlerCalls.recordCompletion();
          continuation.run();
        };
    handlerCalls.recordSubmission();
    try {
      handlerExecutor.execute(
          () -> {
            IN_HANDLER.set(true);
            HandlerCalls.Call call = handlerCalls.beginCall();
            try {
              if (!hasHandlerFailed.get()) {
                task.run();
              }
            } catch (Exception | Error e) {
              getIoExecutor().execute(() -> onFailure.accept(e));
              hasHandlerFailed.set(true);
            }
            handlerCalls.endCall(call);
            IN_HANDLER.set(false);
            getIoExecutor().execute(onReturned);
          });
    } catch (RejectedExecutionException e) {
      onFailure.accept(e);
      onReturned.run();
    }
  }

  static IllegalStateException createClosedError() {
    return new IllegalStateException("the consumer's client is closed");
  }

  static boolean isInHandler() {
    return IN_HANDLER.get();
  }

  /** Returns the channel to {@code nodeId}. Stops the consumer if the client is closed. */
  Channel getChannel(int nodeId) {
    Channel channel = client.getChannel(nodeId);
    if (channel instanceof ManagedChannel managedChannel) {
      if (managedChannel.isShutdown()) {
        getIoExecutor().execute(() -> onFailure.accept(createClosedError()));
      } else if (managedChannel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
        // The consumer has its own backoff; that of gRPC grows to two minutes.
        managedChannel.resetConnectBackoff();
      }
    }
    return channel;
  }

  /**
   * Gives later calls of {@code channel} a new connection. One that a NAT or a firewall has dropped
   * stays open and silent for many minutes.
   */
  static void replaceConnection(Channel channel) {
    if (channel instanceof ManagedChannel managedChannel) {
      managedChannel.enterIdle();
    }
  }

  /** Converts the failure of a gRPC call. A transport failure becomes {@code UNAVAILABLE}. */
  static RaftGraphException convertFailure(Throwable failure, Channel channel) {
    return new RaftGraphException(
        UnaryCalls.convertFailure(failure, channel.authority(), ErrorCode.UNAVAILABLE));
  }
}
