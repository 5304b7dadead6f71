package io.raftgraph.bench.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.raftgraph.server.config.HostPort;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * A persistent HTTP connection with one request in flight. The JDK's client is too slow to saturate
 * a node.
 */
final class HttpLoadConnection extends SimpleChannelInboundHandler<FullHttpResponse> {
  private final String address;
  private final Channel channel;
  private volatile CompletableFuture<Integer> response = new CompletableFuture<>();

  /** Connects to {@code address}. The connection closes with {@code threads}. */
  HttpLoadConnection(EventLoopGroup threads, String address) {
    this.address = address;
    channel =
        new Bootstrap()
            .group(threads)
            .channel(NioSocketChannel.class)
            .handler(new HttpClientCodec())
            .connect(HostPort.parse(address).resolve())
            .syncUninterruptibly()
            .channel();
    channel.pipeline().addLast(new HttpObjectAggregator(Integer.MAX_VALUE), this);
  }

  /** Returns the size of the response's body, or fails if the body has any error. */
  CompletableFuture<Integer> sendPost(String path, byte[] json) {
    CompletableFuture<Integer> result = new CompletableFuture<>();
    response = result;
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, path, Unpooled.wrappedBuffer(json));
    request
        .headers()
        .set(HttpHeaderNames.HOST, address)
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, json.length);
    channel
        .writeAndFlush(request)
        .addListener(
            write -> {
              if (!write.isSuccess()) {
                result.completeExceptionally(write.cause());
              }
            });
    return result;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
    String body = message.content().toString(UTF_8);
    if (body.contains("{\"error\":")) {
      response.completeExceptionally(new IOException(body));
    } else {
      response.complete(message.content().readableBytes());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    response.completeExceptionally(new IOException(address + " closed the connection"));
  }
}
