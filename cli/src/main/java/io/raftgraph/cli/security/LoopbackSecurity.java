package io.raftgraph.cli.security;

import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.server.config.ServerSettings;
import io.raftgraph.server.security.AccessTokens;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** TLS and authentication for a temporary cluster on the loopback address. */
public record LoopbackSecurity(Map<String, String> settings, ClientCredentials credentials) {
  private static final String HOST = "127.0.0.1";

  /** Writes an authority and one certificate for all nodes to {@code directory}. */
  public static LoopbackSecurity create(Path directory) throws IOException {
    CertificateAuthority authority = new CertificateAuthority(directory.toAbsolutePath());
    try {
      authority.createAuthority();
      authority.issueCertificate(List.of(HOST), Duration.ofDays(365));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create certificates in " + directory, e);
    }
    String token = AccessTokens.generateToken();
    Path authorityFile = authority.getCertificateFile(CertificateAuthority.AUTHORITY_NAME);
    return new LoopbackSecurity(
        Map.of(
            ServerSettings.TLS_CERTIFICATE.key(),
            authority.getCertificateFile(HOST).toString(),
            ServerSettings.TLS_PRIVATE_KEY.key(),
            authority.getKeyFile(HOST).toString(),
            ServerSettings.TLS_CA_CERTIFICATE.key(),
            authorityFile.toString(),
            ServerSettings.ROOT_TOKEN_HASH.key(),
            AccessTokens.hashToken(token)),
        new ClientCredentials(authorityFile, token));
  }
}
