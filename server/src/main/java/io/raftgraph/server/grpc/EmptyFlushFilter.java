package io.raftgraph.server.grpc;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2ConnectionHandler;

/**
 * Drops a flush that follows no write. HTTP/2 flushes after every read, and TLS then allocates a
 * buffer and encrypts an empty message. The client has the same filter for its shaded Netty.
 */
final class EmptyFlushFilter extends ChannelOutboundHandlerAdapter {
  private long writeCount;
  private long flushedCount = -1;

  /** Inserts a filter below the HTTP/2 handler, unless the connection has closed. */
  static void install(ChannelPipeline pipeline) {
    ChannelHandlerContext http2 = pipeline.context(Http2ConnectionHandler.class);
    if (http2 != null) {
      pipeline.addBefore(http2.name(), null, new EmptyFlushFilter());
    }
  }

  long getWriteCount() {
    return writeCount;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    writeCount++;
    context.write(message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (flushedCount != writeCount) {
      flushedCount = writeCount;
      context.flush();
    }
  }
}
