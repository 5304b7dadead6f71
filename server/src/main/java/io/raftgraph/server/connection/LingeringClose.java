package io.raftgraph.server.connection;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.CompletableFuture;

/**
 * Closes a connection by ending its output and waiting for the client to close it. The kernel
 * resets a closed socket that receives data, such as an HTTP/2 window update, and then discards the
 * bytes that it has not sent.
 */
public final class LingeringClose extends ChannelDuplexHandler {
  private final DuplexChannel channel;
  private final CompletableFuture<Void> closeFuture = new CompletableFuture<>();
  private boolean isOutputEnded;

  private LingeringClose(DuplexChannel channel) {
    this.channel = channel;
  }

  /** Applies to every later close of {@code channel}. Thread-safe. */
  public static LingeringClose install(Channel channel) {
    LingeringClose handler = new LingeringClose((DuplexChannel) channel);
    channel.pipeline().addFirst(handler);
    channel.closeFuture().addListener(_ -> handler.closeFuture.complete(null));
    return handler;
  }

  /** Also closes a connection with open calls. The result completes once it is closed. */
  public CompletableFuture<Void> closeConnection() {
    ChannelHandlerContext context = channel.pipeline().context(this);
    if (context != null) {
      channel.eventLoop().execute(() -> endOutput(context));
    }
    return closeFuture;
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    channel.closeFuture().addListener(_ -> promise.trySuccess());
    endOutput(context);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (isOutputEnded) {
      ReferenceCountUtil.release(message);
      promise.trySuccess();
    } else {
      context.write(message, promise);
    }
  }

  private void endOutput(ChannelHandlerContext context) {
    if (!isOutputEnded) {
      isOutputEnded = true;
      context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> channel.shutdownOutput());
    }
  }
}
