package io.raftgraph.server.grpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.raftgraph.engine.admission.RequestPriority;
import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.server.api.ApiCall;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.RequestDispatcher;
import io.raftgraph.server.api.SendBudget;
import io.raftgraph.server.audit.AuditCaller;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/** Passes the request of a unary call to the loop of its connection, and sends the answer. */
final class UnaryListener extends ServerCall.Listener<byte[]> {
  private static final ErrorDetail SILENT_CLIENT_REFUSAL =
      Errors.createDetail(
          ErrorCode.UNAVAILABLE,
          "the client did not answer an HTTP/2 PING in time, so the request may be outdated and was not applied; retry, or send raftgraph-deadline-time-ms");

  private final RequestDispatcher dispatcher;
  private final ApiMethod method;
  private final ServerCall<byte[], Slice> call;
  private final GrpcConnection connection;
  private final SendBudget budget;
  private final long deadlineTimeMs;
  private final LongAdder openCallCount;
  private int reservedBytes;
  private boolean hasRequest;

  UnaryListener(
      RequestDispatcher dispatcher,
      ApiMethod method,
      ServerCall<byte[], Slice> call,
      GrpcConnection connection,
      long deadlineTimeMs,
      LongAdder openCallCount) {
    this.openCallCount = openCallCount;
    this.deadlineTimeMs = deadlineTimeMs;
    this.dispatcher = dispatcher;
    this.method = method;
    this.call = call;
    this.connection = connection;
    this.budget = connection.getSendBudget();
    openCallCount.increment();
    call.request(1);
  }

  @Override
  public void onMessage(byte[] request) {
    hasRequest = true;
    ApiCall apiCall =
        new ApiCall(dispatcher, method, GuardedCall.getPrincipal(call)) {
          @Override
          public boolean isCancelled() {
            return call.isCancelled();
          }

          @Override
          public long getDeadlineTimeMs() {
            return deadlineTimeMs;
          }

          @Override
          protected AuditCaller describeConnection() {
            return GuardedCall.describeConnection(call);
          }

          @Override
          protected SendBudget getSendBudget() {
            return budget;
          }

          @Override
          protected void sendResponse(byte[] encodedResponse, int offset, int length) {
            if (!isCancelled()) {
              reservedBytes = budget.reserve(length);
              byte[] response = Arrays.copyOfRange(encodedResponse, offset, offset + length);
              connection.queueSend(() -> completeCall(response));
            }
          }

          @Override
          protected void sendError(ErrorDetail error) {
            GuardedCall.closeWithError(call, error);
          }
        };
    apiCall.setPriority(RequestPriority.of(GuardedCall.isBulk(call), false), 0);
    if (deadlineTimeMs != Long.MAX_VALUE
        || !Endpoints.isUnconditionalCommand(method.requestPrototype().getClass())) {
      dispatcher.dispatchSingle(apiCall, request);
      return;
    }
    // The network may have delayed the request, and the cancellation behind it.
    connection
        .pingClient()
        .thenAccept(
            isAnswered -> {
              if (isAnswered) {
                dispatcher.dispatchSingle(apiCall, request);
              } else {
                GuardedCall.closeWithError(call, SILENT_CLIENT_REFUSAL);
              }
            });
  }

  /** Called once the trailers, which follow the response, are written to the socket. */
  @Override
  public void onComplete() {
    budget.release(reservedBytes);
    openCallCount.decrement();
  }

  @Override
  public void onCancel() {
    onComplete();
  }

  @Override
  public void onHalfClose() {
    if (!hasRequest) {
      GuardedCall.closeWithError(
          call, Errors.createDetail(ErrorCode.INVALID_ARGUMENT, "the call has no request message"));
    }
  }

  private void completeCall(byte[] response) {
    if (!call.isCancelled()) {
      call.sendHeaders(new Metadata());
      call.sendMessage(Slice.of(response));
      call.close(Status.OK, new Metadata());
    }
  }
}
