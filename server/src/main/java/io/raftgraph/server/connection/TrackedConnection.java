package io.raftgraph.server.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPipeline;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.ToIntFunction;

/**
 * A connection that a {@link ConnectionLimiter} has admitted. Until it authenticates, this is its
 * first handler, and reports an estimate of its memory after each read and response.
 */
public final class TrackedConnection extends ChannelInboundHandlerAdapter {
  /** The estimated memory of a connection or of a request, and the granularity of all estimates. */
  static final long UNIT_BYTES = 16 << 10;

  final SocketAddress localAddress;
  final SocketAddress remoteAddress;
  final Channel channel;
  private final ConnectionLimiter limiter;
  private final ToIntFunction<Channel> requestCounter;

  /**
   * The bytes read since the connection last had no request, any of which may still be buffered.
   */
  private long receivedBytes;

  private long reportedUnitCount = 1;
  private volatile boolean isEvicted;

  TrackedConnection(
      ConnectionLimiter limiter, Channel channel, ToIntFunction<Channel> requestCounter) {
    this.limiter = limiter;
    this.channel = channel;
    this.requestCounter = requestCounter;
    this.localAddress = channel.localAddress();
    this.remoteAddress = channel.remoteAddress();
  }

  /** Records that a request of this connection was authorized. Called once, on its loop. */
  public void markAuthenticated() {
    limiter.removeUnauthenticated(this);
    channel.pipeline().remove(this);
  }

  public ChannelPipeline getPipeline() {
    return channel.pipeline();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel.closeFuture().addListener(_ -> limiter.removeConnection(this));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    if (isEvicted) {
      input.release();
      return;
    }
    receivedBytes += input.readableBytes();
    context.fireChannelRead(input);
    reportMemory();
  }

  /** Updates the estimate, which includes unsent output. Called on the connection's loop. */
  public void reportMemory() {
    int requestCount = countRequests();
    if (requestCount == 0) {
      receivedBytes = 0;
    }
    ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
    long unsentBytes = output == null ? 0 : output.totalPendingWriteBytes();
    long unitCount = 1L + requestCount + (receivedBytes + unsentBytes) / UNIT_BYTES;
    if (unitCount != reportedUnitCount) {
      reportedUnitCount = unitCount;
      limiter.updateUnauthenticatedSize(this, unitCount * UNIT_BYTES);
    }
  }

  /**
   * Evaluates {@code shouldClose} on the connection's loop at each interval, with the number of
   * bytes that were written during it.
   */
  public void scheduleCloseCheck(Duration interval, LongPredicate shouldClose) {
    DirectSocket socket = DirectSocket.find(channel);
    Runnable check =
        () -> {
          if (socket != null && shouldClose.test(socket.pollWrittenBytes())) {
            closeSocket();
          }
        };
    Future<?> timer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                check, interval.toNanos(), interval.toNanos(), TimeUnit.NANOSECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  void release() {
    limiter.removeConnection(this);
    channel.pipeline().remove(this);
  }

  int countRequests() {
    return requestCounter.applyAsInt(channel);
  }

  /**
   * Bypasses the TLS and HTTP/2 handlers, whose shutdown would wait for the client. Thread-safe.
   */
  void closeSocket() {
    isEvicted = true;
    channel.eventLoop().execute(() -> channel.unsafe().close(channel.newPromise()));
  }
}
