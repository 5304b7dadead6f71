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
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement reads vertices again that its cache has evicted, after others have changed them. */
class EvictedVertexTest {
  private static final String READ = "MATCH (c:c) WHERE c.risk > 80 WITH c ORDER BY c ";

  @AutoClose private final ClusterStore store = new ClusterStore(4);
  private final TestDatabase database = new TestDatabase(store, true, true);
  private final AtomicBoolean hasChanged = new AtomicBoolean();

  @BeforeEach
  void createGraph() {
    database.run(
        "WITH reduce(s = 'a', i IN range(1, 13) | s + s) AS note UNWIND range(1, 250) AS i CREATE (:c {key: 'c' + i, risk: 95, note: note})");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RETURN min(c.risk)", "RETURN min(properties(c).risk)"})
  void changeOfAUsedPropertyIsATransientError(String projection) {
    changeBeforeSecondRead("MATCH (c:c) SET c.risk = 5");

    assertThat(TestDatabase.catchError(() -> runStatement(READ + projection)).getKind())
        .isEqualTo(ErrorKind.WRITE_CONFLICT);
  }

  @Test
  void changeOfAnotherPropertyIsNoConflict() {
    changeBeforeSecondRead("MATCH (c:c) SET c.visits = 1");

    assertThat(runStatement(READ + "RETURN min(c.risk)")).containsExactly(List.of(95L));
    assertThat(hasChanged).isTrue();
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
    Limits limits = new Limits(Duration.ofSeconds(1), 6L << 20, 10_000, 10_000);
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
