package io.raftgraph.client;

import com.google.protobuf.InvalidProtocolBufferException;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.WriteRequest;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Completes the future of a {@link TypedCall} through a {@link CallbackQueue}. */
final class FutureHandler<R> implements ResponseHandler {
  private static final ErrorDetail DISCARDED_RESPONSE_ERROR =
      Errors.createDetail(
          ErrorCode.OVERLOADED,
          "the client discarded the response, because the responses that wait for its callback"
              + " executor exceed maxInFlightBytes; retry later");

  final CompletableFuture<R> future = new CompletableFuture<>();
  private final TypedCall<R> call;
  private final CallbackQueue callbacks;

  /** Replaces the {@code first_attempt_time_ms} of a write, unless it is 0. */
  private volatile long firstAttemptTimeMs;

  FutureHandler(TypedCall<R> call, CallbackQueue callbacks) {
    this.call = call;
    this.callbacks = callbacks;
  }

  void setFirstAttemptTime(long timeMs) {
    firstAttemptTimeMs = timeMs;
  }

  @Override
  public void onResponse(byte[] bytes, int offset, int length) {
    // Admission bounds the responses of writes, whose size follows from their requests.
    if (call.type() != CallType.WRITE && callbacks.isFull()) {
      onError(DISCARDED_RESPONSE_ERROR);
      return;
    }
    byte[] response = Arrays.copyOfRange(bytes, offset, offset + length);
    enqueueCompletion(() -> parseResponse(response), length);
  }

  @Override
  public void onError(ErrorDetail error) {
    enqueueCompletion(createFailureTask(future, error, findRetryRequest(error)), 0);
  }

  /** Reports that the client did not admit the call. */
  void reportRefusal(ErrorDetail error, Executor loop) {
    WriteRequest retryRequest = findRetryRequest(error);
    long retryBytes = retryRequest == null ? 0 : retryRequest.getSerializedSize();
    callbacks.addRefusal(
        createFailureTask(future, error, retryRequest),
        PendingCall.OVERHEAD_BYTES + retryBytes,
        loop);
  }

  /** Static, so that the queued task does not retain the request. */
  private static Runnable createFailureTask(
      CompletableFuture<?> future, ErrorDetail error, @Nullable WriteRequest retryRequest) {
    return () ->
        future.completeExceptionally(
            retryRequest == null
                ? new RaftGraphException(error)
                : new IncompleteWriteException(error, retryRequest));
  }

  private @Nullable WriteRequest findRetryRequest(ErrorDetail error) {
    boolean isIncomplete =
        error.getCode() == ErrorCode.OUTCOME_UNKNOWN
            || error.getCode() == ErrorCode.PARTIALLY_APPLIED;
    return isIncomplete && call.request() instanceof WriteRequest write
        ? createRetryRequest(write)
        : null;
  }

  private WriteRequest createRetryRequest(WriteRequest write) {
    long timeMs = firstAttemptTimeMs == 0 ? write.getFirstAttemptTimeMs() : firstAttemptTimeMs;
    // Without a time it would count as a new write, however late it is sent.
    return write.toBuilder().setFirstAttemptTimeMs(timeMs == 0 ? 1 : timeMs).build();
  }

  private void enqueueCompletion(Runnable completion, long responseBytes) {
    callbacks.addCallback(
        completion,
        PendingCall.OVERHEAD_BYTES + responseBytes + call.request().getSerializedSize());
  }

  private void parseResponse(byte[] response) {
    try {
      future.complete(call.parser().parseFrom(response));
    } catch (InvalidProtocolBufferException failure) {
      future.completeExceptionally(new UncheckedIOException(failure));
    }
  }
}
