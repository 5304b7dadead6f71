package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.ExpectedFailure;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletions in an intact shard that span a switch between two concurrent overrides of shard 0. */
final class HistorySwitchDeletionTest {
  private static final Duration PHASE_DURATION = Duration.ofSeconds(10);
  private static final int EDGE_COUNT = 6000;

  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, 6, 3, Map.of());
  private final Topology topology = cluster.cluster.findNewestTopology().orElseThrow();
  private final List<Integer> sourceNodeIds = topology.getReplicaNodes(0);
  private final int targetShard =
      IntStream.range(1, BlockingCluster.SHARD_COUNT)
          .filter(shard -> Collections.disjoint(topology.getReplicaNodes(shard), sourceNodeIds))
          .findFirst()
          .orElseThrow();
  private final int clientNodeId = topology.getReplicaNodes(targetShard).getFirst();
  private final VertexId source = BlockingCluster.findVertex("source", 0);
  private final VertexId target = BlockingCluster.findVertex("target", targetShard);
  private final VertexId neighbor = BlockingCluster.findVertex("neighbor", targetShard);
  private final WriteRequest erasure =
      Mutations.createRequest(Mutations.withErasure(Mutations.deleteVertex(target))).toBuilder()
          .setRequestId("erasure")
          .build();

  /** The in half has a version of the first history, and the last mirror one of the second. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void erasureCoversAnEdgeThatTheEarlierHistoryHasUpdated(int firstSurvivorIndex) {
    int firstSurvivorId = sourceNodeIds.get(firstSurvivorIndex);
    int secondSurvivorId = sourceNodeIds.get(1 - firstSurvivorIndex);
    updateEdgesAfterOverride(firstSurvivorId, secondSurvivorId);
    cluster.crashNode(firstSurvivorId, Duration.ofHours(1));
    var _ = cluster.send(clientNodeId, erasure);
    cluster.runFor(PHASE_DURATION);

    cluster.forceLeader(secondSurvivorId, 0);
    var _ = cluster.send(secondSurvivorId, createPuts(neighbor, 1, 1));
    cluster.runFor(PHASE_DURATION);
    // Delays the steps, so that edges remain when the erasure logs its bound.
    cluster.setNetworkDelay(secondSurvivorId, Duration.ofMillis(100));
    cluster.healNetwork();
    cluster.runFor(PHASE_DURATION);
    cluster.call(clientNodeId, erasure, WriteResponse.parser());
    cluster.runFor(PHASE_DURATION);

    assertThat(getState(0).getGraph().getEdgeCount(EdgeDirection.OUT)).as("out halves").isOne();
    assertThat(getState(targetShard).getGraph().getVertexCount()).as("vertices").isOne();
  }

  @Test
  @ExpectedFailure("an erasure leaves the edges of a history that returns during it")
  void erasureCoversTheEdgesOfAReturningHistory() {
    int firstSurvivorId = sourceNodeIds.get(0);
    int secondSurvivorId = sourceNodeIds.get(1);
    updateEdgesAfterOverride(firstSurvivorId, secondSurvivorId);
    cluster.forceLeader(secondSurvivorId, 0);
    cluster.healNetwork();
    cluster.isolateNode(firstSurvivorId);
    cluster.runFor(PHASE_DURATION);
    var _ = cluster.send(clientNodeId, erasure);
    cluster.runUntil(() -> getState(targetShard).hasSystemValues(Deletion.KEY_PREFIX));

    cluster.crashNode(secondSurvivorId, Duration.ofHours(1));
    cluster.healNetwork();
    cluster.runFor(PHASE_DURATION);
    cluster.call(clientNodeId, erasure, WriteResponse.parser());
    cluster.runFor(PHASE_DURATION);

    assertThat(getState(0).getGraph().getEdgeCount(EdgeDirection.OUT)).as("out halves").isZero();
  }

  private void updateEdgesAfterOverride(int firstSurvivorId, int secondSurvivorId) {
    cluster.call(clientNodeId, createPuts(target, EDGE_COUNT, 1), WriteResponse.parser());
    cluster.runFor(PHASE_DURATION);
    cluster.crashNode(sourceNodeIds.getLast(), Duration.ofHours(1));
    cluster.isolateNode(secondSurvivorId);
    cluster.runFor(PHASE_DURATION);
    cluster.forceLeader(firstSurvivorId, 0);
    cluster.call(clientNodeId, createPuts(target, EDGE_COUNT, 2), WriteResponse.parser());
    cluster.runFor(PHASE_DURATION);
  }

  private WriteRequest createPuts(VertexId targetVertex, int edgeCount, int amount) {
    WriteRequest.Builder request = WriteRequest.newBuilder();
    for (int index = 0; index < edgeCount; index++) {
      request.addMutations(
          Mutations.putEdge(source, "paid", targetVertex, "p" + index, Map.of("amount", amount)));
    }
    return request.build();
  }

  private ShardState getState(int shard) {
    return cluster.getReplica(cluster.findLeader(shard).orElseThrow(), shard).getState();
  }
}
