package io.raftgraph.testing.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import io.raftgraph.protocol.v1.ForceLeaderResponse;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.server.json.ProtoJson;
import io.raftgraph.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The losses of a rebuild of shard 0 from a survivor that has missed writes. */
class RebuildLossTest {
  private static final Duration UNTIL_WIPED = Duration.ofDays(1);
  private static final VertexId VERTEX = BlockingCluster.findVertex("account", 0);

  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, 5, 3, Map.of());
  private final List<Integer> nodes =
      cluster.cluster.findNewestTopology().orElseThrow().getReplicaNodes(0);
  private final int survivor = nodes.getLast();
  private final int otherNode =
      IntStream.rangeClosed(1, 5).filter(id -> !nodes.contains(id)).findFirst().orElseThrow();

  @Test
  @ExpectedFailure("an erased vertex returns if the survivor of a rebuild missed its erasure")
  void erasedVertexStaysErased() {
    write(Mutations.putVertex(VERTEX, Map.of("name", "secret")));
    stopSurvivor();
    write(Mutations.withErasure(Mutations.deleteVertex(VERTEX)));

    rebuildOnSurvivor();

    assertThat(readVertex().getFound()).as("the erased vertex is found").isFalse();
  }

  @Test
  void retryWithoutFirstAttemptTimeIsRefused() {
    stopSurvivor();
    WriteRequest request =
        Mutations.createRequest(Mutations.putVertex(VERTEX, Map.of())).toBuilder()
            .setRequestId("lost")
            .setRequestIdIsUnique(true)
            .build();
    cluster.call(otherNode, request, WriteResponse.parser());

    rebuildOnSurvivor();

    assertThatThrownBy(() -> cluster.call(otherNode, request, WriteResponse.parser()))
        .hasMessageStartingWith("OUTCOME_UNKNOWN");
    cluster.runFor(Duration.ofSeconds(1));
    WriteRequest.Builder other = request.toBuilder().setRequestId("new");
    other.setFirstAttemptTimeMs(cluster.getTrueTimeMs());
    assertThat(cluster.call(otherNode, other.build(), WriteResponse.parser()).getDuplicate())
        .isFalse();
  }

  @Test
  @ExpectedFailure("a rebuild can restore an element that violates a later schema")
  void elementThatViolatesTheSchemaStaysDeleted() {
    String schemaJson = "{\"vertices\": {\"account\": {\"properties\": {\"risk\": \"integer\"}}}}";
    write(Mutations.putVertex(VERTEX, Map.of("risk", "high")));
    stopSurvivor();
    write(Mutations.deleteVertex(VERTEX));
    cluster.call(
        otherNode,
        ApplySchemaRequest.newBuilder()
            .setSchema(ProtoJson.parse(schemaJson.getBytes(UTF_8), Schema.newBuilder()))
            .build(),
        ApplySchemaResponse.parser());

    rebuildOnSurvivor();

    assertThat(readVertex().getFound()).as("the vertex with a string in risk is found").isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerMemberKeepsTheLastCopyOfALostShard(boolean restartsWithNewMap) {
    write(Mutations.putVertex(VERTEX, Map.of()));
    int formerMember = nodes.getFirst();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.crashNode(formerMember, UNTIL_WIPED);
    cluster.runFor(Duration.ofSeconds(3));
    cluster.call(
        otherNode,
        MembershipChange.newBuilder().setDrainNode(formerMember).build(),
        ClusterMap.parser());
    Topology topology = cluster.cluster.getMachine(otherNode).process.getTopology();
    cluster.runUntil(() -> !topology.getReplicaNodes(0).contains(formerMember));
    cluster.runFor(Duration.ofSeconds(10));
    topology.getReplicaNodes(0).forEach(nodeId -> cluster.crashNode(nodeId, UNTIL_WIPED));
    cluster.cluster.getMachine(formerMember).downUntilNs = 0;
    cluster.runFor(Duration.ofSeconds(3));
    if (restartsWithNewMap) {
      assertThatThrownBy(
              () ->
                  cluster.call(
                      formerMember,
                      ForceLeaderRequest.getDefaultInstance(),
                      ForceLeaderResponse.parser()))
          .hasMessageContaining("accept_data_loss");
      cluster.crashNode(formerMember, Duration.ZERO);
      cluster.runFor(Duration.ofSeconds(3));
    }

    cluster.forceLeader(formerMember);

    GetRequest read = GetRequest.newBuilder().setVertex(VERTEX).build();
    assertThat(cluster.call(formerMember, read, GetResponse.parser()).getFound()).isTrue();
  }

  private void stopSurvivor() {
    cluster.runFor(Duration.ofSeconds(1));
    cluster.crashNode(survivor, UNTIL_WIPED);
    cluster.runFor(Duration.ofSeconds(3));
  }

  private void rebuildOnSurvivor() {
    cluster.cluster.getMachine(survivor).downUntilNs = 0;
    nodes.subList(0, 2).forEach(nodeId -> cluster.crashNode(nodeId, UNTIL_WIPED));
    cluster.runFor(Duration.ofSeconds(3));
    cluster.forceLeader(survivor);
  }

  private void write(Mutation mutation) {
    cluster.call(otherNode, Mutations.createRequest(mutation), WriteResponse.parser());
  }

  private GetResponse readVertex() {
    return cluster.call(
        otherNode, GetRequest.newBuilder().setVertex(VERTEX).build(), GetResponse.parser());
  }
}
