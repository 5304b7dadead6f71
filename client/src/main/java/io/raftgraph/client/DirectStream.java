package io.raftgraph.client;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelOutboundBuffer;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2CodecUtil;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameTypes;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Stream;

/**
 * Sends the messages of one gRPC call as DATA frames. gRPC's queue, framer and promises cost as
 * much as the system call; see journal/client-and-index-cost.md. gRPC still opens and closes the
 * call, and must send none of its messages. Confined to the connection's loop.
 */
final class DirectStream {
  /** Every HTTP/2 endpoint accepts such a frame, and it fits into one TLS record. */
  private static final int MAX_SINGLE_FRAME_BYTES =
      Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE - Http2CodecUtil.FRAME_HEADER_LENGTH;

  private static final int MAX_QUEUED_BYTES = 32 << 10;

  private final Http2ConnectionHandler handler;
  private final ChannelHandlerContext context;
  private final Http2RemoteFlowController flowController;
  private final Http2Stream connectionStream;
  private final Http2Stream stream;
  private final Runnable onWritable;

  /** The bytes that wait for flow control or for the socket. */
  private long queuedBytes;

  /** {@code onWritable} runs as a task of the loop when {@link #isWritable} may have changed. */
  DirectStream(ChannelHandlerContext context, Http2Stream stream, Runnable onWritable) {
    this.context = context;
    this.stream = stream;
    this.onWritable = onWritable;
    handler = (Http2ConnectionHandler) context.handler();
    flowController = handler.encoder().flowController();
    connectionStream = handler.connection().connectionStream();
  }

  boolean isWritable() {
    return queuedBytes < MAX_QUEUED_BYTES && stream.state().localSideOpen();
  }

  /** Copies and sends the first {@code length} bytes of {@code message}, unless the call ended. */
  void sendMessage(byte[] message, int length) {
    if (!stream.state().localSideOpen()) {
      return;
    }
    int payloadBytes = MessageAssembler.PREFIX_BYTES + length;
    ByteBuf frame = context.alloc().ioBuffer(Http2CodecUtil.FRAME_HEADER_LENGTH + payloadBytes);
    if (canWriteAtOnce(payloadBytes)) {
      consumeWindows(payloadBytes);
      frame.writeInt(payloadBytes << Byte.SIZE | Http2FrameTypes.DATA).writeByte(0);
      frame.writeInt(stream.id()).writeByte(0).writeInt(length).writeBytes(message, 0, length);
      context.writeAndFlush(frame, context.voidPromise());
      return;
    }
    queuedBytes += payloadBytes;
    frame.writeByte(0).writeInt(length).writeBytes(message, 0, length);
    handler
        .encoder()
        .writeData(context, stream.id(), frame, 0, false, context.newPromise())
        .addListener(future -> releaseQueuedBytes(payloadBytes));
    context.channel().flush();
  }

  private boolean canWriteAtOnce(int payloadBytes) {
    ChannelOutboundBuffer output = context.channel().unsafe().outboundBuffer();
    return queuedBytes == 0
        && payloadBytes <= MAX_SINGLE_FRAME_BYTES
        && output != null
        && output.totalPendingWriteBytes() == 0
        && flowController.windowSize(stream) >= payloadBytes
        && flowController.windowSize(connectionStream) >= payloadBytes;
  }

  private void consumeWindows(int payloadBytes) {
    try {
      flowController.incrementWindowSize(connectionStream, -payloadBytes);
      flowController.incrementWindowSize(stream, -payloadBytes);
    } catch (Http2Exception e) {
      throw new IllegalStateException("only a positive delta can overflow a window", e);
    }
  }

  /** A write fails only together with its stream, which gRPC then closes. */
  private void releaseQueuedBytes(int byteCount) {
    boolean wasFull = queuedBytes >= MAX_QUEUED_BYTES;
    queuedBytes -= byteCount;
    if (wasFull && queuedBytes < MAX_QUEUED_BYTES) {
      context.executor().execute(onWritable);
    }
  }
}
