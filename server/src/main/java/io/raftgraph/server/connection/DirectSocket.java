package io.raftgraph.server.connection;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Moves complete frames between a socket and its user without the rest of the pipeline, whose
 * handlers, queues and buffer pools cost more per packet than TLS; see journal/replica-cpu.md. It
 * calls the engine of the connection's {@link SslHandler} itself.
 *
 * <p>It does so only while no handler holds earlier bytes. Everything else passes the pipeline,
 * which therefore still handles handshakes, partial frames, malformed input and backpressure.
 * Confined to the connection's loop.
 */
public final class DirectSocket extends ChannelDuplexHandler {
  /** Takes frames ahead of the pipeline's decoder. */
  public interface FrameReader {
    /**
     * Handles the {@code frameBytes} at {@code offset} of {@code input}, which is reused after the
     * call. If it returns false, the decoder gets this frame and the rest of the read.
     */
    boolean tryReadFrame(ByteBuffer input, int offset, int frameBytes);
  }

  private static final Framing TLS_RECORDS = new Framing(0, 5, 3, 2);
  private static final byte TLS_APPLICATION_DATA = 23;

  private final Channel channel;
  private final Framing framing;

  // What the TLS handler and the decoder have received.
  private final Framing.Tracker recordTracker = TLS_RECORDS.new Tracker();
  private final Framing.Tracker frameTracker;

  private @Nullable ChannelHandlerContext context;

  /** The context whose successor gets plaintext. Null before the first read. */
  private @Nullable ChannelHandlerContext plaintextContext;

  /** Null without TLS. */
  private @Nullable SSLEngine engine;

  private @Nullable FrameReader reader;
  private boolean isStarted;
  private boolean hasForwardedInput;
  private long writtenBytes;

  private DirectSocket(Channel channel, Framing framing) {
    this.channel = channel;
    this.framing = framing;
    this.frameTracker = framing.new Tracker();
  }

  /** Must precede the first read of {@code channel}, and the addition of its TLS handler. */
  public static void install(Channel channel, Framing framing, int maxReadsPerPoll) {
    channel.config().setRecvByteBufAllocator(SocketBuffers.createAllocator(maxReadsPerPoll));
    channel.pipeline().addLast(new DirectSocket(channel, framing));
  }

  /** Returns a handler for a listening socket, which calls {@link #install} for each connection. */
  public static ChannelHandler createInstaller(Framing framing, int maxReadsPerPoll) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object connection) {
        install((Channel) connection, framing, maxReadsPerPoll);
        context.fireChannelRead(connection);
      }
    };
  }

  /** Returns null if {@code channel} has none, or has been closed. */
  public static @Nullable DirectSocket find(Channel channel) {
    return channel.pipeline().get(DirectSocket.class);
  }

  /**
   * Starts direct writes, unless the connection uses the JDK's TLS, which may need further steps
   * between records. The decoder must have received plaintext before.
   */
  public void startWrites() {
    isStarted = engine == null || engine instanceof ReferenceCountedOpenSslEngine;
  }

  /** Like {@link #startWrites}, and also starts direct reads. */
  public void start(FrameReader frameReader) {
    startWrites();
    reader = isStarted ? frameReader : null;
  }

  /** Returns the bytes that were passed towards the socket since the previous call. */
  long pollWrittenBytes() {
    long byteCount = writtenBytes;
    writtenBytes = 0;
    return byteCount;
  }

  /**
   * Returns the buffer for {@code byteCount} bytes that {@link #finishWrite} sends, or null if they
   * must pass the pipeline.
   */
  @SuppressWarnings("ReferenceEquality")
  public @Nullable ByteBuffer tryBeginWrite(int byteCount) {
    return isStarted
            && byteCount <= SocketBuffers.MAX_WRITE_BYTES
            && channel instanceof EpollSocketChannel
            && channel.eventLoop().inEventLoop()
            && channel.isActive()
            && channel.pipeline().first() == this
            && !hasPendingOutput()
        ? SocketBuffers.getCurrent().output.clear()
        : null;
  }

  /** Sends the bytes that were put into {@code output}, the result of {@link #tryBeginWrite}. */
  public void finishWrite(ByteBuffer output) {
    ChannelHandlerContext socketContext = requireNonNull(context);
    ByteBuffer bytes = output.flip();
    try {
      bytes = engine == null ? bytes : encrypt(engine, bytes);
    } catch (SSLException e) {
      closeAfterFailure(e);
      return;
    }
    writtenBytes += bytes.remaining();
    bytes.position(trySend(bytes));
    if (bytes.hasRemaining()) {
      socketContext.writeAndFlush(copyBytes(bytes), socketContext.voidPromise());
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext addedContext) {
    context = addedContext;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    writtenBytes += ((ByteBuf) message).readableBytes();
    context.write(message, promise);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (plaintextContext == null) {
      addFrameTracker(context);
    }
    ByteBuf input = (ByteBuf) message;
    try {
      if (reader != null && recordTracker.isAtBoundary() && frameTracker.isAtBoundary()) {
        readDirectly(reader, input);
      }
      if (input.isReadable()) {
        forwardInput(context, input);
      }
    } catch (SSLException | RuntimeException e) {
      closeAfterFailure(e);
    } finally {
      input.release();
    }
  }

  /** A reader may have caused output, such as an HTTP/2 window update, that this event flushes. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (hasForwardedInput || reader == null || hasPendingOutput()) {
      hasForwardedInput = false;
      context.fireChannelReadComplete();
    }
  }

  private void addFrameTracker(ChannelHandlerContext context) {
    ChannelHandlerContext tlsContext = channel.pipeline().context(SslHandler.class);
    engine = tlsContext == null ? null : ((SslHandler) tlsContext.handler()).engine();
    plaintextContext = tlsContext == null ? context : tlsContext;
    ChannelHandler handler =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object plaintext) {
            frameTracker.advance((ByteBuf) plaintext);
            context.fireChannelRead(plaintext);
          }
        };
    channel.pipeline().addAfter(plaintextContext.name(), null, handler);
  }

  /** Consumes a prefix of {@code input}. */
  private void readDirectly(FrameReader frameReader, ByteBuf input) throws SSLException {
    ByteBuffer bytes = input.internalNioBuffer(input.readerIndex(), input.readableBytes());
    if (engine == null) {
      readFrames(frameReader, bytes);
      input.skipBytes(input.readableBytes() - bytes.remaining());
      return;
    }
    ByteBuffer plaintext = SocketBuffers.getCurrent().decryptedInput.clear();
    boolean isOpen = decryptRecords(engine, bytes, plaintext);
    input.skipBytes(input.readableBytes() - (isOpen ? bytes.remaining() : 0));
    readFrames(frameReader, plaintext.flip());
    if (plaintext.hasRemaining()) {
      hasForwardedInput = true;
      requireNonNull(plaintextContext).fireChannelRead(copyBytes(plaintext));
    }
    if (!isOpen) {
      close();
    }
  }

  private void readFrames(FrameReader frameReader, ByteBuffer plaintext) {
    for (int frameBytes = framing.measureCompleteFrame(plaintext);
        frameBytes > 0 && frameReader.tryReadFrame(plaintext, plaintext.position(), frameBytes);
        frameBytes = framing.measureCompleteFrame(plaintext)) {
      plaintext.position(plaintext.position() + frameBytes);
    }
  }

  /**
   * Decrypts the complete records with data at the start of {@code input}. Returns false if one
   * ends the session, as an alert or a wrong tag does.
   */
  private static boolean decryptRecords(SSLEngine engine, ByteBuffer input, ByteBuffer plaintext)
      throws SSLException {
    int limit = input.limit();
    for (int recordBytes = TLS_RECORDS.measureCompleteFrame(input);
        recordBytes > 0
            && recordBytes <= plaintext.remaining()
            && input.get(input.position()) == TLS_APPLICATION_DATA;
        recordBytes = TLS_RECORDS.measureCompleteFrame(input)) {
      SSLEngineResult result =
          engine.unwrap(input.limit(input.position() + recordBytes), plaintext);
      input.limit(limit);
      if (!isUneventful(result) || result.bytesConsumed() != recordBytes) {
        return false;
      }
    }
    return true;
  }

  private static ByteBuffer encrypt(SSLEngine engine, ByteBuffer plaintext) throws SSLException {
    ByteBuffer records = SocketBuffers.getCurrent().encryptedOutput.clear();
    while (plaintext.hasRemaining()) {
      SSLEngineResult result = engine.wrap(plaintext, records);
      if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
        throw new SSLException("the TLS session accepts no more data: " + result);
      }
    }
    return records.flip();
  }

  private static boolean isUneventful(SSLEngineResult result) {
    return result.getStatus() == SSLEngineResult.Status.OK
        && result.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING;
  }

  /** Returns the bytes that the socket has taken. After a failure, Netty's write reports it. */
  private int trySend(ByteBuffer bytes) {
    try {
      return ((Socket) ((EpollSocketChannel) channel).fd()).send(bytes, 0, bytes.limit());
    } catch (IOException _) {
      return 0;
    }
  }

  /** A handler may keep its input, so a small one must not hold the large shared buffer. */
  private void forwardInput(ChannelHandlerContext context, ByteBuf input) {
    if (engine != null) {
      recordTracker.advance(input);
    }
    hasForwardedInput = true;
    int byteCount = input.readableBytes();
    context.fireChannelRead(
        byteCount >= input.capacity() / 2
            ? input.retainedSlice()
            : channel.alloc().ioBuffer(byteCount).writeBytes(input));
  }

  private ByteBuf copyBytes(ByteBuffer bytes) {
    return channel.alloc().ioBuffer(bytes.remaining()).writeBytes(bytes);
  }

  /** The count includes what the TLS handler has yet to encrypt. */
  private boolean hasPendingOutput() {
    ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
    return output == null || output.totalPendingWriteBytes() > 0;
  }

  private void closeAfterFailure(Exception cause) {
    requireNonNull(plaintextContext).fireExceptionCaught(new DecoderException(cause));
    close();
  }

  private void close() {
    isStarted = false;
    reader = null;
    requireNonNull(context).close();
  }
}
