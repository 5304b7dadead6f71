package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.IndexedCluster.INDEX_NODE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.metadata.Placement;
import io.raftgraph.engine.runtime.IndexNodes;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.RoutingRequest;
import io.raftgraph.protocol.v1.RoutingResponse;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.TraversalIndexStatus;
import io.raftgraph.protocol.v1.VertexId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexLifecycleTest {
  private static final VertexId VERTEX = BlockingCluster.findVertex("account", 0);
  private static final String SECRET = "the-erased-value";
  private static final Map<String, String> SHORT_RETENTION =
      Map.of("log.retention.time", "30s", "wal.purge.interval", "5s");

  @Test
  void applyReturnsOnceTheIndexIsReadyAndAllNodesThenKnowIt() {
    try (IndexedCluster indexed = new IndexedCluster(Map.of())) {
      indexed.putVertex(VERTEX, 1);
      indexed.applySchema(IndexedCluster.SCHEMA);
      assertThat(indexed.readCount(VERTEX)).isOne();

      assertThat(getRouting(indexed).getReadyIndexNodesList()).containsExactly(INDEX_NODE);
      assertThat(getRouting(indexed).getTraversalIndex().getEdgesMap()).containsKey("transfer");
      indexed.cluster.crashNode(INDEX_NODE, Duration.ofHours(1));
      indexed.cluster.runFor(Duration.ofSeconds(4));
      assertThat(getRouting(indexed).getReadyIndexNodesList()).isEmpty();
    }
  }

  @Test
  void restartUsesTheCheckpointsAndTheLog() {
    try (IndexedCluster indexed = startWithCheckpoints(Map.of())) {
      indexed.cluster.crashNode(INDEX_NODE, Duration.ofSeconds(5));
      indexed.putVertex(VERTEX, 2);
      indexed.cluster.runUntil(() -> indexed.indexMachine.process != null);
      IndexNodes indexNodes = indexed.getLoop().getNode().getIndexNodes();
      assertThat(indexNodes.isOwnIndexStarting()).isTrue();
      indexed.awaitReady();
      assertThat(indexNodes.isOwnIndexStarting()).isFalse();

      assertThat(indexed.readCount(VERTEX)).isEqualTo(2);
      assertThat(indexed.getCount("checkpoint.loads")).isEqualTo(BlockingCluster.SHARD_COUNT);
      assertThat(indexed.getCount("snapshot.copies")).isZero();
    }
  }

  @Test
  void damagedCheckpointIsReplacedByTheSnapshot() {
    try (IndexedCluster indexed = startWithCheckpoints(Map.of())) {
      indexed.cluster.crashNode(INDEX_NODE, Duration.ofSeconds(1));
      indexed.indexMachine.disk.flipRandomBit("traversal-index/shard-0", new Random(1));
      indexed.awaitReady();

      assertThat(indexed.readCount(VERTEX)).isOne();
      assertThat(indexed.getCount("snapshot.copies")).isOne();
    }
  }

  @Test
  void indexThatRetentionHasPassedCopiesTheSnapshot() {
    try (IndexedCluster indexed = startWithCheckpoints(SHORT_RETENTION)) {
      indexed.cluster.crashNode(INDEX_NODE, Duration.ofHours(1));
      indexed.putVertex(VERTEX, 2);
      long lastIndex = indexed.cluster.cluster.observer.getLastIndex(0);
      indexed.cluster.runUntil(
          () ->
              IntStream.rangeClosed(1, 3)
                  .allMatch(
                      nodeId ->
                          indexed.cluster.getReplica(nodeId, 0).getLog().getFirstIndex()
                              > lastIndex));
      // The replicas also have their newest entries in memory.
      IntStream.rangeClosed(1, 3).forEach(indexed.cluster::restartNode);
      indexed.cluster.runUntil(() -> indexed.cluster.findLeader(0).isPresent());
      indexed.indexMachine.downUntilNs = 0;
      indexed.awaitReady();

      assertThat(indexed.readCount(VERTEX)).isEqualTo(2);
      assertThat(indexed.getCount("snapshot.copies")).isPositive();
    }
  }

  @Test
  void erasedDataLeavesTheCheckpointsWithinTheRetentionTime() {
    try (IndexedCluster indexed = startWithCheckpoints(SHORT_RETENTION)) {
      eraseVertex(indexed);
      indexed.cluster.runFor(Duration.ofSeconds(30));

      assertThat(listIndexFilesWithSecret(indexed)).isEmpty();
      assertThat(indexed.listFiles()).hasSize(BlockingCluster.SHARD_COUNT);
    }
  }

  @Test
  void isolatedNodeDropsItsIndexAfterTheRetentionTime() {
    try (IndexedCluster indexed = startWithCheckpoints(SHORT_RETENTION)) {
      indexed.cluster.isolateNode(INDEX_NODE);
      eraseVertex(indexed);
      indexed.cluster.runFor(Duration.ofSeconds(25));
      assertThat(listIndexFilesWithSecret(indexed)).isNotEmpty();

      indexed.cluster.runFor(Duration.ofSeconds(8));
      assertThat(indexed.listFiles()).isEmpty();

      indexed.cluster.healNetwork();
      indexed.awaitReady();
      assertThat(indexed.readCount(VERTEX)).isEqualTo(-1);
    }
  }

  @Test
  void restartsOfAnIsolatedNodeDoNotPostponeTheErasure() {
    try (IndexedCluster indexed =
        startWithCheckpoints(Map.of("log.retention.time", "60s", "wal.purge.interval", "5s"))) {
      indexed.cluster.isolateNode(INDEX_NODE);
      eraseVertex(indexed);

      for (int count = 0; count < 2; count++) {
        indexed.cluster.runFor(Duration.ofSeconds(25));
        assertThat(listIndexFilesWithSecret(indexed)).isNotEmpty();
        indexed.cluster.crashNode(INDEX_NODE, Duration.ofSeconds(1));
      }
      // Each restart may lose the last 10 s of uptime.
      indexed.cluster.runFor(Duration.ofSeconds(35));

      assertThat(indexed.listFiles()).isEmpty();
    }
  }

  @Test
  void restartUsesCheckpointsThatAreOlderThanTheRetentionTimeButCurrent() {
    try (IndexedCluster indexed = startWithCheckpoints(SHORT_RETENTION)) {
      indexed.cluster.runFor(Duration.ofMinutes(3));

      indexed.cluster.crashNode(INDEX_NODE, Duration.ofSeconds(1));
      indexed.awaitReady();
      indexed.cluster.runFor(Duration.ofSeconds(15));

      assertThat(indexed.readCount(VERTEX)).isOne();
      assertThat(indexed.getCount("snapshot.copies")).isZero();
    }
  }

  @Test
  void removedDeclarationFreesTheMemoryAndTheFiles() {
    try (IndexedCluster indexed = startWithCheckpoints(Map.of())) {
      indexed.applySchema(Schema.getDefaultInstance());
      indexed.cluster.runFor(Duration.ofSeconds(2));

      assertThat(indexed.getStatus().getState()).isEqualTo(TraversalIndexStatus.State.UNDECLARED);
      assertThat(indexed.listFiles()).isEmpty();
      assertThat(getRouting(indexed).getReadyIndexNodesList()).isEmpty();
    }
  }

  @Test
  void indexAboveItsMemoryLimitIsDroppedAndReported() {
    try (IndexedCluster indexed = new IndexedCluster(Map.of("index.memory.size", "1KiB"))) {
      indexed.putVertex(VERTEX, 1);

      assertThatThrownBy(() -> indexed.applySchema(IndexedCluster.SCHEMA))
          .hasMessageStartingWith("PARTIALLY_APPLIED: the schema is in force")
          .hasMessageContaining("index.memory.size on the nodes [4]");
      StatusResponse status =
          indexed.cluster.call(StatusRequest.getDefaultInstance(), StatusResponse.parser());
      assertThat(status.getProblemsList())
          .anyMatch(problem -> problem.getDescription().contains("needs more than 1KiB"));
      assertThat(getRouting(indexed).getReadyIndexNodesList()).isEmpty();
    }
  }

  @Test
  void indexStaysReadyWhileAShardHasNoReachableReplica() {
    try (BlockingCluster cluster =
        new BlockingCluster(1, 3, 1, Map.of("node.traversal_index", "true"))) {
      var _ =
          cluster.call(
              ApplySchemaRequest.newBuilder().setSchema(IndexedCluster.SCHEMA).build(),
              ApplySchemaResponse.parser());
      IndexNodes indexNodes = cluster.getReplica(1, 0).getLoop().getNode().getIndexNodes();
      cluster.pauseNode(3, Duration.ofMinutes(1));
      for (int step = 0; step < 200; step++) {
        cluster.runFor(Duration.ofMillis(100));
        assertThat(indexNodes.isOwnIndexReady()).isTrue();
      }

      GetResponse response =
          cluster.call(
              1,
              GetRequest.newBuilder().setVertex(VERTEX).addProperties("count").build(),
              GetResponse.parser());
      assertThat(response.getAnsweredByIndex()).isTrue();
      assertThat(requireNonNull(indexNodes.getOwnStatus()).getReadyShardCount()).isEqualTo(4);
    }
  }

  @Test
  void rebalancingGivesADedicatedNodeNoReplica() {
    try (IndexedCluster indexed = new IndexedCluster(Map.of())) {
      var _ =
          indexed.cluster.send(
              1,
              MembershipChange.newBuilder()
                  .setRebalance(MembershipChange.Rebalance.getDefaultInstance())
                  .build());
      indexed.cluster.runFor(Duration.ofSeconds(10));

      ClusterMap map = getRouting(indexed).getClusterMap();
      assertThat(map.getRebalancing()).isFalse();
      assertThat(Placement.holdsReplica(map, INDEX_NODE)).isFalse();
      assertThat(
              Placement.holdsReplica(
                  Placement.createMap(map.getNodesList(), 8, 3, new Random(1)), INDEX_NODE))
          .isFalse();
    }
  }

  private static IndexedCluster startWithCheckpoints(Map<String, String> settings) {
    IndexedCluster indexed = new IndexedCluster(settings);
    indexed.cluster.write(
        List.of(Mutations.putVertex(VERTEX, Map.of("count", 1, "writer", SECRET))));
    indexed.applySchema(IndexedCluster.SCHEMA);
    indexed.cluster.runUntil(
        () -> indexed.getCount("checkpoint.writes") == BlockingCluster.SHARD_COUNT);
    assertThat(listIndexFilesWithSecret(indexed)).hasSize(1);
    return indexed;
  }

  private static void eraseVertex(IndexedCluster indexed) {
    Mutation.Builder erasure = Mutations.deleteVertex(VERTEX).toBuilder();
    erasure.getDeleteVertexBuilder().setErase(true);
    indexed.cluster.write(List.of(erasure.build()));
  }

  private static List<String> listIndexFilesWithSecret(IndexedCluster indexed) {
    return indexed.cluster.findFilesContaining(SECRET).stream()
        .filter(path -> path.startsWith("traversal-index/"))
        .toList();
  }

  private static RoutingResponse getRouting(IndexedCluster indexed) {
    return indexed.cluster.call(RoutingRequest.getDefaultInstance(), RoutingResponse.parser());
  }
}
