package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.createAccount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.ActivityServiceGrpc;
import io.raftgraph.protocol.v1.CancelReadsRequest;
import io.raftgraph.protocol.v1.GraphServiceGrpc;
import io.raftgraph.protocol.v1.ListReadsRequest;
import io.raftgraph.protocol.v1.RunningRead;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.server.security.AccessTokens;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Finds and cancels a runaway read on real processes, through each interface. */
final class ActivityIT {
  private static final String KEY = "private-key";
  private static final String RUNAWAY_JSON =
      "{'start': [{'label': 'account', 'key': '%s'}], 'steps': [%s{'labels': ['none']}], 'result': 'PATHS', 'timeout_ms': 60000}"
          .formatted(KEY, "{}, ".repeat(50))
          .replace('\'', '"');
  private static final TraverseRequest RUNAWAY =
      TestRequests.parseJson(RUNAWAY_JSON, TraverseRequest.newBuilder()).build();

  @TempDir static Path directory;
  private static Path secrets;
  private static String rootToken;
  private static TestCluster cluster;
  private static HttpClient httpClient;

  @BeforeAll
  static void startCluster() throws IOException {
    secrets = directory.resolve("secrets");
    CommandResult.run("admin", "certificates", "--dir=" + secrets, "--host=127.0.0.1")
        .requireSuccess();
    rootToken = Files.readString(secrets.resolve("root.token")).strip();
    cluster =
        TestCluster.start(
            directory,
            options ->
                options
                    .setNodeCount(2)
                    .setShardCount(4)
                    .setCredentials(new ClientCredentials(secrets.resolve("ca.pem"), rootToken))
                    .putSetting("security.certificate", secrets + "/127.0.0.1.pem")
                    .putSetting("security.private_key", secrets + "/127.0.0.1.key")
                    .putSetting("security.ca_certificate", secrets + "/ca.pem")
                    .putSetting("security.root_token_hash", AccessTokens.hashToken(rootToken))
                    .putSetting("query.max_edges_examined", "999999999")
                    .putSetting("query.slow_log.threshold", "100ms"));
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(secrets.resolve("ca.pem").toFile())
                .build();
    httpClient = HttpClient.newBuilder().sslContext(tls.context()).build();
    // Two parallel loops give 2^50 paths.
    for (String edgeKey : List.of("a", "b")) {
      cluster
          .getClient()
          .write(
              Mutations.putEdge(createAccount(KEY), "paid", createAccount(KEY), edgeKey, Map.of()));
    }
  }

  @AfterAll
  static void stopCluster() {
    httpClient.shutdownNow();
    cluster.close();
  }

  @Test
  void commandsCancelAReadThatTheJavaClientDoesNotRetry() throws IOException {
    CompletableFuture<TraverseResponse> read = cluster.getClient().traverseAsync(RUNAWAY);
    RunningRead running = awaitRunaway();

    assertThat(runAdminCommand("reads", "list").requireSuccess().output())
        .containsPattern(running.getId() + " +\\d +root +traverse +\\d+ +\\d+ +account:" + KEY);
    assertThat(runAdminCommand("load").requireSuccess().output())
        .containsPattern("root +[\\d.]+ +[1-9]")
        .containsPattern("MOST EXPENSIVE\\s+[\\d.]+ +\\d+ +account:" + KEY);
    runAdminCommand("reads", "cancel", running.getId()).requireSuccess();

    // The client may have sent one hedge, which is a read of its own.
    List<String> otherIds = new ArrayList<>();
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> {
              boolean isDone = read.isDone();
              List<String> ids = listReads().stream().map(RunningRead::getId).toList();
              ids.forEach(ActivityIT::cancelRead);
              otherIds.addAll(ids);
              return isDone && ids.isEmpty();
            });
    assertThat(otherIds).hasSizeLessThanOrEqualTo(1);
    assertThat(read.exceptionNow()).hasMessageStartingWith("CANCELLED: an operator cancelled");
    CommandResult repetition = runAdminCommand("reads", "cancel", running.getId());
    assertThat(repetition.exitCode()).isEqualTo(1);
    assertThat(repetition.output()).contains("not found");
    Path logFile = cluster.getLauncher().getLogFile(running.getNode());
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(Files.readString(logFile))
                    .containsPattern(
                        "Slow read: id="
                            + running.getId()
                            + " method=traverse principal='root' .* outcome=CANCELLED"));
    for (int nodeId : cluster.getLauncher().getNodeIds()) {
      assertThat(Files.readString(cluster.getLauncher().getLogFile(nodeId))).doesNotContain(KEY);
    }
  }

  @Test
  void httpCancelsOneReadOfAnotherPrincipalsMultiRead() {
    String token =
        runAdminCommand("token", "create", "analyst", "--roles=read")
            .requireSuccess()
            .output()
            .strip();
    String get = "{\"vertex\": {\"label\": \"account\", \"key\": \"" + KEY + "\"}}";
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> sendPost(1, "get", get, token).statusCode() == 200);
    String reads = "{\"reads\": [{\"traverse\": " + RUNAWAY_JSON + "}, {\"get\": " + get + "}]}";
    CompletableFuture<HttpResult> multiRead =
        CompletableFuture.supplyAsync(() -> sendPost(1, "multi_read", reads, token));
    String id = awaitRunaway().getId();
    String cancellation = "{\"ids\": [\"" + id + "\"]}";

    JsonNode running = sendPost(2, "list_reads", "{}", rootToken).parseJson().at("/reads/0");
    assertThat(running.get("principal").asText()).isEqualTo("analyst");
    assertThat(running.get("node").asInt()).isEqualTo(1);
    assertThat(sendPost(2, "get_load", "{}", rootToken).body()).contains("analyst");
    assertThat(sendPost(2, "cancel_reads", cancellation, token).getErrorCode())
        .isEqualTo("PERMISSION_DENIED");
    assertThat(sendPost(2, "cancel_reads", cancellation, rootToken).body()).contains(id);

    JsonNode results = multiRead.join().parseJson().get("results");
    assertThat(results.at("/0/error/code").asText()).isEqualTo("CANCELLED");
    assertThat(results.at("/1/get/found").asBoolean()).isTrue();
  }

  @Test
  void unaryCallersGetTheError() {
    CompletableFuture<HttpResult> httpRead =
        CompletableFuture.supplyAsync(() -> sendPost(2, "traverse", RUNAWAY_JSON, rootToken));
    cancelRead(awaitRunaway().getId());
    assertThat(httpRead.join().statusCode()).isEqualTo(409);
    assertThat(httpRead.join().getErrorCode()).isEqualTo("CANCELLED");

    CompletableFuture<TraverseResponse> grpcRead =
        CompletableFuture.supplyAsync(
            () ->
                cluster
                    .getClient()
                    .call(GraphServiceGrpc.getTraverseMethod(), RUNAWAY, TestCluster.TIMEOUT));
    cancelRead(awaitRunaway().getId());
    assertThat(grpcRead)
        .failsWithin(TestCluster.TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("CANCELLED: an operator");
  }

  private static void cancelRead(String id) {
    cluster
        .getClient()
        .call(
            ActivityServiceGrpc.getCancelReadsMethod(),
            CancelReadsRequest.newBuilder().addIds(id).build());
  }

  private static List<RunningRead> listReads() {
    return cluster
        .getClient()
        .call(ActivityServiceGrpc.getListReadsMethod(), ListReadsRequest.getDefaultInstance())
        .getReadsList();
  }

  /** Returns the oldest read, once it is slow and has examined many edges. */
  private static RunningRead awaitRunaway() {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            ActivityIT::listReads,
            reads ->
                !reads.isEmpty()
                    && reads.getFirst().getAgeMs() > 100
                    && reads.getFirst().getEdgesExamined() > 10_000)
        .getFirst();
  }

  private static CommandResult runAdminCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of("admin"));
    command.addAll(List.of(arguments));
    command.add("--ca-certificate=" + secrets.resolve("ca.pem"));
    command.add("--token-file=" + secrets.resolve("root.token"));
    return cluster.runCommand(command.toArray(String[]::new));
  }

  private static HttpResult sendPost(int nodeId, String method, String json, String token) {
    String address = cluster.getLauncher().getNode(nodeId).httpAddress();
    return HttpResult.send(
        httpClient,
        HttpRequest.newBuilder(URI.create("https://" + address + "/v1/" + method))
            .header("Authorization", "Bearer " + token)
            .timeout(TestCluster.TIMEOUT)
            .POST(HttpRequest.BodyPublishers.ofString(json)));
  }
}
