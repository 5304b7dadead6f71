package io.raftgraph.server.security;

import io.grpc.netty.GrpcSslContexts;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.raftgraph.server.config.ConfigurationException;
import io.raftgraph.server.config.ServerConfig;
import io.raftgraph.server.config.ServerSettings;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.EdECKey;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The TLS configuration of each kind of connection of a node. */
public record TlsContexts(
    SslContext grpc,
    SslContext http,
    SslContext bolt,
    PeerTls peerServer,
    PeerTls peerClient,
    NodeCertificate certificate) {

  /** Loads the files that {@code config} names. Returns null if TLS is not configured. */
  public static @Nullable TlsContexts load(ServerConfig config) {
    if (!config.isTlsEnabled()) {
      return null;
    }
    NodeCertificate certificate =
        NodeCertificate.load(
            config.findPath(ServerSettings.TLS_CERTIFICATE).orElseThrow(),
            config.findPath(ServerSettings.TLS_PRIVATE_KEY).orElseThrow(),
            Instant.now());
    PrivateKey key = certificate.getKey();
    List<X509Certificate> chain = certificate.getChain();
    List<X509Certificate> authority =
        NodeCertificate.readCertificates(
            config.findPath(ServerSettings.TLS_CA_CERTIFICATE).orElseThrow());
    SslProvider provider =
        isSupportedByBoringSsl(key) ? SslContext.defaultServerProvider() : SslProvider.JDK;
    // BoringSSL fails the handshake with such a chain, with an error that PeerTls does not
    // recognize.
    boolean hasEdDsaAuthority =
        Stream.concat(chain.stream(), authority.stream())
            .anyMatch(entry -> entry.getPublicKey() instanceof EdECKey);
    SslProvider peerProvider = hasEdDsaAuthority ? SslProvider.JDK : provider;
    try {
      return new TlsContexts(
          GrpcSslContexts.configure(SslContextBuilder.forServer(key, chain), provider).build(),
          // Netty's BoringSSL engine ends its output at close_notify, the half-close of TLS 1.3.
          SslContextBuilder.forServer(key, chain).sslProvider(SslProvider.JDK).build(),
          SslContextBuilder.forServer(key, chain).sslProvider(provider).build(),
          new PeerTls(
              SslContextBuilder.forServer(key, chain)
                  .trustManager(authority)
                  .clientAuth(ClientAuth.REQUIRE),
              peerProvider),
          new PeerTls(
              SslContextBuilder.forClient()
                  .keyManager(key, chain)
                  .trustManager(authority)
                  .endpointIdentificationAlgorithm("HTTPS"),
              peerProvider),
          certificate);
    } catch (SSLException | IllegalArgumentException e) {
      throw new ConfigurationException(
          "cannot load the files of the security.* settings: " + e.getMessage(), e);
    }
  }

  /** Netty's BoringSSL offers no signature scheme for P-521, EdDSA or RSASSA-PSS keys. */
  private static boolean isSupportedByBoringSsl(PrivateKey key) {
    return key instanceof ECKey ecKey
        ? ecKey.getParams().getOrder().bitLength() <= 384
        : key.getAlgorithm().equals("RSA");
  }
}
