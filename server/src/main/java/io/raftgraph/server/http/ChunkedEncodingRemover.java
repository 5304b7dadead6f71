package io.raftgraph.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;

/** Lets the end of the connection delimit the next response, because HTTP/1.0 has no chunks. */
final class ChunkedEncodingRemover extends ChannelOutboundHandlerAdapter {
  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof HttpResponse response) {
      HttpUtil.setTransferEncodingChunked(response, false);
      context.pipeline().remove(this);
    }
    context.write(message, promise);
  }
}
