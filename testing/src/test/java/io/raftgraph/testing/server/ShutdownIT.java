package io.raftgraph.testing.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
      writeEdges(cluster);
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
      writeEdges(cluster);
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

  @Test
  void stoppingNodeSendsAllOfAGrpcResponseOverASlowLink(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(1));
        ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket nodeSocket = new Socket()) {
      writeEdges(cluster);
      URI uri = URI.create("//" + cluster.getLauncher().getNode(1).grpcAddress());
      nodeSocket.setReceiveBufferSize(CHUNK_BYTES);
      nodeSocket.connect(new InetSocketAddress(uri.getHost(), uri.getPort()));
      TraverseRequest.Builder request =
          TraverseRequest.newBuilder()
              .addStart(HUB)
              .setResult(TraverseRequest.Result.EDGES)
              .addEdgeProperties("note");
      request.addStepsBuilder().setLimit(BATCH_EDGE_COUNT);
      ManagedChannel channel =
          NettyChannelBuilder.forAddress(proxy.getLocalSocketAddress())
              .usePlaintext()
              .flowControlWindow(5 << 20)
              .build();
      var response =
          GraphServiceGrpc.newFutureStub(channel)
              .withDeadlineAfter(TestCluster.TIMEOUT)
              .traverse(request.build());
      try (Socket clientSocket = proxy.accept()) {
        AtomicLong responseBytes = new AtomicLong();
        startSlowCopy(clientSocket, nodeSocket, new AtomicLong());
        startSlowCopy(nodeSocket, clientSocket, responseBytes);
        await().atMost(TestCluster.TIMEOUT).until(() -> responseBytes.get() > CHUNK_BYTES);

        cluster.stopNodes(1);

        assertThat(response.get().getEdgesCount()).isEqualTo(BATCH_EDGE_COUNT);
      } finally {
        channel.shutdownNow();
      }
    }
  }

  /** Copies at most 1.6 MB/s, and closes {@code target} once {@code source} has ended. */
  private static void startSlowCopy(Socket source, Socket target, AtomicLong copiedBytes) {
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
                      copiedBytes.addAndGet(length);
                      Thread.sleep(
                          Duration.ofMillis(20).multipliedBy(length).dividedBy(CHUNK_BYTES));
                    }
                    return null;
                  }
                }));
  }

  private static void writeEdges(TestCluster cluster) {
    for (int index = 0; index < EDGE_COUNT; index++) {
      cluster
          .getClient()
          .write(
              Mutations.putEdge(HUB, "paid", HUB, "k" + index, Map.of("note", "x".repeat(50_000))));
    }
  }

  /** Sends SIGTERM, and returns after a node that does not wait for its clients has exited. */
  private static CompletableFuture<Void> beginShutdown(TestCluster cluster) {
    CompletableFuture<Void> stop = CompletableFuture.runAsync(() -> cluster.stopNodes(1));
    stop.copy().completeOnTimeout(null, 2, TimeUnit.SECONDS).join();
    return stop;
  }
}
