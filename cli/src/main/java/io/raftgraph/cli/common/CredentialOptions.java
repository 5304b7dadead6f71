package io.raftgraph.cli.common;

import io.raftgraph.server.config.FileErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options for a cluster with TLS and authentication. A token is never an argument, which other
 * users could read.
 */
public final class CredentialOptions {
  @Option(
      names = "--ca-certificate",
      paramLabel = "FILE",
      defaultValue = "${env:RAFTGRAPH_CA_CERTIFICATE}",
      description =
          "Connect with TLS and trust this authority. Default: $RAFTGRAPH_CA_CERTIFICATE.")
  @Nullable Path caCertificate;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "File with the access token. Default: the token in $RAFTGRAPH_TOKEN.")
  @Nullable Path tokenFile;

  public ClientCredentials loadCredentials() {
    try {
      return new ClientCredentials(
          caCertificate,
          tokenFile == null
              ? System.getenv("RAFTGRAPH_TOKEN")
              : Files.readString(tokenFile).strip());
    } catch (IOException e) {
      throw new CommandException("cannot read --token-file: " + FileErrors.describeFailure(e));
    }
  }
}
