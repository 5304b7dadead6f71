package io.raftgraph.client;

import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.stub.MetadataUtils;
import io.raftgraph.protocol.DeadlineHeader;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Sends the calls that have no shard to the first responsive node. Thread-safe. */
final class UnaryCaller {
  private static final long STALL_RETRY_DELAY_MS = 250;

  private final EventLoop loop;
  private final ChannelPool channels;
  private final TopologyTracker tracker;
  private final BooleanSupplier isClosed;

  UnaryCaller(
      EventLoop loop, ChannelPool channels, TopologyTracker tracker, BooleanSupplier isClosed) {
    this.loop = loop;
    this.channels = channels;
    this.tracker = tracker;
    this.isClosed = isClosed;
  }

  /** Starts {@code operation} on the I/O thread, or fails if the client is closed. */
  <R> CompletableFuture<R> runOnLoop(Supplier<CompletableFuture<R>> operation) {
    if (isClosed.getAsBoolean()) {
      return CompletableFuture.failedFuture(new RaftGraphException(CallDispatcher.CLOSED_ERROR));
    }
    return CompletableFuture.supplyAsync(operation, loop).thenCompose(result -> result);
  }

  /** See {@link RaftGraphClient#callAsync}. */
  <Q, R> CompletableFuture<R> sendCall(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    long startNs = System.nanoTime();
    return sendAttempt(method, request, timeout)
        .exceptionallyCompose(
            failure -> {
              Duration elapsed = Duration.ofNanos(System.nanoTime() - startNs);
              Duration remaining = timeout.minus(elapsed).minusMillis(STALL_RETRY_DELAY_MS);
              // A shorter attempt would time out, and hide the cause.
              boolean hasTimeForFailover = remaining.compareTo(elapsed.multipliedBy(2)) > 0;
              if (remaining.toMillis() < STALL_RETRY_DELAY_MS
                  || !(failure.getCause() instanceof RaftGraphException error)
                  || !(error.getDetail().equals(Errors.STALL_REFUSAL)
                      || error.getDetail().equals(Errors.AUDIT_REFUSAL)
                      || (hasTimeForFailover && needsFailover(method, error.getDetail())))) {
                return CompletableFuture.failedFuture(failure);
              }
              return CompletableFuture.completedFuture(remaining)
                  .thenComposeAsync(
                      nextTimeout -> sendCall(method, request, nextTimeout),
                      CompletableFuture.delayedExecutor(
                          STALL_RETRY_DELAY_MS, TimeUnit.MILLISECONDS));
            });
  }

  private <Q, R> CompletableFuture<R> sendAttempt(
      MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    ErrorDetail textError = RequestText.findError(request);
    if (textError != null) {
      return runOnLoop(() -> CompletableFuture.failedFuture(new RaftGraphException(textError)));
    }
    ErrorCode transportCode = method.isSafe() ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN;
    return runOnLoop(tracker::findResponsiveAddress)
        .thenCompose(
            address ->
                UnaryCalls.sendCall(
                        attachDeadline(channels.getChannel(address), timeout),
                        method,
                        request,
                        timeout.toMillis())
                    .exceptionally(
                        failure -> {
                          ErrorDetail error =
                              UnaryCalls.convertFailure(failure, address, transportCode);
                          if (needsFailover(method, error)) {
                            loop.execute(() -> tracker.markIsolated(address));
                          }
                          throw new RaftGraphException(error);
                        }));
  }

  private static boolean needsFailover(MethodDescriptor<?, ?> method, ErrorDetail error) {
    return error.equals(Errors.AUDIT_REFUSAL)
        || (method.isSafe() && error.getCode() == ErrorCode.NO_QUORUM);
  }

  /** Lets the node refuse a command that the network delivers after its {@code timeout}. */
  private Channel attachDeadline(Channel channel, Duration timeout) {
    Metadata headers = new Metadata();
    long timeMs = tracker.getClusterTimeMs();
    if (timeMs > 0) {
      headers.put(DeadlineHeader.KEY, DeadlineHeader.formatTime(timeMs, timeout.toMillis()));
    }
    return ClientInterceptors.intercept(
        channel, MetadataUtils.newAttachHeadersInterceptor(headers));
  }
}
