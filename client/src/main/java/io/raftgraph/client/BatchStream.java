package io.raftgraph.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Stream;
import io.raftgraph.protocol.BytesMarshaller;
import io.raftgraph.protocol.ResponseSizeHeader;
import io.raftgraph.protocol.compact.CompactDecoder;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.BatchRequest;
import io.raftgraph.protocol.v1.BatchResponse;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GraphServiceGrpc;
import io.raftgraph.protocol.v1.MultiReadRequest;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** One call of the batch RPC. Frames requests and responses without parsing their bodies. */
final class BatchStream extends ClientCall.Listener<byte[]>
    implements DirectFrameListener.DataReceiver {
  /** Receives the stream's events on the client's loop, until {@link #cancel}. */
  interface Listener {
    /** {@code response} is valid only during the call. */
    void onResponse(long callId, byte[] response, int offset, int length);

    void onError(long callId, ErrorDetail error);

    /** Follows the results of each message. */
    void onBatchEnd(NodeReport report);

    void onWritable();

    void onClose(Throwable failure);
  }

  private static final int TARGET_MESSAGE_BYTES = 64 << 10;
  private static final MethodDescriptor<byte[], byte[]> METHOD =
      GraphServiceGrpc.getBatchMethod().toBuilder(
              BytesMarshaller.INSTANCE, BytesMarshaller.INSTANCE)
          .build();

  /** Shared by the streams of a loop, so that its buffer stays in the processor's cache. */
  private static final ThreadLocal<CompactDecoder> DECODERS =
      ThreadLocal.withInitial(CompactDecoder::new);

  private final ClientCall<byte[], byte[]> call;
  private final Listener listener;
  private final WireWriter message = new WireWriter();
  private final MessageAssembler assembler = new MessageAssembler(this::readBatch);

  /** Null until the response's headers arrive. */
  private @Nullable DirectStream output;

  private boolean cancelled;
  private boolean hasFailed;
  private boolean acceptsRanks;

  BatchStream(Channel channel, Listener listener) {
    this.listener = listener;
    call = channel.newCall(METHOD, DirectFrameListener.createCallOptions(this));
    Metadata headers = new Metadata();
    headers.put(ResponseSizeHeader.KEY, Integer.toString(Integer.MAX_VALUE));
    call.start(this, headers);
  }

  boolean isWritable() {
    return output != null && !hasFailed && output.isWritable();
  }

  void appendCall(long callId, PendingCall pending, long nowMs) {
    if (message.size() + pending.request.length > TARGET_MESSAGE_BYTES) {
      flush();
    }
    int callStart = message.beginDelimitedField(BatchRequest.CALLS_FIELD_NUMBER);
    message.writeVarintField(BatchCall.ID_FIELD_NUMBER, callId);
    if (acceptsRanks) {
      message.writeVarintField(BatchCall.RANK_FIELD_NUMBER, pending.getRank());
      if (pending.wasOverloaded()) {
        message.writeVarintField(BatchCall.WAS_REFUSED_FIELD_NUMBER, 1);
      }
    }
    if (pending.isGroup()) {
      int groupStart = message.beginDelimitedField(BatchCall.MULTI_READ_FIELD_NUMBER);
      for (PendingCall read : pending.reads) {
        int readStart = message.beginDelimitedField(MultiReadRequest.READS_FIELD_NUMBER);
        appendRequest(read, Math.min(read.deadlineMs, pending.deadlineMs) - nowMs);
        message.endDelimited(readStart);
      }
      message.endDelimited(groupStart);
    } else {
      appendRequest(pending, pending.deadlineMs - nowMs);
    }
    message.endDelimited(callStart);
  }

  /** {@code BatchCall} and {@code ReadRequest} have the same field numbers. */
  private void appendRequest(PendingCall pending, long timeoutMs) {
    int requestStart = message.beginDelimitedField(pending.type.batchFieldNumber);
    // The last occurrence of a field wins, so this replaces the request's own timeout_ms.
    message
        .writeRaw(pending.request)
        .writeVarintField(pending.type.timeoutFieldNumber, Math.max(1, timeoutMs));
    message.endDelimited(requestStart);
  }

  void flush() {
    if (message.size() > 0) {
      requireNonNull(output).sendMessage(message.array(), message.size());
      message.clear();
    }
  }

  void cancel() {
    cancelled = true;
    call.cancel("the client closed the batch stream", null);
  }

  @Override
  public void onStreamOpened(ChannelHandlerContext context, Http2Stream stream) {
    output = new DirectStream(context, stream, this::notifyWritable);
  }

  @Override
  public void onData(ByteBuf data) {
    if (cancelled || hasFailed) {
      return;
    }
    try {
      assembler.readData(data);
    } catch (RuntimeException | Error failure) {
      // The listener gets onClose, and the connection's other calls continue.
      hasFailed = true;
      call.cancel("a batch response could not be read", failure);
    }
  }

  private void readBatch(byte[] batch, int length) {
    if (cancelled) {
      return;
    }
    long clusterTimeMs = 0;
    long routingVersion = 0;
    boolean isIndexDeclared = false;
    boolean isIndexReady = false;
    boolean isBusy = false;
    WireReader reader = new WireReader(batch, 0, length);
    while (reader.hasRemaining()) {
      int tag = reader.readVarint32();
      switch (tag >>> 3) {
        case BatchResponse.RESULTS_FIELD_NUMBER -> readResult(reader);
        case BatchResponse.CLUSTER_TIME_MS_FIELD_NUMBER -> clusterTimeMs = reader.readVarint();
        case BatchResponse.ROUTING_VERSION_FIELD_NUMBER -> routingVersion = reader.readVarint();
        case BatchResponse.INDEX_DECLARED_FIELD_NUMBER ->
            isIndexDeclared = reader.readVarint() != 0;
        case BatchResponse.INDEX_READY_FIELD_NUMBER -> isIndexReady = reader.readVarint() != 0;
        case BatchResponse.ACCEPTS_RANKS_FIELD_NUMBER -> acceptsRanks = reader.readVarint() != 0;
        case BatchResponse.BUSY_FIELD_NUMBER -> isBusy = reader.readVarint() != 0;
        default -> reader.skipField(tag);
      }
    }
    listener.onBatchEnd(
        new NodeReport(clusterTimeMs, routingVersion, isIndexDeclared, isIndexReady, isBusy));
  }

  private void notifyWritable() {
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
    if (bodyField == BatchResult.COMPACT_FIELD_NUMBER) {
      CompactDecoder decoder = DECODERS.get();
      int decodedLength = decoder.decode(reader.array(), offset, length);
      listener.onResponse(callId, decoder.getOutput(), 0, decodedLength);
      return;
    }
    if (bodyField != BatchResult.ERROR_FIELD_NUMBER) {
      listener.onResponse(callId, reader.array(), offset, length);
      return;
    }
    try {
      listener.onError(callId, ErrorDetail.parser().parseFrom(reader.array(), offset, length));
    } catch (InvalidProtocolBufferException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
