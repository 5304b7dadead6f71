package io.raftgraph.server.grpc;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.server.connection.DirectSocket;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a small message of one gRPC stream as DATA frames, if the connection can take it at once.
 * gRPC's queue, framer and flow controller cost more than the system call and TLS together; see
 * journal/roofline.md. Confined to the connection's loop.
 *
 * <p>Every other message goes through gRPC, which therefore still handles all backpressure.
 */
final class DirectMessageWriter {
  /** The compression flag and the length. */
  private static final int MESSAGE_PREFIX_BYTES = 5;

  /** Every HTTP/2 endpoint accepts such a frame, and it fits into one TLS record. */
  private static final int MAX_FRAME_PAYLOAD_BYTES =
      Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE - Http2CodecUtil.FRAME_HEADER_LENGTH;

  /** No budget is charged for a message that the socket leaves unsent, so it must be small. */
  static final int MAX_MESSAGE_BYTES = 64 << 10;

  private final @Nullable DirectSocket socket;
  private final EmptyFlushFilter filter;
  private final ChannelHandlerContext context;
  private final Http2RemoteFlowController flowController;
  private final Http2Stream connectionStream;
  private final Http2Stream stream;

  /** The messages that may still be in gRPC's write queue. */
  private int queuedMessageCount;

  /** The filter's count when gRPC last wrote a message of this stream. */
  private long expectedWriteCount = -1;

  /**
   * Serves the newest stream of the connection. gRPC starts a call with a direct executor while it
   * reads the call's headers, so a call handler that calls this gets its own stream.
   */
  DirectMessageWriter(ChannelPipeline pipeline) {
    socket = DirectSocket.find(pipeline.channel());
    if (socket != null) {
      socket.startWrites();
    }
    context = pipeline.context(EmptyFlushFilter.class);
    filter = (EmptyFlushFilter) context.handler();
    Http2Connection connection = pipeline.get(Http2ConnectionHandler.class).connection();
    flowController = connection.remote().flowController();
    connectionStream = connection.connectionStream();
    stream = requireNonNull(connection.stream(connection.remote().lastStreamCreated()));
  }

  /** Must follow each message that is sent through gRPC, so that no later one overtakes it. */
  void recordQueuedMessage() {
    queuedMessageCount++;
    // If gRPC is draining its queue now, it submits the task for this message only afterwards.
    context.executor().execute(() -> context.executor().execute(this::onQueueDrained));
  }

  /**
   * Writes and flushes {@code message}, or returns false if it must go through gRPC. A handler that
   * has written only a part of a frame has left pending bytes, so it may be on the call stack.
   */
  boolean tryWrite(Slice message) {
    int payloadBytes = MESSAGE_PREFIX_BYTES + message.length();
    if (message.length() > MAX_MESSAGE_BYTES || !isIdle() || !hasWindow(payloadBytes)) {
      return false;
    }
    try {
      flowController.incrementWindowSize(connectionStream, -payloadBytes);
      flowController.incrementWindowSize(stream, -payloadBytes);
    } catch (Http2Exception e) {
      throw new IllegalStateException("only a positive delta can overflow a window", e);
    }
    int frameCount = Math.ceilDiv(payloadBytes, MAX_FRAME_PAYLOAD_BYTES);
    int byteCount = frameCount * Http2CodecUtil.FRAME_HEADER_LENGTH + payloadBytes;
    ByteBuffer output = socket == null ? null : socket.tryBeginWrite(byteCount);
    if (socket != null && output != null) {
      socket.finishWrite(encodeFrames(message, output));
    } else {
      ByteBuf frames = context.alloc().ioBuffer(byteCount);
      encodeFrames(message, frames.internalNioBuffer(0, byteCount));
      context.writeAndFlush(frames.writerIndex(byteCount), context.voidPromise());
    }
    return true;
  }

  private ByteBuffer encodeFrames(Slice message, ByteBuffer output) {
    int length = Math.min(message.length(), MAX_FRAME_PAYLOAD_BYTES - MESSAGE_PREFIX_BYTES);
    encodeHeader(MESSAGE_PREFIX_BYTES + length, output).put((byte) 0).putInt(message.length());
    output.put(message.array(), message.offset(), length);
    for (int offset = message.offset() + length; offset < message.end(); offset += length) {
      length = Math.min(message.end() - offset, MAX_FRAME_PAYLOAD_BYTES);
      encodeHeader(length, output).put(message.array(), offset, length);
    }
    return output;
  }

  private ByteBuffer encodeHeader(int payloadBytes, ByteBuffer output) {
    output.putInt(payloadBytes << Byte.SIZE | Http2FrameTypes.DATA);
    return output.put((byte) 0).putInt(stream.id());
  }

  /**
   * Any other frame, such as the answer to a ping, sends the next message through gRPC. It closes a
   * connection whose client pings often, unless it sees DATA frames between the pings.
   */
  private boolean isIdle() {
    ChannelOutboundBuffer output = context.channel().unsafe().outboundBuffer();
    return queuedMessageCount == 0
        && filter.getWriteCount() == expectedWriteCount
        && output != null
        && output.totalPendingWriteBytes() == 0
        && stream.state().localSideOpen()
        && !flowController.hasFlowControlled(stream);
  }

  private boolean hasWindow(int byteCount) {
    return flowController.windowSize(stream) >= byteCount
        && flowController.windowSize(connectionStream) >= byteCount;
  }

  private void onQueueDrained() {
    queuedMessageCount--;
    expectedWriteCount = filter.getWriteCount();
  }
}
