package io.raftgraph.testing.server;

import static io.raftgraph.client.Elements.createVertexId;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthGrpc;
import io.raftgraph.cli.cluster.LocalNode;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GraphServiceGrpc;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.server.config.HostPort;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that connections cannot take the memory or the file descriptors that a node needs. */
class ConnectionLimitsIT {
  private static final int DESCRIPTOR_LIMIT = 512;

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static LocalNode node;

  @BeforeAll
  static void startNodes() throws Exception {
    cluster =
        TestCluster.start(
            directory,
            options ->
                options
                    .setNodeCount(2)
                    .addJvmOptions(List.of("-Xmx256m"))
                    .putNodeSetting(2, "node.connection_idle_timeout", "1s"));
    node = cluster.getLauncher().getNode(1);
    Process prlimit =
        new ProcessBuilder("prlimit", "--pid=" + node.pid(), "--nofile=" + DESCRIPTOR_LIMIT)
            .start();
    assertThat(prlimit.waitFor()).isZero();
  }

  @AfterAll
  static void stopNodes() {
    cluster.close();
  }

  @Test
  void idleConnectionsLeaveDescriptorsAndDoNotBlockNewClients() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      for (String address :
          List.of(node.grpcAddress(), node.peerAddress(), node.httpAddress(), node.boltAddress())) {
        for (int count = 0; count < DESCRIPTOR_LIMIT; count++) {
          sockets.add(openSocket(address));
        }
      }
      try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + node.pid() + "/fd"))) {
        assertThat(descriptors.count()).isLessThan(DESCRIPTOR_LIMIT * 15 / 16);
      }
      String write =
          "{\"mutations\":[{\"put_vertex\":{\"vertex\":{\"label\":\"a\",\"key\":\"b\"}}}]}";
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(() -> cluster.sendPost(1, "/v1/write", write).statusCode() == 200);
      cluster.runCommand("verify").requireSuccess();
      String log = Files.readString(cluster.getLauncher().getLogFile(1));
      assertThat(log).doesNotContain("Too many open files");
      // A quarter of what the node's open files leave. Those are at most half of the limit.
      assertThat(findLoggedLimit(log, node.grpcAddress()))
          .isGreaterThanOrEqualTo(DESCRIPTOR_LIMIT / 8)
          .isLessThan(DESCRIPTOR_LIMIT / 4);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void connectionsWithoutRequestTimeOutButOpenStreamsDoNot() throws Exception {
    LocalNode shortTimeoutNode = cluster.getLauncher().getNode(2);
    try (RawGrpcClient streaming = connectGrpc(shortTimeoutNode);
        RawGrpcClient idle = connectGrpc(shortTimeoutNode)) {
      var stream = streaming.openStream(GraphServiceGrpc.getBatchMethod());
      stream.read();
      assertThat(idle.sendRequest(HealthGrpc.getCheckMethod(), new byte[0])).isEqualTo("OK");
      try (Socket silent = openSocket(shortTimeoutNode.httpAddress());
          Socket answered = openSocket(shortTimeoutNode.httpAddress())) {
        answered
            .getOutputStream()
            .write(
                "GET /v1/get_routing HTTP/1.1\r\nHost: localhost\r\n\r\nGET /v1".getBytes(UTF_8));

        assertThat(silent.getInputStream().readAllBytes()).isEmpty();
        assertThat(answered.getInputStream().readAllBytes())
            .asString(UTF_8)
            .startsWith("HTTP/1.1 200");
      }
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> idle.channel.getState(false) == ConnectivityState.IDLE);
      BatchCall.Builder get =
          BatchCall.newBuilder()
              .setGet(GetRequest.newBuilder().setVertex(createVertexId("a", "b")));
      assertThat(RawGrpcClient.sendBatch(stream, List.of(get)).getFirst().hasGet()).isTrue();
    }
  }

  @Test
  void httpStreamWhoseLargeBatchIsNotReadTimesOut() throws IOException {
    VertexId vertex = createVertexId("a", "large");
    // JSON escapes make the change 6 MiB, which exceeds the kernel's socket buffers.
    cluster
        .getClient()
        .write(
            Mutations.createRequest(
                Mutations.putVertex(vertex, Map.of("text", "\1".repeat(1 << 20)))));
    assertUnreadStreamIsClosed(vertex);
  }

  @Test
  void httpStreamWhoseSmallBatchesAreNotReadTimesOut() throws IOException {
    VertexId vertex = createVertexId("small", "stalled");
    writeChanges(vertex, 1000, "x".repeat(4000));

    assertUnreadStreamIsClosed(vertex);
  }

  @Test
  void httpStreamThatIsReadSlowlyStaysOpen() throws IOException {
    VertexId vertex = createVertexId("large", "slow");
    writeChanges(vertex, 3, "\1".repeat(1 << 19));
    try (Socket socket = openSocket(cluster.getLauncher().getNode(2).httpAddress())) {
      socket.setReceiveBufferSize(64 << 10);
      requestChanges(socket, vertex);

      // At this rate, the node's socket stays unwritable for more than two timeouts.
      await()
          .pollInterval(Duration.ofMillis(100))
          .during(Duration.ofSeconds(6))
          .atMost(TestCluster.TIMEOUT)
          .until(() -> socket.getInputStream().readNBytes(32 << 10).length > 0);

      assertThat(socket.getInputStream().readNBytes(10 << 20).length).isEqualTo(10 << 20);
    }
  }

  private static void writeChanges(VertexId vertex, int changeCount, String text) {
    for (int index = 0; index < changeCount; index++) {
      cluster
          .getClient()
          .write(
              Mutations.createRequest(Mutations.putVertex(vertex, Map.of("text", index + text))));
    }
  }

  private static void requestChanges(Socket socket, VertexId vertex) throws IOException {
    String request =
        "GET /v1/shards/%d/changes?from=earliest&labels=%s HTTP/1.1\r\nHost: localhost\r\n\r\n"
            .formatted(cluster.getClient().getTopology().getShard(vertex), vertex.getLabel());
    socket.getOutputStream().write(request.getBytes(UTF_8));
    assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
  }

  private static void assertUnreadStreamIsClosed(VertexId vertex) throws IOException {
    try (Socket socket = openSocket(cluster.getLauncher().getNode(2).httpAddress())) {
      requestChanges(socket, vertex);

      // An empty line is no activity, and fails once the node has closed the connection.
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  catchThrowable(() -> socket.getOutputStream().write("\r\n".getBytes(UTF_8)))
                      != null);
    }
  }

  @Test
  void healthRequestWithLargeServiceNameIsRefusedAlsoWhenCompressed() {
    try (RawGrpcClient grpc = connectGrpc(node)) {
      assertThat(
              grpc.sendRequest(
                  HealthGrpc.getWatchMethod(), createHealthRequest(15_000_000).toByteArray()))
          .isEqualTo("LIMIT_EXCEEDED");
      Throwable failure =
          catchThrowable(
              () ->
                  HealthGrpc.newBlockingStub(grpc.channel)
                      .withCompression("gzip")
                      .watch(createHealthRequest(100_000))
                      .next());
      assertThat(RawGrpcClient.getErrorCode(failure)).isEqualTo("LIMIT_EXCEEDED");
    }
  }

  @Test
  void unauthenticatedConnectionWithThousandsOfCallsIsClosedAndOthersStay() {
    try (RawGrpcClient probe = connectGrpc(node);
        RawGrpcClient excessive = connectGrpc(node)) {
      CompletableFuture<Status> probeStatus = startWatch(probe);
      CompletableFuture<Status> excessiveStatus = startWatch(excessive);
      for (int count = 0; count < 2000 && !excessiveStatus.isDone(); count++) {
        startWatch(excessive);
      }

      assertThat(excessiveStatus.join().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
      assertThat(probe.sendRequest(HealthGrpc.getCheckMethod(), new byte[0])).isEqualTo("OK");
      assertThat(probeStatus).isNotDone();
    }
  }

  private static CompletableFuture<Status> startWatch(RawGrpcClient grpc) {
    CompletableFuture<Status> finalStatus = new CompletableFuture<>();
    ClientCall<HealthCheckRequest, HealthCheckResponse> call =
        grpc.channel.newCall(
            HealthGrpc.getWatchMethod(),
            CallOptions.DEFAULT.withDeadlineAfter(TestCluster.TIMEOUT));
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            finalStatus.complete(status);
          }
        },
        new Metadata());
    call.sendMessage(createHealthRequest(0));
    call.halfClose();
    call.request(Integer.MAX_VALUE);
    return finalStatus;
  }

  private static HealthCheckRequest createHealthRequest(int nameLength) {
    return HealthCheckRequest.newBuilder().setService("x".repeat(nameLength)).build();
  }

  private static RawGrpcClient connectGrpc(LocalNode target) {
    return new RawGrpcClient(target.grpcAddress());
  }

  private static Socket openSocket(String address) throws IOException {
    Socket socket = new Socket();
    socket.connect(HostPort.parse(address).resolve());
    socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
    return socket;
  }

  private static int findLoggedLimit(String log, String address) {
    Matcher matcher =
        Pattern.compile(Pattern.quote(address) + " has reached its limit of (\\d+) connections")
            .matcher(log);
    assertThat(matcher.find()).as("a warning of the limit of %s in %s", address, log).isTrue();
    return Integer.parseInt(matcher.group(1));
  }
}
