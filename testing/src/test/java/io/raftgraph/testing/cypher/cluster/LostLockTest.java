package io.raftgraph.testing.cypher.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.raftgraph.cypher.budget.Limits;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.protocol.v1.MergeLock;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit loses the locks of its merges after it has applied a part. */
class LostLockTest {
  private static final String PAIR = "MATCH (a:n {key: 'a'}), (b:n {key: 'b'}) ";

  /** With four shards, the vertices a and b are in different ones. */
  @AutoClose private final ClusterStore store = new ClusterStore(4);

  private final TestDatabase database = new TestDatabase(store, true, true);
  private final AtomicBoolean hasRunAction = new AtomicBoolean();
  private final List<MessageLite> lockedPuts = new ArrayList<>();

  @BeforeEach
  void createGraph() {
    database.run("CREATE (:n {key: 'a'}), (:n {key: 'b'})");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE (a)-[:f]->(:m {x: 1})<-[:g]-(b)",
        "MERGE (a)-[:f]->(:m {x: 1})-[:g]->(b)",
        "SET b.x = 1 MERGE (a)-[:f]-(b)",
        "UNWIND [a, b] AS n MERGE (n)-[:f]->(:m {x: 1})",
        "UNWIND [1, 2] AS i CALL (a, b, i) { MERGE (a)-[:f {i: i}]-(b) } IN TRANSACTIONS OF 1 ROW"
      })
  void commitCompletesAfterNewLeadersHaveNoLock(String clauses) {
    runBeforeLockedPut(clauses.contains("TRANSACTIONS") ? 1 : 0, this::replaceLeaders);

    runStatement(clauses);

    assertThat(hasRunAction).isTrue();
    var counters = database.run(PAIR + clauses).summary().counters();
    assertThat(counters.verticesCreated() + counters.edgesCreated()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE (a)-[:f]->(:m {x: 1})<-[:g]-(b)",
        "MERGE (a)-[:g]-(b) MERGE (:m {key: 'm', x: 1})"
      })
  void commitCreatesNoSecondPatternAfterAnotherHasTakenItsLock(String clauses) {
    runBeforeLockedPut(
        0,
        () -> {
          replaceLeaders();
          database.run(PAIR + clauses.replace("(a)-[:g]-(b)", "(b)-[:g]-(a)"));
        });

    assertThat(TestDatabase.catchError(() -> runStatement(clauses)).getKind())
        .isEqualTo(ErrorKind.PARTIALLY_APPLIED);

    assertThat(database.queryText("MATCH ()-[e:g]->() RETURN count(e)")).isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void overtakenCommitDeletesItsPartOfThePath(int appliedEdgeCount) {
    String pattern = "(a)-[:f]->(:m {x: 1})<-[:f]-(b)";
    runBeforeLockedPut(
        0,
        () -> {
          // The commit's own request is then a duplicate.
          lockedPuts.stream()
              .limit(appliedEdgeCount)
              .forEach(put -> store.cluster.call(put, WriteResponse.parser()));
          store.cluster.runFor(Duration.ofSeconds(6));
          database.run(PAIR + "MERGE " + pattern);
        });

    assertThat(TestDatabase.catchError(() -> runStatement("MERGE " + pattern)))
        .hasMessageContaining("has sent deletes for " + (1 + appliedEdgeCount));

    assertThat(database.queryText("MATCH (m:m) RETURN count(m)")).isEqualTo("[[1]]");
    assertThat(database.queryText(PAIR + "MATCH " + pattern + " RETURN count(*)"))
        .isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET m.y = 1", "CREATE (m)-[:g]->(:o)"})
  void overtakenCommitKeepsANodeThatAnotherHasWritten(String update) {
    String merge = "MERGE (a)-[:f]->(:m {x: 1})<-[:f]-(b)";
    runBeforeLockedPut(
        0,
        () -> {
          database.run("MERGE (m:m {x: 1}) " + update);
          store.cluster.runFor(Duration.ofSeconds(6));
          database.run(PAIR + merge);
        });

    assertThat(TestDatabase.catchError(() -> runStatement(merge)).getKind())
        .isEqualTo(ErrorKind.PARTIALLY_APPLIED);

    assertThat(database.queryText("MATCH (m:m) RETURN count(m)")).isEqualTo("[[2]]");
  }

  /** The leader rolls back the request of the equal put, which has already released the lock. */
  @Test
  void putThatChangesNothingKeepsTheLocksOfItsRequest() {
    database.run(PAIR + "CREATE (a)-[:g {x: 1}]->(b)");

    runStatement("MERGE (a)-[:f]-(b) WITH a MATCH (a)-[g:g]->() SET g.x = 1");

    assertThat(store.getAllEdges()).hasSize(2);
  }

  private void runStatement(String clauses) {
    Limits limits = new Limits(Duration.ofMinutes(1), 32L << 20, 10_000, 10_000);
    database.run(database.compile(PAIR + clauses), Map.of(), TestDatabase.createBudget(limits));
  }

  private void replaceLeaders() {
    // The client's own node stays up, so it must lose its leaderships in another way.
    store.cluster.pauseNode(1, Duration.ofSeconds(3));
    store.cluster.runFor(Duration.ofSeconds(4));
    store.cluster.restartNode(2);
    store.cluster.runFor(Duration.ofSeconds(3));
    store.cluster.restartNode(3);
    store.cluster.runFor(Duration.ofSeconds(3));
  }

  /** Runs {@code action} once, after {@code skipCount} batches whose puts release a lock. */
  private void runBeforeLockedPut(int skipCount, Runnable action) {
    int[] remainingCount = {skipCount};
    store.api.setBeforeBatch(
        requests -> {
          if (requests.getFirst() instanceof WriteRequest write
              && write.getMutationsList().stream()
                  .anyMatch(
                      mutation ->
                          mutation.getPutEdge().getLock().getAction() == MergeLock.Action.RELEASE)
              && remainingCount[0]-- == 0) {
            hasRunAction.set(true);
            lockedPuts.addAll(requests);
            action.run();
          }
        });
  }
}
