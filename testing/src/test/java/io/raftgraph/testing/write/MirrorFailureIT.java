package io.raftgraph.testing.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raftgraph.client.Mutations;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.server.json.ProtoJson;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Edges whose two shards fail separately. */
class MirrorFailureIT {
  @TempDir Path directory;

  @Test
  void edgeToAnUnavailableShardIsUnconfirmedUntilTheOutboxDeliversIt() {
    try (TestCluster cluster =
        TestCluster.start(
            directory,
            options ->
                options
                    .setShardCount(3)
                    .setReplicaCount(1)
                    .putSetting("write.outbox.size", "16B"))) {
      GraphFixture graph = new GraphFixture(cluster);
      VertexId source = graph.findAccount("a", 0);
      VertexId target = graph.findAccount("a", 1);
      int sourceNode = cluster.awaitPreferredLeader(0);
      int targetNode = cluster.awaitPreferredLeader(1);
      BiFunction<String, VertexId, HttpResult> putEdge =
          (id, vertex) -> {
            var request =
                WriteRequest.newBuilder()
                    .setRequestId(id)
                    .addMutations(Mutations.putEdge(source, "paid", vertex, id, Map.of()));
            boolean isTargetDown =
                vertex.equals(target) && !cluster.getLauncher().isRunning(targetNode);
            return cluster.sendPost(
                sourceNode,
                "/v1/write",
                ProtoJson.toText(request.setTimeoutMs(isTargetDown ? 900 : 30_000).build()));
          };
      assertThat(putEdge.apply("first", target).statusCode()).isEqualTo(200);
      cluster.killNodes(targetNode);

      assertThat(putEdge.apply("delayed", target).getErrorCode()).isEqualTo("OUTCOME_UNKNOWN");
      assertThat(putEdge.apply("delayed", target).getErrorCode()).isEqualTo("OUTCOME_UNKNOWN");
      assertThat(putEdge.apply("other", graph.findAccount("a", 2)).statusCode()).isEqualTo(200);
      assertThat(putEdge.apply("refused", target).getErrorCode()).isEqualTo("OVERLOADED");

      cluster.killNodes(sourceNode);
      cluster.startNodes(sourceNode, targetNode);
      await().atMost(TestCluster.TIMEOUT).until(() -> graph.countEdges(target) == 2);
      assertThat(putEdge.apply("delayed", target).parseJson().get("duplicate").asBoolean())
          .isTrue();
      assertThat(graph.verifyCluster()).isEqualTo(3);
    }
  }

  @Test
  void verifyOfOneShardAlsoStartsFromTheOtherHalvesOfItsEdges() {
    try (TestCluster cluster =
        TestCluster.start(
            directory, options -> options.setNodeCount(1).setReplicaCount(1).setShardCount(3))) {
      GraphFixture graph = new GraphFixture(cluster);
      VertexId source = graph.findAccount("a", 1);
      cluster
          .getClient()
          .write(
              Mutations.putEdge(source, "paid", graph.findAccount("a", 0), "", Map.of()),
              Mutations.putEdge(source, "paid", graph.findAccount("a", 2), "", Map.of()));

      var report = cluster.runCommand("verify", "--shard=0", "--format=json").parseJson();

      assertThat(report.get("replica_count").asInt()).isEqualTo(1);
      assertThat(report.get("checked_half_count").asInt()).isEqualTo(2);
    }
  }

  @Test
  void rebuildKeepsTheEdgesThatAnIntactShardShares() {
    try (TestCluster cluster =
        TestCluster.start(directory, options -> options.setNodeCount(6).setShardCount(2))) {
      GraphFixture graph = new GraphFixture(cluster);
      RaftGraphClient client = cluster.getClient();
      List<Integer> metadataNodes =
          client.getTopology().routing().getClusterMap().getMetadataGroup().getNodesList();
      // The two shards have disjoint nodes; the one without the metadata group's majority fails.
      int failingShard =
          client.getTopology().getReplicas(0).stream().filter(metadataNodes::contains).count() < 2
              ? 0
              : 1;
      List<Integer> nodes = client.getTopology().getReplicas(failingShard);
      VertexId failing = graph.findAccount("a", failingShard);
      VertexId healthy = graph.findAccount("a", 1 - failingShard);
      Consumer<String> putEdges =
          key ->
              client.write(
                  Mutations.putEdge(failing, "paid", healthy, key, Map.of()),
                  Mutations.putEdge(healthy, "paid", failing, key, Map.of()));
      putEdges.accept("saved");
      graph.verifyCluster();
      cluster.killNodes(nodes.get(2));
      putEdges.accept("lost");
      cluster.killNodes(nodes.get(0), nodes.get(1));
      cluster.startNodes(nodes.get(2));
      cluster.runCommand("admin", "force-leader", "--accept-data-loss").requireSuccess();
      putEdges.accept("later");
      cluster.getDisk(nodes.get(0)).wipe();
      cluster.getDisk(nodes.get(1)).wipe();
      cluster.startNodes(nodes.get(0), nodes.get(1));
      cluster.awaitComplete();

      assertThat(graph.verifyCluster()).isEqualTo(6);
    }
  }
}
