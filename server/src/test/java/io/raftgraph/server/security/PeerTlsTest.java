package io.raftgraph.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

class PeerTlsTest {
  @Test
  void connectionThatEndsWithoutAnAnswerKeepsBoringSsl() throws SSLException {
    PeerTls tls = new PeerTls(SslContextBuilder.forClient(), SslProvider.OPENSSL);
    SslHandler handler = createHandler(tls);

    new EmbeddedChannel(handler).pipeline().remove(handler);

    assertThat(handler.handshakeFuture().cause()).isNotNull();
    assertThat(createHandler(tls).engine()).isInstanceOf(ReferenceCountedOpenSslEngine.class);
  }

  private static SslHandler createHandler(PeerTls tls) {
    return tls.createHandler(context -> context.newHandler(ByteBufAllocator.DEFAULT));
  }
}
