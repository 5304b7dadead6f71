package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.BlockingCluster.NODE_COUNT;
import static io.raftgraph.testing.simulation.BlockingCluster.findVertex;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot that is not in the page cache delays only the work that needs its pages. */
class PageCacheTest {
  private static final int SHARD = 0;
  private static final int TARGET_SHARD = 1;
  private static final int EDGE_COUNT = 3000;
  private static final VertexId HUB = findVertex("account", SHARD);

  @AutoClose
  private final BlockingCluster cluster =
      new BlockingCluster(
          1,
          Map.of(
              "query.slice_edges", "64",
              "raft.tail.size", "1KiB",
              "raft.replay.entries", "4",
              "scrub.interval", "1h"));

  @BeforeEach
  void writeSnapshot() {
    for (int first = 0; first < EDGE_COUNT; first += 500) {
      putEdges(first, 500, 1);
    }
    for (int shard : List.of(TARGET_SHARD, SHARD)) {
      Replica leader = cluster.getReplica(cluster.findLeader(shard).orElseThrow(), shard);
      leader.getLoop().execute(leader::requestCheckpoint);
    }
    cluster.runFor(Duration.ofSeconds(1));
    cluster.runUntil(
        () ->
            IntStream.rangeClosed(1, NODE_COUNT).allMatch(nodeId -> getSnapshotIndex(nodeId) > 0));
  }

  /** The limits select a node's read, and a read of the shard that takes many slices. */
  @ParameterizedTest
  @ValueSource(ints = {10, EDGE_COUNT})
  void coldReadIsRightAndBlocksNoLoop(int limit) {
    List<Edge> expected = readEdges(EDGE_COUNT).subList(0, limit);
    updateCaches(cache -> cache.isPartial = true);

    assertThat(readEdges(limit)).hasSize(limit).isEqualTo(expected);
    assertThat(sumCounters("raftgraph.page.waits")).isPositive();
    assertThat(countBlockingLoads()).isZero();
  }

  @Test
  void readEndsAlthoughItsPagesAreAlwaysEvicted() {
    List<Edge> expected = readEdges(EDGE_COUNT);
    updateCaches(
        cache -> {
          cache.isPartial = true;
          cache.evictionChance = 1;
        });

    assertThat(readEdges(EDGE_COUNT)).isEqualTo(expected);
  }

  @Test
  void shardCommitsWhileAReadWaitsForTheDisk() {
    List<Edge> expected = readEdges(EDGE_COUNT).subList(0, 10);
    VertexId card = findVertex("card", SHARD);
    // Its row is then in the delta, so its next write needs no page.
    cluster.write(List.of(Mutations.putVertex(card, Map.of("risk", 1))));
    long term = cluster.getReplica(1, SHARD).getTerm();
    updateCaches(cache -> cache.isPartial = true);
    cluster.stallBackgroundTasks(true);
    CompletableFuture<byte[]> read = cluster.send(1, createRequest(10));
    cluster.runFor(Duration.ofSeconds(1));

    cluster.write(List.of(Mutations.putVertex(card, Map.of("risk", 2))));

    assertThat(read).isNotDone();
    cluster.stallBackgroundTasks(false);
    cluster.runUntil(read::isDone);
    assertThat(BlockingCluster.parseResponse(read, TraverseResponse.parser()).getEdgesList())
        .isEqualTo(expected);
    assertThat(cluster.getReplica(1, SHARD).getTerm()).isEqualTo(term);
  }

  @Test
  void unreadablePageQuarantinesItsReplicaAndAnotherOneAnswers() {
    List<Edge> expected = readEdges(EDGE_COUNT);
    Machine leader = cluster.cluster.getMachine(findLeader());
    leader.hasFlippedBit = true;
    leader.process.pageCache.isPartial = true;
    leader.process.pageCache.readErrorChance = 1;

    TraverseResponse response =
        cluster.call(leader.nodeId, createRequest(EDGE_COUNT), TraverseResponse.parser());

    assertThat(response.getEdgesList()).isEqualTo(expected);
    cluster.runUntil(() -> sumCounters("raftgraph.replicas.quarantined") == 1);
  }

  @Test
  void replicaOpensBeforeItsSnapshotIsReadAndIsRepairedIfThatIsDamaged() {
    List<Edge> expected = readEdges(EDGE_COUNT);
    int nodeId = findLeader() % NODE_COUNT + 1;
    Machine machine = cluster.cluster.getMachine(nodeId);
    Replica replica = cluster.getReplica(nodeId, SHARD);
    String path =
        replica.getShardLog().getSnapshots().getPath(replica.getAppliedState().getSnapshotId());
    machine.hasFlippedBit = true;
    machine.disk.flipBit(path, 1000 * Byte.SIZE);
    machine.hasPartialCache = true;
    machine.stallsPreloads = true;

    cluster.restartNode(nodeId);
    cluster.runUntil(() -> cluster.getReplica(nodeId, SHARD).isCurrent());
    assertThat(getSnapshotIndex(nodeId)).isPositive();
    assertThat(sumCounters("raftgraph.replicas.quarantined")).isZero();

    machine.stallsPreloads = false;
    cluster.runUntil(() -> sumCounters("raftgraph.replicas.quarantined") == 1);
    cluster.runUntil(() -> Convergence.findUnmetConditions(cluster.cluster).isEmpty());
    assertThat(readEdges(EDGE_COUNT)).isEqualTo(expected);
  }

  @Test
  void repairLoadsThePagesOfItsUpdatesInTheBackground() {
    int nodeId = findLeader() % NODE_COUNT + 1;
    Machine machine = cluster.cluster.getMachine(nodeId);
    machine.hasPartialCache = true;
    cluster.crashNode(nodeId, Duration.ofSeconds(5));
    for (int first = 0; first < 100; first += 5) {
      putEdges(first, 5, 2);
    }
    long lastIndex = cluster.getReplica(findLeader(), SHARD).getAppliedIndex();

    cluster.runUntil(
        () ->
            machine.process != null
                && machine.process.hasReplicaMatching(
                    SHARD, replica -> replica.getAppliedIndex() >= lastIndex));

    assertThat(sumCounters("raftgraph.repair.received.bytes")).isPositive();
    assertThat(sumCounters("raftgraph.page.waits")).isPositive();
    assertThat(countBlockingLoads()).isZero();
  }

  @Test
  void writesLoadTheirPagesInTheBackground() {
    updateCaches(cache -> cache.isPartial = true);

    putEdges(1000, 20, 2);
    putEdges(EDGE_COUNT, 20, 2);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(sumCounters("raftgraph.page.waits")).isPositive();
    assertThat(countBlockingLoads()).isZero();
    assertThat(readEdges(2 * EDGE_COUNT)).hasSize(EDGE_COUNT + 20);
  }

  @Test
  void followerAcknowledgesButAppliesOnlyOnceItsPagesAreLoaded() {
    Machine follower = evictFollowerPages();
    Replica replica = cluster.getReplica(follower.nodeId, SHARD);
    long appliedIndex = replica.getAppliedIndex();
    cluster.crashNode(follower.nodeId % NODE_COUNT + 1, Duration.ofMinutes(1));
    cluster.runFor(Duration.ofSeconds(5));
    follower.stallsBackgroundTasks = true;

    updateHub();
    cluster.runFor(Duration.ofMillis(500));

    assertThat(replica.getAppliedIndex()).isLessThan(replica.getRaft().lastIndex());
    assertThat(readRisk(follower.nodeId)).isEqualTo(readRisk(findLeader())).isNotEmpty();
    follower.stallsBackgroundTasks = false;
    cluster.runFor(Duration.ofMillis(50));
    assertThat(replica.getAppliedIndex())
        .isGreaterThan(appliedIndex)
        .isEqualTo(replica.getRaft().lastIndex());
    assertThat(countBlockingLoads()).isZero();
  }

  /** Otherwise the follower would keep every later entry in memory. */
  @Test
  void followerWhosePagesStayQueuedReadsThemItself() {
    Machine follower = evictFollowerPages();
    follower.stallsBackgroundTasks = true;

    updateHub();
    cluster.runFor(Duration.ofSeconds(4));

    Replica replica = cluster.getReplica(follower.nodeId, SHARD);
    assertThat(replica.getAppliedIndex()).isEqualTo(replica.getRaft().lastIndex());
    assertThat(countBlockingLoads()).isPositive();
  }

  private Machine evictFollowerPages() {
    Machine follower = cluster.cluster.getMachine(findLeader() % NODE_COUNT + 1);
    follower.process.pageCache.isPartial = true;
    return follower;
  }

  private void updateHub() {
    cluster.call(
        findLeader(),
        Mutations.createRequest(Mutations.putVertex(HUB, Map.of("risk", 1))),
        WriteResponse.parser());
  }

  private List<Property> readRisk(int nodeId) {
    return cluster
        .call(nodeId, GetRequest.newBuilder().setVertex(HUB).build(), GetResponse.parser())
        .getPropertiesList();
  }

  private void putEdges(int first, int count, int amount) {
    List<Mutation> mutations =
        IntStream.range(first, first + count)
            .mapToObj(
                number ->
                    Mutations.putEdge(
                        HUB,
                        "paid",
                        findVertex("shop", TARGET_SHARD),
                        "p" + number,
                        Map.of("amount", amount)))
            .toList();
    cluster.call(
        findLeader(),
        WriteRequest.newBuilder().addAllMutations(mutations).build(),
        WriteResponse.parser());
  }

  private List<Edge> readEdges(int limit) {
    return cluster.traverse(createRequest(limit)).getEdgesList();
  }

  private static TraverseRequest createRequest(int limit) {
    return TraverseRequest.newBuilder()
        .addStart(HUB)
        .addSteps(Step.newBuilder().addLabels("paid").setLimit(limit))
        .setResult(TraverseRequest.Result.EDGES)
        .build();
  }

  private int findLeader() {
    cluster.runUntil(() -> cluster.findLeader(SHARD).isPresent());
    return cluster.findLeader(SHARD).orElseThrow();
  }

  private long getSnapshotIndex(int nodeId) {
    return cluster.getReplica(nodeId, SHARD).getAppliedState().getSnapshotId().index();
  }

  private void updateCaches(Consumer<SimulatedPageCache> update) {
    cluster.cluster.getProcesses().forEach(process -> update.accept(process.pageCache));
  }

  private long countBlockingLoads() {
    return cluster.cluster.getProcesses().stream()
        .mapToLong(process -> process.pageCache.blockingLoadCount)
        .sum();
  }

  private double sumCounters(String name) {
    return Convergence.sumCounters(cluster.cluster, name);
  }
}
