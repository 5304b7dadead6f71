package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.mirror.InboundFlush;
import io.raftgraph.engine.mirror.PeerHistories;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.state.MirrorBatchHeader;
import io.raftgraph.graph.state.OverrideState;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VerifyEdgesRequest;
import io.raftgraph.protocol.v1.VerifyEdgesResponse;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.testing.ExpectedFailure;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class ConcurrentOverrideTest {
  private static final int NODE_COUNT = 4;
  private static final Duration PHASE_DURATION = Duration.ofSeconds(10);
  private static final MessageType MIRROR_BATCH = new MessageType(60);
  private static final int CONCURRENT_EPOCH = 100;
  private static final int SECOND_GENERATION_EPOCH = 200;

  // Nodes 2 and 3 are alone in their racks, so each shard is on both, and on node 1 or 4.
  private static final int FIRST_SURVIVOR_ID = 3;
  private static final int SECOND_SURVIVOR_ID = 2;

  @AutoClose
  private final BlockingCluster cluster = new BlockingCluster(1, NODE_COUNT, 3, Map.of());

  @Test
  void overrideFollowsAnEpochThatOnlyOtherShardsHaveStored() {
    List<Integer> replicaIds =
        cluster.cluster.findNewestTopology().orElseThrow().getReplicaNodes(0);
    storeRepairOfLostEpochInNeighbor();
    replicaIds.subList(0, 2).forEach(id -> cluster.crashNode(id, Duration.ofHours(1)));
    cluster.runFor(PHASE_DURATION);

    cluster.forceLeader(replicaIds.getLast(), 0);

    assertThat(HistoryEpochs.getEpoch(cluster.getReplica(replicaIds.getLast(), 0).getTerm()))
        .isGreaterThan(100);
  }

  @Test
  void overrideWithALowerEpochThanALostOneIsRepaired() {
    storeRepairOfLostEpochInNeighbor();
    loseInHalf();
    cluster.runFor(PHASE_DURATION);

    assertThat(countEdges(0, EdgeDirection.IN)).isOne();
  }

  @Test
  void erasureWaitsForTheRepairOfALowerEpoch() {
    storeRepairOfLostEpochInNeighbor();
    int survivorId = loseInHalf();

    eraseVertex(survivorId, 0);
    cluster.runFor(PHASE_DURATION);

    assertThat(countEdges(1, EdgeDirection.OUT)).isZero();
  }

  @Test
  void returningOverrideRestoresItsInHalves() {
    int targetShard = restartFirstSurvivorAfterSecondRepair();

    assertThat(countEdges(targetShard, EdgeDirection.IN)).as("in halves").isOne();
  }

  @Test
  void erasureWaitsForTheInHalvesOfAReturningOverride() {
    int targetShard = overrideWhileFirstSurvivorIsDown();
    cluster.runFor(PHASE_DURATION.multipliedBy(2));
    waitForFirstHistory();

    eraseVertex(FIRST_SURVIVOR_ID, targetShard);
    cluster.runFor(PHASE_DURATION);

    assertThat(countEdges(0, EdgeDirection.OUT)).isZero();
    assertThat(countEdges(targetShard, EdgeDirection.IN)).isZero();
  }

  @Test
  @ExpectedFailure("the edges of a returning override recreate a vertex that was erased meanwhile")
  void returningOverrideDoesNotRecreateAnErasedVertex() {
    int targetShard = overrideWhileFirstSurvivorIsDown();
    cluster.runFor(PHASE_DURATION);
    eraseVertex(SECOND_SURVIVOR_ID, targetShard);
    waitForFirstHistory();
    cluster.runFor(PHASE_DURATION.multipliedBy(2));

    assertThat(countEdges(targetShard, EdgeDirection.IN)).as("in halves").isZero();
  }

  @Test
  void versionBoundsAndRaftAgreeOnGenerations() {
    for (int epoch = 0; epoch < 1000; epoch++) {
      long history = HistoryEpochs.getHistoryNumber(HistoryEpochs.getFirstTerm(epoch));
      long nextHistory = HistoryEpochs.getHistoryNumber(HistoryEpochs.getFirstTerm(epoch + 1));

      assertThat(OverrideState.isVersionWithinBound((long) epoch << 38, (epoch + 1L) << 38))
          .isEqualTo(HistoryEpochs.compareGenerations(history, nextHistory) < 0);
    }
  }

  /** A third shard without a majority keeps the deletion running during the switch. */
  @Test
  void deletionThatSpansASwitchToALowerEpochKeepsALaterPut() {
    int intactShard = findIntactShard();
    int failedShard = findShard(true);
    putEdge(FIRST_SURVIVOR_ID, failedShard, intactShard);
    Mutation delete = Mutations.deleteVertex(BlockingCluster.findVertex("account", intactShard));
    overrideWithLowerEpoch(
        () -> {
          putEdge(FIRST_SURVIVOR_ID, 0, intactShard);
          var _ = cluster.send(FIRST_SURVIVOR_ID, Mutations.createRequest(delete));
        });
    putEdge(SECOND_SURVIVOR_ID, 0, intactShard, "new");

    cluster.forceLeader(SECOND_SURVIVOR_ID, failedShard);
    cluster.runFor(PHASE_DURATION.multipliedBy(2));

    assertThat(countEdges(failedShard, EdgeDirection.OUT)).as("earlier edges").isZero();
    assertThat(countEdges(0, EdgeDirection.OUT)).as("later edges").isOne();
    assertThat(countEdges(intactShard, EdgeDirection.IN)).as("in halves").isOne();
  }

  @Test
  void returningOverrideRepairsTheEdgesOfTheDiscardedHistory() {
    int intactShard = overrideWhileFirstSurvivorIsDown();
    cluster.runFor(PHASE_DURATION);
    putEdge(SECOND_SURVIVOR_ID, 0, intactShard, "discarded");
    putEdge(SECOND_SURVIVOR_ID, intactShard, 0, "kept");
    waitForFirstHistory();
    putEdge(FIRST_SURVIVOR_ID, 0, intactShard, "new");
    cluster.runFor(PHASE_DURATION);

    assertThat(countEdges(0, EdgeDirection.OUT)).isEqualTo(2);
    assertThat(countEdges(intactShard, EdgeDirection.IN)).isEqualTo(2);
    assertThat(countEdges(0, EdgeDirection.IN)).isOne();
  }

  @Test
  void lowerEpochSatisfiesABookmarkFromTheNextLeaderOfTheNeighbor() {
    int intactShard = findIntactShard();
    overrideWithLowerEpoch(() -> putEdge(FIRST_SURVIVOR_ID, intactShard, 0));
    putEdge(SECOND_SURVIVOR_ID, intactShard, 0, "new");
    cluster.runFor(PHASE_DURATION);
    cluster.restartNode(cluster.findLeader(intactShard).orElseThrow());
    cluster.runFor(PHASE_DURATION);

    String bookmark = putEdge(SECOND_SURVIVOR_ID, intactShard, 0, "new").getBookmark();

    assertThatCode(() -> readVertex(SECOND_SURVIVOR_ID, bookmark)).doesNotThrowAnyException();
  }

  /** The mirror changes no edge, but its version becomes the bound of the next deletion. */
  @Test
  void erasureCoversAnEdgeAfterALowerVersionFromAConcurrentHistory() {
    int survivorId = overrideShard();
    putEdge(survivorId);
    Change.Builder delete = cluster.getChanges(0).getLast().toBuilder();
    delete.setOperation(Change.Operation.DELETE_OUT_EDGE).clearAfter();
    delete.getEdgeBuilder().setKey("absent").setVersion(1);
    ShardCall batch =
        ShardCall.of(
            output -> {
              createLostHeader(CONCURRENT_EPOCH).encode(output);
              output.writeVarint(1).writeMessage(delete.build());
            },
            _ -> {},
            _ -> {});
    EngineLoop loop = cluster.getReplica(survivorId, 0).getLoop();
    long deadlineNs = loop.getNowNs() + PHASE_DURATION.toNanos();
    loop.execute(() -> loop.getCalls().callLeader(1, MIRROR_BATCH, deadlineNs, batch));
    cluster.runUntil(() -> !cluster.getChanges(1).getLast().hasAfter());

    eraseVertex(survivorId, 1);

    assertThat(countEdges(0, EdgeDirection.OUT)).isZero();
  }

  @Test
  void manualRepairRestoresTheInHalvesOfAReturningOverride() {
    int targetShard = restartFirstSurvivorAfterSecondRepair();
    assertThat(countEdges(0, EdgeDirection.OUT)).isOne();

    cluster.call(
        cluster.findLeader(0).orElseThrow(),
        VerifyEdgesRequest.newBuilder().setShard(0).setRepair(true).build(),
        VerifyEdgesResponse.parser());
    cluster.runFor(PHASE_DURATION);

    assertThat(countEdges(targetShard, EdgeDirection.IN)).isOne();
  }

  @Test
  void repairOfALowerEpochDoesNotBlockDeletes() {
    int intactShard = findIntactShard();
    overrideWithLowerEpoch(() -> putEdge(FIRST_SURVIVOR_ID, 0, intactShard));
    putVertex(SECOND_SURVIVOR_ID);

    assertThatCode(() -> deleteVertex(SECOND_SURVIVOR_ID, "unconnected"))
        .doesNotThrowAnyException();
  }

  @Test
  void lowerEpochSatisfiesTheBookmarkOfANewEdge() {
    int intactShard = findIntactShard();
    overrideWithLowerEpoch(() -> putEdge(FIRST_SURVIVOR_ID, intactShard, 0));
    String bookmark = putEdge(SECOND_SURVIVOR_ID, intactShard, 0, "new").getBookmark();

    assertThatCode(() -> readVertex(SECOND_SURVIVOR_ID, bookmark)).doesNotThrowAnyException();
  }

  @Test
  void nodeThatKnowsOnlyALostOverrideDoesNotStopTheShard() {
    List<Integer> replicaIds =
        cluster.cluster.findNewestTopology().orElseThrow().getReplicaNodes(0).stream()
            .sorted()
            .toList();
    int observerId =
        IntStream.rangeClosed(1, NODE_COUNT)
            .filter(id -> !replicaIds.contains(id))
            .findFirst()
            .orElseThrow();
    int firstSurvivorId = replicaIds.getLast();
    int secondSurvivorId = replicaIds.getFirst();
    replicaIds.subList(0, 2).forEach(id -> cluster.crashNode(id, Duration.ofSeconds(25)));
    cluster.runFor(PHASE_DURATION);
    cluster.forceLeader(firstSurvivorId, 0);
    putVertex(observerId);
    cluster.runFor(PHASE_DURATION);
    cluster.crashNode(firstSurvivorId, Duration.ofHours(1));
    cluster.isolateNode(observerId);
    cluster.isolateNode(secondSurvivorId);
    cluster.runFor(PHASE_DURATION);
    cluster.forceLeader(secondSurvivorId, 0);

    cluster.healNetwork();
    cluster.runFor(PHASE_DURATION);

    putVertex(observerId);
    for (SimulatedProcess process : cluster.cluster.getProcesses()) {
      for (EngineLoop loop : process.getLoops()) {
        assertThat(HistoryEpochs.getEpoch(loop.getTopology().getLeaderTerm(0)))
            .isEqualTo(secondSurvivorId);
      }
    }
  }

  @Test
  void waitingFetchDoesNotContinueInTheNewHistory() {
    Focus.OVERRIDES.runSeed(75, new Coverage());
  }

  @Test
  @ExpectedFailure("a notice of two lost overrides stops the history of a later one")
  void noticeOfTwoLostOverridesDoesNotStopTheShard() {
    int survivorId = overrideShard();
    announceSecondGeneration();

    assertThatCode(() -> putVertex(survivorId)).doesNotThrowAnyException();
  }

  @Test
  void anotherOverrideRestartsAShardThatANoticeHasStopped() {
    int survivorId = overrideShard();
    putVertex(survivorId);
    announceSecondGeneration();

    cluster.forceLeader(survivorId, 0);

    assertThat(cluster.getReplica(survivorId, 0).getState().getGraph().getVertexCount()).isOne();
    putEdge(survivorId);
  }

  @Test
  void shardThatKnowsOnlyALostOverrideAcceptsEdges() {
    int survivorId = overrideShard();
    storeLostEpochInNeighbor(CONCURRENT_EPOCH);

    assertThatCode(() -> putEdge(survivorId)).doesNotThrowAnyException();
  }

  @Test
  void overrideOfTheLeaderEndsTheRefusalOfItsEdges() {
    overrideShard();
    storeLostEpochInNeighbor(SECOND_GENERATION_EPOCH);
    int leaderId = cluster.findLeader(0).orElseThrow();
    assertThatThrownBy(() -> putEdge(leaderId)).hasMessageStartingWith("OUTCOME_UNKNOWN");

    cluster.forceLeader(leaderId, 0);
    cluster.runFor(PHASE_DURATION);

    assertThat(cluster.getChanges(1)).filteredOn(Change::hasEdge).hasSize(1);
    assertThatThrownBy(() -> cluster.forceLeader(cluster.findLeader(0).orElseThrow(), 0))
        .hasMessageStartingWith("CONDITION_FAILED");
  }

  @Test
  void flushOfAnOutboxThatIsRefusedEndsAfterItsDeadline() {
    int survivorId = overrideShard();
    storeLostEpochInNeighbor(SECOND_GENERATION_EPOCH);
    assertThatThrownBy(() -> putEdge(survivorId)).hasMessageStartingWith("OUTCOME_UNKNOWN");
    Replica neighbor = cluster.getReplica(cluster.findLeader(1).orElseThrow(), 1);
    EngineLoop loop = neighbor.getLoop();
    BitSet unflushedShards = new BitSet();

    loop.execute(
        () ->
            new InboundFlush(neighbor, new PeerHistories(neighbor))
                .awaitMirrors(
                    InboundFlush.TIMEOUT_NS,
                    loop.getNowNs() + PHASE_DURATION.toNanos(),
                    unflushedShards::or));
    cluster.runFor(PHASE_DURATION.multipliedBy(2));

    assertThat(unflushedShards.stream()).containsExactly(0);
  }

  /** Returns the survivor, after the other replicas have copied its history. */
  private int overrideShard() {
    int survivorId = cluster.findLeader(0).orElseThrow();
    cluster.isolateNode(survivorId);
    cluster.runFor(PHASE_DURATION);
    cluster.forceLeader(survivorId, 0);
    cluster.healNetwork();
    cluster.runFor(PHASE_DURATION);
    return survivorId;
  }

  private void announceSecondGeneration() {
    long firstTerm = HistoryEpochs.selectOverrideTerm(1, List.of(), 0);
    long secondTerm = HistoryEpochs.selectOverrideTerm(1, List.of(), firstTerm);
    cluster
        .getReplica(cluster.findLeader(1).orElseThrow(), 1)
        .getLoop()
        .getNode()
        .broadcast(loop -> loop.getTopology().updateLeader(0, 1, secondTerm));
    cluster.runFor(PHASE_DURATION);
  }

  private void storeRepairOfLostEpochInNeighbor() {
    Replica neighbor = cluster.getReplica(cluster.findLeader(1).orElseThrow(), 1);
    Runnable storeEpoch = () -> neighbor.getEvaluator().getOverrideState().setRepairedEpoch(0, 100);
    neighbor.getLoop().execute(() -> neighbor.awaitWritable(Waiter.of(storeEpoch, () -> {})));
    cluster.runFor(PHASE_DURATION);
  }

  /** Overrides shard 0 on a replica that lacks an in half from shard 1, and returns its node. */
  private int loseInHalf() {
    int survivorId = cluster.findLeader(0).orElseThrow();
    putVertex(survivorId);
    cluster.isolateNode(survivorId);
    cluster.runFor(PHASE_DURATION);
    putEdge(survivorId % NODE_COUNT + 1, 1, 0);
    cluster.forceLeader(survivorId, 0);
    cluster.healNetwork();
    return survivorId;
  }

  /**
   * Overrides shard 0 on a replica that has an edge, and then with a lower concurrent epoch on one
   * that lacks it. Returns the shard of the edge's target, after the first survivor has restarted.
   */
  private int restartFirstSurvivorAfterSecondRepair() {
    int targetShard = overrideWhileFirstSurvivorIsDown();
    cluster.runFor(PHASE_DURATION.multipliedBy(2));
    assertThat(countEdges(targetShard, EdgeDirection.IN)).as("after the second repair").isZero();
    cluster.runFor(PHASE_DURATION.multipliedBy(4));
    return targetShard;
  }

  private void waitForFirstHistory() {
    cluster.runUntil(() -> cluster.findLeader(0).equals(Optional.of(FIRST_SURVIVOR_ID)));
  }

  /** Returns the shard of the edge's target. The first survivor restarts after three phases. */
  private int overrideWhileFirstSurvivorIsDown() {
    int lostNodeId = findLostNode();
    int targetShard = findIntactShard();
    putVertex(FIRST_SURVIVOR_ID);
    cluster.isolateNode(SECOND_SURVIVOR_ID);
    cluster.runFor(PHASE_DURATION);
    putEdge(FIRST_SURVIVOR_ID, 0, targetShard);
    // Drains the outbox. After a mirror of the higher epoch, targetShard would refuse the lower.
    cluster.runFor(PHASE_DURATION);
    cluster.crashNode(lostNodeId, Duration.ofHours(1));
    cluster.runFor(PHASE_DURATION);
    cluster.forceLeader(FIRST_SURVIVOR_ID, 0);
    cluster.runFor(PHASE_DURATION);
    assertThat(countEdges(targetShard, EdgeDirection.IN)).as("after the first repair").isOne();

    cluster.crashNode(FIRST_SURVIVOR_ID, PHASE_DURATION.multipliedBy(3));
    cluster.forceLeader(SECOND_SURVIVOR_ID, 0);
    cluster.healNetwork();
    return targetShard;
  }

  /**
   * Overrides shard 0, runs {@code writeInLostHistory} and stops that survivor permanently. Then
   * overrides the shard with a lower epoch on a replica that was isolated.
   */
  private void overrideWithLowerEpoch(Runnable writeInLostHistory) {
    cluster.crashNode(findLostNode(), Duration.ofHours(1));
    cluster.isolateNode(SECOND_SURVIVOR_ID);
    cluster.runFor(PHASE_DURATION);
    cluster.forceLeader(FIRST_SURVIVOR_ID, 0);
    writeInLostHistory.run();
    cluster.runFor(PHASE_DURATION);
    cluster.crashNode(FIRST_SURVIVOR_ID, Duration.ofHours(1));
    cluster.forceLeader(SECOND_SURVIVOR_ID, 0);
    cluster.healNetwork();
    cluster.runFor(PHASE_DURATION.multipliedBy(3));
  }

  private int findLostNode() {
    return cluster.cluster.findNewestTopology().orElseThrow().getReplicaNodes(0).contains(1)
        ? 1
        : 4;
  }

  private int findIntactShard() {
    return findShard(false);
  }

  private int findShard(boolean isOnLostNode) {
    Topology topology = cluster.cluster.findNewestTopology().orElseThrow();
    return IntStream.range(1, BlockingCluster.SHARD_COUNT)
        .filter(shard -> topology.getReplicaNodes(shard).contains(findLostNode()) == isOnLostNode)
        .findFirst()
        .orElseThrow();
  }

  private void eraseVertex(int nodeId, int shard) {
    cluster.call(
        nodeId,
        Mutations.createRequest(
            Mutations.withErasure(
                Mutations.deleteVertex(BlockingCluster.findVertex("account", shard)))),
        WriteResponse.parser());
  }

  private void deleteVertex(int nodeId, String label) {
    cluster.call(
        nodeId,
        Mutations.createRequest(Mutations.deleteVertex(BlockingCluster.findVertex(label, 0))),
        WriteResponse.parser());
  }

  private void readVertex(int nodeId, String bookmark) {
    cluster.call(
        nodeId,
        GetRequest.newBuilder()
            .setVertex(BlockingCluster.findVertex("account", 0))
            .setConsistency(Consistency.FOLLOWER)
            .setBookmark(bookmark)
            .build(),
        GetResponse.parser());
  }

  private long countEdges(int shard, EdgeDirection direction) {
    Replica leader = cluster.getReplica(cluster.findLeader(shard).orElseThrow(), shard);
    return leader.getState().getGraph().getEdgeCount(direction);
  }

  private void storeLostEpochInNeighbor(int epoch) {
    Replica neighbor = cluster.getReplica(cluster.findLeader(1).orElseThrow(), 1);
    MirrorBatchHeader header = createLostHeader(epoch);
    Runnable acceptBatch =
        () -> neighbor.getEvaluator().acceptMirrors(header, new WireReader(new byte[0]));
    neighbor.getLoop().execute(() -> neighbor.awaitWritable(Waiter.of(acceptBatch, () -> {})));
    cluster.runFor(PHASE_DURATION);
  }

  private static MirrorBatchHeader createLostHeader(int epoch) {
    long lostTerm = HistoryEpochs.getFirstTerm(epoch);
    return new MirrorBatchHeader(0, HistoryEpochs.getHistoryNumber(lostTerm), lostTerm, 0, 0, true);
  }

  private void putEdge(int nodeId) {
    putEdge(nodeId, 0, 1);
  }

  private void putEdge(int nodeId, int sourceShard, int targetShard) {
    putEdge(nodeId, sourceShard, targetShard, "");
  }

  private WriteResponse putEdge(int nodeId, int sourceShard, int targetShard, String edgeKey) {
    return cluster.call(
        nodeId,
        Mutations.createRequest(
            Mutations.putEdge(
                BlockingCluster.findVertex("account", sourceShard),
                "paid",
                BlockingCluster.findVertex("account", targetShard),
                edgeKey,
                Map.of())),
        WriteResponse.parser());
  }

  private void putVertex(int nodeId) {
    cluster.call(
        nodeId,
        Mutations.createRequest(
            Mutations.putVertex(BlockingCluster.findVertex("account", 0), Map.of())),
        WriteResponse.parser());
  }
}
