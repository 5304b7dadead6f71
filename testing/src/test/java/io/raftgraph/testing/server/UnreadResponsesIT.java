package io.raftgraph.testing.server;

import static io.raftgraph.client.Elements.createVertexId;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.Metadata;
import io.grpc.Status;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.BatchRequest;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.ChangeStreamsGrpc;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.GraphServiceGrpc;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that a node bounds the bytes of responses that its clients do not read. */
class UnreadResponsesIT {
  /** The responses of this many calls exceed the node's budget of 64 MiB several times. */
  private static final int MAX_CALL_COUNT = 200;

  private static final String REFUSAL = "unread responses exceed";
  private static final String TEXT = "x".repeat(1 << 20);
  private static final GetRequest LARGE_GET =
      GetRequest.newBuilder().setVertex(createVertexId("account", "large")).build();
  private static final String HTTP_GET = "{\"vertex\":{\"label\":\"account\",\"key\":\"escaped\"}}";

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startNode() {
    cluster =
        TestCluster.start(
            directory, options -> options.setNodeCount(1).addJvmOptions(List.of("-Xmx256m")));
    // JSON escapes make the second vertex 6 MiB, which exceeds the kernel's socket buffers.
    cluster
        .getClient()
        .write(
            Mutations.createRequest(
                Mutations.putVertex(LARGE_GET.getVertex(), Map.of("text", TEXT)),
                Mutations.putVertex(
                    createVertexId("account", "escaped"),
                    Map.of("text", TEXT.replace('x', '\1')))));
  }

  @AfterAll
  static void stopNode() {
    cluster.close();
  }

  @Test
  void unreadUnaryResponsesOverloadOnlyTheirConnectionUntilTheyAreRead() {
    try (RawGrpcClient grpc = connectGrpc()) {
      List<ClientCall<GetRequest, GetResponse>> calls = new ArrayList<>();
      Status status = Status.OK;
      while (status.isOk() && calls.size() < MAX_CALL_COUNT) {
        calls.add(
            grpc.channel.newCall(
                GraphServiceGrpc.getGetMethod(),
                CallOptions.DEFAULT.withDeadlineAfter(TestCluster.TIMEOUT)));
        status = sendWithoutReading(calls.getLast());
      }

      assertThat(status.getDescription()).contains("OVERLOADED", REFUSAL);
      assertThat(cluster.getClient().get(LARGE_GET).getFound()).isTrue();
      calls.forEach(call -> call.request(1));
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  grpc.sendRequest(GraphServiceGrpc.getGetMethod(), LARGE_GET.toByteArray())
                      .equals("OK"));
    }
  }

  @Test
  void clientThatDisconnectsWithUnreadResponsesCausesNoStackTrace() throws IOException {
    for (int count = 0; count < 20; count++) {
      try (RawGrpcClient grpc = connectGrpc()) {
        assertThat(
                sendWithoutReading(
                        grpc.channel.newCall(GraphServiceGrpc.getGetMethod(), CallOptions.DEFAULT))
                    .isOk())
            .isTrue();
      }
    }

    assertThat(Files.readString(cluster.getLauncher().getLogFile(1))).doesNotContain("io.netty");
  }

  @Test
  void unreadBatchResultsOverloadTheirStreamUntilTheyAreRead() throws Exception {
    try (RawGrpcClient grpc = connectGrpc()) {
      var stream = grpc.openStream(GraphServiceGrpc.getBatchMethod());
      BatchCall call = BatchCall.newBuilder().setGet(LARGE_GET).build();
      // Other tests have raised the counter.
      double earlierRefusalCount = countRefusedGets();
      stream.write(
          BatchRequest.newBuilder().addAllCalls(Collections.nCopies(MAX_CALL_COUNT, call)).build());
      await().atMost(TestCluster.TIMEOUT).until(() -> countRefusedGets() > earlierRefusalCount);

      List<String> errorMessages = new ArrayList<>();
      while (errorMessages.size() < MAX_CALL_COUNT) {
        stream
            .read()
            .getResultsList()
            .forEach(result -> errorMessages.add(result.getError().getMessage()));
      }
      assertThat(errorMessages).anyMatch(message -> message.contains(REFUSAL));
      assertThat(RawGrpcClient.sendBatch(stream, List.of(call.toBuilder())).getFirst().hasGet())
          .isTrue();
    }
  }

  /** Each stream receives several windows of small messages, and one starts to read late. */
  @Test
  void batchStreamsOfOneConnectionGetTheirOwnSmallResultsWithinTheirWindows() throws Exception {
    int callCount = 100;
    List<BatchCall.Builder> calls = new ArrayList<>();
    List<Property> expectedProperties = new ArrayList<>();
    for (String key : List.of("a", "b", "c")) {
      GetRequest get = GetRequest.newBuilder().setVertex(createVertexId("account", key)).build();
      cluster
          .getClient()
          .write(Mutations.putVertex(get.getVertex(), Map.of("text", key.repeat(3000))));
      calls.add(BatchCall.newBuilder().setGet(get));
      expectedProperties.add(cluster.getClient().get(get).getProperties(0));
    }
    try (RawGrpcClient grpc = connectGrpc()) {
      var streams =
          calls.stream().map(_ -> grpc.openStream(GraphServiceGrpc.getBatchMethod())).toList();
      for (int id = 0; id < callCount; id++) {
        streams.get(2).write(BatchRequest.newBuilder().addCalls(calls.get(2).setId(id)).build());
        for (int index = 0; index < 2; index++) {
          BatchResult result =
              RawGrpcClient.sendBatch(streams.get(index), List.of(calls.get(index))).getFirst();
          assertThat(result.getGet().getProperties(0)).isEqualTo(expectedProperties.get(index));
        }
      }

      List<BatchResult> lateResults = new ArrayList<>();
      while (lateResults.size() < callCount) {
        lateResults.addAll(streams.get(2).read().getResultsList());
      }
      assertThat(lateResults).extracting(BatchResult::getId).doesNotHaveDuplicates();
      assertThat(lateResults)
          .extracting(result -> result.getGet().getProperties(0))
          .containsOnly(expectedProperties.get(2));
    }
  }

  @Test
  void fewUnreadResultsOfManyBatchStreamsOverloadTheNode() throws Exception {
    try (RawGrpcClient grpc = connectGrpc()) {
      BatchCall call = BatchCall.newBuilder().setGet(LARGE_GET).build();
      double earlierRefusalCount = countRefusedGets();
      for (int count = 0; count < 60; count++) {
        grpc.openStream(GraphServiceGrpc.getBatchMethod())
            .write(BatchRequest.newBuilder().addAllCalls(Collections.nCopies(3, call)).build());
      }
      await().atMost(TestCluster.TIMEOUT).until(() -> countRefusedGets() > earlierRefusalCount);
    }
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> cluster.sendPost(1, "/v1/get", HTTP_GET).statusCode() == 200);
  }

  @Test
  void stalledStreamsOverloadOnlyTheirConnection() {
    try (RawGrpcClient grpc = connectGrpc()) {
      openStalledStreams(cluster, grpc, MAX_CALL_COUNT);
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  !grpc.sendRequest(GraphServiceGrpc.getGetMethod(), LARGE_GET.toByteArray())
                      .equals("OK"));
      assertThat(cluster.sendPost(1, "/v1/get", HTTP_GET).body()).doesNotContain(REFUSAL);
    }
  }

  @Test
  void stalledGrpcConnectionsAreClosedIfTheyOverloadTheNode(@TempDir Path nodeDirectory) {
    List<RawGrpcClient> clients = new ArrayList<>();
    try (TestCluster node = startNodeWithShortIdleTimeout(nodeDirectory)) {
      // Together, these exceed the flow control window of a call.
      for (String letter : List.of("a", "b", "c")) {
        node.getClient()
            .write(
                Mutations.createRequest(
                    Mutations.putVertex(
                        LARGE_GET.getVertex(), Map.of("text", TEXT.replace("x", letter)))));
      }
      CompletableFuture<Boolean> disconnection = new CompletableFuture<>();
      while (clients.size() < 9) {
        RawGrpcClient grpc = new RawGrpcClient(node.getLauncher().getNode(1).grpcAddress());
        clients.add(grpc);
        openStalledStreams(node, grpc, 10);
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> grpc.channel.getState(false) == ConnectivityState.READY);
        // The calls of a later connection may all be refused, so that it is closed as idle.
        if (clients.size() <= 5) {
          grpc.channel.notifyWhenStateChanged(
              ConnectivityState.READY, () -> disconnection.complete(true));
        }
      }

      assertThat(disconnection).succeedsWithin(TestCluster.TIMEOUT);
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  node.sendPost(1, "/v1/get", HTTP_GET.replace("escaped", "large")).statusCode()
                      == 200);
    } finally {
      clients.forEach(RawGrpcClient::close);
    }
  }

  @Test
  void steadyReadersOfBatchResultsStayConnected(@TempDir Path nodeDirectory) throws Exception {
    try (TestCluster node = startNodeWithShortIdleTimeout(nodeDirectory);
        RawGrpcClient grpc = new RawGrpcClient(node.getLauncher().getNode(1).grpcAddress())) {
      node.getClient()
          .write(
              Mutations.createRequest(
                  Mutations.putVertex(LARGE_GET.getVertex(), Map.of("text", TEXT))));
      var streams =
          Stream.generate(() -> grpc.openStream(GraphServiceGrpc.getBatchMethod()))
              .limit(8)
              .toList();
      BatchCall call = BatchCall.newBuilder().setGet(LARGE_GET).build();
      for (var stream : streams) {
        stream.read();
        stream.write(BatchRequest.newBuilder().addAllCalls(Collections.nCopies(7, call)).build());
      }

      for (int round = 0; round < 7; round++) {
        for (var stream : streams) {
          Thread.sleep(150);
          assertThat(stream.read().getResults(0).hasGet()).isTrue();
        }
      }
    }
  }

  @Test
  void unreadSmallBatchResultsOverloadTheirStream() throws Exception {
    GetRequest get = GetRequest.newBuilder().setVertex(createVertexId("account", "small")).build();
    cluster
        .getClient()
        .write(
            Mutations.createRequest(
                Mutations.putVertex(get.getVertex(), Map.of("text", "x".repeat(3900)))));
    try (RawGrpcClient grpc = connectGrpc()) {
      double earlierRefusalCount = countRefusedGets();
      grpc.openStream(GraphServiceGrpc.getBatchMethod())
          .write(
              BatchRequest.newBuilder()
                  .addAllCalls(
                      Collections.nCopies(4000, BatchCall.newBuilder().setGet(get).build()))
                  .build());
      await().atMost(TestCluster.TIMEOUT).until(() -> countRefusedGets() > earlierRefusalCount);
    }
  }

  private static TestCluster startNodeWithShortIdleTimeout(Path nodeDirectory) {
    return TestCluster.start(
        nodeDirectory,
        options ->
            options
                .setNodeCount(1)
                .addJvmOptions(List.of("-Xmx256m"))
                .putNodeSetting(1, "node.connection_idle_timeout", "2s"));
  }

  private static void openStalledStreams(TestCluster target, RawGrpcClient grpc, int callCount) {
    SubscribeRequest request =
        SubscribeRequest.newBuilder()
            .setShard(target.getClient().getTopology().getShard(LARGE_GET.getVertex()))
            .setFrom(SubscribeRequest.From.EARLIEST)
            .build();
    for (int count = 0; count < callCount; count++) {
      ClientCall<SubscribeRequest, StreamBatch> call =
          grpc.channel.newCall(ChangeStreamsGrpc.getSubscribeMethod(), CallOptions.DEFAULT);
      call.start(new ClientCall.Listener<>() {}, new Metadata());
      call.sendMessage(request);
      call.halfClose();
    }
  }

  @Test
  void stalledStreamsOfLargeChangesOverloadTheNodeUntilTheyClose() throws IOException {
    int shard = cluster.getClient().getTopology().getShard(createVertexId("account", "escaped"));
    String path = "/v1/shards/" + shard + "/changes?from=earliest&follow=false";
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < 2 * MAX_CALL_COUNT) {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(1024);
        socket.connect(
            new InetSocketAddress(
                InetAddress.getLoopbackAddress(), cluster.getHttpUri(1, "").getPort()));
        socket
            .getOutputStream()
            .write(("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(UTF_8));
        assertThat(socket.getInputStream().read()).isPositive();
      }
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> cluster.sendGet(1, path).body().contains(REFUSAL));
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> cluster.sendGet(1, path).body().contains("escaped"));
  }

  @Test
  void unreadHttpResponsesOverloadTheNodeUntilTheirConnectionsClose() throws IOException {
    byte[] request =
        "POST /v1/get HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(HTTP_GET.length(), HTTP_GET)
            .getBytes(UTF_8);
    List<Socket> sockets = new ArrayList<>();
    try {
      String statusLine = "HTTP/1.1 200";
      while (statusLine.endsWith("200") && sockets.size() < MAX_CALL_COUNT) {
        Socket socket =
            new Socket(InetAddress.getLoopbackAddress(), cluster.getHttpUri(1, "").getPort());
        sockets.add(socket);
        socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        socket.getOutputStream().write(request);
        statusLine = new String(socket.getInputStream().readNBytes(statusLine.length()), UTF_8);
      }

      assertThat(statusLine).endsWith("429");
      assertThat(
              cluster.sendPost(1, "/v1/get", HTTP_GET.replace("escaped", "missing")).statusCode())
          .isEqualTo(200);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> cluster.sendPost(1, "/v1/get", HTTP_GET).statusCode() == 200);
  }

  private static double countRefusedGets() {
    return cluster
        .sendGet(1, "/metrics")
        .body()
        .lines()
        .filter(line -> line.contains("code=\"OVERLOADED\",method=\"get\""))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  private static RawGrpcClient connectGrpc() {
    return new RawGrpcClient(cluster.getLauncher().getNode(1).grpcAddress());
  }

  /** Returns OK once the response has begun, or else the status of the refusal. */
  private static Status sendWithoutReading(ClientCall<GetRequest, GetResponse> call) {
    CompletableFuture<Status> firstStatus = new CompletableFuture<>();
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onHeaders(Metadata headers) {
            firstStatus.complete(Status.OK);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            firstStatus.complete(status);
          }
        },
        new Metadata());
    call.sendMessage(LARGE_GET);
    call.halfClose();
    return firstStatus.join();
  }
}
