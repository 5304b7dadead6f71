package io.raftgraph.server.grpc;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2LocalFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import io.raftgraph.server.connection.DirectSocket;
import io.raftgraph.server.connection.Framing;
import java.nio.ByteBuffer;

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

  /** The frames of a client, after its preface. */
  static final Framing FRAMING =
      new Framing(
          Http2CodecUtil.connectionPrefaceBuf().readableBytes(),
          Http2CodecUtil.FRAME_HEADER_LENGTH,
          0,
          3);

  private static final int TYPE_OFFSET = 3;
  private static final int FLAGS_OFFSET = 4;
  private static final int STREAM_ID_OFFSET = 5;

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
    DirectSocket socket = DirectSocket.find(pipeline.channel());
    if (socket != null) {
      socket.start(filter);
    }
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
    if (endsStream
        || length < 0
        || !acceptsFrame(frame.getByte(start), frame.getInt(start + 1), length)) {
      pendingBytes += frame.readableBytes();
      return false;
    }
    byte[] message = new byte[length];
    frame.getBytes(start + MESSAGE_PREFIX_BYTES, message);
    receiver.receiveMessage(message);
    return true;
  }

  /** The arguments are the prefix that a frame starts with, and the length of its remainder. */
  private boolean acceptsFrame(byte compressionFlag, int messageLength, int remainingBytes) {
    return pendingBytes == 0
        && compressionFlag == 0
        && messageLength == remainingBytes
        && receiver.acceptsMessage();
  }

  /** Precedes gRPC's listener of one connection, and for plain DATA frames also its decoder. */
  private static final class FrameFilter extends Http2FrameListenerDecorator
      implements DirectSocket.FrameReader {
    private final Http2LocalFlowController flowController;
    private final Http2Connection connection;
    private final Http2Connection.PropertyKey readerKey;

    FrameFilter(Http2ConnectionHandler handler) {
      super(handler.decoder().frameListener());
      connection = handler.connection();
      readerKey = connection.newKey();
      flowController = connection.local().flowController();
    }

    @Override
    public boolean tryReadFrame(ByteBuffer input, int offset, int frameBytes) {
      int start = offset + Http2CodecUtil.FRAME_HEADER_LENGTH;
      int payloadBytes = frameBytes - Http2CodecUtil.FRAME_HEADER_LENGTH;
      int length = payloadBytes - MESSAGE_PREFIX_BYTES;
      if (input.get(offset + TYPE_OFFSET) != Http2FrameTypes.DATA
          || input.get(offset + FLAGS_OFFSET) != 0
          || length < 0
          || payloadBytes > Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE) {
        return false;
      }
      Http2Stream stream = connection.stream(input.getInt(offset + STREAM_ID_OFFSET));
      if (stream == null || stream.state() != Http2Stream.State.OPEN || stream.isResetSent()) {
        return false;
      }
      DirectMessageReader reader = stream.getProperty(readerKey);
      if (reader == null
          || !reader.acceptsFrame(input.get(start), input.getInt(start + 1), length)
          || !tryConsumeWindow(stream, payloadBytes)) {
        return false;
      }
      byte[] message = new byte[length];
      input.get(start + MESSAGE_PREFIX_BYTES, message);
      reader.receiver.receiveMessage(message);
      return true;
    }

    /** Flow control counts padding like data, so it needs no buffer of that size. */
    private boolean tryConsumeWindow(Http2Stream stream, int byteCount) {
      if (flowController.windowSize(stream) < byteCount
          || flowController.windowSize(connection.connectionStream()) < byteCount) {
        return false;
      }
      try {
        flowController.receiveFlowControlledFrame(stream, Unpooled.EMPTY_BUFFER, byteCount, false);
        flowController.consumeBytes(stream, byteCount);
        return true;
      } catch (Http2Exception e) {
        throw new IllegalStateException("both windows had room for the frame", e);
      }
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
