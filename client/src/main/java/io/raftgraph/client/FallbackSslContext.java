package io.raftgraph.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufAllocator;
import io.grpc.netty.shaded.io.netty.handler.ssl.ApplicationProtocolNegotiator;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslProvider;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSessionContext;

/**
 * Uses BoringSSL until a handshake of an intercepted channel is refused, and then the JDK's slower
 * TLS, which also accepts P-521 and EdDSA keys. Both verify the server in the same way.
 */
final class FallbackSslContext extends SslContext implements ClientInterceptor {
  private final SslContextBuilder builder;
  private boolean usesJdk;
  private volatile SslContext context;

  FallbackSslContext(Path caFile) throws IOException {
    try (InputStream input = new FileInputStream(caFile.toFile())) {
      builder = GrpcSslContexts.forClient().trustManager(input);
      context = builder.build();
    } catch (IllegalArgumentException e) {
      throw new SSLException(caFile + " does not hold valid PEM certificates", e);
    }
  }

  synchronized boolean usesJdk() {
    return usesJdk;
  }

  private synchronized void switchToJdk() {
    if (!usesJdk) {
      try {
        context = GrpcSslContexts.configure(builder, SslProvider.JDK).build();
      } catch (SSLException e) {
        throw new UncheckedIOException(e);
      }
      usesJdk = true;
    }
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        super.start(
            new SimpleForwardingClientCallListener<>(listener) {
              @Override
              public void onClose(Status status, Metadata trailers) {
                if (status.getCause() instanceof SSLHandshakeException cause
                    && !(cause instanceof SslHandshakeTimeoutException)) {
                  switchToJdk();
                }
                super.onClose(status, trailers);
              }
            },
            headers);
      }
    };
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return context.newEngine(allocator);
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String peerHost, int peerPort) {
    return context.newEngine(allocator, peerHost, peerPort);
  }

  @Override
  public boolean isClient() {
    return true;
  }

  @Override
  public List<String> cipherSuites() {
    return context.cipherSuites();
  }

  @Override
  @SuppressWarnings("deprecation") // SslContext declares it as abstract.
  public ApplicationProtocolNegotiator applicationProtocolNegotiator() {
    return context.applicationProtocolNegotiator();
  }

  @Override
  public SSLSessionContext sessionContext() {
    return context.sessionContext();
  }
}
