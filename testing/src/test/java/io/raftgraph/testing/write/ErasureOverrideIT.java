package io.raftgraph.testing.write;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.server.json.ProtoJson;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.NetworkProxy;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Erasures in an intact shard while the overridden shard of their edges' source fails again. */
class ErasureOverrideIT {
  private static final int BATCH_SIZE = 400;
  private static final int BATCH_COUNT = 100;

  @AutoClose private TestCluster cluster;
  private GraphFixture graph;
  private int sourceShard;
  private int targetShard;
  private List<Integer> sourceNodeIds;
  private List<Integer> targetNodeIds;
  private int clientNodeId;
  private VertexId source;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.startWithProxy(directory, options -> options.setNodeCount(6).setShardCount(2));
    graph = new GraphFixture(cluster);
    var topology = cluster.getClient().getTopology();
    List<Integer> metadataNodeIds =
        topology.routing().getClusterMap().getMetadataGroup().getNodesList();
    // The two shards have disjoint nodes; the one without the metadata group's majority fails.
    sourceShard =
        topology.getReplicas(0).stream().filter(metadataNodeIds::contains).count() < 2 ? 0 : 1;
    targetShard = 1 - sourceShard;
    sourceNodeIds = topology.getReplicas(sourceShard);
    targetNodeIds = topology.getReplicas(targetShard);
    clientNodeId = targetNodeIds.getFirst();
    source = graph.findAccount("source", sourceShard);
  }

  @Test
  void interruptedRepairRecreatesNoVertexAfterTheTargetChangesItsLeader()
      throws InterruptedException {
    int survivorId = sourceNodeIds.get(2);
    VertexId target = graph.findAccount("target", targetShard);
    cluster.getClient().write(Mutations.putEdge(source, "paid", target, "", Map.of()));
    graph.verifyCluster();
    cluster.killNodes(survivorId);
    cluster.getClient().write(Mutations.deleteEdge(source, "paid", target, ""));
    cluster.killNodes(sourceNodeIds.get(0), sourceNodeIds.get(1));
    cluster.startNodes(survivorId);
    cutOneDirection(survivorId, true);
    forceLeader(survivorId);
    interruptRewrite(survivorId, target);
    int targetLeaderId = cluster.awaitLeader(targetShard);
    cluster.killNodes(targetLeaderId);
    cluster.startNodes(targetLeaderId);
    cluster.awaitLeader(targetShard);
    WriteRequest.Builder erasure = createErasure(target);

    sendWrite(clientNodeId, erasure);
    cluster.getNetwork().heal();
    cluster.startNodes(sourceNodeIds.get(0), sourceNodeIds.get(1));
    writeUntilAcknowledged(erasure);

    await().atMost(TestCluster.TIMEOUT).until(() -> cluster.runCommand("verify").exitCode() == 0);
    assertThat(graph.countEdges(source)).isZero();
  }

  @Test
  void erasureThatSpansASwitchOfHistoriesLeavesNoEdge() {
    int firstSurvivorId = sourceNodeIds.get(0);
    int secondSurvivorId = sourceNodeIds.get(1);
    VertexId target = graph.findAccount("target", targetShard);
    writeBatches("put", index -> Mutations.putEdge(source, "paid", target, "p" + index, Map.of()));
    graph.verifyCluster();
    cluster.getNetwork().isolate(secondSurvivorId);
    cluster.killNodes(sourceNodeIds.get(2));
    forceLeader(firstSurvivorId);
    writeBatches(
        "update",
        index -> Mutations.putEdge(source, "paid", target, "p" + index, Map.of("amount", 1)));
    cluster.killNodes(firstSurvivorId);
    WriteRequest.Builder erasure = createErasure(target);
    assertThat(sendWrite(clientNodeId, erasure).getErrorCode()).isEqualTo("OUTCOME_UNKNOWN");

    forceLeader(secondSurvivorId);
    VertexId neighbor = graph.findAccount("neighbor", targetShard);
    sendWrite(
        secondSurvivorId,
        WriteRequest.newBuilder()
            .setTimeoutMs(3000)
            .addMutations(Mutations.putEdge(source, "paid", neighbor, "", Map.of())));
    cluster.getNetwork().heal();
    writeUntilAcknowledged(erasure);

    assertThat(graph.countEdges(source)).isOne();
  }

  /** Opens the two directions alternately, so that the rewrite commits while its mirror is held. */
  private void interruptRewrite(int survivorId, VertexId target) throws InterruptedException {
    GetRequest.Builder request = GetRequest.newBuilder();
    request.getEdgeBuilder().setSource(source).setLabel("paid").setTarget(target);
    Supplier<Object> readVersion =
        () ->
            requireNonNull(
                cluster
                    .sendPost(survivorId, "/v1/get", ProtoJson.toText(request.build()))
                    .parseJson()
                    .get("version"));
    Object initialVersion = readVersion.get();
    for (int roundCount = 0; readVersion.get().equals(initialVersion); roundCount++) {
      assertThat(roundCount).as("round trips before the rewrite").isLessThan(100);
      for (boolean isOutgoing : List.of(false, true)) {
        cutOneDirection(survivorId, isOutgoing);
        Thread.sleep(300);
      }
    }
  }

  private void cutOneDirection(int survivorId, boolean isOutgoing) {
    NetworkProxy network = cluster.getNetwork();
    synchronized (network) {
      network.heal();
      for (int nodeId : targetNodeIds) {
        network.cut(isOutgoing ? survivorId : nodeId, isOutgoing ? nodeId : survivorId);
      }
    }
  }

  private static WriteRequest.Builder createErasure(VertexId vertex) {
    return WriteRequest.newBuilder()
        .setRequestId("erase")
        .setTimeoutMs(5000)
        .addMutations(Mutations.withErasure(Mutations.deleteVertex(vertex)));
  }

  private void forceLeader(int nodeId) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () ->
                CommandResult.run(
                        "admin",
                        "force-leader",
                        "--shard=" + sourceShard,
                        "--node=" + nodeId,
                        "--accept-data-loss",
                        "--address=" + cluster.getLauncher().getNode(nodeId).grpcAddress())
                    .requireSuccess());
  }

  private void writeBatches(String idPrefix, IntFunction<Mutation> createMutation) {
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      writeUntilAcknowledged(createBatch(idPrefix, batch, createMutation));
    }
  }

  private static WriteRequest.Builder createBatch(
      String idPrefix, int batch, IntFunction<Mutation> createMutation) {
    return WriteRequest.newBuilder()
        .setRequestId(idPrefix + batch)
        .addAllMutations(
            IntStream.range(batch * BATCH_SIZE, (batch + 1) * BATCH_SIZE)
                .mapToObj(createMutation)
                .toList());
  }

  private void writeUntilAcknowledged(WriteRequest.Builder request) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(() -> sendWrite(clientNodeId, request).statusCode() == 200);
  }

  private HttpResult sendWrite(int nodeId, WriteRequest.Builder request) {
    return cluster.sendPost(nodeId, "/v1/write", ProtoJson.toText(request.build()));
  }
}
