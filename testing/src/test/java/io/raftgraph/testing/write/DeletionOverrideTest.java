package io.raftgraph.testing.write;

import static io.raftgraph.testing.simulation.BlockingCluster.findVertex;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.testing.ExpectedFailure;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An erased vertex stays erased although an override loses a change of one half of its edge. */
final class DeletionOverrideTest {
  private static final int SOURCE_SHARD = 0;
  private static final int TARGET_SHARD = 1;
  private static final int SURVIVOR_ID = 3;
  private static final MessageType REWRITE_EDGES = new MessageType(74);
  private static final VertexId SOURCE = findVertex("account", SOURCE_SHARD);
  private static final VertexId TARGET = findVertex("account", TARGET_SHARD);
  private static final Mutation ERASE_TARGET =
      Mutations.withErasure(Mutations.deleteVertex(TARGET));

  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, Map.of());

  @Test
  void repairRepeatsALostDeleteOfAnOutHalf() {
    loseDeleteOfOutHalf();

    assertTargetIsErased();
  }

  @Test
  void repairOfALostDeleteOfAnInHalfStreamsNoErasedValue() {
    putEdge(1, 1);
    isolateSurvivor();
    writeMutation(1, Mutations.withErasure(Mutations.deleteVertex(SOURCE)));
    overrideShard(TARGET_SHARD);
    cluster.runFor(Duration.ofSeconds(20));

    assertEdgeCount(0);
    assertThat(cluster.getChanges(TARGET_SHARD)).noneMatch(Change::hasBefore);
  }

  @Test
  void repairOfAnErasedEdgeThatIsPutAgainStreamsNoErasedValue() {
    putEdge(1, 1);
    isolateSurvivor();
    var erasedImage = cluster.getChanges(TARGET_SHARD).getLast().getAfter();
    writeMutation(1, Mutations.withErasure(Mutations.deleteVertex(SOURCE)));
    putEdge(1, 2);
    overrideShard(TARGET_SHARD);
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getChanges(TARGET_SHARD))
        .extracting(Change::getBefore)
        .doesNotContain(erasedImage);
    assertEdgeCount(1);
  }

  @Test
  void deleteOfAnErasedEdgeThatIsPutAgainStreamsNoErasedValue() {
    putEdge(1, 1);
    isolateSurvivor();
    writeMutation(1, Mutations.withErasure(Mutations.deleteVertex(SOURCE)));
    putEdge(1, 2);
    overrideShard(TARGET_SHARD);
    cluster.runFor(Duration.ofMillis(300));
    writeMutation(1, Mutations.deleteEdge(SOURCE, "paid", TARGET, ""));
    cluster.runFor(Duration.ofSeconds(20));

    assertEdgeCount(0);
    assertThat(cluster.getChanges(TARGET_SHARD)).noneMatch(Change::hasBefore);
  }

  @Test
  void repairKeepsAnEdgeThatIsPutAgainWithEqualProperties() {
    loseDeleteOfOutHalf();
    putEdge(SURVIVOR_ID, 1);
    cluster.runFor(Duration.ofSeconds(20));

    assertEdgeCount(1);
  }

  @Test
  void erasureDeletesAnInHalfWhoseInsertTheSourceHasLost() {
    checkErasureAfterLostPut(false);
  }

  @Test
  void erasureDeletesAnInHalfWhoseUpdateTheSourceHasLost() {
    checkErasureAfterLostPut(true);
  }

  private void checkErasureAfterLostPut(boolean hasEarlierPut) {
    if (hasEarlierPut) {
      putEdge(1, 1);
    }
    isolateSurvivor();
    putEdge(1, 2);
    overrideShard(SOURCE_SHARD);
    writeMutation(1, ERASE_TARGET);

    assertTargetIsErased();
  }

  @Test
  void timeWindowIgnoresTheTimestampOfALostPut() {
    deleteWindowAfterLostTimestamp(2000);

    assertEdgeCount(1);
  }

  @Test
  void timeWindowSelectsTheTimestampOfTheSurvivingPut() {
    deleteWindowAfterLostTimestamp(1000);

    assertEdgeCount(0);
  }

  /** The override loses the change of the out half's timestamp from 1000 to 2000. */
  private void deleteWindowAfterLostTimestamp(long fromMs) {
    Mutation.Builder put = Mutations.putEdge(SOURCE, "paid", TARGET, "", Map.of()).toBuilder();
    put.getPutEdgeBuilder().setTimestampMs(1000);
    writeMutation(1, put.build());
    isolateSurvivor();
    put.getPutEdgeBuilder().setTimestampMs(2000);
    writeMutation(1, put.build());
    overrideShard(SOURCE_SHARD);
    // Stops the replaced leader, which would answer the deletion's flush.
    cluster.runFor(Duration.ofMillis(300));

    DeleteEdges.Builder window =
        DeleteEdges.newBuilder()
            .setVertex(TARGET)
            .setDirection(DeleteEdges.Direction.IN)
            .setFromMs(fromMs)
            .setToMs(fromMs + 1);
    writeMutation(1, Mutation.newBuilder().setDeleteEdges(window).build());
    cluster.runFor(Duration.ofSeconds(20));
  }

  @Test
  void repairRepeatsALostDeleteIfTheSurvivorCrashesAfterItsOverride() {
    putEdge(1, 1);
    isolateSurvivor();
    writeMutation(1, ERASE_TARGET);
    cluster.forceLeader(SURVIVOR_ID, SOURCE_SHARD);
    cluster.crashNode(SURVIVOR_ID, Duration.ofSeconds(1));
    cluster.runFor(Duration.ofSeconds(10));
    cluster.healNetwork();

    assertTargetIsErased();
  }

  @Test
  void erasureIncludesAnEdgeWhoseInHalfIsLost() {
    writeMutation(1, Mutations.putVertex(TARGET, Map.of()));
    isolateSurvivor();
    putEdge(1, 1);
    overrideShard(TARGET_SHARD);
    writeMutation(SURVIVOR_ID, ERASE_TARGET);

    assertTargetIsErased();
  }

  @Test
  void erasureThatSpansAnOverrideOfItsShardLeavesNoEdge() {
    checkErasureAcrossOverride(TARGET_SHARD);
  }

  @Test
  void erasureThatSpansAnOverrideOfTheSourceLeavesNoEdge() {
    checkErasureAcrossOverride(SOURCE_SHARD);
  }

  /** Sends the request that a deposed leader of the target's shard has left in the network. */
  @Test
  void erasureIncludesAnEdgeWhoseRewriteIsDelayed() {
    startErasureOfManyEdges();
    sendRewrite(TARGET, IntStream.range(0, 20).mapToObj(index -> "p" + 100 * index).toList());

    assertTargetIsErased();
  }

  @Test
  void erasuresThatRaceWithRewritesLeaveNoEdge() {
    checkErasuresDuringRewrites(_ -> {});
  }

  @Test
  void erasuresThatRaceWithRewritesAndLeaderFailuresLeaveNoEdge() {
    checkErasuresDuringRewrites(
        index -> {
          if (index % 13 == 0) {
            int shard = index % 2 == 0 ? TARGET_SHARD : SOURCE_SHARD;
            cluster.isolateNode(cluster.findLeader(shard).orElseThrow());
            cluster.runFor(Duration.ofSeconds(2));
            cluster.healNetwork();
            cluster.runFor(Duration.ofSeconds(10));
          }
        });
  }

  /** Starts each erasure between 0 and 10 ms before or after the rewrite of its edge. */
  private void checkErasuresDuringRewrites(IntConsumer injectFault) {
    List<VertexId> targets =
        IntStream.range(0, 200).mapToObj(index -> findVertex("t" + index, TARGET_SHARD)).toList();
    putEdges(targets, 1);
    for (int index = 0; index < targets.size(); index++) {
      VertexId target = targets.get(index);
      WriteRequest erasure =
          Mutations.createRequest(Mutations.withErasure(Mutations.deleteVertex(target))).toBuilder()
              .setRequestId("erasure-" + index)
              .build();
      Duration erasureDelay = Duration.ofNanos(100_000L * (index - targets.size() / 2));
      if (!erasureDelay.isNegative()) {
        sendRewrite(target, List.of(""));
        cluster.runFor(erasureDelay);
      }
      var _ = cluster.send(1, erasure);
      if (erasureDelay.isNegative()) {
        cluster.runFor(erasureDelay.negated());
        sendRewrite(target, List.of(""));
      }
      injectFault.accept(index);
      cluster.call(1, erasure, WriteResponse.parser());
    }

    assertTargetIsErased();
  }

  private void sendRewrite(VertexId target, List<String> edgeKeys) {
    ShardCall rewrite =
        ShardCall.of(output -> writeRewriteRequest(output, target, edgeKeys), _ -> {}, _ -> {});
    EngineLoop loop = cluster.getReplica(1, SOURCE_SHARD).getLoop();
    long deadlineNs = loop.getNowNs() + Duration.ofSeconds(8).toNanos();
    loop.execute(
        () -> loop.getCalls().callLeader(SOURCE_SHARD, REWRITE_EDGES, deadlineNs, rewrite));
  }

  private static void writeRewriteRequest(
      WireWriter output, VertexId target, List<String> edgeKeys) {
    output.writeVarint(0);
    for (String edgeKey : edgeKeys) {
      output
          .writeBoolean(true)
          .writeBytes(SOURCE.toByteArray())
          .writeString("paid")
          .writeBytes(target.toByteArray())
          .writeString(edgeKey)
          .writeLong(0);
    }
  }

  private void checkErasureAcrossOverride(int overriddenShard) {
    startErasureOfManyEdges();
    cluster.isolateNode(SURVIVOR_ID);
    cluster.runFor(Duration.ofSeconds(10));
    overrideShard(overriddenShard);

    assertTargetIsErased();
  }

  private void startErasureOfManyEdges() {
    for (int batch = 0; batch < 4; batch++) {
      cluster.write(
          IntStream.range(500 * batch, 500 * (batch + 1))
              .mapToObj(index -> Mutations.putEdge(SOURCE, "paid", TARGET, "p" + index, Map.of()))
              .toList());
    }
    var _ = cluster.send(1, Mutations.createRequest(ERASE_TARGET));
    cluster.runUntil(
        () ->
            cluster
                .getReplica(SURVIVOR_ID, TARGET_SHARD)
                .getState()
                .hasSystemValues(Deletion.KEY_PREFIX));
  }

  @Test
  void erasureThatWaitsForAShardEndsAfterItsOverride() {
    putEdge(1, 1);
    isolateSurvivor();
    putEdge(1, 2);
    cluster.isolateNode(2);
    cluster.runFor(Duration.ofSeconds(5));
    // Node 1 has all writes, so this only gives the target shard a leader.
    cluster.forceLeader(1, TARGET_SHARD);
    var _ = cluster.send(1, Mutations.createRequest(ERASE_TARGET));
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(getState(TARGET_SHARD).hasSystemValues(Deletion.KEY_PREFIX)).isTrue();
    overrideShard(SOURCE_SHARD);

    assertTargetIsErased();
  }

  @Test
  void repairKeepsAnEdgeOfTheSurvivorWhoseTargetExists() {
    putEdge(1, 1);
    isolateSurvivor();
    writeMutation(1, Mutations.deleteEdge(SOURCE, "paid", TARGET, ""));
    overrideShard(SOURCE_SHARD);
    cluster.runFor(Duration.ofSeconds(20));

    assertEdgeCount(1);
  }

  @Test
  @ExpectedFailure("the repair restores an erased edge if its target vertex exists")
  void repairRepeatsALostDeleteOfAnEdgeWhoseTargetIsPutAgain() {
    putEdge(1, 1);
    isolateSurvivor();
    writeMutation(1, ERASE_TARGET);
    writeMutation(1, Mutations.putVertex(TARGET, Map.of()));
    overrideShard(SOURCE_SHARD);
    cluster.runFor(Duration.ofSeconds(20));

    assertEdgeCount(0);
  }

  /** Such a release may have acknowledged a put of the edge without recording it. */
  @Test
  void repairDeletesNoEdgeAfterAnOverrideByAnEarlierRelease() {
    putEdge(1, 1);
    isolateSurvivor();
    writeMutation(1, ERASE_TARGET);
    Replica survivor = cluster.getReplica(SURVIVOR_ID, SOURCE_SHARD);
    cluster.forceLeader(SURVIVOR_ID, SOURCE_SHARD);
    cluster.runFor(Duration.ofSeconds(1));
    survivor
        .getLoop()
        .execute(() -> survivor.getEvaluator().setSystemValue("override/tracked-epoch", null));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.restartNode(SURVIVOR_ID);
    cluster.healNetwork();
    cluster.runFor(Duration.ofSeconds(20));

    assertEdgeCount(1);
  }

  @Test
  void repairKeepsAnEdgeWhoseTargetVertexAnOverrideHasLost() {
    isolateSurvivor();
    putEdge(1, 1);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.isolateNode(1);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.forceLeader(1, SOURCE_SHARD);
    overrideShard(TARGET_SHARD);
    cluster.runFor(Duration.ofSeconds(20));

    assertEdgeCount(1);
  }

  @Test
  void erasureDoesNotWaitForTheRepairOfAThirdShard() {
    int thirdShard = 2;
    writeMutation(
        1, Mutations.putEdge(SOURCE, "paid", findVertex("account", thirdShard), "", Map.of()));
    putEdge(1, 1);
    isolateSurvivor();
    cluster.isolateNode(1);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.forceLeader(1, TARGET_SHARD);
    cluster.forceLeader(SURVIVOR_ID, thirdShard);
    long thirdTerm = cluster.getReplica(SURVIVOR_ID, thirdShard).getTerm();
    cluster.crashNode(SURVIVOR_ID, Duration.ofHours(1));
    cluster
        .getReplica(1, thirdShard)
        .getLoop()
        .getNode()
        .broadcast(loop -> loop.getTopology().updateLeader(thirdShard, SURVIVOR_ID, thirdTerm));
    cluster.healNetwork();
    cluster.runFor(Duration.ofSeconds(20));

    writeMutation(1, ERASE_TARGET);

    assertThat(cluster.findLeader(thirdShard)).isEmpty();
    assertThat(getState(TARGET_SHARD).getGraph().getVertexCount()).isZero();
  }

  /** Each vertex has its own erasure, so that some start between a check and its rewrites. */
  @Test
  void erasuresThatRunDuringTheRepairLeaveNoEdge() {
    List<VertexId> targets =
        IntStream.range(0, 1000).mapToObj(index -> findVertex("t" + index, TARGET_SHARD)).toList();
    putEdges(targets, 1);
    isolateSurvivor();
    putEdges(targets, 2);
    overrideShard(SOURCE_SHARD);
    for (VertexId target : targets) {
      var _ =
          cluster.send(
              1, Mutations.createRequest(Mutations.withErasure(Mutations.deleteVertex(target))));
      cluster.runFor(Duration.ofMillis(2));
    }

    assertTargetIsErased();
  }

  @Test
  void overlappingDeletesOfTheSourceDoNotStarveTheRepair() {
    checkRepairDuringDeletes(SOURCE);
  }

  @Test
  void overlappingDeletesOfTheTargetDoNotStarveTheRepair() {
    checkRepairDuringDeletes(TARGET);
  }

  @Test
  void overlappingDeletesOfAllLabelsDoNotStarveTheRepair() {
    checkRepairDuringDeletes(
        DeleteEdges.newBuilder().setVertex(SOURCE).setFromMs(cluster.getTrueTimeMs()));
  }

  /** The deletes have the direction and label of an edge that lacks its in half. */
  @Test
  void overlappingDeletesOfInEdgesDoNotStarveTheRepair() {
    putEdge(1, 1);
    isolateSurvivor();
    writeMutation(1, Mutations.deleteEdge(SOURCE, "paid", TARGET, ""));
    ShardState source = cluster.getReplica(SURVIVOR_ID, SOURCE_SHARD).getState();
    long initialSequence = source.getNextSequence();
    VertexId neighbor = findVertex("account", 2);
    DeleteEdges.Builder selector =
        DeleteEdges.newBuilder().setVertex(TARGET).setDirection(DeleteEdges.Direction.IN);
    cluster.forceLeader(SURVIVOR_ID, SOURCE_SHARD);
    IntStream.rangeClosed(1, BlockingCluster.NODE_COUNT)
        .forEach(nodeId -> cluster.setNetworkDelay(nodeId, Duration.ofMillis(20)));

    for (int index = 0; index < 200 && source.getNextSequence() == initialSequence; index++) {
      if (index == 30) {
        assertThat(getState(TARGET_SHARD).hasSystemValues(Deletion.KEY_PREFIX)).isTrue();
        cluster.healNetwork();
      }
      WriteRequest.Builder puts = WriteRequest.newBuilder();
      for (int key = 300 * index; key < 300 * (index + 1); key++) {
        puts.addMutations(Mutations.putEdge(neighbor, "paid", TARGET, "p" + key, Map.of()));
      }
      var _ = cluster.send(1, puts.build());
      var _ =
          cluster.send(
              1, Mutations.createRequest(Mutation.newBuilder().setDeleteEdges(selector).build()));
      cluster.runFor(Duration.ofMillis(100));
    }

    assertThat(source.getNextSequence()).as("after the rewrite").isGreaterThan(initialSequence);
  }

  private void checkRepairDuringDeletes(VertexId vertex) {
    DeleteEdges.Builder selector =
        DeleteEdges.newBuilder()
            .setVertex(vertex)
            .setDirection(DeleteEdges.Direction.OUT)
            .addLabels("viewed");
    checkRepairDuringDeletes(selector);
  }

  /** {@code selector} matches other edges than the one whose in half is lost. */
  private void checkRepairDuringDeletes(DeleteEdges.Builder selector) {
    isolateSurvivor();
    Mutation.Builder put =
        Mutations.putEdge(SOURCE, "paid", TARGET, "", Map.of("amount", 1)).toBuilder();
    put.getPutEdgeBuilder().setTimestampMs(1000);
    writeMutation(1, put.build());
    VertexId vertex = selector.getVertex();
    VertexId neighbor = findVertex("account", 2);
    overrideShard(TARGET_SHARD);
    IntStream.rangeClosed(1, BlockingCluster.NODE_COUNT)
        .forEach(nodeId -> cluster.setNetworkDelay(nodeId, Duration.ofMillis(5)));
    ShardState target = cluster.getReplica(SURVIVOR_ID, TARGET_SHARD).getState();
    for (int index = 0;
        index < 2000 && target.getGraph().getEdgeCount(EdgeDirection.IN) == 0;
        index++) {
      for (Mutation mutation :
          List.of(
              Mutations.putEdge(vertex, "viewed", neighbor, "v" + index, Map.of()),
              Mutation.newBuilder().setDeleteEdges(selector).build())) {
        var _ = cluster.send(SURVIVOR_ID, Mutations.createRequest(mutation));
      }
      cluster.runFor(Duration.ofMillis(10));
    }

    assertThat(target.getGraph().getEdgeCount(EdgeDirection.IN)).isOne();
  }

  private void putEdges(List<VertexId> targets, int amount) {
    WriteRequest.Builder request = WriteRequest.newBuilder();
    targets.forEach(
        target ->
            request.addMutations(
                Mutations.putEdge(SOURCE, "paid", target, "", Map.of("amount", amount))));
    cluster.call(1, request.build(), WriteResponse.parser());
  }

  private void loseDeleteOfOutHalf() {
    putEdge(1, 1);
    isolateSurvivor();
    writeMutation(1, ERASE_TARGET);
    overrideShard(SOURCE_SHARD);
  }

  private void isolateSurvivor() {
    cluster.runFor(Duration.ofSeconds(5));
    cluster.isolateNode(SURVIVOR_ID);
    cluster.runFor(Duration.ofSeconds(5));
  }

  private void overrideShard(int shard) {
    cluster.forceLeader(SURVIVOR_ID, shard);
    cluster.healNetwork();
  }

  private void putEdge(int nodeId, int amount) {
    writeMutation(nodeId, Mutations.putEdge(SOURCE, "paid", TARGET, "", Map.of("amount", amount)));
  }

  private void writeMutation(int nodeId, Mutation mutation) {
    cluster.call(nodeId, Mutations.createRequest(mutation), WriteResponse.parser());
  }

  private void assertTargetIsErased() {
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(getState(TARGET_SHARD).hasSystemValues(Deletion.KEY_PREFIX)).isFalse();
    assertThat(getState(TARGET_SHARD).getGraph().getVertexCount()).as("vertex count").isZero();
    assertEdgeCount(0);
    for (int shard : List.of(SOURCE_SHARD, TARGET_SHARD)) {
      assertThat(cluster.getChanges(shard))
          .filteredOn(change -> !change.hasAfter())
          .noneMatch(Change::hasBefore);
    }
  }

  private void assertEdgeCount(int expectedCount) {
    assertThat(getState(SOURCE_SHARD).getGraph().getEdgeCount(EdgeDirection.OUT))
        .isEqualTo(expectedCount);
    assertThat(getState(TARGET_SHARD).getGraph().getEdgeCount(EdgeDirection.IN))
        .isEqualTo(expectedCount);
  }

  private ShardState getState(int shard) {
    return cluster.getReplica(cluster.findLeader(shard).orElseThrow(), shard).getState();
  }
}
