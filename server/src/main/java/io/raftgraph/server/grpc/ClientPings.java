package io.raftgraph.server.grpc;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether the client of one connection still waits for its calls. The cancellation of a
 * call precedes the answer to a later PING. Confined to the connection's loop.
 */
final class ClientPings extends Http2FrameListenerDecorator {
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  /** The upper half of each payload, which differs from those of gRPC's own pings. */
  private static final long PAYLOAD_PREFIX = 0x72676370L;

  private final Http2ConnectionHandler handler;
  private final ChannelHandlerContext context;
  private final Map<Long, CompletableFuture<Boolean>> answersByPayload = new HashMap<>();
  private int pingCount;

  private ClientPings(Http2ConnectionHandler handler, ChannelHandlerContext context) {
    super(handler.decoder().frameListener());
    this.handler = handler;
    this.context = context;
  }

  static ClientPings install(ChannelPipeline pipeline) {
    Http2ConnectionHandler handler = pipeline.get(Http2ConnectionHandler.class);
    ClientPings pings = new ClientPings(handler, pipeline.context(handler));
    handler.decoder().frameListener(pings);
    return pings;
  }

  /** Completes with whether the client has answered in time. */
  CompletableFuture<Boolean> sendPing() {
    long payload = PAYLOAD_PREFIX << Integer.SIZE | Integer.toUnsignedLong(pingCount++);
    long startNs = System.nanoTime();
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    answersByPayload.put(payload, answer);
    Future<?> timeout =
        context.executor().schedule(() -> answer.complete(false), TIMEOUT_NS, TimeUnit.NANOSECONDS);
    handler.encoder().writePing(context, false, payload, context.newPromise());
    context.channel().flush();
    return answer.thenApply(
        isAnswered -> {
          timeout.cancel(false);
          answersByPayload.remove(payload);
          // After a pause of this node, the answer may be read before the timer runs.
          return isAnswered && System.nanoTime() - startNs < TIMEOUT_NS;
        });
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext ackContext, long payload) throws Http2Exception {
    CompletableFuture<Boolean> answer = answersByPayload.get(payload);
    if (answer != null) {
      answer.complete(true);
    } else if (payload >>> Integer.SIZE != PAYLOAD_PREFIX) {
      super.onPingAckRead(ackContext, payload);
    }
  }
}
