package io.raftgraph.client;

import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelOutboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelPipeline;
import io.grpc.netty.shaded.io.netty.channel.ChannelPromise;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;

/**
 * Drops a flush that follows no write. HTTP/2 flushes after every read, and TLS then allocates a
 * buffer and encrypts an empty message. The server has the same filter for its own Netty.
 */
final class EmptyFlushFilter extends ChannelOutboundHandlerAdapter {
  private boolean hasWritten = true;

  /**
   * Inserts a filter below the HTTP/2 handler and a {@link DirectFrameListener} above it, or
   * returns false if there is none yet.
   */
  static boolean tryInstall(ChannelPipeline pipeline) {
    ChannelHandlerContext http2 = pipeline.context(Http2ConnectionHandler.class);
    if (http2 != null) {
      pipeline.addBefore(http2.name(), null, new EmptyFlushFilter());
      DirectFrameListener.install((Http2ConnectionHandler) http2.handler());
    }
    return http2 != null;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    hasWritten = true;
    context.write(message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (hasWritten) {
      hasWritten = false;
      context.flush();
    }
  }

  /**
   * Installs both after the handshake, which adds the HTTP/2 handler. gRPC starts no call before a
   * read has brought the node's settings, so no response precedes this.
   */
  static final class Installer extends ChannelInboundHandlerAdapter {
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      context.fireChannelReadComplete();
      if (tryInstall(context.pipeline())) {
        context.pipeline().remove(this);
      }
    }
  }
}
