package io.raftgraph.server.stream;

import io.grpc.ServerCall;
import io.raftgraph.engine.stream.subscription.SubscriptionSet;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.SubscribeManyRequest;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.ApiMethods;
import io.raftgraph.server.api.RequestDispatcher;
import io.raftgraph.server.api.SendBudget;
import org.jspecify.annotations.Nullable;

/** Connects one {@code SubscribeMany} call to a {@link SubscriptionSet}. */
final class GrpcSetSubscriber extends GrpcStream {
  private static final ApiMethod METHOD =
      ApiMethods.getByRequestType(SubscribeManyRequest.getDescriptor());

  private final RequestDispatcher dispatcher;
  private @Nullable SubscriptionSet subscriptions;
  private boolean isReadingPaused;

  GrpcSetSubscriber(
      RequestDispatcher dispatcher, ServerCall<byte[], Slice> call, SendBudget budget) {
    super(call, budget);
    this.dispatcher = dispatcher;
  }

  @Override
  public void onMessage(byte[] encodedRequest) {
    try {
      if (subscriptions == null) {
        subscriptions = getStreamService().createSubscriptionSet(this);
      }
      subscriptions.executeCommands(
          (SubscribeManyRequest)
              dispatcher.decodeRequest(METHOD, encodedRequest, 0, encodedRequest.length));
      isReadingPaused = true;
      resumeReading();
    } catch (RaftGraphException e) {
      cancelSubscriptions();
      onClose(e.getDetail());
    }
  }

  @Override
  public void onHalfClose() {
    if (subscriptions == null) {
      onClose(null);
    } else {
      subscriptions.finishRequests();
    }
  }

  @Override
  void resumeSubscriptions() {
    resumeReading();
    if (subscriptions != null) {
      subscriptions.resume();
    }
  }

  @Override
  void cancelSubscriptions() {
    if (subscriptions != null) {
      subscriptions.cancel();
    }
  }

  /** A refusal needs no credit, so a client that reads nothing must not cause any more of them. */
  private void resumeReading() {
    if (isReadingPaused && isReady()) {
      isReadingPaused = false;
      call.request(1);
    }
  }
}
