package io.raftgraph.client;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.raftgraph.protocol.BytesMarshaller;
import io.raftgraph.protocol.ResponseSizeHeader;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.BatchRequest;
import io.raftgraph.protocol.v1.BatchResponse;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GraphServiceGrpc;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.UncheckedIOException;

/** One call of the batch RPC. Frames requests and responses without parsing their bodies. */
final class BatchStream extends ClientCall.Listener<byte[]> {
  /** Receives the stream's events on the client's loop, until {@link #cancel}. */
  interface Listener {
    /** {@code response} is valid only during the call. */
    void onResponse(long callId, byte[] response, int offset, int length);

    void onError(long callId, ErrorDetail error);

    /** Follows the results of each message. */
    void onBatchEnd(long clusterTimeMs, long routingVersion);

    void onWritable();

    void onClose(Throwable failure);
  }

  private static final int TARGET_MESSAGE_BYTES = 64 << 10;
  private static final MethodDescriptor<byte[], byte[]> METHOD =
      GraphServiceGrpc.getBatchMethod().toBuilder(
              BytesMarshaller.INSTANCE, BytesMarshaller.INSTANCE)
          .build();

  private final ClientCall<byte[], byte[]> call;
  private final Listener listener;
  private final WireWriter message = new WireWriter();
  private boolean cancelled;

  BatchStream(Channel channel, Listener listener) {
    this.listener = listener;
    call = channel.newCall(METHOD, CallOptions.DEFAULT);
    Metadata headers = new Metadata();
    headers.put(ResponseSizeHeader.KEY, Integer.toString(Integer.MAX_VALUE));
    call.start(this, headers);
    call.request(Integer.MAX_VALUE);
  }

  boolean isWritable() {
    return call.isReady();
  }

  void appendCall(long callId, CallType type, byte[] request, long timeoutMs) {
    if (message.size() + request.length > TARGET_MESSAGE_BYTES) {
      flush();
    }
    int callStart = message.beginDelimitedField(BatchRequest.CALLS_FIELD_NUMBER);
    message.writeVarintField(BatchCall.ID_FIELD_NUMBER, callId);
    int requestStart = message.beginDelimitedField(type.batchFieldNumber);
    // The last occurrence of a field wins, so this replaces the request's own timeout_ms.
    message.writeRaw(request).writeVarintField(type.timeoutFieldNumber, timeoutMs);
    message.endDelimited(requestStart);
    message.endDelimited(callStart);
  }

  void flush() {
    if (message.size() > 0) {
      call.sendMessage(message.toByteArray());
      message.clear();
    }
  }

  void cancel() {
    cancelled = true;
    call.cancel("the client closed the batch stream", null);
  }

  @Override
  public void onMessage(byte[] batch) {
    if (cancelled) {
      return;
    }
    // gRPC counts even a demand of Integer.MAX_VALUE down.
    call.request(1);
    long clusterTimeMs = 0;
    long routingVersion = 0;
    WireReader reader = new WireReader(batch);
    while (reader.hasRemaining()) {
      int tag = reader.readVarint32();
      switch (tag >>> 3) {
        case BatchResponse.RESULTS_FIELD_NUMBER -> readResult(reader);
        case BatchResponse.CLUSTER_TIME_MS_FIELD_NUMBER -> clusterTimeMs = reader.readVarint();
        case BatchResponse.ROUTING_VERSION_FIELD_NUMBER -> routingVersion = reader.readVarint();
        default -> reader.skipField(tag);
      }
    }
    listener.onBatchEnd(clusterTimeMs, routingVersion);
  }

  @Override
  public void onReady() {
    if (!cancelled) {
      listener.onWritable();
    }
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (!cancelled) {
      listener.onClose(status.asRuntimeException(trailers));
    }
  }

  private void readResult(WireReader reader) {
    int end = reader.readVarint32() + reader.position();
    long callId = 0;
    int bodyField = 0;
    int offset = 0;
    int length = 0;
    while (reader.position() < end) {
      int tag = reader.readVarint32();
      int field = tag >>> 3;
      if (field == BatchResult.ID_FIELD_NUMBER) {
        callId = reader.readVarint();
      } else if (BatchResult.ResultCase.forNumber(field) != null) {
        bodyField = field;
        length = reader.readVarint32();
        offset = reader.skip(length);
      } else {
        reader.skipField(tag);
      }
    }
    if (bodyField != BatchResult.ERROR_FIELD_NUMBER) {
      listener.onResponse(callId, reader.array(), offset, length);
      return;
    }
    try {
      listener.onError(callId, ErrorDetail.parser().parseFrom(reader.array(), offset, length));
    } catch (InvalidProtocolBufferException failure) {
      // gRPC closes the stream when its listener throws.
      throw new UncheckedIOException(failure);
    }
  }
}
