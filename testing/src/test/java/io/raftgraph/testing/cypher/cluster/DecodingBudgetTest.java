package io.raftgraph.testing.cypher.cluster;

import static io.raftgraph.testing.cypher.fake.TestDatabase.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.budget.Limits;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DecodingBudgetTest {
  /** The 20,000 properties of each kind have about 200 KB encoded, and 2 MB decoded. */
  @Test
  void readStopsDecodingAtTheMemoryLimit() {
    try (ClusterStore store = new ClusterStore(1)) {
      String properties =
          IntStream.range(0, 1000)
              .mapToObj(index -> "p" + index + ": 1")
              .collect(Collectors.joining(", ", "{", "}"));
      new TestDatabase(store, true, true)
          .run("UNWIND range(1, 20) AS i CREATE (a:n %1$s)-[:e %1$s]->(a)".formatted(properties));
      Graph graph = store.openGraph();
      var vertexIds = store.getAllVertices().stream().map(Vertex::id).toList();
      var edgeIds = store.getAllEdges().stream().map(Edge::id).toList();
      List<Consumer<Budget>> reads =
          List.of(
              budget -> graph.getVertices(vertexIds, PropertySelection.ALL, budget),
              budget -> graph.getEdges(edgeIds, budget),
              budget -> graph.scanVertices("n", List.of(), budget));

      for (Consumer<Budget> read : reads) {
        read.accept(createBudget(4 << 20));
        assertThat(catchError(() -> read.accept(createBudget(1 << 20))).getKind())
            .isEqualTo(ErrorKind.LIMIT_EXCEEDED);
      }
    }
  }

  private static Budget createBudget(long memoryBytes) {
    return TestDatabase.createBudget(
        new Limits(Duration.ofSeconds(1), memoryBytes, 1_000_000, 1_000_000));
  }
}
