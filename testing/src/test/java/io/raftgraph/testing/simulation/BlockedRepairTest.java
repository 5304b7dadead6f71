package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.BlockingCluster.findVertex;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.DeleteEdges.Direction;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.ExpectedFailure;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes while a shard without a majority delays the repair after an override of shard 0. */
final class BlockedRepairTest {
  private static final Duration PHASE_DURATION = Duration.ofSeconds(10);

  // Nodes 2 and 3 are alone in their racks, so each shard is on both, and on node 1 or 4.
  private static final int SURVIVOR_ID = 2;
  private static final int OTHER_REPLICA_ID = 3;

  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, 4, 3, Map.of());

  private final Topology topology = cluster.cluster.findNewestTopology().orElseThrow();
  private final int lostNodeId = topology.getReplicaNodes(0).contains(1) ? 1 : 4;
  private final int clientNodeId = lostNodeId == 1 ? 4 : 1;
  private final int failedShard = findShard(lostNodeId);
  private final int intactShard = findShard(clientNodeId);
  private final VertexId source = findVertex("source", 0);
  private final VertexId target = findVertex("target", intactShard);
  private final VertexId neighbor = findVertex("neighbor", intactShard);

  @Test
  void blockedRepairAdmitsOtherDeletesOfTheSameVertex() {
    overrideDuringBlockedDelete(Direction.BOTH);

    assertWriteSucceeds(createDelete(createSelector(target, Direction.IN).addLabels("viewed")));
  }

  @Test
  void blockedRepairAdmitsATimeWindowOfAnotherVertex() {
    overrideDuringBlockedDelete(Direction.BOTH);
    putEdge(findVertex("unrelated", intactShard), neighbor, 1);

    assertWriteSucceeds(createDelete(createSelector(neighbor, Direction.IN).setFromMs(0)));
  }

  @Test
  void blockedDeleteOfOtherEdgesDoesNotDelayTheRepair() {
    overrideDuringBlockedDelete(Direction.OUT);

    assertThat(countEdges(intactShard, EdgeDirection.IN)).isZero();
    assertWriteSucceeds(createDelete(createSelector(target, Direction.IN)));
    assertWriteSucceeds(Mutations.deleteVertex(findVertex("unrelated", 0)));
  }

  @Test
  @ExpectedFailure("the repair waits for a blocked delete that may select a mismatched edge")
  void blockedRepairAdmitsDeletesInTheOverriddenShard() {
    overrideDuringBlockedDelete(Direction.BOTH);

    assertWriteSucceeds(Mutations.deleteVertex(findVertex("unrelated", 0)));
  }

  @Test
  @ExpectedFailure(
      "a time window selects by the timestamp of a lost write while its source is down")
  void timeWindowSelectsTheSurvivingTimestampOfASourceThatFailsBeforeTheRepair() {
    putEdge(source, target, 1);
    putEdgeWithoutSurvivor();
    cluster.forceLeader(SURVIVOR_ID, 0);

    checkDeleteAcrossOutage(createDelete(createSelector(target, Direction.IN).setToMs(2)));
  }

  @Test
  void timeWindowSelectsTheSurvivingTimestampOfAnUnavailableSource() {
    isolateSourceLeaderAfterRewrite();

    checkDeleteAcrossOutage(createDelete(createSelector(target, Direction.IN).setToMs(2)));
  }

  @Test
  void interruptedRewriteAdmitsDeletesThatDoNotNeedItsSource() {
    pinTargetLeader();
    isolateSourceLeaderAfterRewrite();
    putEdge(target, neighbor, 1);

    assertWriteSucceeds(createDelete(createSelector(target, Direction.OUT)));
    assertWriteSucceeds(createDelete(createSelector(target, Direction.IN).addLabels("viewed")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteIncludesAnEdgeWhoseRewriteIsInterrupted(boolean restartsTargetLeader) {
    isolateSourceLeaderAfterRewrite();
    if (restartsTargetLeader) {
      cluster.restartNode(cluster.findLeader(intactShard).orElseThrow());
      cluster.runFor(PHASE_DURATION);
    }

    checkDeleteAcrossOutage(Mutations.deleteVertex(target));
  }

  @Test
  void erasureIncludesAnEdgeWhoseRewriteIsInterrupted() {
    isolateSourceLeaderAfterRewrite();

    checkDeleteAcrossOutage(Mutations.withErasure(Mutations.deleteVertex(target)));
  }

  /** The override loses the delete of the out half, so the target has no in half. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void interruptedRewriteDoesNotRecreateAnErasedVertex(int targetRestartCount) {
    pinTargetLeader();
    putEdge(source, target, 1);
    writeWithoutSurvivor(
        () -> assertWriteSucceeds(Mutations.deleteEdge(source, "paid", target, "")));
    overrideAndInterruptRewrite(() -> {});
    for (int count = 0; count < targetRestartCount; count++) {
      cluster.crashNode(cluster.findLeader(intactShard).orElseThrow(), Duration.ofSeconds(1));
      cluster.runFor(PHASE_DURATION);
    }

    checkDeleteAcrossOutage(Mutations.withErasure(Mutations.deleteVertex(target)));

    assertThat(getState(intactShard).getGraph().getVertexCount()).isZero();
    assertThat(getState(intactShard).hasSystemValues("rewrite-deferral/")).isFalse();
  }

  /** The survivor acknowledges a put of the edge as unchanged, so the repair restores it. */
  @Test
  void erasureOfAnAbsentVertexWaitsForAnInterruptedRewrite() {
    pinTargetLeader();
    putEdge(source, target, 1);
    writeWithoutSurvivor(() -> assertWriteSucceeds(Mutations.deleteVertex(target)));
    overrideAndInterruptRewrite(
        () ->
            cluster.call(
                SURVIVOR_ID,
                Mutations.createRequest(Mutations.putEdge(source, "paid", target, "", Map.of())),
                WriteResponse.parser()));

    checkDeleteAcrossOutage(Mutations.withErasure(Mutations.deleteVertex(target)));
  }

  @Test
  void timeWindowWaitsForAnInterruptedRewriteWhileTheTargetKeepsItsLeader() {
    pinTargetLeader();
    isolateSourceLeaderAfterRewrite();

    checkDeleteAcrossOutage(createDelete(createSelector(target, Direction.IN).setToMs(2)));
  }

  @Test
  @ExpectedFailure("during a repair, a delete of over 65,536 in edges waits for any failed shard")
  void largeDeleteInTheOverriddenShardDoesNotWaitForAnUnrelatedShard() {
    VertexId hub = findVertex("hub", 0);
    putEdge(findVertex("unavailable", failedShard), source, 1);
    for (int first = 0; first < 66_000; first += 6000) {
      cluster.write(
          IntStream.range(first, first + 6000)
              .mapToObj(index -> Mutations.putEdge(source, "paid", hub, "p" + index, Map.of()))
              .toList());
    }
    putEdgeWithoutSurvivor();
    cluster.crashNode(OTHER_REPLICA_ID, Duration.ofHours(1));
    cluster.forceLeader(SURVIVOR_ID, 0);
    cluster.healNetwork();
    cluster.runFor(PHASE_DURATION);

    var response =
        cluster.send(
            clientNodeId,
            Mutations.createRequest(Mutations.deleteVertex(hub)).toBuilder()
                .setTimeoutMs(30_000)
                .build());
    cluster.runUntil(response::isDone);
    assertThat(response).isCompleted();
  }

  private void pinTargetLeader() {
    // The survivor would otherwise take over this leadership.
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change.getPreferLeaderBuilder().setShard(intactShard).setNode(clientNodeId);
    cluster.call(clientNodeId, change.build(), ClusterMap.parser());
  }

  private void checkDeleteAcrossOutage(Mutation delete) {
    WriteRequest request =
        Mutations.createRequest(delete).toBuilder().setRequestId("delete").build();
    var _ = cluster.send(clientNodeId, request);
    cluster.runFor(PHASE_DURATION);
    cluster.healNetwork();
    cluster.runFor(PHASE_DURATION);
    cluster.call(clientNodeId, request, WriteResponse.parser());
    cluster.runFor(PHASE_DURATION);

    assertThat(countEdges(0, EdgeDirection.OUT)).isZero();
    assertThat(countEdges(intactShard, EdgeDirection.IN)).isZero();
  }

  /** Shard 0 commits the rewrite of an edge, whose mirror does not arrive. */
  private void isolateSourceLeaderAfterRewrite() {
    putEdge(source, target, 1);
    putEdgeWithoutSurvivor();
    overrideAndInterruptRewrite(() -> {});
  }

  private void overrideAndInterruptRewrite(Runnable writeOnSurvivor) {
    long sourceSequence = cluster.getReplica(SURVIVOR_ID, 0).getState().getNextSequence();
    long targetSequence = getState(intactShard).getNextSequence();
    cluster.forceLeader(SURVIVOR_ID, 0);
    writeOnSurvivor.run();
    cluster.healNetwork();
    Network network = cluster.cluster.network;
    network.observer =
        (_, _, _) -> {
          if (cluster.findLeader(0).isPresent() && getState(0).getNextSequence() > sourceSequence) {
            cluster.isolateNode(cluster.findLeader(0).orElseThrow());
            network.observer = null;
          }
        };
    cluster.runUntil(() -> network.observer == null);
    cluster.runFor(PHASE_DURATION);
    assertThat(getState(intactShard).getNextSequence()).isEqualTo(targetSequence);
  }

  /** The time window of the delete excludes the mismatched in half. */
  private void overrideDuringBlockedDelete(Direction direction) {
    putEdge(target, findVertex("unavailable", failedShard), 1);
    putEdgeWithoutSurvivor();
    var _ =
        cluster.send(
            clientNodeId,
            Mutations.createRequest(createDelete(createSelector(target, direction).setToMs(2))));
    cluster.runFor(PHASE_DURATION);
    cluster.crashNode(OTHER_REPLICA_ID, Duration.ofHours(1));
    cluster.forceLeader(SURVIVOR_ID, 0);
    cluster.healNetwork();
    cluster.runFor(PHASE_DURATION.multipliedBy(2));
    assertThat(getState(intactShard).hasSystemValues(Deletion.KEY_PREFIX)).isTrue();
  }

  private void putEdgeWithoutSurvivor() {
    writeWithoutSurvivor(() -> putEdge(source, target, 2));
  }

  private void writeWithoutSurvivor(Runnable write) {
    cluster.runFor(PHASE_DURATION);
    cluster.isolateNode(SURVIVOR_ID);
    cluster.runFor(PHASE_DURATION);
    write.run();
    cluster.crashNode(lostNodeId, Duration.ofHours(1));
    cluster.runFor(PHASE_DURATION);
  }

  private void assertWriteSucceeds(Mutation mutation) {
    assertThatCode(
            () ->
                cluster.call(
                    clientNodeId, Mutations.createRequest(mutation), WriteResponse.parser()))
        .doesNotThrowAnyException();
  }

  private void putEdge(VertexId sourceVertex, VertexId targetVertex, long timestampMs) {
    Mutation.Builder put =
        Mutations.putEdge(sourceVertex, "paid", targetVertex, "", Map.of()).toBuilder();
    put.getPutEdgeBuilder().setTimestampMs(timestampMs);
    assertWriteSucceeds(put.build());
  }

  private static DeleteEdges.Builder createSelector(VertexId vertex, Direction direction) {
    return DeleteEdges.newBuilder().setVertex(vertex).setDirection(direction);
  }

  private static Mutation createDelete(DeleteEdges.Builder selector) {
    return Mutation.newBuilder().setDeleteEdges(selector).build();
  }

  private int findShard(int nodeId) {
    return IntStream.range(1, BlockingCluster.SHARD_COUNT)
        .filter(shard -> topology.getReplicaNodes(shard).contains(nodeId))
        .findFirst()
        .orElseThrow();
  }

  private long countEdges(int shard, EdgeDirection direction) {
    return getState(shard).getGraph().getEdgeCount(direction);
  }

  private ShardState getState(int shard) {
    return cluster.getReplica(cluster.findLeader(shard).orElseThrow(), shard).getState();
  }
}
