package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.state.Versions;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import io.raftgraph.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links whose target has received versions that the source's history has not assigned. */
class MirrorRewindTest {
  private static final VertexId SOURCE = BlockingCluster.findVertex("account", 0);

  /** The new versions end below, at and above the last lost one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void edgeOfARestoredSoleReplicaGetsItsInHalfOnce(int edgeCount) {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      int nodeId = cluster.findLeader(0).orElseThrow();
      int targetShard = loseEdgesByRestore(cluster);
      // A false confirmation, or an unreachable target, lets the restored replica lead.
      cluster.confirmDisk(nodeId);

      cluster.write(createPuts(targetShard, "new", edgeCount));
      cluster.crashNode(cluster.findLeader(0).orElseThrow(), Duration.ZERO);
      cluster.runFor(Duration.ofSeconds(5));
      cluster.write(createPuts(targetShard, "later", 1));

      assertThat(listInHalfKeys(cluster, targetShard))
          .doesNotHaveDuplicates()
          .hasSize(5 + edgeCount)
          .contains("new0", "later0");
    }
  }

  @Test
  void soleReplicaThatRestartsInAndAfterAnOutageOfItsTargetRepeatsNoMirror() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      int nodeId = cluster.findLeader(0).orElseThrow();
      int targetShard = findRemoteShard(cluster);
      cluster.write(createPuts(targetShard, "old", 2));
      cluster.runFor(Duration.ofSeconds(2));
      cluster.isolateNode(nodeId);
      cluster.crashNode(nodeId, Duration.ZERO);
      cluster.runFor(Duration.ofSeconds(5));
      sendNewEdges(cluster, nodeId, targetShard);
      cluster.crashNode(nodeId, Duration.ZERO);
      cluster.runFor(Duration.ofSeconds(2));
      cluster.healNetwork();
      cluster.runUntil(() -> countHalves(cluster, targetShard, EdgeDirection.IN) == 7);
      cluster.crashNode(nodeId, Duration.ZERO);
      cluster.runFor(Duration.ofSeconds(5));
      cluster.write(createPuts(targetShard, "later", 1));

      assertThat(listInHalfKeys(cluster, targetShard)).doesNotHaveDuplicates().hasSize(8);
    }
  }

  @Test
  void edgeOfARestoredSoleReplicaGetsItsInHalfAfterAnotherRestart() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      int nodeId = cluster.findLeader(0).orElseThrow();
      int targetShard = loseEdgesByRestore(cluster);
      cluster.isolateNode(nodeId);
      cluster.confirmDisk(nodeId);
      sendNewEdges(cluster, nodeId, targetShard);
      cluster.crashNode(nodeId, Duration.ZERO);
      cluster.runFor(Duration.ofSeconds(2));
      cluster.healNetwork();
      cluster.runFor(Duration.ofSeconds(10));

      assertThat(listInHalfKeys(cluster, targetShard)).contains("new0", "new4");
    }
  }

  private static void sendNewEdges(BlockingCluster cluster, int nodeId, int targetShard) {
    cluster.send(
        nodeId,
        WriteRequest.newBuilder()
            .addAllMutations(createPuts(targetShard, "new", 5))
            .setRequestId("in the outage")
            .setRequestIdIsUnique(true)
            .build());
    cluster.runFor(Duration.ofSeconds(5));
  }

  @Test
  void halvesAgreeAfterASoleReplicaIsRestored() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      int nodeId = cluster.findLeader(0).orElseThrow();
      int targetShard = loseEdgesByRestore(cluster);
      assertThat(cluster.findLeader(0)).isEmpty();

      cluster.forceLeader(nodeId);

      assertThat(countHalves(cluster, targetShard, EdgeDirection.IN))
          .isEqualTo(countHalves(cluster, 0, EdgeDirection.OUT));
    }
  }

  @Test
  void restoredSoleReplicaThatLacksInHalvesDoesNotLead() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      VertexId source = BlockingCluster.findVertex("account", findRemoteShard(cluster));

      loseWriteByRestore(cluster, List.of(Mutations.putEdge(source, "paid", SOURCE, "", Map.of())));

      assertThat(cluster.findLeader(0)).isEmpty();
    }
  }

  @Test
  @ExpectedFailure("no other node knows of the writes that a restored sole replica has lost")
  void restoredSoleReplicaThatLacksOnlyAVertexDoesNotLead() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      loseWriteByRestore(cluster, List.of(Mutations.putVertex(SOURCE, Map.of("risk", 1))));

      assertThat(cluster.findLeader(0)).isEmpty();
    }
  }

  /** Release 0.3.0 stored such a link after a concurrent override that lost. */
  @Test
  void linkWithAVersionOfAHigherEpochAcceptsNewMirrors() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      cluster.write(createPuts(1, "kept", 1));
      int nodeId = cluster.findLeader(1).orElseThrow();
      Replica target = cluster.getReplica(nodeId, 1);
      cluster
          .cluster
          .getMachine(nodeId)
          .process
          .runOnLoop(
              target.getLoop(),
              () ->
                  target
                      .getEvaluator()
                      .getRebuildEvaluator()
                      .setLinkPositions(0, 0, Versions.getOffset(2) + 5));
      cluster.runFor(Duration.ofSeconds(1));

      cluster.write(createPuts(1, "new", 2));

      assertThat(listInHalfKeys(cluster, 1)).containsExactly("kept0", "new0", "new1");
    }
  }

  /** The rebuild copies the outbox, so the target has versions that no channel has sent. */
  @Test
  void rebuiltSoleReplicaGetsNoCopiedMirrorAgain() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      int sourceNode = cluster.findLeader(0).orElseThrow();
      int targetNode = cluster.findLeader(1).orElseThrow();
      cluster.crashNode(targetNode, Duration.ofDays(1));
      cluster.send(
          sourceNode,
          WriteRequest.newBuilder().addAllMutations(createPuts(1, "pending", 2)).build());
      cluster.runFor(Duration.ofSeconds(10));

      cluster.forceLeader(sourceNode);
      cluster.runFor(Duration.ofSeconds(10));

      assertThat(listInHalfKeys(cluster, 1)).containsExactlyInAnyOrder("pending0", "pending1");
    }
  }

  /** Restores the disk of shard 0 so that it loses three edges, and returns their target shard. */
  private static int loseEdgesByRestore(BlockingCluster cluster) {
    int targetShard = findRemoteShard(cluster);
    cluster.write(createPuts(targetShard, "kept", 1));
    loseWriteByRestore(cluster, createPuts(targetShard, "lost", 3));
    return targetShard;
  }

  private static int findRemoteShard(BlockingCluster cluster) {
    return IntStream.range(1, BlockingCluster.SHARD_COUNT)
        .filter(shard -> !cluster.findLeader(shard).equals(cluster.findLeader(0)))
        .findFirst()
        .orElseThrow();
  }

  private static void loseWriteByRestore(BlockingCluster cluster, List<Mutation> mutations) {
    Machine machine = cluster.cluster.getMachine(cluster.findLeader(0).orElseThrow());
    cluster.runFor(Duration.ofSeconds(2));
    SimulatedFileSystem.Image backup = machine.disk.captureImage();
    List<Entry> log = cluster.cluster.observer.getEntries(0);
    List<Change> changes = cluster.cluster.observer.getChangesByShard().getFirst();
    int entryCount = log.size();
    int changeCount = changes.size();
    cluster.write(mutations);
    // A source logs the target's index with its next trim.
    cluster.runFor(Duration.ofSeconds(2));
    cluster.cluster.cutPower(machine, 0);
    machine.disk.restoreImage(backup);
    // The observer would report the entries that the restore loses.
    log.subList(entryCount, log.size()).clear();
    changes.subList(changeCount, changes.size()).clear();
    cluster.runFor(Duration.ofSeconds(5));
  }

  private static List<Mutation> createPuts(int targetShard, String keyPrefix, int count) {
    VertexId target = BlockingCluster.findVertex("account", targetShard);
    return IntStream.range(0, count)
        .mapToObj(index -> Mutations.putEdge(SOURCE, "paid", target, keyPrefix + index, Map.of()))
        .toList();
  }

  private static long countHalves(BlockingCluster cluster, int shard, EdgeDirection direction) {
    return cluster
        .getReplica(cluster.findLeader(shard).orElseThrow(), shard)
        .getState()
        .getGraph()
        .getEdgeCount(direction);
  }

  private static List<String> listInHalfKeys(BlockingCluster cluster, int shard) {
    return cluster.getChanges(shard).stream()
        .filter(change -> change.getOperation() == Change.Operation.PUT_IN_EDGE)
        .map(change -> change.getEdge().getKey())
        .toList();
  }
}
