package io.raftgraph.testing.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.TlsChannelCredentials;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.ChangeStreamsGrpc;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ClusterServiceGrpc;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GraphServiceGrpc;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeManyRequest;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.ApiMethods;
import io.raftgraph.server.config.ConfigFile;
import io.raftgraph.server.config.HostPort;
import io.raftgraph.server.config.ServerConfig;
import io.raftgraph.server.loop.Pacer;
import io.raftgraph.server.loop.ServerLoops;
import io.raftgraph.server.peer.PeerSockets;
import io.raftgraph.server.security.AccessTokens;
import io.raftgraph.server.security.TlsContexts;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a cluster with TLS and authentication, set up as the manual describes. */
class SecurityIT {
  @TempDir static Path directory;
  private static Path secrets;
  private static String rootToken;
  private static TestCluster cluster;
  private static HttpClient httpClient;

  @BeforeAll
  static void startCluster() throws IOException {
    secrets = createSecrets("secrets");
    rootToken = Files.readString(secrets.resolve("root.token")).strip();
    cluster =
        TestCluster.start(
            directory,
            options -> {
              options
                  .setNodeCount(2)
                  .setCredentials(new ClientCredentials(secrets.resolve("ca.pem"), rootToken));
              createSecuritySettings(secrets).forEach(options::putSetting);
            });
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(secrets.resolve("ca.pem").toFile())
                .build();
    httpClient = HttpClient.newBuilder().sslContext(tls.context()).build();
    awaitStatusCode(rootToken, 200);
    // The other tests administer with this token, so that one of them can revoke the root token.
    Files.writeString(secrets.resolve("root.token"), createToken("operator", "admin"));
  }

  @AfterAll
  static void stopCluster() {
    httpClient.shutdownNow();
    cluster.close();
  }

  @Test
  void responseFollowsTheHalfCloseOfTls() throws IOException {
    URI uri = cluster.getHttpUri(1, "/v1/get");
    String body = "{\"vertex\":{\"label\":\"account\",\"key\":\"missing\"}}";
    String request =
        "POST /v1/get HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(Files.readString(secrets.resolve("root.token")), body.length(), body);
    try (Socket socket =
        httpClient.sslContext().getSocketFactory().createSocket(uri.getHost(), uri.getPort())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      socket.shutdownOutput();
      assertThat(new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8))
          .isEqualTo("HTTP/1.1 200");
    }
  }

  private static Path createSecrets(String name) {
    CommandResult.run(
            "admin", "certificates", "--dir=" + directory.resolve(name), "--host=127.0.0.1")
        .requireSuccess();
    return directory.resolve(name);
  }

  private static Map<String, String> createSecuritySettings(Path certificateDirectory) {
    return Map.of(
        "security.certificate", certificateDirectory + "/127.0.0.1.pem",
        "security.private_key", certificateDirectory + "/127.0.0.1.key",
        "security.ca_certificate", secrets + "/ca.pem",
        "security.root_token_hash", AccessTokens.hashToken(rootToken));
  }

  private static CommandResult runTokenCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of("admin", "token"));
    Collections.addAll(command, arguments);
    Collections.addAll(
        command,
        "--ca-certificate=" + secrets + "/ca.pem",
        "--token-file=" + secrets + "/root.token",
        "--timeout=60s");
    return cluster.runCommand(command.toArray(String[]::new));
  }

  private static String createToken(String name, String roles) {
    String token =
        runTokenCommand("create", name, "--roles", roles).requireSuccess().output().strip();
    awaitStatusCode(token, 200);
    return token;
  }

  private static void revokeToken(String name, String token) {
    runTokenCommand("revoke", name).requireSuccess();
    awaitStatusCode(token, 401);
  }

  private static void awaitStatusCode(String token, int expected) {
    for (int nodeId : cluster.getLauncher().getNodeIds()) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  HttpResult.send(httpClient, createRequest(nodeId, "/v1/get_routing", token))
                          .statusCode()
                      == expected);
    }
  }

  private static HttpRequest.Builder createRequest(int nodeId, String path, String token) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
            URI.create("https://" + cluster.getLauncher().getNode(nodeId).httpAddress() + path));
    return token == null ? request : request.header("Authorization", "Bearer " + token);
  }

  private static RawGrpcClient connectGrpc(String token) throws IOException {
    return new RawGrpcClient(
        cluster.getLauncher().getNode(1).grpcAddress(),
        TlsChannelCredentials.newBuilder().trustManager(secrets.resolve("ca.pem").toFile()).build(),
        token);
  }

  /**
   * Sends an empty request to every endpoint, and returns those that do not answer {@code
   * refusalCode}.
   */
  private static Set<String> findAcceptingEndpoints(String token, String refusalCode)
      throws IOException {
    Set<String> names = new TreeSet<>();
    BiConsumer<String, String> record =
        (name, answer) -> {
          if (!answer.equals(refusalCode)
              && !answer.startsWith("{\"error\":{\"code\":\"" + refusalCode)) {
            names.add(name);
          }
        };
    try (RawGrpcClient grpc = connectGrpc(token)) {
      for (ApiMethod method : ApiMethods.ALL) {
        record.accept(method.name(), grpc.sendRequest(method.grpcMethod(), new byte[0]));
        if (method.isUnary()) {
          record.accept(
              method.name(),
              HttpResult.send(
                      httpClient,
                      createRequest(1, "/v1/" + method.name(), token)
                          .POST(HttpRequest.BodyPublishers.noBody()))
                  .body());
        }
      }
      record.accept(
          "reflection",
          grpc.sendRequest(ServerReflectionGrpc.getServerReflectionInfoMethod(), new byte[0]));
    }
    record.accept(
        "metrics", HttpResult.send(httpClient, createRequest(1, "/metrics", token)).body());
    record.accept(
        "subscribe",
        HttpResult.send(httpClient, createRequest(1, "/v1/shards/0/changes", token)).body());
    return names;
  }

  @Test
  void everyEndpointRefusesMissingUnknownAndRevokedTokens() throws IOException {
    revokeToken("root", rootToken);

    assertThat(findAcceptingEndpoints(null, "UNAUTHENTICATED")).isEmpty();
    assertThat(findAcceptingEndpoints(AccessTokens.generateToken(), "UNAUTHENTICATED")).isEmpty();
    assertThat(findAcceptingEndpoints(rootToken, "UNAUTHENTICATED")).isEmpty();
    assertThat(runTokenCommand("revoke", "operator").errorOutput())
        .contains("only credential with ROLE_ADMIN");

    cluster.killNodes(2);
    cluster.getDisk(2).wipe();
    cluster.getLauncher().launchNodes(List.of(2));
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreException(CompletionException.class)
        .until(
            () -> {
              int statusCode =
                  HttpResult.send(httpClient, createRequest(2, "/v1/get_routing", rootToken))
                      .statusCode();
              assertThat(statusCode)
                  .as("the answer of an emptied node to the revoked root token")
                  .isIn(401, 503);
              return statusCode == 401;
            });
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                HttpResult.send(httpClient, createRequest(2, "/health/ready", null)).statusCode()
                    == 200);
  }

  @ParameterizedTest
  @CsvSource({
    "read, get traverse find_paths subgraph scan_vertices multi_read search_edges",
    "write, write get_restore_state set_restore_state record_import_batch get_import_secret",
    "stream, subscribe subscribe_many join_group leave_group acknowledge renew_snapshot release_snapshot list_groups describe_group"
  })
  void roleGrantsOnlyItsEndpoints(String role, String expectedEndpoints) throws IOException {
    assertThat(findAcceptingEndpoints(createToken(role + "-only", role), "PERMISSION_DENIED"))
        .containsExactlyInAnyOrder(
            (expectedEndpoints
                    + " batch get_routing status list_edge_ttls get_schema metrics reflection")
                .split(" "));
  }

  @Test
  void cypherNeedsTheReadRoleAndAlsoTheWriteRoleToWrite() throws IOException {
    Map<String, String> errorsByRoles =
        Map.of("write", "lacks ROLE_READ", "read", "lacks ROLE_WRITE", "read,write", "");
    for (Map.Entry<String, String> expected : errorsByRoles.entrySet()) {
      String name = "analyst-" + expected.getKey().replace(',', '-');
      Path tokenFile =
          Files.writeString(secrets.resolve(name), createToken(name, expected.getKey()));

      CommandResult result =
          cluster.runCommand(
              "cypher",
              "RETURN 1; CREATE (:analyst)",
              "--ca-certificate=" + secrets + "/ca.pem",
              "--token-file=" + tokenFile,
              "--timeout=60s");

      assertThat(result.errorOutput()).contains(expected.getValue());
      assertThat(result.exitCode()).isEqualTo(expected.getValue().isEmpty() ? 0 : 1);
      assertThat(result.output().contains("1 row")).isEqualTo(name.contains("read"));
      CommandResult command =
          cluster.runCommand(
              "cypher",
              "CREATE INDEX FOR (a:analyst) ON (a.name)",
              "--ca-certificate=" + secrets + "/ca.pem",
              "--token-file=" + tokenFile,
              "--timeout=60s");
      assertThat(command.errorOutput())
          .contains(name.contains("read") ? "lacks ROLE_ADMIN" : "lacks ROLE_READ");
    }
    assertThat(
            HttpResult.send(
                    httpClient,
                    createRequest(1, "/v1/cypher", "unknown")
                        .POST(HttpRequest.BodyPublishers.ofString("{\"statement\": \"RETURN 1\"}")))
                .statusCode())
        .isEqualTo(401);
  }

  @Test
  void openStreamsEnforceRolesAndRevocation() throws Exception {
    String token = createToken("consumer", "read,stream");
    VertexId vertex = Elements.createVertexId("account", "a");
    BatchCall.Builder get =
        BatchCall.newBuilder()
            .setGet(GetRequest.newBuilder().setVertex(vertex).setTimeoutMs(30_000));
    BatchCall.Builder write =
        BatchCall.newBuilder()
            .setWrite(Mutations.createRequest(Mutations.putVertex(vertex, Map.of())));
    try (RawGrpcClient grpc = connectGrpc(token)) {
      var batch = grpc.openStream(GraphServiceGrpc.getBatchMethod());
      List<BatchResult> results = RawGrpcClient.sendBatch(batch, List.of(get, write));
      assertThat(results.get(0).hasGet()).isTrue();
      assertThat(results.get(1).getError().getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
      Iterator<StreamBatch> changes =
          ChangeStreamsGrpc.newBlockingStub(grpc.channel)
              .subscribe(
                  SubscribeRequest.newBuilder().setFrom(SubscribeRequest.From.LATEST).build());
      changes.next();
      var manyChanges = grpc.openStream(ChangeStreamsGrpc.getSubscribeManyMethod());
      SubscribeManyRequest.Builder open = SubscribeManyRequest.newBuilder();
      open.addCommandsBuilder().getOpenBuilder().setFrom(SubscribeRequest.From.LATEST);
      manyChanges.write(open.build());
      manyChanges.read();
      InputStream lines =
          httpClient
              .send(
                  createRequest(1, "/v1/shards/0/changes?from=latest", token).build(),
                  HttpResponse.BodyHandlers.ofInputStream())
              .body();

      revokeToken("consumer", token);

      assertThat(RawGrpcClient.sendBatch(batch, List.of(get)).getFirst().getError().getCode())
          .isEqualTo(ErrorCode.UNAUTHENTICATED);
      assertThatThrownBy(() -> changes.forEachRemaining(_ -> {}))
          .extracting(RawGrpcClient::getErrorCode)
          .isEqualTo("UNAUTHENTICATED");
      assertThatThrownBy(
              () -> {
                while (manyChanges.hasNext()) {
                  manyChanges.read();
                }
              })
          .extracting(RawGrpcClient::getErrorCode)
          .isEqualTo("UNAUTHENTICATED");
      assertThatThrownBy(lines::readAllBytes).isInstanceOf(IOException.class);
    }
  }

  @Test
  void tokenReachesNoFileOfANode() throws IOException {
    String token = createToken("unstored", "read");

    try (Stream<Path> files =
        Files.list(Path.of(cluster.getLauncher().getNode(1).dataDirectory()))) {
      StringBuilder content =
          new StringBuilder(Files.readString(cluster.getLauncher().getLogFile(1)));
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        content.append(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
      assertThat(content).contains(AccessTokens.hashToken(token)).doesNotContain(token);
    }
  }

  @Test
  void plaintextClientIsRefused() {
    try (RawGrpcClient grpc = new RawGrpcClient(cluster.getLauncher().getNode(1).grpcAddress())) {
      assertThat(grpc.sendRequest(ClusterServiceGrpc.getGetRoutingMethod(), new byte[0]))
          .startsWith("gRPC ");
    }
  }

  @Test
  void peerWithACertificateOfAnotherAuthorityIsRefused() {
    try (ServerLoops loops = new ServerLoops(1, new Pacer(Duration.ZERO))) {
      CompletableFuture<ClusterMap> foreignResult =
          fetchClusterMap(loops, createSecrets("foreign"));
      CompletableFuture<ClusterMap> trustedResult = fetchClusterMap(loops, secrets);

      await().atMost(TestCluster.TIMEOUT).until(trustedResult::isDone);
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  Files.readString(cluster.getLauncher().getLogFile(1))
                      .contains("HandshakeException"));
      assertThat(foreignResult).isNotDone();
    }
  }

  private static CompletableFuture<ClusterMap> fetchClusterMap(
      ServerLoops loops, Path certificateDirectory) {
    Map<String, String> settings = ConfigFile.read(cluster.getLauncher().getConfigFile(2));
    settings.putAll(createSecuritySettings(certificateDirectory));
    ServerConfig config = ServerConfig.create(settings, directory, false);
    CompletableFuture<ClusterMap> result = new CompletableFuture<>();
    new PeerSockets(config, TlsContexts.load(config))
        .fetchClusterMap(
            loops.get(0).getIoLoop(),
            HostPort.parse(cluster.getLauncher().getNode(1).peerAddress()),
            result::complete);
    return result;
  }
}
