package io.raftgraph.server.security;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/**
 * The dialing or the accepting end of TLS between nodes. It uses the JDK's TLS after a refused
 * handshake, because the peer may have a key that BoringSSL does not support. Both verify the peer
 * in the same way. Thread-safe.
 */
public final class PeerTls {
  private final SslContextBuilder builder;
  private SslProvider provider;
  private volatile SslContext context;

  PeerTls(SslContextBuilder builder, SslProvider provider) throws SSLException {
    this.builder = builder;
    this.provider = provider;
    this.context = builder.sslProvider(provider).build();
  }

  /** Returns the handler that {@code factory} creates from the current context. */
  public SslHandler createHandler(Function<SslContext, SslHandler> factory) {
    SslHandler handler = factory.apply(context);
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              // Netty also fails the handshake of a connection that was never established.
              if (handshake.cause() instanceof SSLHandshakeException cause
                  && cause.toString().contains("OPENSSL_internal")) {
                switchToJdk();
              }
            });
    return handler;
  }

  private synchronized void switchToJdk() throws SSLException {
    if (provider != SslProvider.JDK) {
      provider = SslProvider.JDK;
      context = builder.sslProvider(provider).build();
    }
  }
}
