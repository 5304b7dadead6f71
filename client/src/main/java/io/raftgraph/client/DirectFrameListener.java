package io.raftgraph.client;

import static java.util.Objects.requireNonNull;

import io.grpc.CallOptions;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Connection;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Headers;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Stream;
import org.jspecify.annotations.Nullable;

/**
 * Precedes gRPC's frame listener of one connection, and takes the DATA frames of the calls that
 * have {@link #createCallOptions}. Confined to the connection's loop.
 */
final class DirectFrameListener extends Http2FrameListenerDecorator {
  /** Replaces gRPC's handling of one call's messages. It has no backpressure. */
  interface DataReceiver {
    /** Follows the response's headers. {@code context} belongs to the HTTP/2 handler. */
    void onStreamOpened(ChannelHandlerContext context, Http2Stream stream);

    /** {@code data} is valid only during the call, which must not throw. */
    void onData(ByteBuf data);
  }

  /**
   * gRPC does not reveal a call's stream, but runs the call's tracer while it reads the headers of
   * that stream. The tracer leaves its receiver here.
   */
  private static final ThreadLocal<@Nullable DataReceiver> OPENED_RECEIVER = new ThreadLocal<>();

  private final Http2Connection connection;
  private final Http2Connection.PropertyKey receiverKey;

  private DirectFrameListener(Http2ConnectionHandler handler) {
    super(handler.decoder().frameListener());
    connection = handler.connection();
    receiverKey = connection.newKey();
  }

  /** Must precede the first response on the connection of {@code handler}. */
  static void install(Http2ConnectionHandler handler) {
    handler.decoder().frameListener(new DirectFrameListener(handler));
  }

  /** Returns the options of a call whose messages go to {@code receiver}. */
  static CallOptions createCallOptions(DataReceiver receiver) {
    return CallOptions.DEFAULT.withStreamTracerFactory(
        new ClientStreamTracer.Factory() {
          @Override
          public ClientStreamTracer newClientStreamTracer(
              ClientStreamTracer.StreamInfo info, Metadata headers) {
            return new ClientStreamTracer() {
              @Override
              public void inboundHeaders() {
                OPENED_RECEIVER.set(receiver);
              }
            };
          }
        });
  }

  /** Netty's decoder calls this overload for all headers. */
  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int streamId,
      Http2Headers headers,
      int streamDependency,
      short weight,
      boolean isExclusive,
      int padding,
      boolean endsStream)
      throws Http2Exception {
    try {
      super.onHeadersRead(
          context, streamId, headers, streamDependency, weight, isExclusive, padding, endsStream);
      DataReceiver receiver = OPENED_RECEIVER.get();
      if (receiver != null) {
        Http2Stream stream = requireNonNull(connection.stream(streamId));
        stream.setProperty(receiverKey, receiver);
        receiver.onStreamOpened(context, stream);
      }
    } finally {
      OPENED_RECEIVER.remove();
    }
  }

  /** Returns the bytes that flow control may give back to the node now. */
  @Override
  public int onDataRead(
      ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endsStream)
      throws Http2Exception {
    Http2Stream stream = connection.stream(streamId);
    DataReceiver receiver = stream == null ? null : stream.getProperty(receiverKey);
    // A response must end with trailers, and gRPC reports one that does not.
    if (receiver == null || endsStream) {
      return super.onDataRead(context, streamId, data, padding, endsStream);
    }
    int processedBytes = data.readableBytes() + padding;
    receiver.onData(data);
    return processedBytes;
  }
}
