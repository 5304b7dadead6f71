package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.createAccount;
import static io.raftgraph.testing.query.TestRequests.parseTraversal;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WideHopTest {
  private static final int NEIGHBOR_COUNT = 9_000;

  @Test
  void neighborsOfAHubAreCountedWithLessMemoryThanItsEdgesTake() {
    try (BlockingCluster cluster =
        new BlockingCluster(1, 1, Map.of("query.max_memory", "256KiB"))) {
      for (String key : List.of("first payment", "second payment")) {
        cluster.write(
            IntStream.rangeClosed(1, NEIGHBOR_COUNT)
                .mapToObj(
                    number ->
                        Mutations.putEdge(
                            createAccount(number),
                            "paid",
                            createAccount(0),
                            key,
                            Map.of("amount", 1L)))
                .toList());
      }

      Aggregates total =
          cluster
              .traverse(
                  parseTraversal(
                      "'steps': [{'direction': 'IN'}], 'result': 'AGGREGATES', 'aggregates': {'count_vertices': true, 'sum': ['amount']}"))
              .getAggregates();

      assertThat(total.getCountVertices()).isEqualTo(NEIGHBOR_COUNT);
      assertThat(total.getSum(0).getIntegerValue()).isEqualTo(2L * NEIGHBOR_COUNT);
    }
  }

  /**
   * With the smaller memory limit, some calls stop at their byte limit and others at their item
   * limit.
   */
  @ParameterizedTest
  @ValueSource(strings = {"4MiB", "32MiB"})
  void hopOverMoreVerticesThanOneRoundOfCallsCarriesReadsEachOnce(String maxMemory) {
    try (BlockingCluster cluster =
        new BlockingCluster(1, 1, Map.of("query.max_memory", maxMemory))) {
      VertexId hub = Elements.createVertexId("merchant", "hub");
      Set<String> expectedKeys = new HashSet<>();
      List<Mutation> mutations = new ArrayList<>();
      for (int number = 0; number < NEIGHBOR_COUNT; number++) {
        VertexId card = Elements.createVertexId("card", "c" + number);
        VertexId owner = Elements.createVertexId("account", number + "x".repeat(number / 300));
        expectedKeys.add(owner.getKey());
        mutations.add(Mutations.putEdge(hub, "charged", card, "", Map.of()));
        mutations.add(Mutations.putEdge(card, "owner", owner, "", Map.of()));
      }
      cluster.write(mutations.subList(0, NEIGHBOR_COUNT));
      cluster.write(mutations.subList(NEIGHBOR_COUNT, mutations.size()));

      TraverseResponse response =
          cluster.traverse(
              TraverseRequest.newBuilder()
                  .addStart(hub)
                  .addSteps(Step.getDefaultInstance())
                  .addSteps(Step.getDefaultInstance())
                  .build());

      assertThat(response.getEdgesExamined()).isEqualTo(2L * NEIGHBOR_COUNT);
      assertThat(
              response.getVerticesList().stream().map(Vertex::getKey).collect(Collectors.toSet()))
          .isEqualTo(expectedKeys);
    }
  }
}
