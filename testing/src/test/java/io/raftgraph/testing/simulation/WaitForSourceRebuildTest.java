package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.BlockingCluster.findVertex;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Rebuilds one of two shards without a common node, between which edges wait for their source. */
final class WaitForSourceRebuildTest {
  private static final Duration UNTIL_WIPED = Duration.ofDays(1);
  private static final int SOURCE_SHARD = 0;

  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, 9, 3, Map.of());
  private final List<Integer> sourceNodes = getReplicaNodes(SOURCE_SHARD);
  private final int targetShard =
      IntStream.range(1, BlockingCluster.SHARD_COUNT)
          .filter(shard -> Collections.disjoint(getReplicaNodes(shard), sourceNodes))
          .findFirst()
          .orElseThrow();
  private final List<Integer> targetNodes = getReplicaNodes(targetShard);
  private final VertexId payer = findVertex("payer", SOURCE_SHARD);
  private final VertexId payee = findVertex("payee", targetShard);

  @Test
  void savedChangesInTheOutboxOfTheSurvivorAreKept() {
    write(createPayment("deleted"));
    cluster.runFor(Duration.ofSeconds(2));
    targetNodes.forEach(nodeId -> cluster.crashNode(nodeId, Duration.ofSeconds(5)));
    write(createPayment("kept"));
    write(Mutations.deleteEdge(payer, "paid", payee, "deleted"));
    cluster.runFor(Duration.ofSeconds(1));

    rebuildOnLastNode(sourceNodes);

    assertThat(listKeys(SOURCE_SHARD, Change.Operation.PUT_OUT_EDGE))
        .containsExactly("deleted", "kept");
    assertThat(listKeys(SOURCE_SHARD, Change.Operation.DELETE_OUT_EDGE)).containsExactly("deleted");
    assertThat(listKeys(targetShard, Change.Operation.PUT_IN_EDGE))
        .containsExactly("deleted", "kept");
    assertThat(listKeys(targetShard, Change.Operation.DELETE_IN_EDGE)).containsExactly("deleted");
  }

  @Test
  void deleteInATargetThatLostItsNoticeStillNeedsTheSource() {
    int survivor = targetNodes.getLast();
    cluster.runFor(Duration.ofSeconds(5));
    cluster.crashNode(survivor, UNTIL_WIPED);
    cluster.runFor(Duration.ofSeconds(3));
    write(createPayment("first"));
    cluster.runFor(Duration.ofSeconds(2));
    cluster.cluster.getMachine(survivor).downUntilNs = 0;
    rebuildOnLastNode(targetNodes);
    write(createPayment("second"));
    cluster.runFor(Duration.ofSeconds(2));

    VertexId newPayee = findVertex("merchant", targetShard);
    write(Mutations.putEdge(payer, "paid", newPayee, "third", 1, Map.of()));
    sourceNodes.forEach(nodeId -> cluster.crashNode(nodeId, UNTIL_WIPED));
    assertThat(listKeys(targetShard, Change.Operation.PUT_IN_EDGE)).doesNotContain("third");
    WriteRequest deletion = Mutations.createRequest(Mutations.deleteVertex(newPayee));

    assertThatThrownBy(() -> cluster.call(survivor, deletion, WriteResponse.parser()))
        .hasMessageContainingAll("UNAVAILABLE", "wait_for SOURCE");
  }

  private void rebuildOnLastNode(List<Integer> nodes) {
    nodes.subList(0, 2).forEach(nodeId -> cluster.crashNode(nodeId, UNTIL_WIPED));
    cluster.runFor(Duration.ofSeconds(10));
    cluster.forceLeader(nodes.getLast());
  }

  private List<Integer> getReplicaNodes(int shard) {
    return cluster.cluster.findNewestTopology().orElseThrow().getReplicaNodes(shard);
  }

  private void write(Mutation mutation) {
    WriteRequest.Builder request =
        WriteRequest.newBuilder().addMutations(mutation).setWaitFor(WriteRequest.WaitFor.SOURCE);
    cluster.call(sourceNodes.getFirst(), request.build(), WriteResponse.parser());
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
