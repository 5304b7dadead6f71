package io.raftgraph.testing.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Degree;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.testing.process.TestCluster;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Writes and reads accounts in a test cluster. */
record GraphFixture(TestCluster cluster) {
  static VertexId createAccount(String key) {
    return Elements.createVertexId("account", key);
  }

  /** Returns an account of {@code shard} whose key starts with {@code prefix}. */
  VertexId findAccount(String prefix, int shard) {
    return IntStream.range(0, 10_000)
        .mapToObj(number -> createAccount(prefix + number))
        .filter(account -> cluster.getClient().getTopology().getShard(account) == shard)
        .findFirst()
        .orElseThrow();
  }

  /**
   * Gives {@code hub} edges with the timestamps 0 to {@code edgeCount} - 1; even ones are outgoing.
   */
  void putStar(VertexId hub, String label, int edgeCount) {
    for (int start = 0; start < edgeCount; start += Limits.MAX_MUTATION_COUNT) {
      WriteRequest.Builder request = WriteRequest.newBuilder();
      for (int number = start;
          number < Math.min(edgeCount, start + Limits.MAX_MUTATION_COUNT);
          number++) {
        VertexId neighbor = createAccount("neighbor-" + number % 500);
        boolean isOut = number % 2 == 0;
        request.addMutations(
            Mutations.putEdge(
                isOut ? hub : neighbor,
                label,
                isOut ? neighbor : hub,
                "k" + number,
                number,
                Map.of("amount", number)));
      }
      cluster.getClient().write(request.build());
    }
  }

  long countEdges(VertexId vertex) {
    GetRequest request = GetRequest.newBuilder().setVertex(vertex).setIncludeDegrees(true).build();
    return cluster.getClient().get(request).getDegreesList().stream()
        .mapToLong(Degree::getCount)
        .sum();
  }

  /** Returns the saved changes that match {@code filter}; those of one shard are in order. */
  List<Change> readChanges(Predicate<Change> filter) {
    Collection<Change> changes = new ConcurrentLinkedQueue<>();
    try (ChangeConsumer consumer =
        ChangeConsumer.newBuilder(cluster.getClient())
            .setStart(StartPosition.earliest())
            .setFollow(false)
            .start(event -> changes.add(event.getChange()))) {
      assertThat(consumer.getCompletion()).succeedsWithin(TestCluster.TIMEOUT);
    }
    return changes.stream().filter(filter).toList();
  }

  /** Asserts that {@code raftgraph verify} passes, and returns the number of edges. */
  long verifyCluster() {
    return cluster
        .runCommand("verify", "--format=json")
        .requireSuccess()
        .parseJson()
        .get("edge_count")
        .asLong();
  }
}
