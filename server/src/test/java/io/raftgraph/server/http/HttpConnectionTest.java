package io.raftgraph.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.server.api.ApiContext;
import io.raftgraph.server.api.ReceiveBudget;
import io.raftgraph.server.api.SendBudget;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HttpConnectionTest {
  @Test
  @SuppressWarnings("NullAway") // A console file needs no loops, authenticator or sources.
  void unsentConsoleFileLeavesTheSendBudgetToCallersWithTokens() {
    SendBudget budget = new SendBudget(1 << 20);
    Settings settings = new Settings(Map.of(), List.of());
    ApiContext api =
        new ApiContext(
            settings,
            () -> 0,
            List::of,
            null,
            List.of(),
            null,
            null,
            new ReceiveBudget(1 << 20),
            budget,
            null);
    AtomicLong responseBytes = new AtomicLong();
    AtomicLong reservedBytes = new AtomicLong();
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object message, ChannelPromise promise) {
                responseBytes.set(((FullHttpResponse) message).content().readableBytes());
                reservedBytes.set(budget.getUsedBytes());
                context.write(message, promise);
              }
            });
    channel
        .pipeline()
        .addLast(new HttpConnection(new HttpRouter(api, null, Runnable::run), api, channel));

    channel.writeInbound(
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/console/cytoscape.js"),
        LastHttpContent.EMPTY_LAST_CONTENT);
    channel.finishAndReleaseAll();

    assertThat(responseBytes).hasValueGreaterThan(100_000);
    assertThat(reservedBytes).hasValue(0);
  }
}
