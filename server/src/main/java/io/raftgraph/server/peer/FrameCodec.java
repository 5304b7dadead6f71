package io.raftgraph.server.peer;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.Future;
import io.raftgraph.server.connection.ConnectionLimiter;
import io.raftgraph.server.connection.DirectSocket;
import io.raftgraph.server.connection.Framing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frames the byte stream of a peer connection. A frame is the payload's length (4 bytes), its
 * CRC32C (4 bytes) and the payload. TCP's 16-bit checksum alone is too weak for log entries.
 */
final class FrameCodec extends ByteToMessageDecoder implements DirectSocket.FrameReader {
  /** Receives frames on the channel's loop. The array is reused after the call. */
  interface Receiver {
    void onFrame(byte[] payload, int length);
  }

  private static final Logger LOG = LoggerFactory.getLogger(FrameCodec.class);
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  static final Framing FRAMING = new Framing(0, HEADER_BYTES, 0, Integer.BYTES);
  private static final int MAX_HANDSHAKE_BYTES = 1 << 20;
  private static final int MAX_PAYLOAD_BYTES = 256 << 20;
  private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;
  private static final int SCRATCH_BYTES = 2 << 20;
  private static final FastThreadLocal<byte[]> SCRATCH =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[SCRATCH_BYTES];
        }
      };

  private final Channel channel;
  private final Future<?> handshakeTimeout;
  private Receiver receiver;
  private int maxPayloadBytes = MAX_HANDSHAKE_BYTES;

  private FrameCodec(Channel channel, Receiver handshakeReceiver) {
    this.channel = channel;
    this.receiver = handshakeReceiver;
    this.handshakeTimeout =
        channel
            .eventLoop()
            .schedule(() -> channel.close(), HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /**
   * Adds framing to {@code channel}, which closes unless {@link #finishHandshake} follows in time.
   */
  static void install(Channel channel, Receiver handshakeReceiver) {
    FrameCodec codec = new FrameCodec(channel, handshakeReceiver);
    channel.pipeline().addLast(codec);
    channel.closeFuture().addListener(_ -> codec.handshakeTimeout.cancel(false));
  }

  /** Passes all further frames of the open {@code channel} to {@code receiver}. */
  static void finishHandshake(Channel channel, Receiver receiver) {
    FrameCodec codec = channel.pipeline().get(FrameCodec.class);
    codec.handshakeTimeout.cancel(false);
    codec.receiver = receiver;
    codec.maxPayloadBytes = MAX_PAYLOAD_BYTES;
    ConnectionLimiter.releaseConnection(channel);
    DirectSocket socket = DirectSocket.find(channel);
    if (socket != null) {
      socket.start(codec);
    }
  }

  static void writeFrame(Channel channel, byte[] payload) {
    writeFrame(channel, payload, payload.length);
  }

  /** Sends a copy of the first {@code length} bytes of {@code payload} with one system call. */
  static void writeFrame(Channel channel, byte[] payload, int length) {
    int checksum = computeChecksum(payload, length);
    DirectSocket socket = DirectSocket.find(channel);
    ByteBuffer output = socket == null ? null : socket.tryBeginWrite(HEADER_BYTES + length);
    if (socket != null && output != null) {
      socket.finishWrite(output.putInt(length).putInt(checksum).put(payload, 0, length));
    } else {
      ByteBuf frame = channel.alloc().ioBuffer(HEADER_BYTES + length);
      frame.writeInt(length).writeInt(checksum).writeBytes(payload, 0, length);
      channel.writeAndFlush(frame, channel.voidPromise());
    }
  }

  @Override
  public boolean tryReadFrame(ByteBuffer input, int offset, int frameBytes) {
    int length = frameBytes - HEADER_BYTES;
    if (length > SCRATCH_BYTES || !channel.isActive()) {
      return false;
    }
    byte[] payload = SCRATCH.get();
    input.get(offset + HEADER_BYTES, payload, 0, length);
    if (computeChecksum(payload, length) != input.getInt(offset + Integer.BYTES)) {
      return false;
    }
    receiver.onFrame(payload, length);
    return true;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (input.readableBytes() < HEADER_BYTES || !context.channel().isActive()) {
      return;
    }
    int length = input.getInt(input.readerIndex());
    if (length < 0 || length > maxPayloadBytes) {
      throw new CorruptedFrameException(
          "frame length "
              + length
              + " exceeds "
              + maxPayloadBytes
              + "; the other end is not a node, or only one end uses TLS");
    }
    if (input.readableBytes() < HEADER_BYTES + length) {
      return;
    }
    int expectedChecksum = input.skipBytes(Integer.BYTES).readInt();
    byte[] payload = length <= SCRATCH_BYTES ? SCRATCH.get() : new byte[length];
    input.readBytes(payload, 0, length);
    if (computeChecksum(payload, length) != expectedChecksum) {
      throw new CorruptedFrameException("frame checksum mismatch");
    }
    receiver.onFrame(payload, length);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A reset connection is reported as a disconnect of its peer.
    if (!(cause instanceof IOException)) {
      LOG.warn(
          "closing the peer connection with {}: {}",
          context.channel().remoteAddress(),
          describeFailure(cause));
    }
    context.close();
  }

  /** The message of {@link NotSslRecordException} quotes the input, which may hold a token. */
  private static @Nullable String describeFailure(Throwable cause) {
    return Throwables.getRootCause(cause) instanceof NotSslRecordException
        ? "its input is not TLS"
        : cause.getMessage();
  }

  private static int computeChecksum(byte[] payload, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload, 0, length);
    return (int) checksum.getValue();
  }
}
