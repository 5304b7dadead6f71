package io.raftgraph.testing.write;

import static io.raftgraph.testing.simulation.BlockingCluster.findVertex;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.FinalizeUpgradeRequest;
import io.raftgraph.protocol.v1.FinalizeUpgradeResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.ExpectedFailure;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks which edges an erasure covers. Each shard has one replica, so that it can fail alone. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class ErasureCoverageTest {
  @Parameter private boolean isFinalized;
  @AutoClose private final BlockingCluster cluster = BlockingCluster.startUnfinalized(1, 1);
  private final int targetNodeId = cluster.findLeader(0).orElseThrow();
  private final int sourceShard =
      IntStream.range(1, BlockingCluster.SHARD_COUNT)
          .filter(shard -> cluster.findLeader(shard).orElseThrow() != targetNodeId)
          .findFirst()
          .orElseThrow();
  private final int sourceNodeId = cluster.findLeader(sourceShard).orElseThrow();
  private final VertexId payee = findVertex("payee", 0);
  private final VertexId payer = findVertex("payer", sourceShard);

  @BeforeEach
  void selectFeatureLevel() {
    if (isFinalized) {
      finalizeUpgrade();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void erasureCoversAnEdgeWhoseMirrorIsLate(boolean isUpdate) {
    saveEdgeWithoutMirror(isUpdate);
    cluster.healNetwork();
    finishErasure(startErasure());
  }

  @Test
  void erasureCoversAnUpdateInAnUnreachableShard() {
    saveEdgeWithoutMirror(true);
    CompletableFuture<byte[]> erasure = startErasure();
    cluster.runFor(Duration.ofSeconds(3));
    finishErasure(erasure);
  }

  @Test
  void erasureCoversANewEdgeInAnUnreachableShard() {
    saveEdgeWithoutMirror(false);
    CompletableFuture<byte[]> erasure = startErasure();
    cluster.runFor(Duration.ofSeconds(3));
    finishErasure(erasure);
  }

  @Test
  void erasureIsRefusedWhileAShardIsUnreachableButAPlainDeleteIsNot() {
    saveEdgeWithoutMirror(false);
    CompletableFuture<byte[]> erasure = startErasure();
    cluster.runUntil(erasure::isDone);
    assertThat(erasure.exceptionNow())
        .hasMessageContaining("UNAVAILABLE")
        .hasMessageContaining("an erasure of in edges needs every shard");
    assertThat(cluster.getChanges(0).getLast().getOperation())
        .isEqualTo(Change.Operation.PUT_VERTEX);

    WriteResponse response =
        cluster.call(
            targetNodeId,
            Mutations.createRequest(Mutations.deleteVertex(payee)),
            WriteResponse.parser());
    assertThat(response.getResults(0).getOutcome()).isEqualTo(MutationResult.Outcome.DELETED);
  }

  @Test
  @ExpectedFailure("a plain delete misses an unacknowledged edge from an unreachable shard")
  void plainDeleteCoversAnUnacknowledgedEdgeOfAnUnreachableShard() {
    saveEdgeWithoutMirror(false);
    CompletableFuture<byte[]> delete =
        cluster.send(targetNodeId, Mutations.createRequest(Mutations.deleteVertex(payee)));
    cluster.runUntil(delete::isDone);
    cluster.healNetwork();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(delete.isCompletedExceptionally() || readPayees().isEmpty())
        .as("the delete was refused, or has removed the edge")
        .isTrue();
  }

  @Test
  void equalPutFromAnotherShardSurvivesARunningDelete() {
    List<Mutation> puts =
        IntStream.range(0, 3000)
            .mapToObj(key -> Mutations.putEdge(payer, "paid", payee, "k" + key, key, Map.of()))
            .toList();
    cluster.write(puts);
    CompletableFuture<byte[]> delete =
        cluster.send(targetNodeId, Mutations.createRequest(Mutations.deleteVertex(payee)));
    cluster.runUntil(() -> !cluster.getChanges(sourceShard).getLast().hasAfter());
    cluster.call(sourceNodeId, Mutations.createRequest(puts.getFirst()), WriteResponse.parser());
    cluster.runUntil(delete::isDone);
    assertThat(readPayees()).as("the edge that was put during the delete").hasSize(1);
  }

  @Test
  void equalPutIsUnchangedUnlessARunningDeleteCoversItsEdge() {
    Mutation other = Mutations.putEdge(payer, "used", payee, "", 1, Map.of());
    cluster.write(List.of(other));
    cluster.write(
        IntStream.range(0, 3000)
            .mapToObj(key -> Mutations.putEdge(payer, "paid", payee, "k" + key, key, Map.of()))
            .toList());
    Mutation.Builder delete = Mutation.newBuilder();
    delete
        .getDeleteEdgesBuilder()
        .setVertex(payee)
        .addLabels("paid")
        .setDirection(DeleteEdges.Direction.IN);
    CompletableFuture<byte[]> reply =
        cluster.send(targetNodeId, Mutations.createRequest(delete.build()));
    cluster.runUntil(() -> !cluster.getChanges(sourceShard).getLast().hasAfter());

    WriteResponse response =
        cluster.call(sourceNodeId, Mutations.createRequest(other), WriteResponse.parser());

    assertThat(reply).isNotDone();
    assertThat(response.getResults(0).getOutcome()).isEqualTo(MutationResult.Outcome.UNCHANGED);
  }

  @Test
  void equalPutIntoAnUnreachableShardIsRefusedUnlessItWaitsOnlyForItsSource() {
    WriteRequest put =
        Mutations.createRequest(createPayment(1)).toBuilder().setRequestIdIsUnique(true).build();
    WriteRequest earlyPut = put.toBuilder().setWaitFor(WriteRequest.WaitFor.SOURCE).build();
    cluster.call(sourceNodeId, earlyPut, WriteResponse.parser());
    cluster.runFor(Duration.ofSeconds(1));
    cluster.isolateNode(targetNodeId);

    CompletableFuture<byte[]> reply = cluster.send(sourceNodeId, put);
    cluster.runUntil(reply::isDone);
    WriteResponse response = cluster.call(sourceNodeId, earlyPut, WriteResponse.parser());

    assertThat(reply.exceptionNow()).hasMessageContaining("UNAVAILABLE");
    assertThat(response.getResults(0).getOutcome()).isEqualTo(MutationResult.Outcome.UPDATED);
  }

  @Test
  void edgeAddedAfterItsShardHasReturnedSurvives() {
    int thirdShard =
        IntStream.range(1, BlockingCluster.SHARD_COUNT)
            .filter(
                shard ->
                    !List.of(targetNodeId, sourceNodeId)
                        .contains(cluster.findLeader(shard).orElseThrow()))
            .findFirst()
            .orElseThrow();
    int thirdNodeId = cluster.findLeader(thirdShard).orElseThrow();
    cluster.write(
        List.of(
            Mutations.putEdge(findVertex("payer", thirdShard), "paid", payee, "", 1, Map.of())));
    cluster.stallWalSyncs(thirdNodeId, true);
    cluster.isolateNode(sourceNodeId);
    CompletableFuture<byte[]> erasure = startErasure();
    cluster.runFor(Duration.ofSeconds(2));
    cluster.healNetwork();
    cluster.runFor(Duration.ofSeconds(4));
    cluster.call(sourceNodeId, Mutations.createRequest(createPayment(1)), WriteResponse.parser());
    assertThat(erasure).isNotDone();
    cluster.stallWalSyncs(thirdNodeId, false);
    cluster.runUntil(erasure::isDone);
    assertThat(erasure).isCompleted();
    assertThat(readPayees()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterDeletionStreamsAnErasedEdgeAsErased(boolean isRemoteInEdge) {
    VertexId device = findVertex("device", 0);
    for (int batch = 0; batch < 2; batch++) {
      cluster.write(
          IntStream.range(1000 * batch, 1000 * batch + 1000)
              .mapToObj(key -> Mutations.putEdge(payee, "paid", payer, "k" + key, 1, Map.of()))
              .toList());
    }
    cluster.write(
        List.of(
            Mutations.putEdge(
                isRemoteInEdge ? payer : payee,
                "used",
                isRemoteInEdge ? payee : device,
                "",
                1,
                Map.of("email", "a"))));
    Mutation.Builder deleteInEdges = Mutation.newBuilder();
    deleteInEdges.getDeleteEdgesBuilder().setVertex(payee).setDirection(DeleteEdges.Direction.IN);
    cluster.write(
        List.of(
            Mutations.withErasure(Mutations.deleteVertex(payee)),
            isRemoteInEdge ? deleteInEdges.build() : Mutations.deleteVertex(device)));
    assertThat(cluster.getChanges(0))
        .filteredOn(change -> change.getOperation().name().matches("DELETE_.*_EDGE"))
        .hasSize(isRemoteInEdge ? 2001 : 2002)
        .allMatch(change -> change.getCause() == Change.Cause.ERASURE && !change.hasBefore());
  }

  /** Each update also moves its edge out of the erasure's window, and one edge is never at rest. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasureCoversEdgesThatAreUpdatedMeanwhile(boolean restartsTarget) {
    int edgeCount = 3000;
    cluster.write(
        IntStream.range(0, edgeCount)
            .mapToObj(
                key -> Mutations.putEdge(payer, "paid", payee, "k" + key, key, Map.of("name", "a")))
            .toList());
    Mutation.Builder erase = Mutation.newBuilder();
    erase
        .getDeleteEdgesBuilder()
        .setVertex(payee)
        .setDirection(DeleteEdges.Direction.IN)
        .setToMs(edgeCount)
        .setErase(true);
    WriteRequest request =
        Mutations.createRequest(erase.build()).toBuilder()
            .setRequestId("erasure")
            .setTimeoutMs(30_000)
            .build();
    CompletableFuture<byte[]> erasure = cluster.send(sourceNodeId, request);
    cluster.runUntil(
        () -> cluster.getReplica(targetNodeId, 0).getState().hasSystemValues(Deletion.KEY_PREFIX));

    cluster.send(sourceNodeId, createUpdate("new", edgeCount - 1));
    int updateCount = 0;
    for (boolean needsRestart = restartsTarget; !erasure.isDone(); updateCount++) {
      assertThat(updateCount).isLessThan(100_000);
      for (int key : List.of(0, edgeCount / 2, updateCount % edgeCount)) {
        cluster.send(sourceNodeId, createUpdate("k" + key, edgeCount + updateCount));
      }
      if (needsRestart && hasUpdatedInHalf()) {
        needsRestart = false;
        cluster.crashNode(targetNodeId, Duration.ofMillis(100));
        cluster.runFor(Duration.ofSeconds(2));
      }
      cluster.runFor(Duration.ofNanos(200_000));
    }

    assertThat(erasure).isCompleted();
    assertThat(hasUpdatedInHalf()).isTrue();
    List<Edge> edges =
        cluster
            .traverse(
                TraverseRequest.newBuilder()
                    .addStart(payer)
                    .addSteps(Step.getDefaultInstance())
                    .setResult(TraverseRequest.Result.EDGES)
                    .build())
            .getEdgesList();
    assertThat(edges).filteredOn(edge -> edge.getPropertiesCount() > 1).isEmpty();
    assertThat(edges).extracting(Edge::getKey).contains("new");
    assertThat(cluster.getReplica(targetNodeId, 0).getState().listSystemValues(Deletion.KEY_PREFIX))
        .isEmpty();
  }

  private void finalizeUpgrade() {
    cluster.call(FinalizeUpgradeRequest.getDefaultInstance(), FinalizeUpgradeResponse.parser());
  }

  private boolean hasUpdatedInHalf() {
    return cluster.getChanges(0).stream()
        .anyMatch(change -> change.hasBefore() && change.hasAfter());
  }

  private WriteRequest createUpdate(String key, long timestampMs) {
    return Mutations.createRequest(
        Mutations.putEdge(payer, "paid", payee, key, timestampMs, Map.of("uses", timestampMs)));
  }

  private void saveEdgeWithoutMirror(boolean isUpdate) {
    cluster.write(List.of(isUpdate ? createPayment(1) : Mutations.putVertex(payee, Map.of())));
    cluster.isolateNode(sourceNodeId);
    int changeCount = cluster.getChanges(sourceShard).size();
    CompletableFuture<byte[]> write =
        cluster.send(sourceNodeId, Mutations.createRequest(createPayment(2)));
    cluster.runUntil(() -> cluster.getChanges(sourceShard).size() > changeCount);
    assertThat(write).isNotDone();
  }

  private CompletableFuture<byte[]> startErasure() {
    return cluster.send(
        targetNodeId,
        Mutations.createRequest(Mutations.withErasure(Mutations.deleteVertex(payee))).toBuilder()
            .setTimeoutMs(30_000)
            .build());
  }

  private void finishErasure(CompletableFuture<byte[]> erasure) {
    cluster.healNetwork();
    cluster.runUntil(erasure::isDone);
    assertThat(erasure).isCompleted();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(readPayees()).isEmpty();
    assertThat(cluster.getChanges(0).getLast().getOperation())
        .isEqualTo(Change.Operation.DELETE_VERTEX);
  }

  private List<Vertex> readPayees() {
    TraverseRequest traversal =
        TraverseRequest.newBuilder().addStart(payer).addSteps(Step.getDefaultInstance()).build();
    return cluster.traverse(traversal).getVerticesList();
  }

  private Mutation createPayment(long amount) {
    return Mutations.putEdge(payer, "paid", payee, "", 1, Map.of("amount", amount));
  }
}
