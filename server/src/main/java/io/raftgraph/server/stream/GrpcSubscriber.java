package io.raftgraph.server.stream;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.stream.StreamService;
import io.raftgraph.engine.stream.StreamSubscriber;
import io.raftgraph.engine.stream.Subscription;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.GrpcErrors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.ApiMethods;
import io.raftgraph.server.api.RequestDispatcher;
import io.raftgraph.server.loop.LoopThread;
import org.jspecify.annotations.Nullable;

/** Connects one {@code Subscribe} call to a subscription on the loop of the call's connection. */
public final class GrpcSubscriber extends ServerCall.Listener<byte[]> implements StreamSubscriber {
  /** The unsent bytes at which the subscription stops fetching. */
  private static final int READY_THRESHOLD_BYTES = 8 << 10;

  private static final ApiMethod METHOD =
      ApiMethods.getByRequestType(SubscribeRequest.getDescriptor());

  private final RequestDispatcher dispatcher;
  private final ServerCall<byte[], byte[]> call;
  private @Nullable Subscription subscription;
  private boolean hasRequest;
  private boolean hasSentHeaders;

  private GrpcSubscriber(RequestDispatcher dispatcher, ServerCall<byte[], byte[]> call) {
    this.dispatcher = dispatcher;
    this.call = call;
  }

  public static ServerCall.Listener<byte[]> startCall(
      RequestDispatcher dispatcher, ServerCall<byte[], byte[]> call) {
    call.setOnReadyThreshold(READY_THRESHOLD_BYTES);

    call.request(1);
    return new GrpcSubscriber(dispatcher, call);
  }

  @Override
  public void onMessage(byte[] encodedRequest) {
    hasRequest = true;
    try {
      SubscribeRequest request =
          (SubscribeRequest)
              dispatcher.decodeRequest(METHOD, encodedRequest, 0, encodedRequest.length);
      EngineLoop loop = LoopThread.getCurrent().getEngineLoop();
      subscription = loop.getServices().get(StreamService.class).subscribe(request, this);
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
  public void onReady() {
    if (subscription != null) {
      subscription.resume();
    }
  }

  @Override
  public void onCancel() {
    if (subscription != null) {
      subscription.cancel();
    }
  }

  @Override
  public boolean isReady() {
    return call.isReady();
  }

  @Override
  public void onBatch(byte[] batch) {
    if (!hasSentHeaders) {
      // Sent with the first batch, so that both take one write.
      hasSentHeaders = true;
      call.sendHeaders(new Metadata());
    }
    call.sendMessage(batch);
  }

  @Override
  public void onClose(@Nullable ErrorDetail error) {
    if (error == null) {
      call.close(Status.OK, new Metadata());
      return;
    }
    onBatch(
        StreamBatch.newBuilder()
            .setType(StreamBatch.Type.ERROR)
            .setError(error)
            .build()
            .toByteArray());
    StatusRuntimeException failure = GrpcErrors.toStatusException(error);
    call.close(failure.getStatus(), failure.getTrailers());
  }
}
