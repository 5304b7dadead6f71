package io.raftgraph.testing.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.CreateCredentialRequest;
import io.raftgraph.protocol.v1.CredentialServiceGrpc;
import io.raftgraph.server.security.AccessTokens;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports with a token that has the roles read and write, but not stream. */
class ImportRolesIT {
  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    String rootToken = AccessTokens.generateToken();
    cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            options ->
                options
                    .setNodeCount(1)
                    .setCredentials(new ClientCredentials(null, rootToken))
                    .putSetting("security.root_token_hash", AccessTokens.hashToken(rootToken)));
    CreateCredentialRequest request =
        CreateCredentialRequest.newBuilder()
            .setName("importer")
            .addRoles(AccessRole.ROLE_READ)
            .addRoles(AccessRole.ROLE_WRITE)
            .build();
    Files.writeString(
        directory.resolve("token"),
        cluster
            .getClient()
            .call(CredentialServiceGrpc.getCreateCredentialMethod(), request)
            .getToken());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void typeSearchRequestsNoSnapshot() throws IOException {
    assertThat(importEdge("paid").requireSuccess().errorOutput()).doesNotContain("role stream");
  }

  private static CommandResult importEdge(String label) throws IOException {
    return cluster.runCommand(
        "import",
        "--label=" + label,
        "--source=account:from",
        "--target=account:to",
        "--timeout=60s",
        "--edges=" + Files.writeString(directory.resolve("input.csv"), "from,to,mcc\nann,bob,0742"),
        "--progress-file=" + directory.resolve("progress.json"),
        "--token-file=" + directory.resolve("token"));
  }
}
