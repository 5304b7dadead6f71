package io.raftgraph.server.security;

import io.grpc.netty.GrpcSslContexts;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.raftgraph.server.config.ConfigurationException;
import io.raftgraph.server.config.ServerConfig;
import io.raftgraph.server.config.ServerSettings;
import java.io.File;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The TLS configuration of each kind of connection of a node. */
public record TlsContexts(
    SslContext grpc, SslContext http, SslContext peerServer, SslContext peerClient) {

  /** Loads the files that {@code config} names. Returns null if TLS is not configured. */
  public static @Nullable TlsContexts load(ServerConfig config) {
    if (!config.isTlsEnabled()) {
      return null;
    }
    File certificate = config.findPath(ServerSettings.TLS_CERTIFICATE).orElseThrow().toFile();
    File key = config.findPath(ServerSettings.TLS_PRIVATE_KEY).orElseThrow().toFile();
    File authority = config.findPath(ServerSettings.TLS_CA_CERTIFICATE).orElseThrow().toFile();
    try {
      return new TlsContexts(
          GrpcSslContexts.forServer(certificate, key).build(),
          SslContextBuilder.forServer(certificate, key).build(),
          SslContextBuilder.forServer(certificate, key)
              .trustManager(authority)
              .clientAuth(ClientAuth.REQUIRE)
              .build(),
          SslContextBuilder.forClient()
              .keyManager(certificate, key)
              .trustManager(authority)
              .endpointIdentificationAlgorithm("HTTPS")
              .build());
    } catch (SSLException | IllegalArgumentException e) {
      throw new ConfigurationException(
          "cannot load the files of the security.* settings: " + e.getMessage(), e);
    }
  }
}
