package io.raftgraph.testing.cypher.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.execution.CompiledStatement;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.plan.Notification;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What is pushed down, and how many round trips a statement takes. */
class PlanTest {
  private final TestDatabase database = new TestDatabase();

  @BeforeEach
  void createTransfers() {
    database.run(
        """
        UNWIND range(0, 29) AS i CREATE (:account {key: 'a' + i, risk: i % 3})
        WITH count(*) AS created MATCH (a), (b) WHERE a <> b
        CREATE (a)-[:transfer {timestamp_ms: toInteger(substring(b.key, 1)), amount: 10}]->(b)""");
    database.getGraph().getCalls().clear();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
      MATCH (:account {key: 'a1'})-[e:transfer]->() RETURN e ORDER BY e.timestamp_ms DESC LIMIT 20 => [expand] => 20
      MATCH (:account {key: 'a1'})-[e:transfer]->() WHERE e.timestamp_ms >= 25 WITH e LIMIT 500 RETURN count(*), sum(e.amount) => [expand] => 5
      MATCH (:account {key: 'a1'})-[e]->(b) WITH b ORDER BY e.timestamp_ms DESC LIMIT 10 CALL (b) { MATCH (b)-[f]->(c) RETURN c ORDER BY f.timestamp_ms DESC LIMIT 10 } RETURN DISTINCT c.key => [expand, expand] => 110
      MATCH (:account {key: 'a1'})-[e]->(b:account {risk: 2}) RETURN b.key ORDER BY e.timestamp_ms DESC LIMIT 2 => [expand] => 4
      MATCH (:account {key: 'a1'})-[e]->(b) RETURN b.key ORDER BY e.timestamp_ms DESC, b.key LIMIT 2 => [expand] => 3
      MATCH (:account {key: 'a1'})-[e]->(:account {key: 'a2'}) RETURN e.amount => [expand] => 1
      MATCH (:account {key: 'a1'})-->(b) RETURN b.risk, b => [expand, getVertices] => 29
      MATCH (:account {key: 'a1'})-->(b) RETURN COUNT { (b)<-[:transfer]-() } => [expand, countEdges] => 29
      MATCH (:account {key: 'a1'})-->(b) WHERE (b)-->() RETURN b.key => [expand, expand] => 58
      UNWIND range(1, 50) AS i MATCH (a:account {key: 'a' + i}) OPTIONAL MATCH (a)-[e {timestamp_ms: 0}]->() RETURN a.risk, e => [getVertices, expand] => 29
      MATCH (a:account {key: 'a27'})-[es*1..3]->(b) WHERE all(e IN es WHERE e.timestamp_ms > 26) AND all(i IN range(0, size(es) - 2) WHERE es[i].timestamp_ms < es[i + 1].timestamp_ms) RETURN b.key => [expand, expand, expand] => 3
      """)
  void readsInBatchesAndOnlyWhatItNeeds(
      String statement, String expectedCalls, long expectedEdgeCount) {
    Budget budget = TestDatabase.createBudget();

    assertThat(database.run(database.compile(statement), Map.of(), budget).rows()).isNotEmpty();

    assertThat(database.getGraph().getCalls()).hasToString(expectedCalls);
    assertThat(budget.getEdgesExamined()).isEqualTo(expectedEdgeCount);
  }

  @Test
  void explainShowsWhatIsPushed() {
    CompiledStatement statement =
        database.compile(
            """
        EXPLAIN MATCH (a:account {key: $key})
        CALL (a) {
          MATCH (a)-[e:transfer]->(b:account) WHERE e.timestamp_ms >= $since AND 100 < e.amount
          RETURN b ORDER BY e.timestamp_ms DESC LIMIT 20
        }
        RETURN b.risk AS risk""");

    assertThat(statement.describePlan())
        .containsExactly(
            "LookUpKeys (a:account)",
            "Filter on a",
            "Apply",
            "  RequireVertex a",
            "  Expand (a)-[e:transfer]->(b:account) pushing e.timestamp_ms GTE, e.amount GT, limit",
            "  Sort",
            "  Slice",
            "Prefetch b",
            "Assign risk");
    assertThat(statement.isUnanchored()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "e.key + e.timestamp_ms, false, false",
    "e.timestamp_ms + e.amount, true, false",
    "*, true, true"
  })
  void edgePropertiesAreReadOnlyIfNeeded(String projection, boolean readsAmount, boolean readsAll) {
    database.run("MATCH (:account {key: 'a1'})-[e]->() RETURN " + projection);

    PropertySelection selection = database.getGraph().getLastExpansion().properties();
    assertThat(selection.contains("amount")).isEqualTo(readsAmount);
    assertThat(selection.isAll()).isEqualTo(readsAll);
  }

  @Test
  void scanSendsANotification() {
    assertThat(database.run("MATCH (a:account {risk: 1}) RETURN a").summary().notifications())
        .containsExactly(Notification.UNANCHORED_SCAN);
  }

  @Test
  void elementIdAnchorsAMatch() {
    List<Object> ids =
        database
            .run(
                "MATCH (a:account {key: 'a1'})-[e]->(:account {key: 'a2'}) RETURN elementId(a), elementId(e)")
            .rows()
            .getFirst();
    Map<String, Object> parameters =
        Map.of(
            "ids",
            List.of(
                ids.getFirst(),
                ids.getFirst(),
                ids.getLast(),
                ids.getFirst() + "==",
                "v:!:",
                "",
                1L));

    for (Map.Entry<String, String> expected :
        Map.of(
                "MATCH (a) WHERE elementId(a) IN $ids RETURN a.key",
                "[[a1]]",
                "MATCH (a)-[e]-() WHERE elementId(e) IN $ids RETURN a.key",
                "[[a1], [a2]]")
            .entrySet()) {
      assertThat(
              database
                  .run(database.compile(expected.getKey()), parameters, TestDatabase.createBudget())
                  .rows())
          .hasToString(expected.getValue());
    }
    assertThat(database.getGraph().getCalls()).doesNotContain("scanVertices");
  }
}
