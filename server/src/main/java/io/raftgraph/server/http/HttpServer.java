package io.raftgraph.server.http;

import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.raftgraph.server.api.ApiContext;
import io.raftgraph.server.config.ServerSettings;
import io.raftgraph.server.connection.ConnectionLimiter;
import io.raftgraph.server.cypher.NodeCypherService;
import io.raftgraph.server.loop.Sockets;
import io.raftgraph.server.security.TlsContexts;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The HTTP listener. */
public final class HttpServer {
  /** The content that HTTP serves besides the unary methods. */
  public record Sources(
      BooleanSupplier isReady,
      Supplier<String> metrics,
      HttpStreamHandler streams,
      NodeCypherService cypher) {}

  private static final int MAX_LINE_BYTES = 16 << 10;
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final int UPLOAD_IDLE_TIMEOUT_MS = 30_000;

  private HttpServer() {}

  /** Starts to listen. The listener closes with the loops. */
  public static void start(ApiContext api, Sources sources) {
    // The queue holds at most one task per connection.
    Executor backgroundExecutor =
        Executors.newFixedThreadPool(
            Math.ceilDiv(api.loops().size(), 2),
            Thread.ofPlatform().name("json-", 0).daemon().factory());
    HttpRouter router = new HttpRouter(api, sources, backgroundExecutor);
    TlsContexts tls = api.tls();
    long idleTimeoutMs = api.settings().get(ServerSettings.CONNECTION_IDLE_TIMEOUT).toMillis();
    Sockets.listen(
        api.loops(),
        api.settings(),
        ServerSettings.HTTP,
        ConnectionLimiter.createForClients(HttpConnection::countRequests),
        channel -> {
          channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
          channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
          if (tls != null) {
            channel.pipeline().addLast(tls.http().newHandler(channel.alloc()));
          }
          channel
              .pipeline()
              .addLast(
                  new HttpServerCodec(
                      new HttpDecoderConfig()
                          .setMaxInitialLineLength(MAX_LINE_BYTES)
                          .setMaxChunkSize(MAX_CHUNK_BYTES)),
                  // After the codec, so that incomplete headers do not count as activity.
                  new IdleStateHandler(
                      /* observeOutput= */ true,
                      UPLOAD_IDLE_TIMEOUT_MS,
                      0,
                      idleTimeoutMs,
                      TimeUnit.MILLISECONDS),
                  new HttpServerKeepAliveHandler(),
                  new HttpConnection(router, api, channel));
        });
  }
}
