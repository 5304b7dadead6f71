package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.assertFails;
import static io.raftgraph.testing.query.TestRequests.createAccount;
import static io.raftgraph.testing.query.TestRequests.parseJson;
import static io.raftgraph.testing.query.TestRequests.parseTraversal;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks queries at the boundaries of their definitions. */
final class QueryBoundaryTest {
  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, Map.of());

  @Test
  void untilEndsAPathThatIsShorterThanMinHops() {
    cluster.write(
        List.of(
            createPayment(0, 1, 1, 1),
            createPayment(1, 2, 2, 1),
            Mutations.putVertex(createAccount(1), Map.of("blocked", true)),
            Mutations.putVertex(createAccount(2), Map.of("blocked", true))));
    assertThat(
            countPaths(
                "'step': {}, 'min_hops': 2, 'until': {'property': 'blocked', 'exists': true}"))
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({"FALLING, 0, 0", "FALLING, 1, 1", "FALLING_OR_EQUAL, 0, 1"})
  void fallingOrderHoldsAtTheLowestTimestamp(String order, int differenceMs, int expectedCount) {
    cluster.write(
        List.of(
            createPayment(0, 1, Long.MIN_VALUE + differenceMs, 1),
            createPayment(1, 2, Long.MIN_VALUE, 1)));
    String step = "{'time_order': '" + order + "'}";
    TraverseRequest traversal =
        parseTraversal("'result': 'PATHS', 'steps': [" + step + ", " + step + "]");
    assertThat(cluster.traverse(traversal).getPathsList()).hasSize(expectedCount);
    assertThat(countPaths("'step': " + step + ", 'target': {'label': 'account', 'key': '2'}"))
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    "from_ms, 1700000000, not seconds",
    "to_ms, 1700000000, not seconds",
    "from_ms, 1700000000000000, not microseconds"
  })
  void windowInAnotherUnitIsRefusedAfterAValidRequestOfTheSameShape(
      String field, long value, String expectedMessage) {
    String fields = "'steps': [{'" + field + "': %d}]";
    cluster.call(
        1, parseTraversal(fields.formatted(1_700_000_000_000L)), TraverseResponse.parser());
    assertFails(
        () -> cluster.call(1, parseTraversal(fields.formatted(value)), TraverseResponse.parser()),
        ErrorCode.INVALID_ARGUMENT,
        expectedMessage);
  }

  @Test
  void aggregateIgnoresTheValueOfAnExcludedEdge() {
    cluster.write(
        List.of(
            createPayment(0, 1, 1, 1), createPayment(1, 2, 2, 5), createPayment(1, 0, 3, "text")));
    TraverseRequest traversal =
        parseTraversal(
            "'result': 'AGGREGATES', 'steps': [{}, {}], 'aggregates': {'sum': ['amount']}");
    assertFails(() -> cluster.traverse(traversal), ErrorCode.INVALID_ARGUMENT, "is a string");
    Aggregates aggregates =
        cluster.traverse(traversal.toBuilder().setExcludeStart(true).build()).getAggregates();
    assertThat(aggregates.getSum(0).getIntegerValue()).isEqualTo(5);
  }

  private int countPaths(String fields) {
    FindPathsRequest search =
        parseJson("{'start': @, 'max_hops': 3, " + fields + "}", FindPathsRequest.newBuilder())
            .build();
    return cluster.call(search, FindPathsResponse.parser()).getPathsCount();
  }

  private static Mutation createPayment(int payer, int payee, long timestampMs, Object amount) {
    return Mutations.putEdge(
        createAccount(payer),
        "paid",
        createAccount(payee),
        "",
        timestampMs,
        Map.of("amount", amount));
  }
}
