package io.raftgraph.testing.cypher.cluster;

import static io.raftgraph.testing.cypher.fake.TestDatabase.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.session.TransactionOptions;
import io.raftgraph.cypher.transaction.Transaction;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another client commits between two requests of a statement. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LostUpdateTest {
  private static final String PAIR = "MATCH (a:n {key: 'a'}), (b:n {key: 'b'}) ";

  /** With this count, the vertices a and b are in different shards. */
  private static final int SHARD_COUNT = 4;

  private final ClusterStore store = new ClusterStore(SHARD_COUNT);
  private final TestDatabase database = new TestDatabase(store, true, true);

  @BeforeEach
  void resetGraph() {
    store.api.setBeforeBatch(_ -> {});
    store.deleteAll();
    database.run(
        "CREATE (:n {key: 'a', x: 0})-[:e {x: 0, timestamp_ms: 0}]->(:n {key: 'b', x: 0})");
  }

  @AfterAll
  void closeCluster() {
    store.close();
  }

  /** Each statement counts its runs, or claims an element that only one may claim. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          MATCH (a:n {key: 'a'})-[:e]->(b) WITH a, b, count(*) AS n CREATE (a)-[:e]->(b) SET a.x = n | MATCH (a:n {key: 'a'}) RETURN a.x | 2
          MATCH (b:n {key: 'b'})<-[:e]-(a) WITH a, b, count(*) AS n CREATE (a)-[:e]->(b) SET a.x = n | MATCH (a:n {key: 'a'}) RETURN a.x | 2
          PAIR OPTIONAL MATCH (a)-[old:f]->(b) WITH a, b, coalesce(old.x, 0) AS x MERGE (a)-[e:f]->(b) SET e.x = x + 1 | MATCH ()-[e:f]->() RETURN e.x | 2
          PAIR MATCH (a)-[old:e]->(b) WITH a, b, old.timestamp_ms AS t MATCH (a)-[e:e]->(b) SET e.timestamp_ms = t + 1 | MATCH ()-[e]->() RETURN e.timestamp_ms | 2
          PAIR WHERE NOT EXISTS { (a)-[:e {x: 1}]->(b) } MATCH (a)-[e:e]->(b) SET e.x = e.x + 1 | MATCH ()-[e]->() RETURN e.x | 1
          MATCH (b:n {key: 'b'}) OPTIONAL MATCH (b)<-[:f]-(u) WITH b, collect(u) AS users MATCH (a:n {key: 'a'}) WHERE NOT a IN users CREATE (a)-[:f]->(b) SET a.x = a.x + 1 | MATCH (a:n {key: 'a'}) RETURN a.x | 1
          OPTIONAL MATCH (taken:n {x: 1}) WITH count(taken) AS n WHERE n = 0 MATCH (a:n {key: 'a'}) SET a.x = a.x + 1 | MATCH (a:n {key: 'a'}) RETURN a.x | 1
          MERGE (c:n {key: 'c'}) ON CREATE SET c.is_new = true WITH c WHERE c.is_new REMOVE c.is_new MERGE (b:n {key: 'b'}) CREATE (c)-[:f]->(b) | MATCH ()-[e:f]->() RETURN count(e) | 1
          MERGE (c:n {key: 'c'}) ON CREATE SET c.is_new = true WITH c WHERE c.is_new REMOVE c.is_new MERGE (b:n {key: 'b'}) CREATE (b)-[:f]->(c) | MATCH ()-[e:f]->() RETURN count(e) | 1
          """)
  void twoRunsHaveASerialResult(String statement, String query, long expected) {
    String text = statement.replace("PAIR ", PAIR);
    for (int batchIndex = 1; ; batchIndex++) {
      resetGraph();
      AtomicInteger remainingCount = runBefore(batchIndex, _ -> true, text);
      try {
        database.run(text);
      } catch (CypherException e) {
        assertThat(e.getKind()).as(e.getMessage()).isEqualTo(ErrorKind.WRITE_CONFLICT);
        database.run(text);
      }
      if (remainingCount.getAndSet(-1) >= 0) {
        assertThat(batchIndex).isGreaterThan(1);
        return;
      }
      assertThat(database.run(query).rows())
          .as("with a second run before batch %d", batchIndex)
          .containsExactly(List.of(expected));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (v:n) WITH v, v.x - 5 AS x ORDER BY v.key CALL (v, x) { SET v.x = x } IN TRANSACTIONS OF 1 ROW",
        "MATCH (v:n {x: 0}) WITH v ORDER BY v.key CALL (v) { DETACH DELETE v } IN TRANSACTIONS OF 1 ROW",
        "MATCH (v:n {key: 'b'}) WITH v, v.x AS x UNWIND [1, 2] AS i CALL (v, x) { SET v.x = x } IN TRANSACTIONS OF 1 ROW",
        "UNWIND ['b', 'a'] AS k CALL (k) { MATCH (v:n {key: k}) SET v.y = 1 RETURN v, v.x AS x } IN TRANSACTIONS OF 1 ROW SET v.x = x"
      })
  void laterBatchConflictsWithAChangeOfWhatItsInputHasRead(String text) {
    AtomicInteger writeCount = new AtomicInteger();
    var _ =
        runBefore(
            0,
            request -> {
              boolean isWrite = request instanceof WriteRequest;
              return writeCount.getAndAdd(isWrite ? 1 : 0) > 0 && !isWrite;
            },
            "MATCH (b:n {key: 'b'}) SET b.x = b.x + 1000");

    assertThat(catchError(() -> database.run(text)).getKind())
        .isEqualTo(ErrorKind.PARTIALLY_APPLIED);
    assertThat(database.queryText("MATCH (b:n {key: 'b'}) RETURN b.x")).isEqualTo("[[1000]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (v:n) WHERE v.y IS NULL WITH v ORDER BY v.key CALL (v) { SET v.y = v.x } IN TRANSACTIONS OF 1 ROW",
        "UNWIND ['b', 'a', 'b'] AS k CALL (k) { MATCH (v:n {key: k}) SET v.y = v.x } IN TRANSACTIONS OF 1 ROW"
      })
  void laterBatchAcceptsAChangeOfWhatOnlyItReads(String text) {
    AtomicInteger writeCount = new AtomicInteger();
    var _ =
        runBefore(
            0,
            request -> writeCount.getAndAdd(request instanceof WriteRequest ? 1 : 0) > 0,
            "MATCH (b:n {key: 'b'}) SET b.x = 1000");

    database.run(text);

    assertThat(database.queryText("MATCH (b:n {key: 'b'}) RETURN b.y")).isEqualTo("[[1000]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (a:n {key: 'a'})-[e:e]->() WHERE e.x = 0 DETACH DELETE a",
        "MATCH (a:n {key: 'a'})-[e:e]->() WHERE e.x = 0 DETACH DELETE a, e",
        "MATCH (b:n {key: 'b'})<-[e:e]-() WHERE e.x = 0 DETACH DELETE b",
        "MATCH (:n {key: 'a'})-[e:e]->(b) WHERE e.x = 0 DETACH DELETE b",
        "MATCH (a:n {key: 'a'}) WHERE NOT EXISTS { (a)-[e:e]->() WHERE e.x > 0 } DETACH DELETE a",
        "MATCH (a:n {key: 'a'})-[e:e]->(b) WHERE e.x = 0 DETACH DELETE a DELETE b"
      })
  void detachDeleteConflictsWithAChangeOfAnEdgeThatItHasRead(String text) {
    Transaction transaction = database.begin(true);
    database.query(transaction, text);
    database.run("MATCH ()-[e]->() SET e.x = 500");

    assertThat(catchError(() -> transaction.commit(TestDatabase.createBudget())).getKind())
        .isEqualTo(ErrorKind.WRITE_CONFLICT);
    assertThat(database.queryText("MATCH ()-[e]->() RETURN e.x")).isEqualTo("[[500]]");
  }

  /** Both would otherwise report the same edge as theirs. */
  @ParameterizedTest
  @CsvSource({"'a, e', 1", "'a, e', 2", "'b, e', 1", "'b, e', 2"})
  void detachDeleteConflictsWithTheDeletionOfAnEdgeThatItHasRead(String targets, int batchIndex) {
    var _ =
        runBefore(
            batchIndex,
            request -> request instanceof TraverseRequest || request instanceof WriteRequest,
            "MATCH ()-[e]->() DELETE e");

    assertThat(
            catchError(
                    () -> database.run("MATCH (a:n {key: 'a'})-[e]->(b) DETACH DELETE " + targets))
                .getKind())
        .isEqualTo(ErrorKind.WRITE_CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (v)-[e]-() DETACH DELETE v",
        "MATCH (v)-[e]-() CALL (v) { DETACH DELETE v } IN TRANSACTIONS OF 1 ROW",
        "MATCH (v)-[e]-() CALL (v, e) { DELETE e DETACH DELETE v } IN TRANSACTIONS OF 3 ROWS",
        "MATCH (v)-[e]-() CALL (v, e) { MATCH (v)-[f]-() SET f.x = 1 DETACH DELETE v } IN TRANSACTIONS OF 2 ROWS"
      })
  void detachDeletesOfNeighborsDoNotConflictWithEachOther(String text) {
    database.run(
        "UNWIND range(1, 6) AS i CREATE (:n {key: 'k' + i}) WITH count(*) AS n MATCH (a), (b) CREATE (a)-[:e]->(b)");

    database.run(text);

    assertThat(store.getAllVertices()).isEmpty();
  }

  /** The source's shard could update it after the target's shard has begun the deletion. */
  @Test
  void inEdgeWhoseValuesADetachDeleteHasUsedIsAChangeOfItsSource() {
    TestDatabase atomic = new TestDatabase(store, true, false);
    String match = "MATCH (b:n {key: 'b'})<-[e]-() ";

    assertThat(catchError(() -> atomic.run(match + "WITH b, e.x AS x DETACH DELETE b")).getKind())
        .isEqualTo(ErrorKind.NOT_ATOMIC);
    atomic.run(match + "DETACH DELETE b, e");
    assertThat(store.getAllEdges()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"MATCH (b:n {key: 'b'})", "MATCH (b:n {key: 'b'})<--()"})
  void detachDeleteRemovesAnInEdgeThatIsUpdatedMeanwhile(String match) {
    for (int delayUs = 0; delayUs < 6000; delayUs += 100) {
      Duration delay = Duration.ofNanos(1000L * delayUs);
      resetGraph();
      store.cluster.runConcurrently(
          List.of(
              () -> runUntilCommitted(match + " DETACH DELETE b"),
              () -> {
                store.cluster.runFor(delay);
                runUntilCommitted("MATCH (:n {key: 'a'})-[e]->() SET e.x = 1");
              }));

      assertThat(store.getAllEdges()).isEmpty();
      assertThat(store.getAllVertices()).hasSize(1);
    }
  }

  private void runUntilCommitted(String text) {
    try {
      database.run(text);
    } catch (CypherException e) {
      assertThat(e.getKind()).isEqualTo(ErrorKind.WRITE_CONFLICT);
      database.run(text);
    }
  }

  @Test
  void detachDeleteIgnoresEdgesThatItHasNotRead() {
    Transaction transaction = database.begin(false);
    database.query(transaction, "MATCH (a:n {key: 'a'})-[:e]->() DETACH DELETE a");
    database.run(PAIR + "CREATE (a)-[:f]->(b), (b)-[:e]->(a)");

    transaction.commit(TestDatabase.createBudget());

    assertThat(store.getAllEdges()).isEmpty();
  }

  @Test
  void writingStatementSendsNoFollowerRead() {
    TransactionOptions options =
        TransactionOptions.parseMetadata(Map.of("consistency", "FOLLOWER"), null, List.of(), false);
    Transaction transaction =
        new Transaction(store.openGraph(options), InstantSource.system(), new Random(1), false);
    store.api.getSentRequests().clear();

    database.query(transaction, "MATCH (a:n {key: 'a'})-->() WITH a, count(*) AS n SET a.x = n");

    assertThat(store.api.getSentRequests())
        .map(
            request ->
                request instanceof GetRequest get
                    ? get.getConsistency()
                    : ((TraverseRequest) request).getConsistency())
        .containsOnly(Consistency.LEADER);
  }

  /** Runs {@code text} before one of the batches that {@code isCounted} accepts. */
  private AtomicInteger runBefore(int batchIndex, Predicate<MessageLite> isCounted, String text) {
    AtomicInteger remainingCount = new AtomicInteger(batchIndex);
    store.api.setBeforeBatch(
        requests -> {
          if (isCounted.test(requests.getFirst()) && remainingCount.getAndDecrement() == 0) {
            database.run(text);
          }
        });
    return remainingCount;
  }
}
