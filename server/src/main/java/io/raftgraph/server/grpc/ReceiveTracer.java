package io.raftgraph.server.grpc;

import io.grpc.Context;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.raftgraph.server.api.ReceiveBudget;
import io.raftgraph.server.api.RequestDispatcher;
import org.jspecify.annotations.Nullable;

/** Charges the partly received message of a call to the {@link ReceiveBudget}. */
final class ReceiveTracer extends ServerStreamTracer {
  static final Context.Key<ReceiveTracer> CONTEXT_KEY = Context.key("receive-tracer");

  private final ReceiveBudget budget;
  private @Nullable GuardedCall<?, ?> call;
  private long receivedBytes;

  ReceiveTracer(ReceiveBudget budget) {
    this.budget = budget;
  }

  void setCall(GuardedCall<?, ?> call) {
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
      GuardedCall<?, ?> refusedCall = call;
      streamClosed(Status.RESOURCE_EXHAUSTED);
      refusedCall.abort(RequestDispatcher.OVERLOADED);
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

  private void releaseBytes() {
    budget.release(receivedBytes);
    receivedBytes = 0;
  }
}
