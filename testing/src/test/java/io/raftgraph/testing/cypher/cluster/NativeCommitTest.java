package io.raftgraph.testing.cypher.cluster;

import static io.raftgraph.testing.cypher.fake.TestDatabase.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.transaction.Transaction;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import io.raftgraph.testing.simulation.BlockingCluster;
import io.raftgraph.testing.simulation.SimulatedApi;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits on the engines of a simulated cluster, with conflicts and faults. */
class NativeCommitTest {
  // Keys of the label n in the shards 0 and 1.
  private static final String FIRST = BlockingCluster.findVertex("n", 0).getKey();
  private static final String SECOND = BlockingCluster.findVertex("n", 1).getKey();

  private final ClusterStore store = new ClusterStore(BlockingCluster.SHARD_COUNT);
  private final TestDatabase database = new TestDatabase(store, true, false);
  private final TestDatabase partial = new TestDatabase(store, true, true);

  @AfterEach
  void closeCluster() {
    store.close();
  }

  private static String bindKeys(String text) {
    return text.replace("$first", "'" + FIRST + "'").replace("$second", "'" + SECOND + "'");
  }

  private static Transaction prepare(TestDatabase database, boolean allowPartial, String text) {
    Transaction transaction = database.begin(allowPartial);
    database.query(transaction, bindKeys(text));
    return transaction;
  }

  private static CypherException failCommit(Transaction transaction) {
    return catchError(() -> transaction.commit(TestDatabase.createBudget()));
  }

  @Test
  void lostUpdateIsATransientConflict() {
    database.run("CREATE (:n {key: 'a', x: 0})");
    Transaction slow = prepare(database, false, "MATCH (a:n {key: 'a'}) SET a.x = a.x + 1");
    database.run("MATCH (a:n {key: 'a'}) SET a.x = a.x + 10");

    assertThat(failCommit(slow).getKind()).isEqualTo(ErrorKind.WRITE_CONFLICT);
    assertThat(database.queryText("MATCH (a) RETURN a.x")).isEqualTo("[[10]]");
  }

  @Test
  void predicateOnAWrittenNeighborHoldsForTheVersionThatIsWritten() {
    partial.run("CREATE (:n {key: 'queue'})-[:e]->(:n {key: 'job', owner: ''})");
    AtomicBoolean isClaimed = new AtomicBoolean();
    store.api.setBeforeBatch(
        requests -> {
          if (requests.getFirst() instanceof GetRequest && !isClaimed.getAndSet(true)) {
            database.run("MATCH (j:n {key: 'job'}) SET j.owner = 'first'");
          }
        });

    database.run(
        "MATCH (:n {key: 'queue'})-->(j) WHERE j.owner = '' WITH j LIMIT 1 SET j.owner = 'second'");

    assertThat(database.queryText("MATCH (j:n {key: 'job'}) RETURN j.owner"))
        .isEqualTo("[[first]]");
  }

  @Test
  void edgeThatIsCreatedAgainGetsANewTimestamp() {
    partial.run("CREATE (:n {key: 'a'})-[:e {key: 'k', timestamp_ms: 5}]->(:n {key: 'b'})");

    database.run("MATCH (a:n {key: 'a'})-[e]->(b) DELETE e CREATE (a)-[:e {key: 'k'}]->(b)");

    assertThat(store.getAllEdges().getFirst().timestampMs())
        .isEqualTo(TestDatabase.NOW.toEpochMilli());
  }

  @Test
  void updateKeepsAStoredTimestampThatLooksLikeSeconds() {
    PutEdge.Builder put =
        PutEdge.newBuilder()
            .setSource(Elements.createVertexId("n", "a"))
            .setLabel("e")
            .setTarget(Elements.createVertexId("n", "b"))
            .setTimestampMs(1_700_000_000);
    WriteRequest.Builder request = WriteRequest.newBuilder().setAllowSmallTimestamps(true);
    request.addMutationsBuilder().setPutEdge(put);
    assertThat(store.api.writeAll(List.of(request.build())).getFirst().error()).isNull();

    database.run("MATCH (:n {key: 'a'})-[e]->() SET e.x = e.timestamp_ms");

    assertThat(database.queryText("MATCH ()-[e]->() RETURN e.x, e.timestamp_ms"))
        .isEqualTo("[[1700000000, 1700000000]]");
    assertThat(catchError(() -> database.run("MATCH ()-[e]->() SET e.timestamp_ms = 1700000001")))
        .hasMessageContaining("not seconds");
  }

  @Test
  void readingStatementSeesANewEdgeOfAMergedVertex() {
    Transaction transaction =
        prepare(
            database, false, "MERGE (a:n {key: 'a'}) MERGE (b:n {key: 'b'}) MERGE (a)-[:e]->(b)");
    partial.run("CREATE (:n {key: 'c'})-[:e {key: 'k'}]->(:n {key: 'b'})");

    assertThat(
            database.query(
                transaction,
                "MATCH (c:n {key: 'c'})-[:e {key: 'k'}]->(:n {key: 'b'}) RETURN c.key"))
        .hasToString("[[c]]");
  }

  @Test
  void deleteFailsIfAnotherShardHasAddedAnEdgeSince() {
    partial.run(bindKeys("CREATE (:n {key: $first}), (:n {key: $second})"));
    Transaction delete = prepare(database, false, "MATCH (b:n {key: $second}) DELETE b");
    database.run(bindKeys("MATCH (a:n {key: $first}), (b:n {key: $second}) CREATE (a)-[:e]->(b)"));

    assertThat(failCommit(delete).getKind()).isEqualTo(ErrorKind.CONSTRAINT_VIOLATION);
    assertThat(store.getAllEdges()).hasSize(1);
    partial.run("MATCH ()-[e]->(b) DELETE e, b");
    assertThat(store.getAllVertices()).hasSize(1);
  }

  @Test
  void partialCommitListsWhatWasAppliedAndIsNotTransient() {
    Transaction transaction =
        prepare(database, true, "CREATE (:n {key: $first, x: 1})-[:e]->(:n {key: $second, x: 1})");
    database.run(bindKeys("CREATE (:n {key: $second, x: 2})"));

    CypherException error = failCommit(transaction);

    assertThat(error.getKind()).isEqualTo(ErrorKind.PARTIALLY_APPLIED);
    assertThat(error)
        .hasMessageEndingWith(
            "Applied: 1 writes of (:n). Not applied: 1 writes of (:n), 1 writes of [:e].");
    assertThat(database.queryText("MATCH (n) RETURN n.x, COUNT { (n)--() } ORDER BY n.x"))
        .isEqualTo("[[1, 0], [2, 0]]");
  }

  @Test
  void invalidMutationOfALaterPhaseWritesNothing() {
    Transaction transaction =
        prepare(
            database,
            true,
            "CREATE (:n {key: $first})-[:e {timestamp_ms: 1700000000}]->(:n {key: $second})");

    assertThat(failCommit(transaction)).hasMessageContaining("not seconds");
    assertThat(store.getAllVertices()).isEmpty();
  }

  @Test
  void commitWithoutAnAnswerIsNotTransient() {
    Transaction transaction = prepare(database, false, "CREATE (:n {key: $first})");
    for (int nodeId = 1; nodeId <= BlockingCluster.NODE_COUNT; nodeId++) {
      store.cluster.stallWalSyncs(nodeId, true);
    }

    assertThat(failCommit(transaction).getKind()).isEqualTo(ErrorKind.OUTCOME_UNKNOWN);
  }

  @Test
  void batchesCommitSeparatelyAndLaterRowsSeeThem() {
    database.run("MERGE (a:n {key: 'a'}) MERGE (b:n {key: 'b'}) CREATE (a)-[:e {x: 0}]->(b)");

    assertThat(
            database.queryText(
                "MATCH (a)-[e]->() UNWIND range(1, 5) AS i CALL (a, e, i) { SET e.x = e.x + 1, a.x = i CREATE (:m {i: i}) } IN TRANSACTIONS OF 2 ROWS RETURN DISTINCT e.x, a.x"))
        .isEqualTo("[[5, 5]]");
    assertThat(
            database
                .run(
                    "MATCH (a)-[e]->() UNWIND [1, 2] AS i CALL (a, e) { DETACH DELETE a DELETE e } IN TRANSACTIONS OF 1 ROW")
                .summary()
                .counters())
        .extracting("verticesDeleted", "edgesDeleted")
        .containsExactly(1L, 1L);
    assertThat(store.getAllVertices()).hasSize(6);
  }

  @Test
  void mergeOfManyRowsReadsVerticesInBatchesAndAnEdgeByItsKey() {
    String statement =
        "UNWIND range(1, 100) AS i CALL (i) { MERGE (a:n {key: 'a'}) MERGE (b:n {key: 'b' + i}) MERGE (a)-[:e {key: 'k'}]->(b) } IN TRANSACTIONS";
    List<Integer> batchSizes = new ArrayList<>();
    store.api.setBeforeBatch(
        requests -> {
          assertThat(requests).noneMatch(TraverseRequest.class::isInstance);
          if (requests.getFirst() instanceof GetRequest) {
            batchSizes.add(requests.size());
          }
        });

    assertThat(database.run(statement).summary().counters().edgesCreated()).isEqualTo(100);
    assertThat(batchSizes).containsExactly(64, 37);
    assertThat(database.run(statement).summary().counters().edgesCreated()).isZero();
  }

  @Test
  void failureAfterABatchNamesTheCommittedRows() {
    CypherException error =
        catchError(
            () ->
                database.run(
                    "UNWIND [1, 2, 3, 0] AS i CALL (i) { CREATE (:n {x: 6 / i}) } IN TRANSACTIONS OF 2 ROWS"));

    assertThat(error.getKind()).isEqualTo(ErrorKind.PARTIALLY_APPLIED);
    assertThat(error).hasMessageContaining("1 transactions had committed the first 2 rows");
    assertThat(database.queryText("MATCH (n) RETURN n.x ORDER BY n.x")).isEqualTo("[[3], [6]]");
  }

  /** Each transaction adds an edge without a key and counts it, so a repeated one would show. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void underFaultsSuccessIsAppliedOnceAndATransientErrorNever(long seed) {
    try (ClusterStore faulty = new ClusterStore(SimulatedApi.start(seed, 5))) {
      Random random = new Random(seed);
      BlockingCluster cluster = faulty.cluster;
      TestDatabase payments = new TestDatabase(faulty, true, false);
      faulty.api.setBeforeBatch(
          requests -> {
            if (requests.getFirst() instanceof WriteRequest) {
              injectFault(cluster, random);
            }
          });
      Set<Object> committed = new HashSet<>();
      Set<Object> unknown = new HashSet<>();
      for (long number = 0; number < 40; number++) {
        try {
          payments.run(
              "MERGE (a:n {key: 'a%d'}) MERGE (b:m {key: 'b%d'}) CREATE (a)-[:e {number: %d}]->(b) SET a.count = coalesce(a.count, 0) + 1"
                  .formatted(random.nextInt(3), random.nextInt(3), number));
          committed.add(number);
        } catch (CypherException e) {
          if (!e.getKind().getStatusCode().startsWith("Neo.TransientError")) {
            assertThat(e.getKind()).isEqualTo(ErrorKind.OUTCOME_UNKNOWN);
            unknown.add(number);
          }
        }
        cluster.healNetwork();
        cluster.runFor(Duration.ofMillis(random.nextInt(8000)));
      }
      cluster.runFor(Duration.ofSeconds(20));

      List<Object> stored =
          faulty.getAllEdges().stream().map(edge -> edge.properties().get("number")).toList();
      assertThat(committed).hasSizeBetween(10, 39);
      assertThat(stored).doesNotHaveDuplicates().containsAll(committed);
      assertThat(stored).allMatch(number -> committed.contains(number) || unknown.contains(number));
      assertThat(payments.queryText("MATCH (a:n) WHERE a.count <> COUNT { (a)-->() } RETURN a"))
          .isEqualTo("[]");
      assertThat(
              faulty.api.getSentRequests().stream()
                  .filter(WriteRequest.class::isInstance)
                  .map(request -> ((WriteRequest) request).getRequestId())
                  .toList())
          .as("some commit was retried")
          .matches(ids -> Set.copyOf(ids).size() < ids.size());
    }
  }

  private static void injectFault(BlockingCluster cluster, Random random) {
    int peer = 2 + random.nextInt(2);
    Duration duration = Duration.ofMillis(random.nextInt(9000));
    switch (random.nextInt(8)) {
      case 0 -> cluster.isolateNode(1);
      case 1 -> cluster.isolateNode(peer);
      case 2 -> cluster.resetConnections(peer);
      case 3 -> cluster.pauseNode(peer, duration);
      case 4 -> {
        cluster.pauseNode(2, duration);
        cluster.pauseNode(3, duration);
      }
      default -> cluster.healNetwork();
    }
  }
}
