package io.raftgraph.testing.cypher.cluster;

import static io.raftgraph.client.Elements.createVertexId;
import static io.raftgraph.testing.cypher.fake.TestDatabase.catchError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cypher.budget.Limits;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.server.json.ProtoJson;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import io.raftgraph.testing.simulation.IndexedCluster;
import io.raftgraph.testing.simulation.SimulatedApi;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Reads on the engines of a simulated cluster, at sizes that random graphs do not reach. */
class NativeReadTest {
  private final ClusterStore store = new ClusterStore(4);
  private final TestDatabase database = new TestDatabase(store, true, true);

  @AfterEach
  void closeCluster() {
    store.close();
  }

  private static Mutation createEdge(String source, int index, long timestampMs) {
    return Mutation.newBuilder()
        .setPutEdge(
            PutEdge.newBuilder()
                .setSource(createVertexId("a", source))
                .setLabel("e")
                .setTarget(createVertexId("b", "t" + index % 7))
                .setKey("k" + index)
                .setTimestampMs(timestampMs))
        .build();
  }

  /** Edge number i has the timestamp i. */
  private void writeEdges(String source, int count) {
    for (int start = 0; start < count; start += 5000) {
      var _ =
          store.cluster.write(
              IntStream.range(start, Math.min(count, start + 5000))
                  .mapToObj(index -> createEdge(source, index, index))
                  .toList());
    }
  }

  private static Schema parseSchema(String json) {
    return ProtoJson.parse(json.replace('\'', '"').getBytes(UTF_8), Schema.newBuilder()).build();
  }

  @Test
  void verticesOfEveryDegreeReturnAllTheirEdgesInOrder() {
    List<Integer> degrees = List.of(3, 40_000, 0, 16, 17, 600, 4096, 4097, 130, 1);
    degrees.forEach(degree -> writeEdges("d" + degree, degree));
    List<Long> keys =
        IntStream.range(0, 300)
            .mapToObj(
                i -> (long) degrees.get(i < degrees.size() ? i : new int[] {0, 3, 4, 8}[i % 4]))
            .toList();

    for (long limit : List.of(20L, 4097L, 39_000L, 100_000L)) {
      List<List<Object>> expected =
          keys.stream()
              .map(
                  degree -> {
                    long count = Math.min(degree, limit);
                    return List.<Object>of(degree, count, count * (2 * degree - count - 1) / 2);
                  })
              .toList();
      String order = limit == 100_000 ? "" : "WITH e LIMIT " + limit;
      assertThat(
              database
                  .run(
                      "UNWIND %s AS d CALL (d) { MATCH (:a {key: 'd' + d})-[e]->() %s RETURN count(e) AS n, sum(e.timestamp_ms) AS s } RETURN d, n, s"
                          .formatted(keys, order))
                  .rows())
          .as("limit %d", limit)
          .isEqualTo(expected);
    }
  }

  @Test
  void hopOfManyRowsIsOneRequest() {
    IntStream.range(0, 50).forEach(index -> writeEdges("s" + index, 30));

    assertThat(
            database.queryText(
                "UNWIND range(0, 49) AS i CALL (i) { MATCH (:a {key: 's' + i})-[e:e]->() RETURN e ORDER BY e.timestamp_ms DESC LIMIT 2 } RETURN count(*), min(e.timestamp_ms)"))
        .isEqualTo("[[100, 28]]");
    assertThat(store.api.getSentRequests()).hasSize(1);
  }

  @Test
  void edgeThatMovesBetweenPagesFailsTheStatement() {
    writeEdges("hub", 40_000);
    store.api.setBeforeBatch(
        requests -> {
          if (requests.getFirst() instanceof TraverseRequest page
              && !page.getPageToken().isEmpty()) {
            var _ = store.cluster.write(List.of(createEdge("hub", 0, 50_000)));
          }
        });

    assertThat(
            catchError(() -> database.run("MATCH (:a {key: 'hub'})-[e]->() RETURN count(e)"))
                .getKind())
        .isEqualTo(ErrorKind.WRITE_CONFLICT);
  }

  @Test
  void budgetsCountWhatFiltersDrop() {
    writeEdges("s", 200);
    database.run("UNWIND range(1, 200) AS i CREATE (:c {x: i})");
    Limits limits = new Limits(Duration.ofSeconds(1), 32 << 20, 100, 100);

    Map.of(
            "MATCH (n:other {x: 0}) RETURN n", "100 scanned vertices",
            "MATCH (:a {key: 's'})-[e {x: 0}]->() RETURN e", "100 examined edges")
        .forEach(
            (text, message) ->
                assertThat(
                        catchError(
                            () ->
                                database.run(
                                    database.compile(text),
                                    Map.of(),
                                    TestDatabase.createBudget(limits))))
                    .hasMessageContaining(message));
  }

  @Test
  void identitiesAndWindowsThatTheNativeApiRefusesMatchNothing() {
    writeEdges("s", 3);
    String longName = "é".repeat(600);

    for (String pattern :
        List.of(
            "(:a {key: ''})-[e]->()",
            "(e:a {key: '" + longName + "'})",
            "(e:" + longName + ")",
            "(:a {key: 's'})-[e:" + longName + "]->()",
            "(:a {key: 's'})-[e]->(:" + longName + ")",
            "(:a {key: 's'})-[e]->(:b {key: ''})",
            "(:a {key: 's'})-[e]->() WHERE e.timestamp_ms > 1700000000",
            "(:a {key: 's'})-[e]->() WHERE e.timestamp_ms >= 9223372036854775807",
            "(:a {key: 's'})-[e]->() WHERE e.timestamp_ms > 2 AND e.timestamp_ms < 1")) {
      assertThat(database.queryText("MATCH " + pattern + " RETURN e")).as(pattern).isEqualTo("[]");
    }
  }

  @Test
  void strictSchemaRefusesUndeclaredNamesWhetherOrNotTheyArePushedDown() {
    writeEdges("s", 3);
    assertThat(database.queryText("CALL db.labels()")).isEqualTo("[[a], [b]]");
    assertThat(database.queryText("CALL db.relationshipTypes")).isEqualTo("[[e]]");
    Schema schema =
        parseSchema(
            "{'strict': true, 'vertices': {'a': {'properties': {'x': 'integer'}}, 'b': {}, 'unused': {}}, 'edges': {'e': {}}}");
    var _ =
        store.cluster.call(
            ApplySchemaRequest.newBuilder().setSchema(schema).build(),
            ApplySchemaResponse.parser());

    for (TestDatabase variant : List.of(database, new TestDatabase(store, false, true))) {
      assertThat(variant.queryText("MATCH (a:a)-[e:e]->() WHERE a.x IS NULL RETURN max(e.key)"))
          .isEqualTo("[[k2]]");
      for (String text :
          List.of(
              "MATCH (n:typo) RETURN n",
              "MATCH (n:a) RETURN n.typo",
              "MATCH (:a {key: 's'})-[:typo]->() RETURN 1",
              "MATCH (:a {key: 's'})-[e*1..2 {typo: 1}]->() RETURN 1",
              "CREATE (:a {typo: 1})")) {
        assertThat(catchError(() -> variant.run(text)))
            .hasMessageContainingAll("typo", "strict schema");
      }
    }
    assertThat(database.queryText("CALL db.labels() YIELD label AS l WHERE l > 'a' RETURN l"))
        .isEqualTo("[[b], [unused]]");
  }

  @Test
  void traversalIndexAnswersCoveredHops() {
    try (IndexedCluster indexed = new IndexedCluster(Map.of())) {
      indexed.applySchema(
          parseSchema(
              "{'traversal_index': {'edges': {'e': {'directions': ['out', 'in'], 'whole_edges': true}}}}"));
      var _ =
          indexed.cluster.write(
              IntStream.range(0, 40).mapToObj(i -> createEdge("s" + i % 4, i, i)).toList());
      indexed.awaitReady();
      SimulatedApi api = new SimulatedApi(indexed.cluster, IndexedCluster.INDEX_NODE);

      assertThat(
              new TestDatabase(new ClusterStore(api), true, false)
                  .queryText("MATCH (:a {key: 's0'})-[:e]->()<-[:e]-(o) RETURN count(DISTINCT o)"))
          .isEqualTo("[[4]]");
      assertThat(api.getSentRequests()).hasSize(2);
      assertThat(indexed.getQueryCount("answers")).isEqualTo(2);
    }
  }
}
