package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.createAccount;
import static io.raftgraph.testing.query.TestRequests.parseTraversal;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ReleasedPageTokenTest {
  /** What release 0.1.0 returned with the first page of the same request and graph. */
  private static final String TOKEN = "ARwCAAAAAAAAAAAEcGFpZAwKB2FjY291bnQSATIAonmT3w";

  @Test
  void tokenOfAQueryWithInAndOrReturnsItsPage() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      cluster.write(
          LongStream.of(1, 2)
              .mapToObj(
                  number ->
                      Mutations.putEdge(
                          createAccount(0),
                          "paid",
                          createAccount(number),
                          "",
                          number,
                          Map.of("amount", number)))
              .toList());
      TraverseRequest request =
          parseTraversal(
              """
              'result': 'EDGES', 'page_size': 1, 'page_token': '%s', 'steps': [{'edge_filter': {
                'or': [{'property': 'amount', 'in': [1, 2], 'exists': true}],
                'not': {'property': 'x', 'exists': true}}}]
              """
                  .formatted(TOKEN));
      assertThat(cluster.traverse(request).getEdgesList())
          .extracting(Edge::getTarget)
          .containsExactly(createAccount(1));
    }
  }
}
