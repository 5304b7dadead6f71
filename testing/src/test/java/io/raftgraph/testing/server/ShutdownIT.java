package io.raftgraph.testing.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.BatchRequest;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.GraphServiceGrpc;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShutdownIT {
  private static final int EDGE_COUNT = 200;
  private static final int CHUNK_BYTES = 32 << 10;

  /** Fits the default size limit of a batch response. */
  private static final int BATCH_EDGE_COUNT = 70;

  private static final VertexId HUB = Elements.createVertexId("account", "hub");

  @Test
  void stoppingNodeSendsAllOfAnAdmittedResponse(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(1));
        Socket socket = new Socket()) {
      writeEdges(cluster, EDGE_COUNT, 50_000);
      String body =
          "{\"start\":[{\"label\":\"account\",\"key\":\"hub\"}],\"steps\":[{}],\"result\":\"EDGES\",\"edge_properties\":[\"note\"]}";
      URI uri = cluster.getHttpUri(1, "/v1/traverse");
      socket.setReceiveBufferSize(4096);
      socket.connect(new InetSocketAddress(uri.getHost(), uri.getPort()));
      socket
          .getOutputStream()
          .write(
              "POST /v1/traverse HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(body.length(), body)
                  .getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 200");

      CompletableFuture<Void> stop = beginShutdown(cluster);

      assertThat(socket.getInputStream().readAllBytes().length).isGreaterThan(EDGE_COUNT * 50_000);
      stop.join();
    }
  }

  @Test
  void stoppingNodeSendsTheLastMessageOfABatchStream(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(1))) {
      writeEdges(cluster, EDGE_COUNT, 50_000);
      VertexId marker = Elements.createVertexId("account", "marker");
      BatchRequest.Builder batch = BatchRequest.newBuilder();
      batch
          .addCallsBuilder()
          .setId(1)
          .getTraverseBuilder()
          .addStart(HUB)
          .setResult(TraverseRequest.Result.EDGES)
          .addEdgeProperties("note")
          .addStepsBuilder()
          .setLimit(BATCH_EDGE_COUNT);
      batch
          .addCallsBuilder()
          .setId(2)
          .getWriteBuilder()
          .addMutations(Mutations.putVertex(marker, Map.of()));
      ManagedChannel channel =
          NettyChannelBuilder.forTarget(cluster.getLauncher().getNode(1).grpcAddress())
              .usePlaintext()
              .flowControlWindow(64 << 10)
              .maxInboundMessageSize(Integer.MAX_VALUE)
              .build();
      try {
        // The call requests a message only when the previous one has been read.
        var call =
            GraphServiceGrpc.newBlockingV2Stub(channel)
                .withDeadlineAfter(TestCluster.TIMEOUT)
                .batch();
        call.write(batch.build());
        await().atMost(TestCluster.TIMEOUT).until(() -> cluster.getClient().get(marker).getFound());

        CompletableFuture<Void> stop = beginShutdown(cluster);

        List<BatchResult> results = new ArrayList<>();
        while (results.size() < batch.getCallsCount()) {
          results.addAll(call.read().getResultsList());
        }
        assertThat(results)
            .extracting(result -> result.getTraverse().getEdgesCount())
            .contains(BATCH_EDGE_COUNT);
        stop.join();
      } finally {
        channel.shutdownNow();
      }
    }
  }

  /** A large response waits in the kernel, and small ones wait for flow control. */
  @ParameterizedTest
  @CsvSource({"1, 70, 50000, 5242880", "1000, 1, 3000, 65536"})
  void stoppingNodeSendsAllGrpcResponsesOverASlowLink(
      int callCount, int edgeCount, int valueLength, int windowBytes, @TempDir Path directory)
      throws Exception {
    // This client does not retry, so a slow machine must not make the node shed its burst.
    try (TestCluster cluster =
            TestCluster.start(
                directory,
                options -> options.setNodeCount(1).putSetting("admission.target_delay", "1s"));
        ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket nodeSocket = new Socket()) {
      writeEdges(cluster, edgeCount, valueLength);
      URI uri = URI.create("//" + cluster.getLauncher().getNode(1).grpcAddress());
      nodeSocket.setReceiveBufferSize(CHUNK_BYTES);
      nodeSocket.connect(new InetSocketAddress(uri.getHost(), uri.getPort()));
      TraverseRequest.Builder request =
          TraverseRequest.newBuilder()
              .addStart(HUB)
              .setResult(TraverseRequest.Result.EDGES)
              .addEdgeProperties("note");
      request.addStepsBuilder();
      ManagedChannel channel =
          NettyChannelBuilder.forAddress(proxy.getLocalSocketAddress())
              .usePlaintext()
              .flowControlWindow(windowBytes)
              .build();
      channel.getState(/* requestConnection= */ true);
      try (Socket clientSocket = proxy.accept()) {
        startSlowCopy(clientSocket, nodeSocket);
        startSlowCopy(nodeSocket, clientSocket);
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> channel.getState(false) == ConnectivityState.READY);
        var stub = GraphServiceGrpc.newFutureStub(channel).withDeadlineAfter(TestCluster.TIMEOUT);
        var responses =
            Stream.generate(request::build).limit(callCount).map(stub::traverse).toList();
        VertexId marker = Elements.createVertexId("account", "marker");
        var write = stub.write(Mutations.createRequest(Mutations.putVertex(marker, Map.of())));
        await().atMost(TestCluster.TIMEOUT).until(() -> cluster.getClient().get(marker).getFound());

        cluster.stopNodes(1);

        write.get();
        assertThat(responses)
            .allSatisfy(
                response -> assertThat(response.get().getEdgesCount()).isEqualTo(edgeCount));
      } finally {
        channel.shutdownNow();
      }
    }
  }

  /** Copies at most 1.6 MB/s, and closes {@code target} once {@code source} has ended. */
  private static void startSlowCopy(Socket source, Socket target) {
    Thread.ofPlatform()
        .daemon()
        .start(
            new FutureTask<>(
                () -> {
                  try (target) {
                    byte[] chunk = new byte[CHUNK_BYTES];
                    int length;
                    while ((length = source.getInputStream().read(chunk)) >= 0) {
                      target.getOutputStream().write(chunk, 0, length);
                      Thread.sleep(
                          Duration.ofMillis(20).multipliedBy(length).dividedBy(CHUNK_BYTES));
                    }
                    return null;
                  }
                }));
  }

  private static void writeEdges(TestCluster cluster, int edgeCount, int valueLength) {
    for (int index = 0; index < edgeCount; index++) {
      cluster
          .getClient()
          .write(
              Mutations.putEdge(
                  HUB, "paid", HUB, "k" + index, Map.of("note", "x".repeat(valueLength))));
    }
  }

  /** Sends SIGTERM, and returns after a node that does not wait for its clients has exited. */
  private static CompletableFuture<Void> beginShutdown(TestCluster cluster) {
    CompletableFuture<Void> stop = CompletableFuture.runAsync(() -> cluster.stopNodes(1));
    stop.copy().completeOnTimeout(null, 2, TimeUnit.SECONDS).join();
    return stop;
  }
}
