package io.raftgraph.testing.cypher.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.graph.Page;
import io.raftgraph.cypher.transaction.Transaction;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import io.raftgraph.testing.simulation.BlockingCluster;
import io.raftgraph.testing.simulation.SimulatedApi;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs a statement twice: the second run commits before each native request of the first in turn.
 * With a driver's retries, the result must be that of two consecutive runs.
 */
class ConcurrentWriteTest {
  private static final String ENDPOINTS = "MERGE (a:n {key: 'a'}) MERGE (b:n {key: 'b'}) ";

  /** Unlike {@link #ENDPOINTS}, these are in different shards. */
  private static final String REMOTE_ENDPOINTS = "MERGE (a:n {key: 'a'}) MERGE (b:n {key: 'c'}) ";

  private static final String COUNT_RUNS = " SET e.x = coalesce(e.x, 0) + 1";

  private final ClusterStore store = new ClusterStore(BlockingCluster.SHARD_COUNT);
  private final TestDatabase database = new TestDatabase(store, true, false);
  private final TestDatabase partial = new TestDatabase(store, true, true);

  @AfterEach
  void closeCluster() {
    store.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "MERGE (a)-[e:e]->(b)",
        "MERGE (a)-[e:e {kind: 1}]->(b)",
        "MERGE (b)<-[e:e]-(a)",
        "MERGE (a)-[e:e]-(b)",
        "MERGE (a)-[e:e {key: 'k'}]->(b)",
        "MERGE (a)-[e:e {key: 'k'}]-(b)",
        "MERGE (a)-[e:e]->(b)<-[:f]-(a)"
      })
  void mergesCreateOneEdge(String merge) {
    for (String setup :
        new String[] {"RETURN 1", "CREATE (:n {key: 'a'})", "CREATE (:n {key: 'b'})", ENDPOINTS}) {
      checkInterleavings(setup, ENDPOINTS + merge + COUNT_RUNS);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "MATCH (b)<-[e:e]-(a) SET e.x = e.x + 1",
        "MATCH (a)-[old:e]->(b) MATCH (a)-[e:e]->(b) SET e.x = old.x + 1",
        "MATCH (b)<-[old:e]-(a) MERGE (a)-[e:e {key: 'k'}]->(b) SET e.x = old.x + 1",
        "MATCH (a)-[old:e {key: 'k'}]->(b) MATCH (a)-[e:e]->(b) SET e.x = old.x + 1",
        "MATCH (a)-[old:e*1..2]->(b) MATCH (a)-[e:e]->(b) SET e.x = old[0].x + 1",
        "MATCH (a)-[old:e]->(b) MATCH (a)-[e:e]->(b) WITH a, b, e, old.x AS x DELETE e CREATE (a)-[:e {key: 'k', x: x + 1}]->(b)"
      })
  void noUpdateOfAnEdgeIsLost(String update) {
    checkInterleavings(
        ENDPOINTS + "CREATE (a)-[:e {key: 'k', x: 0}]->(b)", ENDPOINTS + "WITH a, b " + update);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"{kind: 1}", "{kind: 1, timestamp_ms: 1800000000000}"})
  void mergesCreateOneEdgeBesideParallelOnes(String properties) {
    String merge = ENDPOINTS + "MERGE (a)-[e:e " + properties + "]->(b)";
    for (int count = 1; count <= 4; count++) {
      checkInterleavings(
          "UNWIND range(1, %d) AS i %s ON CREATE SET e.kind = 2".formatted(count, merge),
          merge + COUNT_RUNS,
          "MATCH (:n {key: 'a'})-[e:e {kind: 1}]->() RETURN e.x");
    }
  }

  /** The earlier nodes of the same pattern have changed, and one of them is deleted. */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "5, 0", "5, 1", "5, 2", "5, 4"})
  void mergesCreateOneNode(int changedCount, int deletedNumber) {
    String setup =
        """
        UNWIND range(1, %d) AS i MERGE (e:n {email: 'a', age: 1}) ON CREATE SET e.age = 2, e.i = i
        WITH e WHERE e.i = %d DELETE e
        """
            .formatted(changedCount, deletedNumber);
    checkInterleavings(
        setup,
        "MERGE (e:n {email: 'a', age: 1})" + COUNT_RUNS,
        "MERGE (e:n {age: 1.0, email: 'a'})" + COUNT_RUNS,
        "MATCH (e:n {age: 1}) RETURN e.x");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"(a)-[e:e]->(:m)", "(a)-[e:e]->(m:m)<-[:f]-(a)", "(:m {kind: 1})-[e:e]->(a)"})
  void mergesCreateOnePathWithANewNode(String pattern) {
    checkInterleavings(
        ENDPOINTS,
        "MATCH (a:n {key: 'a'}) MERGE " + pattern + COUNT_RUNS,
        "MATCH (:m)-[e:e]-() RETURN e.x");
  }

  @Test
  void mergeConflictsWithAnEdgeThatItsMatchDoesNotYetSee() {
    partial.run(ENDPOINTS + "MERGE (a)-[:e]->(b)");
    Graph graph = store.openGraph();
    Graph withoutInHalves =
        (Graph)
            Proxy.newProxyInstance(
                Graph.class.getClassLoader(),
                new Class<?>[] {Graph.class},
                (_, method, arguments) ->
                    method.getName().equals("expand")
                        ? new Page<>(List.of(), 0, null)
                        : method.invoke(graph, arguments));
    Transaction transaction =
        new Transaction(withoutInHalves, InstantSource.system(), new Random(1), false);

    assertThat(
            TestDatabase.catchError(
                    () -> database.query(transaction, ENDPOINTS + "MERGE (b)<-[:e]-(a)"))
                .getKind())
        .isEqualTo(ErrorKind.WRITE_CONFLICT);
  }

  @Test
  void patternWithEqualElementsCreatesEachOfThem() {
    partial.run("MERGE (a:m {x: 1})-[:e]->(b:m {x: 1})<-[:e]-(a)-[:e]->(:m {x: a.x})");
    partial.run("MERGE (a:m {x: 1})-[:e]->(b:m {x: 1})<-[:e]-(a)-[:e]->(:m {x: a.x})");

    assertThat(store.getAllVertices()).hasSize(3);
    assertThat(store.getAllEdges()).hasSize(3);
  }

  /** A merged node without properties is created by its edge, so no condition protects its key. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "(a)-[:e]->(:m) | (a)<-[:e]-(:m)",
        "(a)-[:e]->(:m)-[:e]->(b) | (b)-[:e]->(:m)-[:e]->(a)",
        "(a)<-[:e]-(:m)-[:f]->(b) | (a)<-[:f]-(:m)-[:e]->(b)"
      })
  void mergesOfDifferentPathsDoNotShareANode(String firstPattern, String secondPattern) {
    partial.run(ENDPOINTS);
    Transaction first = database.begin(true);
    database.query(first, ENDPOINTS + "MERGE " + firstPattern);
    partial.run(ENDPOINTS + "MERGE " + secondPattern);
    first.commit(TestDatabase.createBudget());

    assertThat(database.queryText("MATCH (m:m) RETURN count(m)")).isEqualTo("[[2]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "(a)-[:e]->(:m)-[:f]->(b) | (b)<-[:f]-(:m)<-[:e]-(a)",
        "(a)-[:e]-(:m {x: 1}) | (:m {x: 1})-[:e]-(a)"
      })
  void mergesOfOnePathFromOppositeEndsConflict(String firstPattern, String secondPattern) {
    partial.run(ENDPOINTS);
    Transaction first = database.begin(true);
    database.query(first, ENDPOINTS + "MERGE " + firstPattern);
    partial.run(ENDPOINTS + "MERGE " + secondPattern);

    assertThat(TestDatabase.catchError(() -> first.commit(TestDatabase.createBudget())).getKind())
        .isEqualTo(ErrorKind.WRITE_CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(a:m {x: 1})-[:e]->(changed:m {x: a.x})",
        "(a:m {x: 1})-[:e]->(changed:m {x: coalesce(a.x, 9)})",
        "(a:m {x: 1})-[changed:e {x: a.x}]->(:k)"
      })
  void mergeWithAPropertyOfAnEarlierElementIgnoresAChangedMatch(String pattern) {
    partial.run("MERGE " + pattern + " SET changed.x = 9");

    partial.run("MERGE " + pattern);

    assertThat(store.getAllEdges()).hasSize(2);
  }

  @Test
  void valuesWithTheSameTextAreMergedSeparately() {
    String text =
        "UNWIND [1, 1.0, '1', [1], [1.0], ['1'], true, 'true', [], '', 0.0, -0.0, 0] AS x MERGE (:m {x: x})";
    partial.run(text);
    partial.run(text);

    assertThat(store.getAllVertices()).hasSize(9);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " {kind: 1}", " {key: 'k'}"})
  void undirectedMergesFromOppositeEndsCreateOneEdge(String properties) {
    for (String endpoints : List.of(ENDPOINTS, REMOTE_ENDPOINTS)) {
      checkInterleavings(
          endpoints,
          endpoints + "MERGE (a)-[e:e" + properties + "]-(b)" + COUNT_RUNS,
          endpoints + "MERGE (b)-[e:e" + properties + "]-(a)" + COUNT_RUNS,
          "MATCH (:n {key: 'a'})-[e:e]-() RETURN e.x");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"(e:m {kind: 1}) | (e:m)", "(a)-[e:e {kind: 1}]->(b) | ()-[e:e]->()"})
  void mergeIgnoresAnUpdateOfAFormerMatch(String pattern, String anyElement) {
    partial.run(ENDPOINTS + "MERGE " + pattern + " SET e.kind = 2");
    Transaction transaction = database.begin(false);
    database.query(transaction, ENDPOINTS + "MERGE " + pattern);
    database.run("MATCH " + anyElement + COUNT_RUNS);

    transaction.commit(TestDatabase.createBudget());

    assertThat(database.queryText("MATCH " + anyElement + " RETURN e.kind, e.x ORDER BY e.kind"))
        .isEqualTo("[[1, null], [2, 1]]");
  }

  /** The deletion frees a key that the other transaction has passed over. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"(e:m {kind: 1}) | (e:m)", "(a)-[e:e {kind: 1}]->(b) | (:n)-[e:e]->()"})
  void mergesCreateOneElementWhileAFormerMatchIsDeleted(String pattern, String anyElement) {
    String merge = ENDPOINTS + "MERGE " + pattern;
    String deletion = "MATCH " + anyElement + " WHERE e.kind = 2 DELETE e";
    String countQuery = "MATCH " + anyElement + " WHERE e.kind = 1 RETURN e.x";
    String text = merge + COUNT_RUNS;
    checkInterleavings(merge + " SET e.kind = 2", text, List.of(deletion, text), countQuery);
    checkInterleavings(merge + " SET e.kind = 2", text, List.of(text, deletion), countQuery);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(a)-[:e]->(:m {x: 1})",
        "(a)<-[:e]-(:m {x: 1})",
        "(a)-[:e]->(:m {x: 1})-[:e]->(b)"
      })
  void mergeBesideAHalfWrittenPathCreatesNoSecondNode(String pattern) {
    String text = REMOTE_ENDPOINTS + "MERGE " + pattern;
    for (int writeIndex = 0; writeIndex < 4; writeIndex++) {
      store.deleteAll();
      partial.run(REMOTE_ENDPOINTS);
      AtomicInteger remainingCount = new AtomicInteger(writeIndex);
      store.api.setBeforeBatch(
          requests -> {
            if (requests.getFirst() instanceof WriteRequest
                && remainingCount.getAndDecrement() == 0) {
              var _ = tryRun(partial, text);
            }
          });

      var _ = tryRun(partial, text);

      store.api.setBeforeBatch(_ -> {});
      assertThat(database.queryText("MATCH (m:m) RETURN count(m)")).isEqualTo("[[1]]");
    }
  }

  /** A leader releases its buffers after a large request. */
  @Test
  void lockOutlastsALargeWriteInItsShard() {
    partial.run(REMOTE_ENDPOINTS);
    AtomicInteger writeCount = new AtomicInteger();
    store.api.setBeforeBatch(
        requests -> {
          if (requests.getFirst() instanceof WriteRequest && writeCount.incrementAndGet() == 3) {
            database.run(
                "MATCH (a:n {key: 'a'}) SET a.note = reduce(s = 'a', i IN range(1, 20) | s + s)");
          }
        });

    assertThat(tryRun(database, REMOTE_ENDPOINTS + "MERGE (a)-[:e]-(b)")).isTrue();
  }

  /** The first merge stalls after its checks, until its lease has ended. */
  @Test
  void mergeThatHasLostItsLockFails() {
    partial.run(REMOTE_ENDPOINTS);
    AtomicInteger writeCount = new AtomicInteger();
    store.api.setBeforeBatch(
        requests -> {
          if (requests.getFirst() instanceof WriteRequest && writeCount.incrementAndGet() == 3) {
            store.cluster.runFor(Duration.ofSeconds(6));
            database.run(REMOTE_ENDPOINTS + "MERGE (b)-[:e]-(a)");
          }
        });

    assertThat(tryRun(database, REMOTE_ENDPOINTS + "MERGE (a)-[:e]-(b)")).isFalse();
    assertThat(store.getAllEdges()).hasSize(1);
  }

  @Test
  void derivedKeysDependOnTheSecretOfTheCluster() {
    String text =
        "MERGE (c:card {pan: '4111'}) MERGE (c)-[:e]->(c) MERGE (c)-[:e {pan: '4111'}]->(c)";
    database.run(text);
    try (BlockingCluster other = new BlockingCluster(1, Map.of())) {
      // A node's id is its candidate for the secret.
      ClusterStore second = new ClusterStore(new SimulatedApi(other, 2));
      ClusterStore third = new ClusterStore(new SimulatedApi(other, 3), 3);
      Transaction transaction = new TestDatabase(third, true, false).begin(false);
      other.runConcurrently(
          List.of(
              () -> new TestDatabase(second, true, false).run(text),
              () -> database.query(transaction, text)));

      assertThat(
              TestDatabase.catchError(() -> transaction.commit(TestDatabase.createBudget()))
                  .getKind())
          .isEqualTo(ErrorKind.WRITE_CONFLICT);
      assertThat(listDerivedKeys(second))
          .hasSize(2)
          .doesNotContainAnyElementsOf(listDerivedKeys(store));
    }
  }

  private static List<String> listDerivedKeys(ClusterStore source) {
    return source.getAllEdges().stream()
        .filter(edge -> !edge.id().key().isEmpty())
        .flatMap(edge -> Stream.of(edge.id().key(), edge.id().source().key()))
        .toList();
  }

  private void checkInterleavings(String setup, String text) {
    checkInterleavings(setup, text, "MATCH (:n {key: 'a'})-[e:e]->() RETURN e.x");
  }

  private void checkInterleavings(String setup, String text, String countQuery) {
    checkInterleavings(setup, text, text, countQuery);
  }

  private void checkInterleavings(String setup, String text, String secondText, String countQuery) {
    checkInterleavings(setup, text, List.of(secondText), countQuery);
  }

  /** A statement of {@code otherTexts} that meets a lock of the first runs again after that. */
  private void checkInterleavings(
      String setup, String text, List<String> otherTexts, String countQuery) {
    for (int batchIndex = 0; ; batchIndex++) {
      store.deleteAll();
      partial.run(setup);
      AtomicInteger remainingCount = new AtomicInteger(batchIndex);
      List<String> refusedTexts = new ArrayList<>();
      store.api.setBeforeBatch(
          _ -> {
            if (remainingCount.getAndDecrement() == 0) {
              otherTexts.stream()
                  .filter(other -> !tryRun(database, other))
                  .forEach(refusedTexts::add);
            }
          });
      if (!tryRun(database, text)) {
        database.run(text);
      }
      store.api.setBeforeBatch(_ -> {});
      refusedTexts.forEach(database::run);
      if (remainingCount.get() >= 0) {
        assertThat(batchIndex).isGreaterThan(1);
        return;
      }
      assertThat(database.queryText(countQuery))
          .as("after %s, with a second run before batch %d", setup, batchIndex)
          .isEqualTo("[[2]]");
    }
  }

  /** Returns false after a conflict. */
  private static boolean tryRun(TestDatabase client, String text) {
    try {
      client.run(text);
      return true;
    } catch (CypherException e) {
      assertThat(e.getKind()).as(e.getMessage()).isEqualTo(ErrorKind.WRITE_CONFLICT);
      return false;
    }
  }
}
