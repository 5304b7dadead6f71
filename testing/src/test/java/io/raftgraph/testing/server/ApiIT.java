package io.raftgraph.testing.server;

import static io.raftgraph.client.Elements.createVertexId;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.UnknownFieldSet;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.DeadlineHeader;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.GraphServiceGrpc;
import io.raftgraph.protocol.v1.MaintenanceServiceGrpc;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.server.config.HostPort;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends good, bad and excessive input to one node over HTTP, gRPC and the command line. */
class ApiIT {
  private static final String SECRET = "4111111111111111";
  private static final String GET_MISSING =
      "{\"vertex\":{\"label\":\"account\",\"key\":\"missing\"}}";
  private static final UnknownFieldSet UNKNOWN_FIELD =
      UnknownFieldSet.newBuilder().mergeVarintField(99, 1).build();

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static RawGrpcClient grpc;

  @BeforeAll
  static void startNode() {
    cluster =
        TestCluster.start(
            directory,
            options ->
                options
                    .setNodeCount(1)
                    .putSetting("admission.max_pending_requests", "100")
                    .putSetting("node.traversal_index", "true"));
    grpc = new RawGrpcClient(cluster.getLauncher().getNode(1).grpcAddress());
  }

  @AfterAll
  static void stopNode() {
    grpc.close();
    cluster.close();
  }

  @AfterEach
  void verifyNodeServesAndLoggedNoInput() throws IOException {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> cluster.sendPost(1, "/v1/get", GET_MISSING).statusCode() == 200);
    assertThat(Files.readString(cluster.getLauncher().getLogFile(1)))
        .doesNotContain(SECRET, "ERROR");
  }

  private static WriteRequest createWrite(String key, String text) {
    return Mutations.createRequest(
        Mutations.putVertex(createVertexId("account", key), Map.of("text", text)));
  }

  private static GetRequest.Builder createGet(String key) {
    return GetRequest.newBuilder().setVertex(createVertexId("account", key));
  }

  private static Socket connectHttp() throws IOException {
    Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.getHttpUri(1, "").getPort());
    socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
    return socket;
  }

  /** Returns everything that the node sends until it closes the connection. */
  private static String sendRawHttp(String requests) throws IOException {
    try (Socket socket = connectHttp()) {
      socket.getOutputStream().write(requests.replace("\n", "\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static String sendAndHalfClose(String requests) throws IOException {
    try (Socket socket = connectHttp()) {
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @ParameterizedTest
  @CsvSource({"-60000, UNAVAILABLE, 503", "600000, OK, 200"})
  void adminCallRunsOnlyBeforeItsDeadline(long remainingMs, String grpcResult, int httpStatus)
      throws IOException {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> cluster.getClient().refreshTopology().get().routing().getClusterTimeMs() > 0);
    String deadline = Long.toString(System.currentTimeMillis() + remainingMs);
    String json = "{\"label\":\"unused\"}";

    try (RawGrpcClient lateClient =
        new RawGrpcClient(cluster.getLauncher().getNode(1).grpcAddress())) {
      lateClient.headers.put(DeadlineHeader.KEY, deadline);
      assertThat(
              lateClient.sendRequest(
                  MaintenanceServiceGrpc.getSetEdgeTtlMethod(),
                  EdgeTtl.newBuilder().setLabel("unused").build().toByteArray()))
          .isEqualTo(grpcResult);
    }
    assertThat(
            sendRawHttp(
                "POST /v1/set_edge_ttl HTTP/1.1\nConnection: close\n%s: %s\nContent-Length: %d\n\n%s"
                    .formatted(DeadlineHeader.KEY.name(), deadline, json.length(), json)))
        .startsWith("HTTP/1.1 " + httpStatus);
  }

  @Test
  void adminCallWithoutADeadlineRunsOnlyIfItsClientAnswersAPing() throws IOException {
    int port = HostPort.parse(cluster.getLauncher().getNode(1).grpcAddress()).port();
    try (DelayingProxy proxy = new DelayingProxy(port);
        RawGrpcClient client = new RawGrpcClient(proxy.getAddress())) {
      Function<EdgeTtl.Builder, String> setTtl =
          ttl ->
              client.sendRequest(
                  MaintenanceServiceGrpc.getSetEdgeTtlMethod(),
                  ttl.setLabel("delayed").build().toByteArray());
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> setTtl.apply(EdgeTtl.newBuilder()).equals("OK"));
      proxy.responseDelay = Duration.ofMillis(2100);

      assertThat(setTtl.apply(EdgeTtl.newBuilder().setTtlMs(Duration.ofDays(365).toMillis())))
          .isEqualTo("UNAVAILABLE");
    }
    assertThat(cluster.sendPost(1, "/v1/list_edge_ttls", "{}").body())
        .contains("ttls")
        .doesNotContain("delayed");
  }

  @Test
  void httpWritesReadsAndTraverses() {
    String write =
        """
        {"request_id": "pay-1", "mutations": [
          {"put_vertex": {"vertex": {"label": "account", "key": "h1"}, "properties": {"risk": 9007199254740993}}},
          {"put_edge": {"source": {"label": "account", "key": "h1"}, "label": "transfer",
                        "target": {"label": "account", "key": "h2"}}}]}
        """;
    assertThat(cluster.sendPost(1, "/v1/write", write).body())
        .contains("\"outcome\":\"CREATED\"", "\"duplicate\":false");
    assertThat(cluster.sendPost(1, "/v1/write", write).body()).contains("\"duplicate\":true");

    assertThat(cluster.sendPost(1, "/v1/get", GET_MISSING.replace("missing", "h1")).body())
        .contains("\"properties\":{\"risk\":9007199254740993}");
    String traversal =
        "{\"start\":[{\"label\":\"account\",\"key\":\"h2\"}],\"steps\":[{\"direction\":\"IN\"}]}";
    assertThat(cluster.sendPost(1, "/v1/traverse", traversal).body())
        .contains("\"vertices\":[{\"label\":\"account\",\"key\":\"h1\"}]", "\"truncated\":false");
  }

  @Test
  void httpRefusesBadInput() throws IOException {
    assertThat(cluster.sendPost(1, "/v1/write", "{\"request_id\": x" + SECRET).statusCode())
        .isEqualTo(400);
    assertThat(cluster.sendPost(1, "/v1/get", "{\"vertx\": {}}").body())
        .contains("INVALID_ARGUMENT", "vertx");
    assertThat(cluster.sendPost(1, "/v1/write", " ".repeat(17 << 20)).getErrorCode())
        .isEqualTo("LIMIT_EXCEEDED");
    assertThat(
            cluster
                .sendPost(1, "/v1/get", GET_MISSING.replace("missing", "k".repeat(5 << 20)))
                .getErrorCode())
        .isEqualTo("LIMIT_EXCEEDED");
    assertThat(cluster.sendGet(1, "/v1/write").statusCode()).isEqualTo(405);
    assertThat(cluster.sendGet(1, "/" + SECRET).statusCode()).isEqualTo(404);
    assertThat(sendRawHttp("not http " + SECRET + "\n\n")).startsWith("HTTP/1.1 400");
    assertThat(
            sendRawHttp(
                "POST /v1/write HTTP/1.1\nExpect: 100-continue\nContent-Length: 9999999999\n\n"))
        .startsWith("HTTP/1.1 413");
  }

  @Test
  void clientThatHalfClosesGetsAllResponses() throws IOException {
    String get =
        "POST /v1/get HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(GET_MISSING.length(), GET_MISSING);

    assertThat(sendAndHalfClose(get + get))
        .containsSubsequence("\"found\":false", "\"found\":false");
    assertThat(
            sendAndHalfClose("GET /v1/shards/0/changes?from=latest&follow=false HTTP/1.1\r\n\r\n"))
        .contains("\"type\":\"end\"");
    assertThat(sendAndHalfClose(get.substring(0, get.length() - 1))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"keep-alive", "close"})
  void oversizedBodyIsRefusedBeforeItIsSentAndMayStillBeSent(String connection) throws IOException {
    byte[] body = new byte[17 << 20];
    String statusLine = "HTTP/1.1 413";
    try (Socket socket = connectHttp()) {
      socket
          .getOutputStream()
          .write(
              "POST /v1/write HTTP/1.1\r\nConnection: %s\r\nContent-Length: %d\r\n\r\n"
                  .formatted(connection, body.length)
                  .getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(statusLine.length()))
          .asString(UTF_8)
          .isEqualTo(statusLine);

      socket.getOutputStream().write(body);
      socket.shutdownOutput();
      assertThat(socket.getInputStream().readAllBytes())
          .asString(UTF_8)
          .containsOnlyOnce("LIMIT_EXCEEDED");
    }
  }

  @Test
  void halfClosedConnectionReceivesMoreThanItsSendBuffer() throws Exception {
    VertexId vertex = Elements.createVertexId("large", "half-close");
    for (int index = 0; index < 50; index++) {
      cluster
          .getClient()
          .write(
              Mutations.putEdge(
                  vertex, "large", vertex, "k" + index, Map.of("text", "x".repeat(200_000))));
    }
    String body =
        "{\"start\":[{\"label\":\"large\",\"key\":\"half-close\"}],\"steps\":[{}],\"result\":\"EDGES\"}";
    String request =
        "POST /v1/traverse HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(body.length(), body);
    try (Socket socket = connectHttp()) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      socket.shutdownOutput();
      long byteCount = 0;
      for (int length; (length = socket.getInputStream().readNBytes(200_000).length) > 0; ) {
        byteCount += length;
        Thread.sleep(10);
      }

      assertThat(byteCount).isGreaterThan(50 * 200_000);
    }
  }

  @Test
  void pipelinedHttpRequestsAreAnsweredInOrder() throws IOException {
    String responses =
        sendRawHttp(
            "POST /v1/get HTTP/1.1\nContent-Length: %d\n\n%s"
                    .formatted(GET_MISSING.length(), GET_MISSING)
                + "GET /health/live HTTP/1.1\nConnection: close\n\n");

    assertThat(responses).containsSubsequence("\"found\":false", "SERVING");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Origin: https://page.example",
        "Origin: null",
        "Origin: http://localhost:1\nHost: localhost:2",
        "Origin: https://localhost\nHost: localhost",
        "Origin: http://rebound.example\nHost: rebound.example",
        "Sec-Fetch-Site: cross-site",
        "Sec-Fetch-Site: same-site",
        "Host: rebound.example:7401"
      })
  void requestFromAWebPageIsRefused(String header) throws IOException {
    assertThat(sendRawHttp("GET /v1/status HTTP/1.1\nConnection: close\n" + header + "\n\n"))
        .startsWith("HTTP/1.1 403");
  }

  @Test
  void unfinishedUploadsCannotExhaustTheHeap() throws IOException {
    List<Socket> uploads = new ArrayList<>();
    byte[] partialBody = new byte[8 << 20];
    for (int count = 0; count < 80; count++) {
      uploads.add(connectHttp());
      uploads
          .getLast()
          .getOutputStream()
          .write("POST /v1/write HTTP/1.1\r\nContent-Length: 9000000\r\n\r\n".getBytes(UTF_8));
      uploads.getLast().getOutputStream().write(partialBody);
    }

    assertThat(cluster.sendPost(1, "/v1/get", GET_MISSING).statusCode()).isEqualTo(200);

    for (Socket upload : uploads) {
      upload.close();
    }
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                cluster.sendPost(1, "/v1/get", " ".repeat(15 << 20) + GET_MISSING).statusCode()
                    == 200);
  }

  @Test
  void grpcRefusesBadInput() {
    var get = GraphServiceGrpc.getGetMethod();

    assertThat(grpc.sendRequest(get, SECRET.getBytes(UTF_8))).isEqualTo("INVALID_ARGUMENT");
    assertThat(
            grpc.sendRequest(
                get, createGet("a").setUnknownFields(UNKNOWN_FIELD).build().toByteArray()))
        .isEqualTo("INVALID_ARGUMENT");
    assertThat(
            grpc.sendRequest(
                GraphServiceGrpc.getWriteMethod(),
                createWrite("a", "x".repeat(5 << 20)).toByteArray()))
        .isEqualTo("LIMIT_EXCEEDED");
  }

  @Test
  void badCallDoesNotAffectTheRestOfItsBatch() throws Exception {
    var stream = grpc.openStream(GraphServiceGrpc.getBatchMethod());

    List<BatchResult> results =
        RawGrpcClient.sendBatch(
            stream,
            List.of(
                BatchCall.newBuilder(),
                BatchCall.newBuilder().setGet(createGet("a")).setUnknownFields(UNKNOWN_FIELD),
                BatchCall.newBuilder().setGet(GetRequest.getDefaultInstance()),
                BatchCall.newBuilder().setWrite(createWrite("batched", "x"))));

    assertThat(results.subList(0, 3))
        .allMatch(result -> result.getError().getCode() == ErrorCode.INVALID_ARGUMENT);
    assertThat(results.getLast().getWrite().getResults(0).getOutcome())
        .isEqualTo(MutationResult.Outcome.CREATED);
    stream.halfClose();
    assertThat(stream.read()).isNull();
  }

  @Test
  void overloadedWritesAreRefusedAndNotApplied() throws Exception {
    List<BatchResult> results =
        RawGrpcClient.sendBatch(
            grpc.openStream(GraphServiceGrpc.getBatchMethod()),
            IntStream.range(0, 500)
                .mapToObj(
                    index -> BatchCall.newBuilder().setWrite(createWrite("burst-" + index, "x")))
                .toList());

    assertThat(results).anyMatch(BatchResult::hasWrite).anyMatch(BatchResult::hasError);
    for (BatchResult result : results) {
      assertThat(result.hasWrite() || result.getError().getCode() == ErrorCode.OVERLOADED).isTrue();
      assertThat(cluster.getClient().get(createGet("burst-" + result.getId()).build()).getFound())
          .isEqualTo(result.hasWrite());
    }
  }

  @Test
  void concurrentLargeCallsCannotExhaustMemory() throws Exception {
    var stub = GraphServiceGrpc.newFutureStub(grpc.channel).withDeadlineAfter(TestCluster.TIMEOUT);
    GetRequest request = createGet("k".repeat(4 << 20)).build();

    Set<String> codes = new HashSet<>();
    for (Future<GetResponse> response :
        IntStream.range(0, 150).mapToObj(_ -> stub.get(request)).toList()) {
      assertThatThrownBy(response::get)
          .satisfies(failure -> codes.add(RawGrpcClient.getErrorCode(failure)));
    }

    assertThat(codes).isSubsetOf("OVERLOADED", "LIMIT_EXCEEDED");
  }

  @Test
  void healthReflectionAndMetricsAreServed() throws Exception {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> cluster.sendGet(1, "/health/ready").statusCode() == 200);
    assertThat(
            HealthGrpc.newBlockingStub(grpc.channel)
                .check(HealthCheckRequest.getDefaultInstance())
                .getStatus())
        .isEqualTo(ServingStatus.SERVING);

    var reflection = grpc.openStream(ServerReflectionGrpc.getServerReflectionInfoMethod());
    reflection.write(
        ServerReflectionRequest.newBuilder()
            .setFileContainingSymbol(GraphServiceGrpc.SERVICE_NAME)
            .build());
    assertThat(reflection.read().hasFileDescriptorResponse()).isTrue();
    reflection.halfClose();
    assertThat(
            grpc.sendRequest(
                ServerReflectionGrpc.getServerReflectionInfoMethod().toBuilder()
                    .setFullMethodName(
                        "grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo")
                    .build(),
                ServerReflectionRequest.newBuilder().setListServices("").build().toByteArray()))
        .isEqualTo("OK");

    cluster.sendPost(1, "/v1/get", "{}");
    assertThat(cluster.sendGet(1, "/metrics").body())
        .contains(
            "raftgraph_request_duration_seconds_bucket{method=\"get\"",
            "raftgraph_request_errors_total{code=\"INVALID_ARGUMENT\",method=\"get\"}");
  }

  @Test
  void healthCheckAnswersHeadWithoutABody() throws IOException {
    try (Socket socket = connectHttp()) {
      socket.getOutputStream().write("HEAD /health/live HTTP/1.0\r\n\r\n".getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 200")
          .endsWith("\r\n\r\n");
    }
  }

  @Test
  void sizeAndTrafficOfEachShardAreMeasured() {
    VertexId vertex = createVertexId("account", "measured");
    MutationResult result =
        cluster.getClient().write(Mutations.putVertex(vertex, Map.of())).getResults(0);
    GraphServiceGrpc.newBlockingStub(grpc.channel)
        .get(GetRequest.newBuilder().setVertex(vertex).build());

    String positiveSample = "\\{shard=\"" + result.getShard() + "\"} [1-9]";
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.sendGet(1, "/metrics").body())
                    .containsPattern("raftgraph_shard_changes_total" + positiveSample)
                    .containsPattern("raftgraph_shard_reads_total" + positiveSample)
                    .containsPattern("raftgraph_shard_graph_bytes" + positiveSample)
                    .containsPattern("raftgraph_graph_memory_ratio [0.]*[1-9]"));
  }

  @Test
  void alertRulesUseOnlyExportedMetricsAndHaveARunbookSection() throws IOException {
    cluster.sendPost(1, "/v1/get", "{}");
    try (var consumer =
        ChangeConsumer.newBuilder(cluster.getClient())
            .setGroup("alerts")
            .setStart(StartPosition.earliest())
            .start(_ -> {})) {
      consumer.getStarted().join();
    }
    String rules = Files.readString(Path.of("../conf/alerts.yaml"));
    List<String> metricNames =
        Pattern.compile("\\b(raftgraph|jvm|disk|process)_\\w+")
            .matcher(rules)
            .results()
            .map(match -> "\n" + match.group())
            .toList();
    List<String> headings =
        Pattern.compile("alert: (\\w+)")
            .matcher(rules)
            .results()
            .map(match -> "## " + match.group(1))
            .toList();

    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () -> assertThat(cluster.sendGet(1, "/metrics").body()).contains(metricNames));
    assertThat(Files.readString(Path.of("../docs/operating/runbook.md"))).contains(headings);
  }

  @Test
  void commandsWriteReadAndTraverse() {
    cluster
        .runCommand("write", "--vertex", "account:c:1", "--properties", "{\"risk\": 3}")
        .requireSuccess();
    cluster
        .runCommand("write", "--source", "account:c:1", "--label", "used", "--target", "device:d")
        .requireSuccess();

    assertThat(
            cluster
                .runCommand("get", "account:c:1", "--format", "json")
                .parseJson()
                .at("/properties/risk")
                .asInt())
        .isEqualTo(3);
    assertThat(
            cluster
                .runCommand("traverse", "device:d", "--step", "in:used:5")
                .parseJson()
                .at("/vertices/0/key")
                .asText())
        .isEqualTo("c:1");
    assertThat(
            cluster.runCommand("call", "get", "--json", GET_MISSING, "--format", "json").output())
        .contains("\"found\":false");
  }

  @Test
  void commandsExitWithOneOnFailureAndTwoOnUsageErrors() {
    CommandResult failure =
        cluster.runCommand("get", "--json", "{\"vertx\": 1}", "--format", "json");

    assertThat(failure.exitCode()).isEqualTo(1);
    assertThat(failure.parseJson().at("/error/code").asText()).isEqualTo("INVALID_ARGUMENT");
    assertThat(cluster.runCommand("get").exitCode()).isEqualTo(2);
    assertThat(cluster.runCommand("traverse", "a:b", "--step", "sideways").exitCode()).isEqualTo(2);
  }
}
