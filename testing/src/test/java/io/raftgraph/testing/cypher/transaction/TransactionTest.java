package io.raftgraph.testing.cypher.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.Mutation;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.plan.Notification;
import io.raftgraph.cypher.transaction.Transaction;
import io.raftgraph.cypher.transaction.UpdateCounters;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import io.raftgraph.testing.cypher.fake.InMemoryGraph;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionTest {
  private static final String PAYMENT =
      "MERGE (a:account {key: 'a'}) MERGE (b:account {key: 'b'}) MERGE (a)-[e:paid {key: 'p'}]->(b) ON CREATE SET e.amount = 5, a.total = coalesce(a.total, 0) + 5";

  private final InMemoryGraph graph = new InMemoryGraph(1000, false);
  private final TestDatabase database = new TestDatabase(graph, true);

  private void runAllowingPartial(String statement) {
    Transaction transaction = database.begin(true);
    database.query(transaction, statement);
    transaction.commit(TestDatabase.createBudget());
  }

  @Test
  void statementsSeeTheBufferAndTheCommitSendsOneRequest() {
    Transaction transaction = database.begin(false);
    database.query(transaction, PAYMENT);
    database.query(transaction, PAYMENT);

    assertThat(database.query(transaction, "MATCH (a)-[e]->(b) RETURN a.total, e.amount, b.key"))
        .hasToString("[[5, 5, b]]");
    assertThat(database.queryText("MATCH (a) RETURN a")).isEqualTo("[]");
    transaction.commit(TestDatabase.createBudget());
    VertexId source = new VertexId("account", "a");
    assertThat(graph.getCalls()).containsOnlyOnce("write");
    assertThat(graph.getLastMutations())
        .containsExactly(
            new Mutation.PutVertex(source, Map.of("total", 5L), 0),
            new Mutation.PutEdge(
                new EdgeId(source, "paid", new VertexId("account", "b"), "p"),
                null,
                Map.of("amount", 5L),
                0));
  }

  @Test
  void severalDecidingVerticesAreRefusedBeforeAnyWriteUnlessPartialResultsAreAllowed() {
    String statement = "CREATE (:account {key: 'a'})-[:paid]->(:account {key: 'b'})";

    assertThatThrownBy(() -> database.run(statement)).hasMessageContaining("allow_partial");
    assertThat(graph.getCalls()).doesNotContain("write");
    runAllowingPartial(statement);
    assertThat(graph.getAllVertices()).hasSize(2);
  }

  @Test
  void failedStatementDiscardsTheTransaction() {
    Transaction transaction = database.begin(false);
    database.query(transaction, PAYMENT);

    assertThatThrownBy(() -> database.query(transaction, "RETURN 1 / 0"))
        .isInstanceOf(CypherException.class);
    assertThatThrownBy(() -> transaction.commit(TestDatabase.createBudget()))
        .isInstanceOf(IllegalStateException.class);
    assertThat(graph.getAllVertices()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (a:account {key: 'a'}) SET a.total = a.total + 1",
        "MATCH ()-[e]->() SET e.amount = e.amount + 1",
        "MATCH ()-[e]->() DELETE e",
        "MATCH (a:account {key: 'a'}) DETACH DELETE a",
        "MERGE (:account {key: 'c'})",
        "MATCH (a)-->(b) MERGE (a)-[:knows]->(b)"
      })
  void concurrentWritesOfOneElementConflict(String statement) {
    database.run(PAYMENT);
    Transaction slower = database.begin(false);
    database.query(slower, statement);
    database.run(statement);

    assertThat(TestDatabase.catchError(() -> slower.commit(TestDatabase.createBudget())).getKind())
        .isEqualTo(ErrorKind.WRITE_CONFLICT);
  }

  @Test
  void keysAndTimestampsAreProperties() {
    database.run(PAYMENT);

    assertThat(
            database.queryText(
                "MATCH (a)-[e]->() SET a = {x: 1}, e = {y: 2} RETURN properties(a), properties(e)"))
        .isEqualTo("[[{key=a, x=1}, {key=p, timestamp_ms=1800000000500, y=2}]]");
    assertThat(
            database.queryText(
                "MATCH (a)-[e]->(b) SET e.timestamp_ms = 7, a = b RETURN keys(a), a.key"))
        .isEqualTo("[[[key], a]]");
    assertThat(database.queryText("MATCH ()-[e]->() RETURN e.timestamp_ms")).isEqualTo("[[7]]");
  }

  @Test
  void timestampThatAStatementReadIsTheStoredOne() {
    String returned = database.queryText("CREATE (a)-[e:loop]->(a) RETURN e.timestamp_ms");

    assertThat(database.queryText("MATCH ()-[e]->() RETURN e.timestamp_ms")).isEqualTo(returned);
  }

  @Test
  void generatedKeysAndLabelsAreHiddenAndKeepEdgesParallel() {
    database.run("CREATE (a)-[:loop]->(a), (a)-[:loop]->(a)");

    assertThat(
            database.queryText(
                "MATCH (a)-[e]->() RETURN labels(a), keys(a), e.key, a:`raftgraph:unlabeled`, count(DISTINCT e)"))
        .isEqualTo("[[[], [], null, false, 2]]");
  }

  @Test
  void mergedEdgeTakesAGeneratedKeyIfTheEmptyOneIsUsed() {
    database.run("CREATE (a) MERGE (a)-[:loop {n: 1}]->(a) MERGE (a)-[:loop {n: 2}]->(a)");

    assertThat(graph.getAllEdges())
        .extracting(edge -> edge.id().key().isEmpty())
        .containsExactly(true, false);
  }

  @Test
  void storedPropertyNamedKeyIsHiddenAndKept() {
    graph.write(
        List.of(new Mutation.PutVertex(new VertexId("v", "a"), Map.of("key", 1L), 0)),
        TestDatabase.createBudget());

    TestDatabase.Result result =
        database.run("MATCH (a:v {key: 'a'}) SET a = {x: 2} RETURN properties(a)");

    assertThat(result.rows()).hasToString("[[{key=a, x=2}]]");
    assertThat(result.summary().notifications()).containsExactly(Notification.HIDDEN_PROPERTY);
    assertThat(graph.getAllVertices())
        .extracting(Vertex::properties)
        .containsExactly(Map.of("key", 1L, "x", 2L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
      CREATE (:account {key: 'a'}) => CONSTRAINT_VIOLATION
      MERGE (:account {key: 'a', total: 0}) => CONSTRAINT_VIOLATION
      UNWIND [1, 2] AS i CREATE (:account {key: 'c'}) => CONSTRAINT_VIOLATION
      MATCH (a)-->(b) CREATE (a)-[:paid {key: 'p'}]->(b) => CONSTRAINT_VIOLATION
      MATCH (a)-->() SET a.key = 'c' => CONSTRAINT_VIOLATION
      MATCH ()-[e]->() REMOVE e.key => CONSTRAINT_VIOLATION
      MATCH (a)-->() DELETE a => CONSTRAINT_VIOLATION
      CREATE (a)-[:loop]->(a) DELETE a => CONSTRAINT_VIOLATION
      MATCH (a)-->(b) DETACH DELETE b CREATE (a)-[:paid]->(b) => ENTITY_NOT_FOUND
      MATCH (a)-->() DETACH DELETE a CREATE (:account {key: 'a'}) => UNSUPPORTED
      CREATE ({at: datetime()}) => UNSUPPORTED
      MATCH ()-[e]->() REMOVE e.timestamp_ms => TYPE_ERROR
      CREATE (:account {key: 1}) => TYPE_ERROR
      CREATE ({x: 0.0 / 0}) => TYPE_ERROR
      CREATE ({x: [[1]]}) => TYPE_ERROR
      CREATE ({x: [null]}) => TYPE_ERROR
      CREATE ({x: '\\uD800'}) => TYPE_ERROR
      CREATE (:account {key: ''}) => ARGUMENT_ERROR
      CREATE (:account {key: 'raftgraph:generated:1'}) => ARGUMENT_ERROR
      UNWIND range(0, 10000) AS i CREATE () => LIMIT_EXCEEDED
      WITH reduce(s = 'a', i IN range(1, 20) | s + s) AS s UNWIND range(0, 16) AS i CREATE ({s: s}) => LIMIT_EXCEEDED
      """)
  void refusedWriteChangesNothing(String statement, ErrorKind kind) {
    database.run(PAYMENT);
    List<Mutation> before = graph.getLastMutations();

    assertThat(TestDatabase.catchError(() -> runAllowingPartial(statement)).getKind())
        .isEqualTo(kind);
    assertThat(graph.getLastMutations()).isSameAs(before);
  }

  @Test
  void deletedElementsCanBeCreatedAgain() {
    database.run(PAYMENT);

    database.run("MATCH (a)-[e]->(b) DELETE e CREATE (a)-[:paid {key: 'p', x: 1}]->(b)");
    database.run("CREATE (c:v {key: 'c'})-[:loop]->(c) DETACH DELETE c CREATE (:v {key: 'c'})");

    assertThat(database.queryText("MATCH ()-[e]->() RETURN e.amount, e.x"))
        .isEqualTo("[[null, 1]]");
  }

  @Test
  void countsUpdates() {
    assertThat(database.run(PAYMENT).summary().counters())
        .isEqualTo(new UpdateCounters(2, 0, 1, 0, 5, 2));
    assertThat(database.run("MATCH (a)-[e]->() DETACH DELETE a, a, e").summary().counters())
        .isEqualTo(new UpdateCounters(0, 1, 0, 1, 0, 0));
  }

  @Test
  void writingSubqueryRunsOncePerRowAndSeesTheEarlierRuns() {
    database.run(PAYMENT);

    assertThat(
            database.queryText(
                "UNWIND [1, 2] AS i CALL { MATCH (a:account {key: 'a'}) SET a.total = a.total * 2 RETURN a.total AS total } RETURN total"))
        .isEqualTo("[[10], [20]]");
    assertThat(
            database.queryText("UNWIND [1, 2] AS i CALL { MATCH (a:none) SET a.x = 1 } RETURN i"))
        .isEqualTo("[[1], [2]]");
  }

  @Test
  void explainWritesNothingAndKeylessMergeWarns() {
    TestDatabase.Result result = database.run("EXPLAIN MERGE (a:account {email: $email})");

    assertThat(result.summary().notifications()).contains(Notification.KEYLESS_MERGE);
    assertThat(graph.getCalls()).isEmpty();
  }
}
