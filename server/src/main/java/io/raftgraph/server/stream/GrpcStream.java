package io.raftgraph.server.stream;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.stream.subscription.StreamService;
import io.raftgraph.engine.stream.subscription.StreamSubscriber;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.GrpcErrors;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.server.api.SendBudget;
import io.raftgraph.server.loop.ServerLoop;
import org.jspecify.annotations.Nullable;

/** The sending side of a call of {@code ChangeStreams}. Confined to the loop of its connection. */
abstract class GrpcStream extends ServerCall.Listener<byte[]> implements StreamSubscriber {
  /** The unsent bytes at which the call's subscriptions stop fetching. */
  private static final int READY_THRESHOLD_BYTES = 8 << 10;

  final ServerCall<byte[], Slice> call;
  private final StreamReservation reservation;
  private boolean hasSentHeaders;
  private boolean isClosed;

  GrpcStream(ServerCall<byte[], Slice> call, SendBudget budget) {
    this.reservation = new StreamReservation(budget);
    this.call = call;
    call.setOnReadyThreshold(READY_THRESHOLD_BYTES);
    call.request(1);
  }

  /** Throws {@code UNAVAILABLE} until the engine has started. */
  static StreamService getStreamService() {
    ServerLoop loop = ServerLoop.getCurrent();
    EngineLoop engineLoop = loop.getEngineLoop();
    return loop.getEngine().getStreamService(engineLoop);
  }

  abstract void cancelSubscriptions();

  abstract void resumeSubscriptions();

  @Override
  public final void onReady() {
    releaseSentBatches();
    resumeSubscriptions();
  }

  @Override
  public final void onCancel() {
    reservation.releaseAll();
    cancelSubscriptions();
  }

  @Override
  public final void onComplete() {
    reservation.releaseAll();
  }

  @Override
  public boolean isReady() {
    return call.isReady();
  }

  @Override
  public void onBatch(Slice batch) {
    if (isClosed || call.isCancelled()) {
      return;
    }
    if (!reservation.tryReserve(batch.length())) {
      onClose(StreamReservation.REFUSAL);
      cancelSubscriptions();
      return;
    }
    if (!hasSentHeaders) {
      // Sent with the first batch, so that both take one write.
      hasSentHeaders = true;
      call.sendHeaders(new Metadata());
    }
    call.sendMessage(batch);
    releaseSentBatches();
  }

  @Override
  public void onClose(@Nullable ErrorDetail error) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (error == null) {
      call.close(Status.OK, new Metadata());
    } else {
      StatusRuntimeException failure = GrpcErrors.toStatusException(error);
      call.close(failure.getStatus(), failure.getTrailers());
    }
  }

  /** A ready call has at most {@link #READY_THRESHOLD_BYTES} left to send. */
  private void releaseSentBatches() {
    if (call.isReady()) {
      reservation.releaseAll();
    }
  }
}
