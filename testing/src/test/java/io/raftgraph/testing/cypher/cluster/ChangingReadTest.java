package io.raftgraph.testing.cypher.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.server.json.ProtoJson;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import io.raftgraph.testing.simulation.BlockingCluster;
import io.raftgraph.testing.simulation.SimulatedApi;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pushdown changes no result while the graph changes, or while requests exceed their limits. */
class ChangingReadTest {
  private static final String PAYERS = "MATCH (:m {key: 'm'})<-[e]-(c) ";

  private final ClusterStore store =
      new ClusterStore(
          new SimulatedApi(new BlockingCluster(1, Map.of("query.max_memory", "256KiB")), 1));
  private final TestDatabase database = new TestDatabase(store, true, true);

  @BeforeEach
  void createGraph() {
    database.run(
        "CREATE (m:m {key: 'm'}) WITH m UNWIND range(1, 4) AS i CREATE (:c {key: 'c' + i, risk: 95})-[:e {timestamp_ms: i}]->(m)");
  }

  @AfterEach
  void closeCluster() {
    store.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "RETURN c.key, c.risk LIMIT 2 | [[c3, 95], [c2, 95]]",
        "RETURN c.key, c.risk ORDER BY e.timestamp_ms DESC, c.key LIMIT 2 | [[c3, 95], [c2, 95]]",
        "RETURN properties(c) LIMIT 1 | [[{key=c3, risk=95}]]"
      })
  void pushedPredicateHoldsForTheReturnedValues(String projection, String expected) {
    runBefore(1, "MATCH (c:c {key: 'c4'}) SET c.risk = 5");

    assertThat(database.queryText(PAYERS + "WHERE c.risk > 80 " + projection)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"properties(c)", "collect(c)"})
  void vertexThatIsNeededWholeIsReadOnce(String projection) {
    runBefore(2, "MATCH (c:c) SET c.risk = 5");

    assertThat(database.queryText(PAYERS + "WHERE c.risk > 80 RETURN " + projection))
        .contains("risk=95")
        .doesNotContain("risk=5");
  }

  @Test
  void secondReadThatContradictsTheFirstIsATransientError() {
    runBefore(2, "MATCH (c:c) SET c.risk = 5");

    assertThat(
            TestDatabase.catchError(
                    () -> database.run(PAYERS + "WHERE c.risk > 80 RETURN {card: c}"))
                .getKind())
        .isEqualTo(ErrorKind.WRITE_CONFLICT);
  }

  @Test
  void edgeThatMovesToTheTieAtALimitIsReturnedOnce() {
    database.run(PAYERS + "WHERE e.timestamp_ms < 4 SET e.timestamp_ms = 1");
    runBefore(1, "MATCH (:c {key: 'c4'})-[e]->() SET e.timestamp_ms = 1");

    assertThat(
            database.queryText(
                PAYERS + "RETURN c.key ORDER BY e.timestamp_ms DESC, c.key DESC LIMIT 2"))
        .isEqualTo("[[c4], [c3]]");
  }

  @Test
  void neighborPredicateWithTooManyCandidatesIsCheckedByTheExecutor() {
    database.run(
        "MATCH (m:m {key: 'm'}) UNWIND range(5, 5000) AS i MERGE (c:c {key: 'c' + i}) CREATE (c)-[:e {timestamp_ms: i}]->(m)");

    assertThat(database.queryText(PAYERS + "WHERE c.risk = 95 RETURN c.key LIMIT 3"))
        .isEqualTo("[[c4], [c3], [c2]]");
  }

  @Test
  void largeEdgesAreReadInSmallerRequests() {
    database.run(
        "MATCH (m:m {key: 'm'}), (c:c {key: 'c1'}) WITH m, c, reduce(s = 'a', i IN range(1, 13) | s + s) AS note UNWIND range(1, 100) AS i CREATE (c)-[:e {note: note}]->(m)");

    assertThat(database.queryText(PAYERS + "RETURN sum(size(e.note))")).isEqualTo("[[819200]]");
  }

  @Test
  void statementReadsTheDoubleThatItsIntegerIsStoredAs() {
    String schema =
        """
        {"schema": {"vertices": {"c": {"properties": {"x": "double", "xs": "list<double>"}}},
                    "edges": {"e": {"properties": {"x": "double"}}}}}
        """;
    var request = ProtoJson.parse(schema.getBytes(UTF_8), ApplySchemaRequest.newBuilder());
    var _ = store.cluster.call(request.build(), ApplySchemaResponse.parser());
    store.cluster.runUntil(() -> store.api.getCachedSchema().getMessage().getEdgesCount() == 1);

    assertThat(
            database.queryText(
                "MATCH (c:c {key: 'c1'})-[e]->() SET c.x = 1, c.xs = [1], c.y = 1, e.x = 1 RETURN c.x / 2, c.xs, c.y, e.x"))
        .isEqualTo("[[0.5, [1.0], 1, 1.0]]");
  }

  private void runBefore(int batchIndex, String text) {
    AtomicInteger remainingCount = new AtomicInteger(batchIndex);
    store.api.setBeforeBatch(
        _ -> {
          if (remainingCount.getAndDecrement() == 0) {
            database.run(text);
          }
        });
  }
}
