package io.raftgraph.testing.cypher.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cypher.budget.Limits;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement reads vertices again that its cache has evicted, after others have changed them. */
class EvictedVertexTest {
  private static final String READ = "MATCH (c:c) WHERE c.risk > 80 WITH c ORDER BY c ";

  @AutoClose private final ClusterStore store = new ClusterStore(4);
  private final TestDatabase database = new TestDatabase(store, true, true);
  private final AtomicBoolean hasChanged = new AtomicBoolean();
  private long maxMemoryBytes = 6L << 20;

  @BeforeEach
  void createGraph() {
    database.run(
        "WITH reduce(s = 'a', i IN range(1, 13) | s + s) AS note UNWIND range(1, 250) AS i CREATE (:c {key: 'c' + i, risk: 95, note: note})");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RETURN min(c.risk)", "RETURN min(properties(c).risk)"})
  void vertexStillSatisfiesItsPredicateAfterASort(String projection) {
    changeBeforeSecondRead("MATCH (c:c) SET c.risk = 5");

    assertThat(runStatement(READ + projection)).containsExactly(List.of(95L));
  }

  /** The scan delivers a vertex after an edge has led to it, and the reverse. */
  @ParameterizedTest
  @CsvSource({
    "b.risk <> a.risk, 6",
    "b.risk <> a.risk, 64",
    "b.note <> a.note, 6",
    "b.risk < 0 OR size(a.note) < 0, 64"
  })
  void reportSeesEachVertexInOneStateBesideUpdates(String predicate, long memoryMebibytes) {
    maxMemoryBytes = memoryMebibytes << 20;
    database.run("UNWIND range(1, 3000) AS i CREATE (:c {key: 'd' + i, risk: 95})");
    database.run("MATCH (a:c), (b:c {key: 'c1'}) CREATE (a)-[:e]->(b)");
    database.run("MATCH (a:c {key: 'c1'}), (b:c) CREATE (a)-[:e]->(b)");
    AtomicInteger batchCount = new AtomicInteger();
    store.api.setBeforeBatch(
        _ -> {
          if (!hasChanged.getAndSet(true)) {
            database.run(
                "MATCH (c:c) WHERE c.key < 'c2' OR c.key STARTS WITH 'd99' SET c.risk = "
                    + batchCount.incrementAndGet());
            hasChanged.set(false);
          }
        });

    List<List<Object>> rows =
        runStatement(
            "MATCH (a:c)-[:e]->(b) WITH a, b, %s AS differs UNWIND [a, b] AS v WITH v, count(DISTINCT v.risk) AS states RETURN count(v), max(states)"
                .formatted(predicate));

    assertThat(rows).containsExactly(List.of(3250L, 1L));
    assertThat(batchCount).hasValueGreaterThan(2);
  }

  @Test
  void wholeVertexBeyondTheMemoryLimitConflictsOnlyOverAUsedProperty() {
    addVertices();
    String text = "MATCH (c:c) WHERE coalesce(c.risk, 0) > 80 WITH c ORDER BY c LIMIT 250 RETURN c";

    changeBeforeSecondRead("MATCH (c:c) WHERE c.risk > 0 SET c.visits = 1");
    assertThat(runStatement(text)).hasSize(250);
    assertThat(hasChanged.getAndSet(false)).isTrue();

    changeBeforeSecondRead("MATCH (c:c) WHERE c.risk > 0 SET c.risk = 5");
    assertThat(TestDatabase.catchError(() -> runStatement(text)).getKind())
        .isEqualTo(ErrorKind.WRITE_CONFLICT);
  }

  @Test
  void keptValuesGiveWayAtTheMemoryLimit() {
    database.run(
        "MATCH (c:c {key: 'c1'}) UNWIND range(1, 1500) AS i CREATE (:c {key: 'd' + i, note: c.note + i})");

    assertThat(
            runStatement(
                "MATCH (c:c) WHERE size(c.note) > 0 WITH c ORDER BY c RETURN count(c.note)"))
        .containsExactly(List.of(1750L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET c.risk = risk + 1",
        "CALL (c, risk) { SET c.risk = risk + 1 } IN TRANSACTIONS"
      })
  void writeOfAnEvictedVertexExpectsItsFirstRead(String update) {
    addVertices();
    String text = "MATCH (c:c) WITH c, c.risk AS risk WHERE c.key + '' = 'c1' " + update;
    changeBeforeSecondRead("MATCH (c:c {key: 'c1'}) SET c.risk = 5");

    assertThat(TestDatabase.catchError(() -> runStatement(text)).getKind())
        .isEqualTo(ErrorKind.WRITE_CONFLICT);
    var _ = runStatement(text);

    assertThat(database.queryText("MATCH (c:c {key: 'c1'}) RETURN c.risk")).isEqualTo("[[6]]");
  }

  /** Makes the vertices exceed the whole memory limit. */
  private void addVertices() {
    database.run(
        "MATCH (c:c {key: 'c1'}) UNWIND range(1, 1500) AS i CREATE (:c {key: 'd' + i, note: c.note})");
  }

  private List<List<Object>> runStatement(String text) {
    Limits limits = new Limits(Duration.ofSeconds(1), maxMemoryBytes, 100_000, 10_000);
    return database.run(database.compile(text), Map.of(), TestDatabase.createBudget(limits)).rows();
  }

  /** The first read of each vertex is a scan. */
  private void changeBeforeSecondRead(String text) {
    store.api.setBeforeBatch(
        requests -> {
          if (requests.getFirst() instanceof GetRequest && !hasChanged.getAndSet(true)) {
            database.run(text);
          }
        });
  }
}
