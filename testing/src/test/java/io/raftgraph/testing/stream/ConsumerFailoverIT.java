package io.raftgraph.testing.stream;

import static io.raftgraph.testing.stream.StreamFixtures.createVertexIds;
import static io.raftgraph.testing.stream.StreamFixtures.sumCounter;
import static io.raftgraph.testing.stream.StreamFixtures.waitUntilAsserted;
import static io.raftgraph.testing.stream.StreamFixtures.writeVertices;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ConsumerBuilder;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.ChangeStreamsGrpc;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.ReplicaStatus;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Java consumer and the transports, while real nodes fail or real sockets stall. */
class ConsumerFailoverIT {
  /** Each consumer chooses one of the three nodes at random, so every node gets some. */
  private static final int CONSUMER_COUNT = 32;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = TestCluster.startWithProxy(directory, _ -> {});
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void awaitRecovery() {
    cluster.getNetwork().heal();
    cluster.awaitComplete();
  }

  @Test
  void consumersLeaveAnIsolatedNodeAndAPausedNode() {
    List<RecordingHandler> handlers =
        Stream.generate(RecordingHandler::new).limit(CONSUMER_COUNT).toList();
    List<ChangeConsumer> consumers =
        handlers.stream()
            .map(
                ChangeConsumer.newBuilder(cluster.getClient()).setStart(StartPosition.latest())
                    ::start)
            .toList();
    consumers.forEach(consumer -> consumer.getStarted().join());
    List<String> keys = new ArrayList<>();
    Runnable writeAndAwaitDelivery =
        () -> {
          keys.addAll(writeVertices(cluster, "failover", keys.size(), keys.size() + 40));
          waitUntilAsserted(
              () ->
                  handlers.forEach(
                      handler ->
                          assertThat(handler.getVertexKeys())
                              .containsExactlyInAnyOrderElementsOf(keys)));
        };

    cluster.getNetwork().isolate(1);
    writeAndAwaitDelivery.run();
    awaitRecovery();
    cluster.pauseNode(2);
    writeAndAwaitDelivery.run();
    cluster.resumeNode(2);
    writeAndAwaitDelivery.run();

    consumers.forEach(ChangeConsumer::close);
  }

  @Test
  void consumersOfAnIsolatedLeaderNeverSeeItsUncommittedEntry() {
    List<RecordingHandler> handlers =
        Stream.generate(RecordingHandler::new).limit(CONSUMER_COUNT).toList();
    ConsumerBuilder builder =
        ChangeConsumer.newBuilder(cluster.getClient())
            .setShards(List.of(0))
            .setStart(StartPosition.latest());
    List<ChangeConsumer> consumers = handlers.stream().map(builder::start).toList();
    consumers.forEach(consumer -> consumer.getStarted().join());
    List<VertexId> vertices = createVertexIds("isolated", 0, 4);
    List<String> keys = vertices.stream().map(VertexId::getKey).toList();
    int leader = cluster.awaitPreferredLeader(0);
    assertThat(putOverHttp(leader, vertices.get(0), 30_000).statusCode()).isEqualTo(200);

    cluster.getNetwork().isolate(leader);
    assertThat(putOverHttp(leader, vertices.get(1), 100).getErrorCode())
        .isEqualTo("OUTCOME_UNKNOWN");
    cluster.getClient().write(Mutations.putVertex(vertices.get(2), Map.of()));

    awaitKeys(handlers, keys.get(0), keys.get(2));
    awaitRecovery();
    cluster.getClient().write(Mutations.putVertex(vertices.get(3), Map.of()));
    awaitKeys(handlers, keys.get(0), keys.get(2), keys.get(3));
    consumers.forEach(ChangeConsumer::close);
  }

  @Test
  void snapshotResumesAfterAllNodesCrashAndHandsOverExactly() {
    // Larger than the flow control window, so the server cannot finish while the handler blocks.
    List<VertexId> vertices = createVertexIds("bootstrap", 1, 300);
    cluster
        .getClient()
        .write(
            vertices.stream()
                .map(vertex -> Mutations.putVertex(vertex, Map.of("text", "x".repeat(10_000))))
                .toArray(Mutation[]::new));
    CompletableFuture<Boolean> restarted = new CompletableFuture<>();
    RecordingHandler handler =
        new RecordingHandler() {
          @Override
          public void onSnapshotRow(int shard, SnapshotRow row) {
            restarted.join();
            super.onSnapshotRow(shard, row);
          }
        };
    long writtenIndex =
        cluster.getClient().getStatus().getShards(1).getReplicasList().stream()
            .mapToLong(ReplicaStatus::getAppliedIndex)
            .max()
            .orElseThrow();
    ChangeConsumer consumer =
        ChangeConsumer.newBuilder(cluster.getClient())
            .setShards(List.of(1))
            .setLabels("bootstrap")
            .setStart(StartPosition.snapshot())
            .start(handler);
    consumer.getStarted().join();
    waitUntilAsserted(
        () ->
            assertThat(cluster.getClient().getStatus().getShards(1).getReplicasList())
                .hasSize(3)
                .allMatch(replica -> replica.getSnapshotIndex() > writtenIndex));

    cluster.getClient().write(Mutations.deleteVertex(vertices.getFirst()));
    cluster.killNodes(1, 2, 3);
    cluster.startNodes(1, 2, 3);
    restarted.complete(true);

    waitUntilAsserted(
        () -> assertThat(handler.getVertexKeys()).containsExactly(vertices.getFirst().getKey()));
    assertThat(handler.rows)
        .map(SnapshotRow::getVertex)
        .containsExactlyInAnyOrderElementsOf(vertices);
    consumer.close();
  }

  @Test
  void blockedHandlerOfOneShardDoesNotDelayAnother() {
    CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
    RecordingHandler handler =
        new RecordingHandler() {
          @Override
          public void onChange(ChangeEvent event) throws Exception {
            if (event.getShard() == 0) {
              unblocked.join();
            }
            super.onChange(event);
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(2);
        ChangeConsumer consumer =
            ChangeConsumer.newBuilder(cluster.getClient())
                .setStart(StartPosition.latest())
                .setHandlerExecutor(executor)
                .start(handler)) {
      consumer.getStarted().join();
      try {
        // Each shard gets several times its credit and the call's flow control window.
        for (int shard : List.of(0, 3)) {
          for (VertexId vertex : createVertexIds("blocked", shard, 40)) {
            cluster
                .getClient()
                .write(Mutations.putVertex(vertex, Map.of("text", "x".repeat(100_000))));
          }
        }
        waitUntilAsserted(() -> assertThat(handler.changes).hasSize(40));
      } finally {
        unblocked.complete(true);
      }

      waitUntilAsserted(() -> assertThat(handler.changes).hasSize(80));
    }
  }

  @Test
  void serverBuffersLittleForStalledConsumers() throws IOException {
    ManagedChannel channel =
        NettyChannelBuilder.forTarget(cluster.getLauncher().getGrpcAddresses().getFirst())
            .usePlaintext()
            .flowControlWindow(64 << 10)
            .build();
    URI uri = cluster.getHttpUri(1, "");
    try (Socket socket = new Socket(uri.getHost(), uri.getPort())) {
      double batchCount = sumCounter(cluster, "raftgraph.stream.batches");
      double byteCount = sumCounter(cluster, "raftgraph.stream.bytes");
      socket.setReceiveBufferSize(64 << 10);
      socket
          .getOutputStream()
          .write(
              "GET /v1/shards/2/changes?from=latest HTTP/1.1\r\nHost: localhost\r\n\r\n"
                  .getBytes(UTF_8));
      for (int count = 0; count < 100; count++) {
        ClientCall<SubscribeRequest, StreamBatch> call =
            channel.newCall(ChangeStreamsGrpc.getSubscribeMethod(), CallOptions.DEFAULT);
        call.start(new ClientCall.Listener<>() {}, new Metadata());
        call.sendMessage(
            SubscribeRequest.newBuilder()
                .setShard(2)
                .setFrom(SubscribeRequest.From.LATEST)
                .build());
        call.halfClose();
      }
      waitUntilAsserted(
          () ->
              assertThat(sumCounter(cluster, "raftgraph.stream.batches"))
                  .isGreaterThan(batchCount + 100));

      for (VertexId vertex : createVertexIds("stalled", 2, 300)) {
        cluster.getClient().write(Mutations.putVertex(vertex, Map.of("text", "x".repeat(100_000))));
      }

      // 3 GB are undelivered. Each consumer may hold one change, and the socket a few megabytes.
      assertThat(sumCounter(cluster, "raftgraph.stream.bytes") - byteCount).isBetween(10e6, 25e6);
    } finally {
      channel.shutdownNow();
    }
  }

  private static HttpResult putOverHttp(int nodeId, VertexId vertex, int timeoutMs) {
    return cluster.sendPost(
        nodeId,
        "/v1/write",
        """
        {"timeout_ms": %d, "mutations": [{"put_vertex": {"vertex": {"label": "%s", "key": "%s"}}}]}
        """
            .formatted(timeoutMs, vertex.getLabel(), vertex.getKey()));
  }

  private static void awaitKeys(List<RecordingHandler> handlers, String... expectedKeys) {
    waitUntilAsserted(
        () ->
            handlers.forEach(
                handler -> assertThat(handler.getVertexKeys()).containsExactly(expectedKeys)));
  }
}
