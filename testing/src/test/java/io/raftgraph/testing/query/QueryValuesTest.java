package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.assertFails;
import static io.raftgraph.testing.query.TestRequests.createAccount;
import static io.raftgraph.testing.query.TestRequests.parseTraversal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Filters and aggregates over extreme property values. */
final class QueryValuesTest {
  private static final TraverseRequest SUM =
      parseTraversal("'steps': [{}], 'result': 'AGGREGATES', 'aggregates': {'sum': ['amount']}");

  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, Map.of());

  @Test
  void integerSumIsExactDespiteIntermediateOverflow() {
    writeAmounts(-Long.MAX_VALUE, -1L, Long.MAX_VALUE, Long.MAX_VALUE);

    assertThat(cluster.traverse(SUM).getAggregates().getSum(0).getIntegerValue())
        .isEqualTo(Long.MAX_VALUE - 1);
  }

  @Test
  void doubleSumIsCorrectlyRounded() {
    writeAmounts(Collections.nCopies(10, 0.1).toArray());
    assertThat(cluster.traverse(SUM).getAggregates().getSum(0).getDoubleValue()).isEqualTo(1.0);

    writeAmounts(Collections.nCopies(1000, 19.99).toArray());
    assertThat(cluster.traverse(SUM).getAggregates().getSum(0).getDoubleValue())
        .isEqualTo(19_990.0);
  }

  @Test
  void emptyListOfAlternativesMatchesNothing() {
    writeAmounts(1L, 2L);

    assertThat(findKeys("'gte': 0, 'in': []")).isEmpty();
    assertThat(findKeys("'gte': 0, 'or': []")).isEmpty();
    assertThat(findKeys("'gte': 0, 'not': {'property': 'amount', 'in': []}")).hasSize(2);
  }

  @Test
  void overflowingSumIsAnError() {
    writeAmounts(Long.MAX_VALUE, 1L);
    assertFails(() -> cluster.traverse(SUM), ErrorCode.LIMIT_EXCEEDED, "overflows");

    writeAmounts(Double.MAX_VALUE, Double.MAX_VALUE);
    assertFails(() -> cluster.traverse(SUM), ErrorCode.LIMIT_EXCEEDED, "overflows");
  }

  @Test
  void sumOfAStringIsAnErrorThatOmitsTheValue() {
    writeAmounts(1L, "4111111111111111");

    assertFails(
        () -> cluster.traverse(SUM),
        ErrorCode.INVALID_ARGUMENT,
        "'amount' of a selected edge is a string");
    assertThatThrownBy(() -> cluster.traverse(SUM)).hasMessageNotContaining("4111");
  }

  @Test
  void filtersCompareByExactValue() {
    writeAmounts((1L << 53) + 1, 1L << 53, -0.0, List.of(1L, "a"));

    assertThat(findKeys("'gt': 9007199254740992.0")).containsExactly("0");
    assertThat(findKeys("'eq': 9007199254740992.0")).containsExactly("1");
    assertThat(findKeys("'eq': 0")).containsExactly("2");
    assertThat(findKeys("'eq': [1, 'a']")).containsExactly("3");
  }

  @Test
  void edgesWithTheLargestPropertiesAreReturned() {
    String amount = "x".repeat(1 << 20);
    writeAmounts(amount, amount, amount);

    assertThat(cluster.traverse(parseTraversal("'steps': [{}], 'result': 'EDGES'")).getEdgesList())
        .map(edge -> edge.getProperties(0).getStringValue())
        .containsExactly(amount, amount, amount);
  }

  /** Writes one edge per amount, to the account whose key is the amount's index. */
  private void writeAmounts(Object... amounts) {
    cluster.write(
        IntStream.range(0, amounts.length)
            .mapToObj(
                index ->
                    Mutations.putEdge(
                        createAccount(0),
                        "paid",
                        createAccount(index),
                        "",
                        index,
                        Map.of("amount", amounts[index])))
            .toList());
  }

  private List<String> findKeys(String condition) {
    TraverseRequest request =
        parseTraversal("'steps': [{'edge_filter': {'property': 'amount', " + condition + "}}]");
    return cluster.traverse(request).getVerticesList().stream().map(Vertex::getKey).toList();
  }
}
