package io.raftgraph.testing.cypher.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.budget.Limits;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import io.raftgraph.testing.cypher.fake.InMemoryGraph;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BudgetTest {
  private static final String ENDLESS =
      "UNWIND range(1, 100000) AS a UNWIND range(1, 100000) AS b RETURN count(*)";

  private final TestDatabase database = new TestDatabase(new InMemoryGraph(100, true), true);

  private TestDatabase.Result run(String statement, Budget budget) {
    return database.run(database.compile(statement), Map.of(), budget);
  }

  private static Budget createBudget(long memoryBytes, long edgeCount, long vertexCount) {
    return TestDatabase.createBudget(
        new Limits(Duration.ofSeconds(1), memoryBytes, edgeCount, vertexCount));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ENDLESS,
        "WITH range(1, 100000) AS l RETURN all(a IN l WHERE all(b IN l WHERE true))",
        "WITH range(1, 20000) AS l UNWIND l AS a WITH * WHERE -a IN l RETURN count(*)",
        "RETURN 'aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa' =~ '(.*a){30}b'",
        "MATCH (a)-[*1..40]-() RETURN count(*)",
        "MATCH p = shortestPath((a)-[*]-(b)) WHERE length(p) = 50 RETURN p"
      })
  void runawayStatementTimesOut(String statement) {
    database.run(
        "UNWIND range(1, 12) AS i CREATE () WITH count(*) AS n MATCH (a), (b) CREATE (a)-[:e]->(b)");
    AtomicLong clockNs = new AtomicLong();
    Budget budget = new Budget(TestDatabase.LIMITS, () -> clockNs.addAndGet(200_000), () -> {});

    assertThat(TestDatabase.catchError(() -> run(statement, budget)).getKind())
        .isEqualTo(ErrorKind.TIMED_OUT);
  }

  /** A deleting statement also remembers the reads of rows that it has dropped. */
  @Test
  void cleanupThatDeletesNothingNeedsLittleMemoryForEachVertexWithAnEdge() {
    TestDatabase loops = new TestDatabase();
    loops.run("UNWIND range(1, 2000) AS i CREATE (a:n)-[:e]->(a)");
    Limits limits = new Limits(TestDatabase.LIMITS.timeout(), 3L << 19, 10_000, 10_000);
    String match = "MATCH (a:n) WHERE NOT (a)--() ";

    loops.run(loops.compile(match + "SET a.x = 1"), Map.of(), TestDatabase.createBudget(limits));
    loops.run(
        loops.compile(match + "DETACH DELETE a"), Map.of(), TestDatabase.createBudget(limits));

    assertThat(loops.queryText("MATCH (a:n) RETURN count(a)")).isEqualTo("[[2000]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DETACH DELETE a", "CALL (a) { DETACH DELETE a } IN TRANSACTIONS"})
  void cleanupEvictsVerticesAtTheMemoryLimit(String deletion) {
    TestDatabase loops = new TestDatabase(new InMemoryGraph(50, true), true);
    loops.run("UNWIND range(1, 20) AS i CREATE (:n)");
    loops.run("UNWIND range(1, 4000) AS i CREATE (a:n {i: i})-[:e]->(a)");
    Limits limits = new Limits(TestDatabase.LIMITS.timeout(), 3L << 19, 10_000, 10_000);

    loops.run(
        loops.compile("MATCH (a:n) WHERE NOT (a)--() " + deletion),
        Map.of(),
        TestDatabase.createBudget(limits));

    assertThat(loops.queryText("MATCH (a:n) RETURN count(a)")).isEqualTo("[[4000]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET b.n = COUNT { (b)<--() }",
        "WITH b AS c, count(*) AS k SET c.n = COUNT { (c)<--() }",
        "MATCH (a:n {key: 'a'}) SET a.n = COUNT { (b)<--() }"
      })
  void degreeThatIsWrittenToABoundVertexExaminesNoEdge(String clauses) {
    TestDatabase hub = new TestDatabase();
    hub.run(
        "CREATE (a:n {key: 'a'}), (b:n {key: 'b'}) WITH a, b UNWIND range(1, 100) AS i CREATE (a)-[:e]->(b)");
    Budget budget = TestDatabase.createBudget();

    hub.run(hub.compile("MATCH (b:n {key: 'b'}) " + clauses), Map.of(), budget);

    assertThat(budget.getEdgesExamined()).isZero();
    assertThat(hub.queryText("MATCH (v:n) RETURN sum(v.n)")).isEqualTo("[[100]]");
  }

  @Test
  void rowsThatRepeatAReadBeforeAWriteShareItsMemory() {
    TestDatabase hub = new TestDatabase();
    hub.run(
        "CREATE (a:n {key: 'a'}) WITH a UNWIND range(1, 1000) AS i CREATE (a)-[:e {i: i}]->(a)");

    TestDatabase.Result result =
        hub.run(
            "UNWIND range(1, 1000) AS i MATCH (:n {key: 'a'})-[e]->() WHERE e.i = i SET e.x = 1");

    assertThat(result.summary().counters().propertiesSet()).isEqualTo(1000);
  }

  @Test
  void anotherThreadCancelsAStatementThatYieldsBetweenTimeSlices() throws Exception {
    CountDownLatch yielded = new CountDownLatch(2);
    Budget budget =
        new Budget(
            new Limits(Duration.ofHours(1), 32L << 20, 0, 0), System::nanoTime, yielded::countDown);
    FutureTask<CypherException> task =
        new FutureTask<>(() -> TestDatabase.catchError(() -> run(ENDLESS, budget)));
    Thread.ofVirtual().start(task);
    yielded.await();

    budget.cancel();

    assertThat(task.get().getKind()).isEqualTo(ErrorKind.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RETURN range(0, 9223372036854775807)",
        "RETURN reduce(s = 'a', i IN range(1, 60) | s + s)",
        "RETURN reduce(l = [1], i IN range(1, 60) | [l, l])",
        "RETURN reduce(l = [1], i IN range(1, 1000) | [l])",
        "RETURN reduce(m = {}, i IN range(1, 1000) | {m: m})",
        "RETURN reduce(s = 'aa', i IN range(1, 9) | replace(s, 'a', s))",
        "RETURN [a IN range(1, 1000) | range(1, 1000)]",
        "RETURN any(a IN range(1, 30000) WHERE any(b IN range(1, 30000) WHERE true))",
        "UNWIND range(1, 30000) AS a UNWIND range(1, 30000) AS b RETURN a LIMIT 1",
        "UNWIND range(1, 1000) AS a UNWIND range(1, 1000) AS b RETURN collect(b)",
        "UNWIND range(1, 1000) AS a UNWIND range(1, 1000) AS b RETURN a ORDER BY b",
        "UNWIND range(1, 1000) AS a UNWIND range(1, 1000) AS b RETURN DISTINCT a, b",
        "UNWIND range(1, 1000) AS a UNWIND range(1, 1000) AS b RETURN a, b, count(*)",
        "UNWIND range(1, 1000) AS a UNWIND range(1, 1000) AS b RETURN count(DISTINCT [a, b])",
        "UNWIND range(1, 1000) AS a UNWIND range(1, 1000) AS b CREATE ()",
        "RETURN reduce(s = 'a', i IN range(1, 18) | s + s) =~ '(a|b)*'"
      })
  void statementBeyondItsMemoryFails(String statement) {
    assertThat(TestDatabase.catchError(() -> run(statement, createBudget(1 << 20, 0, 0))).getKind())
        .isEqualTo(ErrorKind.LIMIT_EXCEEDED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
      UNWIND range(1, 500) AS a UNWIND range(1, 500) AS b RETURN a * b AS c ORDER BY c DESC LIMIT 1 => [[250000]]
      UNWIND range(1, 500) AS a CALL (a) { UNWIND range(1, 500) AS b RETURN collect(DISTINCT b) AS l } RETURN sum(size(l)) => [[250000]]
      MATCH (:hub {key: 'h'})-->(leaf) RETURN sum(leaf.amount) => [[8002000]]
      MATCH (leaf:leaf) RETURN sum(leaf.amount) => [[8002000]]
      """)
  void streamingStatementReleasesItsMemory(String statement, String expected) {
    database.run(
        "CREATE (h:hub {key: 'h'}) WITH h UNWIND range(1, 4000) AS i CREATE (h)-[:e]->(:leaf {amount: i})");

    assertThat(run(statement, createBudget(1 << 19, 10_000, 10_000)).rows().toString())
        .isEqualTo(expected);
  }

  @Test
  void limitStopsReadsThatWouldOtherwiseExceedTheBudget() {
    database.run(
        "CREATE (h:hub {key: 'h'}) WITH h UNWIND range(1, 2000) AS i CREATE (h)-[:e]->(:leaf {amount: i})");

    assertThatThrownBy(() -> run("MATCH (a) RETURN count(*)", createBudget(1 << 20, 500, 500)))
        .hasMessageContaining("500 scanned vertices");
    assertThatThrownBy(
            () ->
                run("MATCH (:hub {key: 'h'})--() RETURN count(*)", createBudget(1 << 20, 500, 500)))
        .hasMessageContaining("500 examined edges");
    assertThat(
            run(
                    "MATCH (a) WHERE a.amount + 0 = 150 RETURN a.amount LIMIT 1",
                    createBudget(1 << 20, 500, 500))
                .rows())
        .hasSize(1);
    assertThat(
            run(
                    "UNWIND [1, 2] AS i MATCH (h:hub {key: 'h'}) WHERE EXISTS { (h)--(a) WHERE a.amount % 2 = 0 } RETURN i",
                    createBudget(1 << 20, 500, 500))
                .rows())
        .hasSize(2);
  }

  @Test
  void searchForADirectedCycleIsLinear() {
    database.run(
        "UNWIND range(1, 30) AS i CREATE (:v {key: toString(i), i: i}) WITH count(*) AS n MATCH (a), (b) WHERE a.i < b.i CREATE (a)-[:e]->(b)");

    assertThat(
            run(
                    "MATCH (a:v {key: '10'}) MATCH p = shortestPath((a)-[*]->(a)) RETURN p",
                    createBudget(1 << 20, 500, 0))
                .rows())
        .isEmpty();
  }

  @Test
  void unboundedPatternFailsBeyond64HopsAndIsNeverTruncated() {
    database.run(
        "UNWIND range(0, 64) AS i MERGE (a:v {key: toString(i)}) MERGE (b:v {key: toString(i + 1)}) CREATE (a)-[:e]->(b)");

    assertThat(database.queryText("MATCH (:v {key: '1'})-[*]->(b) RETURN count(*)"))
        .isEqualTo("[[64]]");
    assertThat(database.queryText("MATCH (a:v {key: '0'}) RETURN EXISTS { (a)-[*]->() }"))
        .isEqualTo("[[true]]");
    assertThat(
            database.queryText(
                "MATCH p = shortestPath((:v {key: '1'})-[*]->(:v {key: '65'})) RETURN length(p)"))
        .isEqualTo("[[64]]");
    assertThatThrownBy(() -> database.run("MATCH (:v {key: '0'})-[*]->(b) RETURN count(*)"))
        .hasMessageContaining("more than 64 hops");
    assertThatThrownBy(
            () ->
                database.run(
                    "MATCH p = shortestPath((:v {key: '0'})-[*]->(:v {key: '65'})) RETURN p"))
        .hasMessageContaining("more than 64 hops");
  }

  @Test
  void estimateIncludesNamesIdentitiesAndWideCharacters() {
    Budget budget = TestDatabase.createBudget();
    String text = "x".repeat(1000);
    VertexId vertex = new VertexId(text, text);

    assertThat(budget.estimateBytes(Map.of(text, 1L))).isGreaterThan(1000);
    assertThat(budget.estimateBytes(vertex)).isGreaterThan(2000);
    assertThat(budget.estimateBytes(new Edge(new EdgeId(vertex, text, vertex, ""), 0, Map.of(), 0)))
        .isGreaterThan(5000);
    assertThat(budget.estimateBytes(text)).isLessThan(1100);
    assertThat(budget.estimateBytes(text + "\u20ac")).isGreaterThan(2000);
  }
}
