package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.createAccount;
import static io.raftgraph.testing.query.TestRequests.parseTraversal;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The number of candidates that a step with a limit and a vertex filter reads. */
final class VertexFilterCostTest {
  private static final int LIMIT = 20;

  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, Map.of());

  @BeforeEach
  void writeNeighborsWithRisksFrom0To9() {
    List<Mutation> mutations = new ArrayList<>();
    for (long number = 1; number <= 1500; number++) {
      mutations.add(Mutations.putVertex(createAccount(number), Map.of("risk", number % 10)));
      mutations.add(
          Mutations.putEdge(createAccount(0), "paid", createAccount(number), "", number, Map.of()));
    }
    cluster.write(mutations);
  }

  @Test
  void repeatedSelectiveFilterReadsEnoughEdgesInItsFirstRound() {
    List<TraverseResponse> responses = repeatRequest(createRequest(9).build());

    assertThat(responses.getFirst().getEdgesExamined()).isEqualTo((3 + 12) * (LIMIT + 1));
    // A tenth of the edges pass, and the rest is the safety margin.
    assertThat(responses.getLast().getEdgesExamined())
        .isBetween(16L * (LIMIT + 1), 24L * (LIMIT + 1));
  }

  @Test
  void repeatedPermissiveFilterReadsFewSpareEdges() {
    assertThat(repeatRequest(createRequest(1).build()).getLast().getEdgesExamined())
        .isLessThanOrEqualTo(LIMIT * 3 / 2);
  }

  @Test
  void costOfARequestWithItsOwnBudgetDoesNotDependOnEarlierRequests() {
    assertThat(repeatRequest(createRequest(9).setMaxEdgesExamined(10_000).build()))
        .extracting(TraverseResponse::getEdgesExamined)
        .containsOnly((3L + 12) * (LIMIT + 1));
  }

  private List<TraverseResponse> repeatRequest(TraverseRequest request) {
    List<TraverseResponse> responses =
        Stream.generate(() -> cluster.call(1, request, TraverseResponse.parser()))
            .limit(10)
            .toList();
    assertThat(responses.getLast().getVerticesList())
        .hasSize(LIMIT)
        .isEqualTo(responses.getFirst().getVerticesList());
    return responses;
  }

  private static TraverseRequest.Builder createRequest(int minRisk) {
    return parseTraversal(
        "'steps': [{'limit': %d, 'vertex_filter': {'property': 'risk', 'gte': %d}}]"
            .formatted(LIMIT, minRisk))
        .toBuilder();
  }
}
