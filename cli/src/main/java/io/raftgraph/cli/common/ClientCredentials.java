package io.raftgraph.cli.common;

import io.raftgraph.client.ClientBuilder;
import io.raftgraph.client.RaftGraphClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a client needs to connect to a cluster with TLS and authentication. */
public record ClientCredentials(@Nullable Path caCertificate, @Nullable String token) {
  public static final ClientCredentials NONE = new ClientCredentials(null, null);

  public ClientBuilder createClientBuilder(List<String> addresses) {
    ClientBuilder builder = RaftGraphClient.newBuilder(addresses);
    if (token != null) {
      try {
        builder.setToken(token);
      } catch (IllegalArgumentException e) {
        throw new CommandException("invalid access token: " + e.getMessage());
      }
    }
    if (caCertificate != null && Files.notExists(caCertificate)) {
      throw new CommandException("cannot read the CA certificate: no such file: " + caCertificate);
    }
    try {
      return caCertificate == null ? builder : builder.setTrustedCertificates(caCertificate);
    } catch (IOException e) {
      throw new CommandException("cannot read the CA certificate: " + e.getMessage());
    }
  }
}
