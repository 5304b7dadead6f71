package io.raftgraph.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.GrpcErrors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Sends single gRPC calls, and converts their failures. */
public final class UnaryCalls {
  private UnaryCalls() {}

  /**
   * Makes one attempt. The future completes on the channel's thread, or fails with a gRPC status.
   */
  public static <Q, R> CompletableFuture<R> sendCall(
      Channel channel, MethodDescriptor<Q, R> method, Q request, long timeoutMs) {
    CompletableFuture<R> result = new CompletableFuture<>();
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(timeoutMs, TimeUnit.MILLISECONDS);
    ClientCalls.asyncUnaryCall(
        channel.newCall(method, options),
        request,
        new StreamObserver<R>() {
          @Override
          public void onNext(R response) {
            result.complete(response);
          }

          @Override
          public void onError(Throwable failure) {
            result.completeExceptionally(failure);
          }

          @Override
          public void onCompleted() {}
        });
    return result;
  }

  /** Returns the node's error, or one with {@code transportCode} if the node sent none. */
  public static ErrorDetail convertFailure(
      Throwable failure, String address, ErrorCode transportCode) {
    ErrorDetail detail = GrpcErrors.findDetail(failure);
    if (detail != null) {
      return detail;
    }
    Status status = Status.fromThrowable(failure);
    Throwable cause = status.getCause();
    String reason = cause == null ? status.getDescription() : cause.getMessage();
    // gRPC reports a peer that does not speak HTTP/2 as INTERNAL.
    String advice =
        status.getCode() == Status.Code.INTERNAL
            ? "; check that this is a node's gRPC address, not its HTTP address"
            : "";
    return Errors.createDetail(transportCode, "no answer from " + address + ": " + reason + advice);
  }
}
