package io.raftgraph.server.grpc;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Stream;

/**
 * Takes each DATA frame of one gRPC stream that is exactly one message, and so avoids gRPC's
 * deframer and executors; see journal/check-cpu.md. Confined to the connection's loop.
 *
 * <p>Every other frame with data goes through gRPC, which therefore still handles all backpressure
 * and all malformed input. The stream must have no compression.
 */
final class DirectMessageReader {
  /** Receives the messages that gRPC does not. */
  interface Receiver {
    /** If this is false, the frame goes to gRPC. */
    boolean acceptsMessage();

    void receiveMessage(byte[] message);
  }

  /** The compression flag and the length. */
  private static final int MESSAGE_PREFIX_BYTES = 5;

  private final Receiver receiver;

  /** The bytes that gRPC has received, and not yet delivered as a message. */
  private long pendingBytes;

  /** Serves the newest stream of the connection, as {@link DirectMessageWriter} does. */
  DirectMessageReader(ChannelPipeline pipeline, Receiver receiver) {
    this.receiver = receiver;
    Http2ConnectionHandler handler = pipeline.get(Http2ConnectionHandler.class);
    FrameFilter filter =
        handler.decoder().frameListener() instanceof FrameFilter installed
            ? installed
            : new FrameFilter(handler);
    handler.decoder().frameListener(filter);
    Http2Connection connection = handler.connection();
    requireNonNull(connection.stream(connection.remote().lastStreamCreated()))
        .setProperty(filter.readerKey, this);
  }

  /** Must precede the handling of each message that gRPC delivers. */
  void recordDeliveredMessage(byte[] message) {
    pendingBytes -= MESSAGE_PREFIX_BYTES + message.length;
  }

  private boolean tryRead(ByteBuf frame, boolean endsStream) {
    if (!frame.isReadable() && !endsStream) {
      // gRPC's deframer fails on two adjacent empty frames, and taking messages makes them so.
      return true;
    }
    int start = frame.readerIndex();
    int length = frame.readableBytes() - MESSAGE_PREFIX_BYTES;
    if (pendingBytes != 0
        || endsStream
        || length < 0
        || frame.getByte(start) != 0
        || frame.getInt(start + 1) != length
        || !receiver.acceptsMessage()) {
      pendingBytes += frame.readableBytes();
      return false;
    }
    byte[] message = new byte[length];
    frame.getBytes(start + MESSAGE_PREFIX_BYTES, message);
    receiver.receiveMessage(message);
    return true;
  }

  /** Precedes gRPC's listener of one connection. */
  private static final class FrameFilter extends Http2FrameListenerDecorator {
    private final Http2Connection connection;
    private final Http2Connection.PropertyKey readerKey;

    FrameFilter(Http2ConnectionHandler handler) {
      super(handler.decoder().frameListener());
      connection = handler.connection();
      readerKey = connection.newKey();
    }

    /** Returns the bytes that flow control may give back to the client now. */
    @Override
    public int onDataRead(
        ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endsStream)
        throws Http2Exception {
      Http2Stream stream = connection.stream(streamId);
      DirectMessageReader reader = stream == null ? null : stream.getProperty(readerKey);
      return reader != null && reader.tryRead(data, endsStream)
          ? data.readableBytes() + padding
          : super.onDataRead(context, streamId, data, padding, endsStream);
    }
  }
}
