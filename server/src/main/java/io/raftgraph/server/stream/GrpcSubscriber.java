package io.raftgraph.server.stream;

import io.grpc.ServerCall;
import io.raftgraph.engine.stream.subscription.StreamService;
import io.raftgraph.engine.stream.subscription.Subscription;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.ApiMethods;
import io.raftgraph.server.api.RequestDispatcher;
import io.raftgraph.server.api.SendBudget;
import org.jspecify.annotations.Nullable;

/** Connects one {@code Subscribe} call to a subscription on the loop of the call's connection. */
final class GrpcSubscriber extends GrpcStream {
  private static final ApiMethod METHOD =
      ApiMethods.getByRequestType(SubscribeRequest.getDescriptor());

  private final RequestDispatcher dispatcher;
  private @Nullable Subscription subscription;
  private boolean hasRequest;

  GrpcSubscriber(RequestDispatcher dispatcher, ServerCall<byte[], Slice> call, SendBudget budget) {
    super(call, budget);
    this.dispatcher = dispatcher;
  }

  @Override
  public void onMessage(byte[] encodedRequest) {
    hasRequest = true;
    try {
      SubscribeRequest request =
          (SubscribeRequest)
              dispatcher.decodeRequest(METHOD, encodedRequest, 0, encodedRequest.length);
      subscription = getStreamService().subscribe(request, this);
    } catch (RaftGraphException e) {
      onClose(e.getDetail());
    }
  }

  @Override
  public void onHalfClose() {
    if (!hasRequest) {
      onClose(Errors.createDetail(ErrorCode.INVALID_ARGUMENT, "the call has no request message"));
    }
  }

  @Override
  void resumeSubscriptions() {
    if (subscription != null) {
      subscription.resume();
    }
  }

  @Override
  void cancelSubscriptions() {
    if (subscription != null) {
      subscription.cancel();
    }
  }

  @Override
  public void onClose(@Nullable ErrorDetail error) {
    if (error != null) {
      onBatch(StreamService.encodeErrorBatch(error));
    }
    super.onClose(error);
  }
}
