package io.raftgraph.testing.cypher.cluster;

import static io.raftgraph.cypher.value.Null.NULL;
import static io.raftgraph.testing.cypher.fake.TestDatabase.catchError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.budget.Limits;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.execution.CompiledStatement;
import io.raftgraph.cypher.plan.Notification;
import io.raftgraph.cypher.transaction.Transaction;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.VertexSchema;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import io.raftgraph.testing.simulation.RandomLookups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Property indexes in Cypher, on the engines of a simulated cluster. */
class IndexLookUpTest {
  @AutoClose private final ClusterStore store = new ClusterStore(4);
  private final TestDatabase database = new TestDatabase(store, true, true);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (a:account {email: $first}) RETURN a.key",
        "MATCH (a:account) WHERE a.email IN $values RETURN a.key",
        "MATCH (a:account) WHERE a.email STARTS WITH $first RETURN a.key",
        "MATCH (a:account) WHERE $first < a.email AND a.risk IS NOT NULL RETURN a.key",
        "UNWIND $values AS v OPTIONAL MATCH (a:account {email: v}) RETURN v, a.key",
        "UNWIND $values AS v MATCH (a:account) WHERE a.email IN [v, $first, 1] RETURN v, a.key",
        "UNWIND $values AS v MATCH (a:account) WHERE a.email >= v AND a.email <= $first RETURN v, a.key",
        "UNWIND $values AS v MATCH (a:account) WHERE a.email STARTS WITH v RETURN v, count(a)",
        "UNWIND range(0, 9) AS i MATCH (a:account {key: 'a' + i}), (b:account) WHERE b.email = a.risk RETURN a.key, b.key",
        "MATCH (a:account {key: 'a1'}) SET a.email = $first WITH 1 AS one UNWIND $values AS v MATCH (b:account {email: v}) RETURN v, b.key",
        "UNWIND [1, 1.0, 'new', 'new', 'a'] AS v MERGE (a:account {email: v}) RETURN v, a.key"
      })
  void lookUpAgreesWithAScan(String text) {
    RandomLookups lookups = new RandomLookups(new Random(text.hashCode()));
    putAccounts(200, _ -> lookups.drawProperties());
    database.run("CREATE INDEX FOR (a:account) ON (a.email)");
    CompiledStatement lookUp = database.compile(text);
    CompiledStatement scan = new TestDatabase(store, false, true).compile(text);
    assertThat(lookUp.describePlan()).anyMatch(line -> line.contains("LookUpProperty"));
    int rowCount = 0;

    for (int round = 0; round < 12; round++) {
      Object first = lookups.drawProperties().getOrDefault("email", NULL);
      List<Object> values = new ArrayList<>(List.of(first, 0.0, 0L, Double.NaN, Map.of(), NULL));
      values.addAll(round % 3 == 0 ? List.of(List.of(1.0)) : List.of());
      IntStream.range(0, 4).forEach(_ -> values.addAll(lookups.drawProperties().values()));
      Map<String, Object> parameters = Map.of("first", first, "values", values);
      List<String> rows = queryWithoutCommit(lookUp, parameters);
      assertThat(rows).as("%s", parameters).isEqualTo(queryWithoutCommit(scan, parameters));
      rowCount += rows.size();
    }
    assertThat(rowCount).isPositive();
  }

  @Test
  void rowsShareRequestsThatExamineOnlyTheMatches() {
    putAccounts(3000, key -> Map.of("email", "e" + key));
    database.run("CREATE INDEX FOR (a:account) ON (a.email)");
    store.api.getSentRequests().clear();
    Budget budget =
        TestDatabase.createBudget(new Limits(Duration.ofSeconds(1), 32L << 20, 0, 1000));

    TestDatabase.Result result =
        database.run(
            database.compile(
                "UNWIND range(1, 1000) + [null] AS i MATCH (a:account {email: 'e' + i}) RETURN count(a)"),
            Map.of(),
            budget);

    assertThat(result.rows()).containsExactly(List.of(1000L));
    assertThat(result.summary().notifications()).isEmpty();
    assertThat(store.api.getSentRequests())
        .hasSize(4)
        .allMatch(ScanVerticesRequest.class::isInstance);
  }

  @Test
  void indexedPropertyIsPreferredAsTheAnchor() {
    String text = "MATCH (m:merchant {country: 'x'})<-[:paid]-(a:account {email: 'e'}) RETURN m";
    assertThat(database.run(text).summary().notifications()).contains(Notification.UNANCHORED_SCAN);

    database.run("CREATE INDEX FOR (a:account) ON a.email");

    assertThat(database.compile(text).describePlan().getFirst())
        .isEqualTo("LookUpProperty (a:account) pushing a.email EQ");
    assertThat(database.compile(text).isUnanchored()).isFalse();
  }

  @Test
  void commandsCreateListAndDropIndexes() {
    database.run("CREATE INDEX by_email FOR (a:account) ON (a.email)");
    database.run("CREATE RANGE INDEX IF NOT EXISTS FOR (a:account) ON (a.risk)");
    database.run("CREATE INDEX other IF NOT EXISTS FOR (a:account) ON (a.email)");
    database.run("CREATE CONSTRAINT c IF NOT EXISTS FOR (a:account) REQUIRE a.key IS UNIQUE");
    database.run("EXPLAIN CREATE INDEX FOR (a:account) ON (a.tier)");

    assertThat(database.queryText("SHOW INDEXES"))
        .isEqualTo(
            "[[account_risk, RANGE, NODE, [account], [risk]], [by_email, RANGE, NODE, [account], [email]]]");
    assertThat(
            database.queryText(
                "SHOW INDEXES YIELD name AS n, properties WHERE 'email' IN properties RETURN n"))
        .isEqualTo("[[by_email]]");
    assertFails("CREATE INDEX FOR (a:account) ON (a.email)", ErrorKind.INDEX_EXISTS);
    assertFails("CREATE INDEX by_email FOR (a:card) ON (a.number)", ErrorKind.INDEX_EXISTS);
    assertFails("CREATE INDEX FOR (a:card) ON (b.number)", ErrorKind.UNDEFINED_VARIABLE);
    assertFails("CREATE INDEX FOR (a:card) ON (a.``)", ErrorKind.ARGUMENT_ERROR);
    assertFails("DROP INDEX account_email", ErrorKind.INDEX_NOT_FOUND);

    database.run("DROP INDEX by_email");
    database.run("DROP INDEX by_email IF EXISTS");
    assertThat(database.queryText("SHOW INDEXES YIELD name")).isEqualTo("[[account_risk]]");
  }

  @Test
  void indexesWithOneDefaultNameGetDifferentNames() {
    database.run("CREATE INDEX FOR (n:a_b) ON (n.c)");
    database.run("CREATE INDEX FOR (n:a) ON (n.b_c)");

    database.run("DROP INDEX a_b_c");

    assertThat(database.queryText("SHOW INDEXES YIELD name, properties"))
        .isEqualTo("[[a_b_c_2, [b_c]]]");
  }

  @Test
  void schemaWithTwoIndexesOfOneNameIsRefused() {
    Schema schema =
        Schema.newBuilder()
            .putVertices("a", VertexSchema.newBuilder().addIndexes("b_c").build())
            .putVertices("a_b", VertexSchema.newBuilder().addIndexes("c").build())
            .build();

    assertThatThrownBy(
            () ->
                store.cluster.call(
                    ApplySchemaRequest.newBuilder().setSchema(schema).build(),
                    ApplySchemaResponse.parser()))
        .hasMessageContaining("index_names");
  }

  @Test
  void commandTakesEffectOnlyAtACommitWithoutData() {
    Transaction transaction = database.begin(true);
    var _ = database.query(transaction, "CREATE INDEX FOR (a:account) ON (a.email)");
    var _ = database.query(transaction, "CREATE (:account {key: 'a'})");

    assertThat(catchError(() -> transaction.commit(TestDatabase.createBudget())))
        .hasMessageContaining("both indexes and data");
    assertThat(database.queryText("SHOW INDEXES")).isEqualTo("[]");
    assertThat(store.getAllVertices()).isEmpty();
  }

  private void assertFails(String text, ErrorKind expectedKind) {
    assertThat(catchError(() -> database.run(text)).getKind()).as(text).isEqualTo(expectedKind);
  }

  private List<String> queryWithoutCommit(
      CompiledStatement statement, Map<String, Object> parameters) {
    return TestDatabase.execute(
            statement, database.begin(true), parameters, TestDatabase.createBudget())
        .rows()
        .stream()
        .map(Object::toString)
        .sorted()
        .toList();
  }

  private void putAccounts(int count, IntFunction<Map<String, Object>> createProperties) {
    var _ =
        store.cluster.write(
            IntStream.range(0, count)
                .mapToObj(
                    key ->
                        Mutations.putVertex(
                            Elements.createVertexId("account", "a" + key),
                            createProperties.apply(key)))
                .toList());
  }
}
