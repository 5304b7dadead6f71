package io.raftgraph.testing.stream;

import static io.raftgraph.testing.stream.StreamFixtures.SHARD_COUNT;
import static io.raftgraph.testing.stream.StreamFixtures.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.cli.cluster.NodeLayout;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ConsumerBuilder;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.ClusterServiceGrpc;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.RoutingRequest;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Consumers whose connections or handlers stop without an error. */
class ConsumerTimeoutIT {
  private static FlowDroppingProxy proxy;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    proxy = new FlowDroppingProxy();
    cluster =
        TestCluster.start(
            directory,
            options -> {
              options.putSetting("stream.group.processing.timeout", "2s");
              for (int nodeId = 1; nodeId <= options.getNodeCount(); nodeId++) {
                options.putNodeSetting(
                    nodeId,
                    "grpc.advertised_address",
                    proxy.addRoute(NodeLayout.getGrpcPort(options.getBasePort(), nodeId)));
              }
            });
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
    proxy.close();
  }

  @Test
  void consumersReconnectAfterTheirFlowsAreDropped() {
    RecordingHandler handler = new RecordingHandler();
    RecordingHandler memberHandler = new RecordingHandler();
    try (RaftGraphClient client = connectClient();
        RaftGraphClient memberClient = connectClient();
        ChangeConsumer consumer = createConsumer(client, "dropped").start(handler);
        ChangeConsumer member =
            createConsumer(memberClient, "dropped").setGroup("dropped").start(memberHandler)) {
      consumer.getStarted().join();
      member.getStarted().join();
      connectToEveryNode(client);
      connectToEveryNode(memberClient);

      proxy.dropEstablishedFlows();
      List<String> keys = writeOverHttp("dropped");

      waitUntilAsserted(
          () -> {
            assertThat(handler.getVertexKeys()).containsExactlyInAnyOrderElementsOf(keys);
            assertThat(memberHandler.getVertexKeys()).hasSameElementsAs(keys);
            assertThat(describeGroup("dropped").findValues("lag_changes"))
                .hasSize(SHARD_COUNT)
                .allMatch(lag -> lag.asLong() == 0);
          });
    }
  }

  @Test
  void writesLeaveAConnectionThatAConsumerHasReplaced() {
    RecordingHandler handler = new RecordingHandler();
    Mutation[] mutations =
        IntStream.range(0, 40)
            .mapToObj(
                index ->
                    Mutations.putVertex(Elements.createVertexId("written", "k" + index), Map.of()))
            .toArray(Mutation[]::new);
    try (RaftGraphClient client = connectClient();
        ChangeConsumer consumer = createConsumer(client, "replaced").start(handler)) {
      consumer.getStarted().join();
      Arrays.stream(mutations).forEach(client::write);

      proxy.dropEstablishedFlows();
      List<String> keys = writeOverHttp("replaced");
      waitUntilAsserted(() -> assertThat(handler.getVertexKeys()).hasSameElementsAs(keys));

      assertThat(mutations).allMatch(mutation -> client.write(mutation).getResultsCount() == 1);
    }
  }

  @Test
  void blockedMemberIsReportedAndLosesItsShardsUntilItsHandlerReturns() {
    CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
    RecordingHandler healthyHandler = new RecordingHandler();
    try (RaftGraphClient client = connectClient();
        ChangeConsumer blocked =
            createConsumer(client, "blocked").setGroup("blocked").start(_ -> unblocked.join())) {
      try {
        blocked.getStarted().join();
        List<String> keys = writeOverHttp("blocked");
        waitUntilAsserted(() -> assertThat(getStatus()).contains("Consumer group blocked is"));

        try (ChangeConsumer _ =
            createConsumer(client, "blocked").setGroup("blocked").start(healthyHandler)) {
          waitUntilAsserted(
              () -> {
                assertThat(healthyHandler.getVertexKeys()).hasSameElementsAs(keys);
                assertThat(getStatus()).doesNotContain("Consumer group blocked is");
              });
          assertThat(describeGroup("blocked").get("members")).hasSize(1);

          unblocked.complete(true);
          waitUntilAsserted(() -> assertThat(healthyHandler.ownedShards).hasSize(SHARD_COUNT / 2));
        }
      } finally {
        unblocked.complete(true);
      }
    }
  }

  @Test
  void memberWhoseFlushIsBlockedLosesItsShards() {
    CompletableFuture<Boolean> flushed = new CompletableFuture<>();
    RecordingHandler blockedHandler =
        new RecordingHandler() {
          @Override
          public CompletableFuture<Boolean> flushOutput() {
            return flushed;
          }
        };
    RecordingHandler healthyHandler = new RecordingHandler();
    try (RaftGraphClient client = connectClient();
        ChangeConsumer blocked =
            createConsumer(client, "flush").setGroup("flush").start(blockedHandler)) {
      blocked.getStarted().join();
      List<String> keys = writeOverHttp("flush");
      try (ChangeConsumer _ =
          createConsumer(client, "flush").setGroup("flush").start(healthyHandler)) {
        waitUntilAsserted(() -> assertThat(healthyHandler.getVertexKeys()).hasSameElementsAs(keys));
      } finally {
        flushed.complete(true);
      }
    }
  }

  private static RaftGraphClient connectClient() {
    return RaftGraphClient.connect(cluster.getClient().getTopology().getAddress(1));
  }

  private static void connectToEveryNode(RaftGraphClient client) {
    for (NodeInfo node : client.getTopology().getNodes()) {
      assertThat(
              ClusterServiceGrpc.newBlockingStub(client.getChannel(node.getId()))
                  .getRouting(RoutingRequest.getDefaultInstance())
                  .getLeadersList())
          .hasSize(SHARD_COUNT);
    }
  }

  private static ConsumerBuilder createConsumer(RaftGraphClient client, String label) {
    return ChangeConsumer.newBuilder(client).setLabels(label).setStart(StartPosition.latest());
  }

  /** HTTP does not pass through the proxy. */
  private static List<String> writeOverHttp(String label) {
    List<String> keys = IntStream.range(0, 40).mapToObj(index -> "k" + index).toList();
    String mutations =
        keys.stream()
            .map(
                key ->
                    "{\"put_vertex\":{\"vertex\":{\"label\":\"%s\",\"key\":\"%s\"}}}"
                        .formatted(label, key))
            .collect(Collectors.joining(","));
    assertThat(cluster.sendPost(1, "/v1/write", "{\"mutations\":[" + mutations + "]}").statusCode())
        .isEqualTo(200);
    return keys;
  }

  private static JsonNode describeGroup(String group) {
    return cluster.sendPost(1, "/v1/describe_group", "{\"group\":\"" + group + "\"}").parseJson();
  }

  private static String getStatus() {
    return cluster.sendGet(1, "/v1/status").body();
  }
}
