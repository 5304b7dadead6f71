package io.raftgraph.testing.write;

import static io.raftgraph.testing.simulation.BlockingCluster.findVertex;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.Bookmark;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Each shard has one replica, so that it can fail alone. */
final class WaitForSourceTest {
  private static final int TARGET_SHARD = 0;

  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, 1, Map.of());
  private final int targetNodeId = cluster.findLeader(TARGET_SHARD).orElseThrow();
  private final int sourceShard =
      IntStream.range(1, BlockingCluster.SHARD_COUNT)
          .filter(shard -> cluster.findLeader(shard).orElseThrow() != targetNodeId)
          .findFirst()
          .orElseThrow();
  private final int sourceNodeId = cluster.findLeader(sourceShard).orElseThrow();
  private final VertexId payee = findVertex("payee", TARGET_SHARD);
  private final VertexId payer = findVertex("payer", sourceShard);

  @Test
  void edgeIsAcknowledgedWithoutItsTargetAndArrivesLater() {
    WriteResponse response = writeSecondPaymentInIsolation();

    assertThat(Bookmark.decode(response.getBookmark()).indexByShard())
        .containsOnlyKeys(sourceShard);
    assertThat(listKeys(TARGET_SHARD, Change.Operation.PUT_IN_EDGE)).containsExactly("first");
    cluster.healNetwork();
    cluster.runUntil(() -> listKeys(TARGET_SHARD, Change.Operation.PUT_IN_EDGE).count() == 2);
  }

  @Test
  void laterDeleteOfTheTargetWaitsForTheSourceAndRemovesTheEdge() {
    writeSecondPaymentInIsolation();
    cluster.crashNode(targetNodeId, Duration.ZERO);
    cluster.runFor(Duration.ofSeconds(5));
    WriteRequest deletion = Mutations.createRequest(Mutations.deleteVertex(payee));

    assertThatThrownBy(() -> cluster.call(targetNodeId, deletion, WriteResponse.parser()))
        .hasMessageContainingAll("UNAVAILABLE", "wait_for SOURCE");
    cluster.healNetwork();
    cluster.call(targetNodeId, deletion, WriteResponse.parser());

    assertThat(listKeys(sourceShard, Change.Operation.DELETE_OUT_EDGE))
        .containsExactlyInAnyOrder("first", "second");
  }

  @Test
  void deleteNoLongerNeedsASourceThatHasBeenIdle() {
    write(createPayment("first"));
    cluster.runFor(Duration.ofMinutes(11));
    cluster.isolateNode(sourceNodeId);

    WriteRequest deletion =
        Mutations.createRequest(Mutations.deleteVertex(findVertex("other", TARGET_SHARD)));
    assertThat(cluster.call(targetNodeId, deletion, WriteResponse.parser()).getResultsCount())
        .isOne();
    assertThatThrownBy(() -> write(createPayment("second")))
        .hasMessageStartingWith("OUTCOME_UNKNOWN");
  }

  @Test
  void edgeWaitsForATargetThatHasNoNotice() {
    cluster.runFor(Duration.ofSeconds(2));
    cluster.isolateNode(sourceNodeId);

    assertThatThrownBy(() -> write(createPayment("first")))
        .hasMessageStartingWith("OUTCOME_UNKNOWN");
  }

  @Test
  void erasureWaitsForBothHalves() {
    writeSecondPaymentInIsolation();
    Mutation erasure = Mutations.withErasure(Mutations.deleteEdge(payer, "paid", payee, "first"));

    CompletableFuture<byte[]> response = cluster.send(sourceNodeId, createRequest(erasure).build());
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(response).isNotDone();
    cluster.healNetwork();
    cluster.runUntil(response::isDone);

    assertThat(response).isCompleted();
    assertThat(listKeys(TARGET_SHARD, Change.Operation.DELETE_IN_EDGE)).containsExactly("first");
  }

  @Test
  void unknownValueIsRefused() {
    WriteRequest request = createRequest(createPayment("first")).setWaitForValue(7).build();

    assertThatThrownBy(() -> cluster.call(request, WriteResponse.parser()))
        .hasMessageContainingAll("INVALID_ARGUMENT", "wait_for");
  }

  private WriteResponse writeSecondPaymentInIsolation() {
    write(createPayment("first"));
    cluster.runFor(Duration.ofSeconds(2));
    cluster.isolateNode(sourceNodeId);
    return write(createPayment("second"));
  }

  private WriteResponse write(Mutation mutation) {
    return cluster.call(sourceNodeId, createRequest(mutation).build(), WriteResponse.parser());
  }

  private static WriteRequest.Builder createRequest(Mutation mutation) {
    return WriteRequest.newBuilder().addMutations(mutation).setWaitFor(WriteRequest.WaitFor.SOURCE);
  }

  private Mutation createPayment(String key) {
    return Mutations.putEdge(payer, "paid", payee, key, 1, Map.of());
  }

  private Stream<String> listKeys(int shard, Change.Operation operation) {
    return cluster.getChanges(shard).stream()
        .filter(change -> change.getOperation() == operation)
        .map(change -> change.getEdge().getKey());
  }
}
