package io.raftgraph.testing.cypher.cluster;

import static io.raftgraph.testing.cypher.fake.TestDatabase.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The value of a deleted element names no later element with the same identity. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DeletedElementTest {
  /** With this count, the vertices a and b are in different shards. */
  private static final int SHARD_COUNT = 4;

  private final ClusterStore store = new ClusterStore(SHARD_COUNT);
  private final TestDatabase database = new TestDatabase(store, true, true);

  @BeforeEach
  void resetGraph() {
    store.deleteAll();
    database.run("CREATE (a:n {key: 'a', x: 1}), (b:n {key: 'b', x: 1}) MERGE (a)-[:e]->(b)");
  }

  @AfterAll
  void closeCluster() {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "IN TRANSACTIONS OF 1 ROW"})
  void secondDeleteOfAnEdgeKeepsItsSuccessor(String batches) {
    database.run(
        "MATCH (a)-[old]->() UNWIND ['b', 'c'] AS k CALL (a, old, k) { DELETE old MERGE (v:n {key: k}) MERGE (a)-[:e]->(v) } "
            + batches);

    assertThat(database.queryText("MATCH ()-->(v) RETURN v.key ORDER BY v.key"))
        .isEqualTo("[[b], [c]]");
  }

  @Test
  void deletedEdgeDiffersFromItsSuccessor() {
    String replacement = "MATCH (a)-[old]->(b) DELETE old MERGE (a)-[new:e]->(b) ";

    assertThat(database.queryText(replacement + "RETURN old = new")).isEqualTo("[[false]]");
    assertThat(catchError(() -> database.run(replacement + "RETURN old.x")).getKind())
        .isEqualTo(ErrorKind.ENTITY_NOT_FOUND);
  }

  @Test
  void secondDeleteOfAVertexKeepsItsSuccessor() {
    String rows =
        database.queryText(
            """
            MATCH (old:n {key: 'b'}) UNWIND [1, 2, 3] AS i
            CALL (old, i) {
              DETACH DELETE old WITH i WHERE i = 2
              MATCH (a:n {key: 'a'}) CREATE (a)-[:e]->(:n {key: 'b', x: 2})
            } IN TRANSACTIONS OF 1 ROW
            MATCH (:n {key: 'a'})-->(new:n {key: 'b'})
            RETURN DISTINCT old = new, old.key, new.x, COUNT { (old)--() }, COUNT { (new)--() }
            """);

    assertThat(rows).isEqualTo("[[false, b, 2, 0, 1]]");
    assertThat(database.queryText("MATCH ()-->(b) RETURN b.x")).isEqualTo("[[2]]");
  }

  @Test
  void laterBatchCannotConnectADeletedVertex() {
    String text =
        "MATCH (a)-->(b) UNWIND [[b, a], [a, b]] AS pair WITH pair[0] AS doomed, pair[1] AS other CALL (doomed, other) { CREATE (other)-[:f]->(other) DETACH DELETE doomed } IN TRANSACTIONS OF 1 ROW";

    assertThat(catchError(() -> database.run(text))).hasMessageContaining("The node was deleted");
    assertThat(database.queryText("MATCH (v) RETURN v.key, v.x")).isEqualTo("[[a, 1]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(v)-->(orphan)", "(v)<--(orphan)"})
  void vertexCanBeDeletedAfterItsLastNeighborIsDetached(String pattern) {
    database.run(
        "MATCH %s DETACH DELETE v WITH orphan WHERE NOT EXISTS { (orphan)--() } DELETE orphan"
            .formatted(pattern));

    assertThat(store.getAllVertices()).isEmpty();
  }

  @Test
  void vertexWithAnotherEdgeIsRefusedBeforeAnyWrite() {
    database.run("MATCH (b:n {key: 'b'}) CREATE (:n {key: 'c'})-[:e]->(b)");

    assertThat(
            catchError(() -> database.run("MATCH (a:n {key: 'a'})-->(b) DETACH DELETE a DELETE b"))
                .getKind())
        .isEqualTo(ErrorKind.CONSTRAINT_VIOLATION);
    assertThat(store.getAllEdges()).hasSize(2);
  }
}
