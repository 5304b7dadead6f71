package io.raftgraph.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Recovers real processes from a lost majority while a client stays connected. */
class ForceLeaderIT {
  private static final VertexId ACCOUNT = Elements.createVertexId("account", "a");
  private static final GetRequest READ = GetRequest.newBuilder().setVertex(ACCOUNT).build();

  @TempDir Path directory;

  @Test
  void lostNodesServeNothingUntilTheyReturnWithEmptyDisks() {
    try (TestCluster cluster = TestCluster.start(directory)) {
      RaftGraphClient client = cluster.getClient();
      String earlierBookmark = putBalance(client, "before");
      cluster.runCommand("verify").requireSuccess();
      cluster.killNodes(1, 2);
      cluster.runCommand("admin", "force-leader", "--accept-data-loss").requireSuccess();
      String bookmark = putBalance(client, "after");

      cluster.getLauncher().launchNodes(List.of(1, 2));
      for (int nodeId : List.of(1, 2)) {
        await()
            .atMost(TestCluster.TIMEOUT)
            .ignoreExceptions()
            .until(
                () ->
                    cluster
                        .sendPost(nodeId, "/v1/get_routing", "{}")
                        .body()
                        .contains("continued the cluster without"));
        assertThat(
                cluster
                    .sendPost(
                        nodeId,
                        "/v1/get",
                        "{\"vertex\":{\"label\":\"account\",\"key\":\"a\"},\"consistency\":\"FOLLOWER\",\"timeout_ms\":500}")
                    .body())
            .contains("error")
            .doesNotContain("before");
      }
      // Node 2 is still a seed of the emptied node 1.
      for (int nodeId : List.of(1, 2)) {
        cluster.killNodes(nodeId);
        cluster.getDisk(nodeId).wipe();
        cluster.startNodes(nodeId);
      }
      cluster.awaitComplete();

      cluster.runCommand("verify").requireSuccess();
      GetRequest.Builder followerRead = READ.toBuilder().setConsistency(Consistency.FOLLOWER);
      assertThat(client.get(followerRead.setBookmark(bookmark).build()).toString())
          .contains("after");
      assertThatThrownBy(() -> client.get(followerRead.setBookmark(earlierBookmark).build()))
          .hasMessageContaining("force-leader");
    }
  }

  @Test
  void commandListsTheReturnedElementsThatViolateTheSchema() {
    try (TestCluster cluster =
        TestCluster.start(directory, options -> options.setNodeCount(4).setShardCount(1))) {
      RaftGraphClient client = cluster.getClient();
      List<Integer> replicaNodes = client.getTopology().getReplicas(0);
      int survivor = replicaNodes.getLast();
      putBalance(client, "text");
      cluster.runCommand("verify").requireSuccess();
      cluster.killNodes(survivor);
      client.write(Mutations.deleteVertex(ACCOUNT));
      String schema =
          "{\"schema\":{\"vertices\":{\"account\":{\"properties\":{\"balance\":\"integer\"}}}}}";
      int otherNode = 1 + 2 + 3 + 4 - replicaNodes.stream().mapToInt(id -> id).sum();
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> cluster.sendPost(otherNode, "/v1/apply_schema", schema).statusCode() == 200);
      // The metadata group may be lost too. A node that has a later map has cached the schema.
      JsonNode oldMap = readClusterMap(cluster, otherNode);
      cluster
          .runCommand("admin", "transfer-leader", "--shard=0", "--node=" + replicaNodes.get(1))
          .requireSuccess();
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> !readClusterMap(cluster, otherNode).equals(oldMap));
      cluster.killNodes(replicaNodes.get(0), replicaNodes.get(1));
      cluster.startNodes(survivor);

      CommandResult result = cluster.runCommand("admin", "force-leader", "--accept-data-loss");

      assertThat(result.requireSuccess().errorOutput())
          .contains("property 'balance'", "violate the schema");
    }
  }

  @Test
  void clientThatHasSeenThePlanNeverReturnsToAMajorityThatIsCutOff() {
    try (TestCluster cluster = TestCluster.startWithProxy(directory, _ -> {})) {
      RaftGraphClient client = cluster.getClient();
      putBalance(client, "before");
      cluster.runCommand("verify").requireSuccess();
      cluster.getNetwork().isolate(3);
      // The command line would prefer a node that reaches a majority.
      assertThat(cluster.sendPost(3, "/v1/force_leader", "{\"accept_data_loss\":true}").body())
          .contains("lost_groups");

      // Reads of many shards reach every node, and a node's responses reveal its routing version.
      await()
          .atMost(TestCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(10))
          .until(
              () -> {
                client.get(
                    READ.toBuilder()
                        .setConsistency(Consistency.FOLLOWER)
                        .setVertex(Elements.createVertexId("account", "k" + System.nanoTime()))
                        .build());
                return client.getTopology().routing().getClusterMap().getRecoveryPlansCount() == 1;
              });
      putBalance(client, "after");
      cluster.killNodes(3);

      assertThat(
              cluster
                  .sendPost(1, "/v1/get", "{\"vertex\":{\"label\":\"account\",\"key\":\"a\"}}")
                  .body())
          .contains("before");
      assertThatThrownBy(() -> client.get(READ.toBuilder().setTimeoutMs(3000).build()))
          .hasMessageStartingWith("UNAVAILABLE");

      // The plan was a mistake, so its node is wiped. Only a new client reaches the cluster.
      cluster.getDisk(3).wipe();
      cluster.getNetwork().heal();
      cluster.startNodes(3);
      assertThatThrownBy(() -> client.get(READ.toBuilder().setTimeoutMs(3000).build()))
          .hasMessageStartingWith("UNAVAILABLE");
      try (RaftGraphClient newClient = cluster.getLauncher().createClientBuilder().connect()) {
        assertThat(newClient.get(READ).toString()).contains("before");
      }
    }
  }

  @Test
  void pendingWritesEndAndConsumersStopAtAPlan() {
    try (TestCluster cluster = TestCluster.start(directory)) {
      RaftGraphClient client = cluster.getClient();
      putBalance(client, "before");
      cluster.runCommand("verify").requireSuccess();
      try (ChangeConsumer consumer =
          ChangeConsumer.newBuilder(client).setStart(StartPosition.latest()).start(_ -> {})) {
        assertThat(consumer.getStarted()).succeedsWithin(TestCluster.TIMEOUT);
        cluster.killNodes(1, 2);
        Map<VertexId, CompletableFuture<WriteResponse>> writes = new HashMap<>();
        for (int index = 0; index < 50; index++) {
          VertexId vertex = Elements.createVertexId("account", "pending" + index);
          writes.put(vertex, client.writeAsync(Mutations.putVertex(vertex, Map.of())));
        }

        cluster.runCommand("admin", "force-leader", "--accept-data-loss").requireSuccess();

        writes.forEach(
            (vertex, write) -> {
              try {
                write.join();
              } catch (CompletionException e) {
                assertThat(e.getCause()).hasMessageStartingWith("OUTCOME_UNKNOWN");
                client.write(Mutations.putVertex(vertex, Map.of()));
              }
              assertThat(client.get(vertex).getFound()).isTrue();
            });
        assertThat(consumer.getCompletion())
            .failsWithin(TestCluster.TIMEOUT)
            .withThrowableThat()
            .withMessageContaining("TOKEN_HISTORY_MISMATCH");
      }
    }
  }

  private static JsonNode readClusterMap(TestCluster cluster, int nodeId) {
    return cluster.sendPost(nodeId, "/v1/get_routing", "{}").parseJson().required("cluster_map");
  }

  private static String putBalance(RaftGraphClient client, String balance) {
    return client.write(Mutations.putVertex(ACCOUNT, Map.of("balance", balance))).getBookmark();
  }
}
