package io.raftgraph.testing.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raftgraph.cli.cluster.ClusterInitializer;
import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.CreateCredentialRequest;
import io.raftgraph.protocol.v1.CredentialServiceGrpc;
import io.raftgraph.server.config.HostPort;
import io.raftgraph.server.config.ServerSettings;
import io.raftgraph.server.security.AccessTokens;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tokens on nodes that are cut off, starting or emptied. */
class RevocationIT {
  private static final String ROOT_TOKEN = AccessTokens.generateToken();
  private static final Duration CREDENTIAL_TIMEOUT = Duration.ofSeconds(4);

  @TempDir Path directory;
  private final HttpClient httpClient = HttpClient.newHttpClient();

  @AfterEach
  void closeClient() {
    httpClient.shutdownNow();
  }

  @Test
  void isolatedNodeStopsAcceptingARevokedToken() {
    try (TestCluster cluster = startCluster(3)) {
      String token = createToken(cluster, AccessRole.ROLE_READ);
      awaitAnswer(cluster, 3, "get", token, "INVALID_ARGUMENT");
      cluster.getNetwork().isolate(3);
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  callMethod(cluster, 1, "revoke_credential", "{\"name\":\"user\"}", ROOT_TOKEN)
                      .contains("\"revoked\":true"));

      awaitAnswer(cluster, 3, "get", token, "security.credential_timeout");
      assertThat(callMethod(cluster, 3, "force_leader", "{\"shard\":99}", ROOT_TOKEN))
          .contains("security.credential_timeout");

      cluster.killNodes(3);
      cluster.getLauncher().launchNodes(List.of(3));
      awaitAnswer(cluster, 3, "get_routing", ROOT_TOKEN, "security.credential_timeout");
      assertThat(callMethod(cluster, 3, "get", "{}", token)).contains("UNAVAILABLE");

      cluster.getNetwork().heal();
      awaitAnswer(cluster, 3, "get", token, "UNAUTHENTICATED");
      awaitAnswer(cluster, 3, "get", ROOT_TOKEN, "INVALID_ARGUMENT");
    }
  }

  @Test
  void criticalAlertNeedsNoMetricOfANodeThatHasLostTheMajority() throws IOException {
    try (TestCluster cluster = startCluster(3)) {
      HttpRequest.Builder scrape =
          HttpRequest.newBuilder(cluster.getHttpUri(1, "/metrics"))
              .header("Authorization", "Bearer " + ROOT_TOKEN);

      cluster.killNodes(2, 3);

      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> HttpResult.send(httpClient, scrape).statusCode() == 503);
      assertThat(Files.readString(Path.of("../conf/alerts.yaml")).split("- alert:"))
          .anySatisfy(
              rule ->
                  assertThat(rule)
                      .contains("expr: avg(up{job=\"raftgraph\"}) <= 0.5", "severity: critical"));
    }
  }

  @Test
  void newTokenIsAcceptedByEveryNodeAtOnce() {
    try (TestCluster cluster = startCluster(3)) {
      for (int index = 0; index < 30; index++) {
        String token = createToken(cluster, "user" + index, AccessRole.ROLE_READ);
        assertThat(callMethod(cluster, 1 + index % 3, "get", "{}", token))
            .doesNotContain("UNAUTHENTICATED");
      }
    }
  }

  @Test
  void majorityOfNodesAcceptsTokensWithoutTheMetadataGroup() {
    try (TestCluster cluster = startCluster(5)) {
      List<Integer> members =
          cluster
              .getClient()
              .getTopology()
              .routing()
              .getClusterMap()
              .getMetadataGroup()
              .getNodesList();
      assertThat(members).hasSize(3);
      cluster.killNodes(members.toArray(Integer[]::new));
      cluster.getLauncher().launchNodes(List.of(members.getFirst()));

      awaitAnswer(cluster, members.getFirst(), "get", ROOT_TOKEN, "INVALID_ARGUMENT");
    }
  }

  @Test
  void nodeThatMissedATokenFetchesItWithoutTheMetadataNodes() {
    try (TestCluster cluster = startCluster(7)) {
      List<Integer> members =
          cluster
              .getClient()
              .getTopology()
              .routing()
              .getClusterMap()
              .getMetadataGroup()
              .getNodesList();
      List<Integer> survivors =
          IntStream.rangeClosed(1, 7).boxed().filter(nodeId -> !members.contains(nodeId)).toList();
      awaitAnswer(cluster, survivors.getLast(), "get", ROOT_TOKEN, "INVALID_ARGUMENT");
      cluster.killNodes(survivors.getLast());
      String token = createToken(cluster, AccessRole.ROLE_READ);
      survivors
          .subList(0, 3)
          .forEach(nodeId -> awaitAnswer(cluster, nodeId, "get", token, "INVALID_ARGUMENT"));
      cluster.killNodes(members.toArray(Integer[]::new));
      cluster.getLauncher().launchNodes(List.of(survivors.getLast()));

      survivors
          .reversed()
          .forEach(nodeId -> awaitAnswer(cluster, nodeId, "get", token, "INVALID_ARGUMENT"));
    }
  }

  @Test
  void emptiedNodeRefusesTheRevokedRootTokenFromItsFirstAnswer() {
    try (TestCluster cluster = startCluster(3)) {
      revokeRootToken(cluster);
      cluster.killNodes(3);
      cluster.getDisk(3).wipe();
      cluster.getLauncher().launchNodes(List.of(3));

      await()
          .atMost(TestCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(1))
          .ignoreException(CompletionException.class)
          .until(
              () -> {
                String answer = callMethod(cluster, 3, "prepare_init", "{}", ROOT_TOKEN);
                assertThat(answer).containsAnyOf("UNAVAILABLE", "UNAUTHENTICATED");
                return answer.contains("UNAUTHENTICATED");
              });
    }
  }

  @Test
  void emptiedNodeWithoutSeedsRefusesTheRevokedRootToken() {
    try (TestCluster cluster = startCluster(1)) {
      revokeRootToken(cluster);
      cluster.killNodes(1);
      cluster.getDisk(1).wipe();
      cluster.getLauncher().launchNodes(List.of(1));
      awaitAnswer(cluster, 1, "get", ROOT_TOKEN, "UNAVAILABLE");

      assertThat(callMethod(cluster, 1, "prepare_init", "{}", ROOT_TOKEN)).doesNotContain("nonce");
      assertThat(callMethod(cluster, 1, "describe_node", "{}", ROOT_TOKEN)).contains("allow-init");
    }
  }

  @Test
  void localCommandLetsAnEmptyNodeCreateOneCluster() {
    try (TestCluster cluster = startCluster(1)) {
      String[] command = {
        "admin", "allow-init", "--config=" + cluster.getLauncher().getConfigFile(1)
      };
      assertThat(CommandResult.run(command).errorOutput()).contains("already in a cluster");
      cluster.getLauncher().destroy();
      cluster.getLauncher().launchNodes(List.of(1));
      awaitAnswer(cluster, 1, "prepare_init", ROOT_TOKEN, "allow-init");

      CommandResult.run(command).requireSuccess();

      assertThat(callMethod(cluster, 1, "prepare_init", "{}", "other")).contains("UNAUTHENTICATED");
      ClusterInitializer.createCluster(
          cluster.getLauncher().createClientBuilder().setTimeout(TestCluster.TIMEOUT),
          cluster.getLauncher().getGrpcAddresses(),
          1,
          1);
      awaitAnswer(cluster, 1, "get", ROOT_TOKEN, "INVALID_ARGUMENT");
      assertThat(Path.of(cluster.getLauncher().getNode(1).dataDirectory(), "init.allowed"))
          .doesNotExist();
    }
  }

  @Test
  void survivorAcceptsForceLeaderButNoReadIfItsConfigurationAllowsRecovery() {
    try (TestCluster cluster = startCluster(3)) {
      cluster.awaitComplete();
      awaitAnswer(cluster, 1, "get", ROOT_TOKEN, "INVALID_ARGUMENT");
      cluster.killNodes(1, 2, 3);
      cluster
          .getLauncher()
          .updateSettings(1, Map.of("security.allow_unconfirmed_recovery", "true"));
      cluster.getLauncher().launchNodes(List.of(1));

      awaitAnswer(cluster, 1, "get_routing", ROOT_TOKEN, "cluster_map");
      assertThat(callMethod(cluster, 1, "get", "{}", ROOT_TOKEN))
          .contains("security.credential_timeout");
      assertThat(callMethod(cluster, 1, "confirm_disk", "{}", ROOT_TOKEN))
          .doesNotContain("security.credential_timeout");
      String request = "{\"shard\":1,\"node\":1,\"accept_data_loss\":true}";
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(callMethod(cluster, 1, "force_leader", request, ROOT_TOKEN))
                      .contains("lost_groups"));
      awaitAnswer(cluster, 1, "get", ROOT_TOKEN, "INVALID_ARGUMENT");
    }
  }

  @Test
  void forceLeaderOnAMinorityRevokesAllOtherTokensIncludingTheRootToken() {
    try (TestCluster cluster = startCluster(3)) {
      String operatorToken = createToken(cluster, "operator", AccessRole.ROLE_ADMIN);
      String readerToken = createToken(cluster, AccessRole.ROLE_READ);
      awaitAnswer(cluster, 1, "get", readerToken, "INVALID_ARGUMENT");
      cluster.killNodes(1, 2, 3);
      cluster
          .getLauncher()
          .updateSettings(1, Map.of("security.allow_unconfirmed_recovery", "true"));
      cluster.getLauncher().launchNodes(List.of(1));
      awaitAnswer(cluster, 1, "get_routing", operatorToken, "cluster_map");

      assertThat(
              callMethod(cluster, 1, "force_leader", "{\"accept_data_loss\":true}", operatorToken))
          .contains("\"revokes_tokens\":true");

      awaitAnswer(cluster, 1, "get", operatorToken, "INVALID_ARGUMENT");
      for (String token : List.of(readerToken, ROOT_TOKEN)) {
        assertThat(callMethod(cluster, 1, "get", "{}", token)).contains("UNAUTHENTICATED");
      }
    }
  }

  @Test
  void nodeThatMissedARevocationRefusesStatusCalls() {
    try (TestCluster cluster = startCluster(3)) {
      awaitAnswer(cluster, 3, "get", ROOT_TOKEN, "INVALID_ARGUMENT");
      cluster.killNodes(3);
      revokeRootToken(cluster);
      cluster.getNetwork().isolate(3);
      cluster.getLauncher().launchNodes(List.of(3));
      awaitAnswer(cluster, 3, "get", ROOT_TOKEN, "security.credential_timeout");

      assertThat(callMethod(cluster, 3, "get_routing", "{}", ROOT_TOKEN))
          .containsAnyOf("UNAUTHENTICATED", "security.credential_timeout");
      assertThat(callMethod(cluster, 3, "force_leader", "{\"shard\":99}", ROOT_TOKEN))
          .contains("security.credential_timeout");
      assertThat(
              HttpResult.send(
                      httpClient,
                      HttpRequest.newBuilder(cluster.getHttpUri(3, "/metrics"))
                          .header("Authorization", "Bearer " + ROOT_TOKEN))
                  .body())
          .contains("security.credential_timeout");
    }
  }

  @Test
  void nodeThatMissedARevocationRefusesDescribeNode() {
    assertDescribeNodeIsRefusedAfterRevocation(Map.of());
  }

  @Test
  void movedNodeThatMissedARevocationRefusesDescribeNode() {
    assertDescribeNodeIsRefusedAfterRevocation(
        Map.of(ServerSettings.PEER.advertisedAddress().key(), "127.0.0.1:1"));
  }

  private void assertDescribeNodeIsRefusedAfterRevocation(Map<String, String> newSettings) {
    try (TestCluster cluster = startCluster(3)) {
      awaitAnswer(cluster, 3, "get", ROOT_TOKEN, "INVALID_ARGUMENT");
      cluster.killNodes(3);
      revokeRootToken(cluster);
      cluster.getNetwork().isolate(3);
      cluster.getLauncher().updateSettings(3, newSettings);
      cluster.getLauncher().launchNodes(List.of(3));
      awaitAnswer(cluster, 3, "get", ROOT_TOKEN, "security.credential_timeout");

      assertThat(callMethod(cluster, 3, "describe_node", "{}", ROOT_TOKEN))
          .containsAnyOf("UNAUTHENTICATED", "security.credential_timeout");
    }
  }

  @Test
  void urlThatIsSentToTheGrpcPortIsNotLogged() throws IOException {
    try (TestCluster cluster = startCluster(1)) {
      HostPort address = HostPort.parse(cluster.getLauncher().getNode(1).grpcAddress());
      Path logFile = cluster.getLauncher().getLogFile(1);
      try (Socket socket = new Socket(address.host(), address.port())) {
        socket
            .getOutputStream()
            .write("GET /v1/shards/0/changes?token=secret-token HTTP/1.1\r\n\r\n".getBytes(UTF_8));
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> Files.readString(logFile).contains("HTTP/1.x"));
      }
      assertThat(Files.readString(logFile)).doesNotContain("secret-token");
    }
  }

  private TestCluster startCluster(int nodeCount) {
    return TestCluster.startWithProxy(
        directory,
        options ->
            options
                .setNodeCount(nodeCount)
                .setShardCount(1)
                .setCredentials(new ClientCredentials(null, ROOT_TOKEN))
                .putSetting("security.root_token_hash", AccessTokens.hashToken(ROOT_TOKEN))
                .putSetting("security.credential_timeout", CREDENTIAL_TIMEOUT.toSeconds() + "s"));
  }

  private void revokeRootToken(TestCluster cluster) {
    String token = createToken(cluster, AccessRole.ROLE_ADMIN);
    awaitAnswer(cluster, 1, "get", token, "INVALID_ARGUMENT");
    assertThat(callMethod(cluster, 1, "revoke_credential", "{\"name\":\"root\"}", token))
        .contains("\"revoked\":true");
  }

  private static String createToken(TestCluster cluster, AccessRole role) {
    return createToken(cluster, "user", role);
  }

  private static String createToken(TestCluster cluster, String name, AccessRole role) {
    CreateCredentialRequest request =
        CreateCredentialRequest.newBuilder().setName(name).addRoles(role).build();
    // Runs on this thread, so that the caller uses the token at once.
    return await()
        .atMost(TestCluster.TIMEOUT)
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .ignoreExceptionsMatching(
            failure -> failure instanceof RaftGraphException e && Errors.isTransient(e.getCode()))
        .until(
            () ->
                cluster
                    .getClient()
                    .call(CredentialServiceGrpc.getCreateCredentialMethod(), request),
            _ -> true)
        .getToken();
  }

  /** An empty request is validated only after its token was accepted. */
  private void awaitAnswer(
      TestCluster cluster, int nodeId, String method, String token, String expectedText) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreException(CompletionException.class)
        .untilAsserted(
            () ->
                assertThat(callMethod(cluster, nodeId, method, "{}", token))
                    .contains(expectedText));
  }

  private String callMethod(
      TestCluster cluster, int nodeId, String method, String json, String token) {
    return HttpResult.send(
            httpClient,
            HttpRequest.newBuilder(cluster.getHttpUri(nodeId, "/v1/" + method))
                .header("Authorization", "Bearer " + token)
                .POST(HttpRequest.BodyPublishers.ofString(json)))
        .body();
  }
}
