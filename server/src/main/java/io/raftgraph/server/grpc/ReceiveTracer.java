package io.raftgraph.server.grpc;

import io.grpc.Context;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.server.api.ReceiveBudget;
import io.raftgraph.server.api.RequestDispatcher;
import org.jspecify.annotations.Nullable;

/**
 * Charges the partly received message of a call to the {@link ReceiveBudget}, and bounds the size
 * of all its messages.
 */
final class ReceiveTracer extends ServerStreamTracer {
  static final Context.Key<ReceiveTracer> CONTEXT_KEY = Context.key("receive-tracer");

  private final ReceiveBudget budget;
  private @Nullable GuardedCall<?, ?> call;
  private long receivedBytes;
  private long uncompressedCallBytes;
  private long maxCallBytes;

  ReceiveTracer(ReceiveBudget budget) {
    this.budget = budget;
  }

  void setCall(GuardedCall<?, ?> call, long maxCallBytes) {
    this.maxCallBytes = maxCallBytes;
    this.call = call;
  }

  @Override
  public Context filterContext(Context context) {
    return context.withValue(CONTEXT_KEY, this);
  }

  @Override
  public void inboundWireSize(long byteCount) {
    if (call == null) {
      return;
    }
    receivedBytes += byteCount;
    if (!budget.reserve(receivedBytes - byteCount, receivedBytes)) {
      abortCall(call, RequestDispatcher.OVERLOADED);
    } else if (receivedBytes > maxCallBytes) {
      abortCall(call, createSizeError());
    }
  }

  @Override
  public void inboundUncompressedSize(long byteCount) {
    uncompressedCallBytes += byteCount;
    if (call != null && uncompressedCallBytes > maxCallBytes) {
      abortCall(call, createSizeError());
    }
  }

  @Override
  public void inboundMessageRead(int sequence, long wireSize, long uncompressedSize) {
    releaseBytes();
  }

  @Override
  public void streamClosed(Status status) {
    call = null;
    releaseBytes();
  }

  private void abortCall(GuardedCall<?, ?> refusedCall, ErrorDetail error) {
    streamClosed(Status.RESOURCE_EXHAUSTED);
    refusedCall.abort(error);
  }

  private ErrorDetail createSizeError() {
    return Errors.createDetail(
        ErrorCode.LIMIT_EXCEEDED, "the request exceeds the limit of " + maxCallBytes + " bytes");
  }

  private void releaseBytes() {
    budget.release(receivedBytes);
    receivedBytes = 0;
  }
}
