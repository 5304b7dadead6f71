package io.raftgraph.testing.cypher.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.transaction.Transaction;
import io.raftgraph.protocol.v1.FinalizeUpgradeRequest;
import io.raftgraph.protocol.v1.FinalizeUpgradeResponse;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import io.raftgraph.testing.simulation.BlockingCluster;
import io.raftgraph.testing.simulation.SimulatedApi;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges whose rivals leave no version that would show them. */
class MergeRaceTest {
  private static final String PAIR = "MATCH (a:n {key: 'a'}), (b:n {key: 'b'}) ";

  /** With four shards, the vertices a and b are in different ones. */
  @AutoClose private final ClusterStore store = new ClusterStore(4);

  private final TestDatabase database = new TestDatabase(store, true, true);

  @BeforeEach
  void createGraph() {
    database.run("CREATE (:n {key: 'a'}), (:n {key: 'b'})");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "(v:m {x: 1}) | (v:m {x: 1}) | 1 | false",
        "(v:m {x: 1}) | (v:m {x: 1}) | 4 | true",
        "(a)-[v:e {x: 1}]->(b) | (a)-[v:e {x: 1}]->(b) | 1 | false",
        "(a)-[v:e {x: 1}]->(b) | (a)-[v:e {x: 1}]->(b) | 2 | false",
        "(a)-[v:e {x: 1}]-(b) | (b)-[v:e {x: 1}]-(a) | 1 | false",
        "(a)-[v:e {x: 1}]-(b) | (b)-[v:e {x: 1}]-(a) | 3 | false",
        "(a)-[:e]->(v:m {x: 1}) | (a)-[:e]->(v:m {x: 1}) | 2 | false",
        "(a)-[v:e {x: 1}]->(:m) | (a)-[v:e {x: 1}]->(:m) | 1 | false"
      })
  void mergeConflictsAfterItsKeyWasTakenAndFreed(
      String pattern, String otherPattern, int changedCount, boolean replacesLeaders) {
    Transaction first = database.begin(true);
    database.query(first, PAIR + "MERGE " + pattern);
    for (int count = 0; count < changedCount; count++) {
      database.run(PAIR + "MERGE " + otherPattern + " SET v.x = 2");
    }
    database.run(PAIR + "MERGE " + otherPattern);
    database.run(PAIR + "MATCH " + otherPattern.replace("x: 1", "x: 2") + " DETACH DELETE v");
    if (replacesLeaders) {
      replaceLeaders();
    }

    assertThat(TestDatabase.catchError(() -> first.commit(TestDatabase.createBudget())).getKind())
        .isEqualTo(ErrorKind.WRITE_CONFLICT);
    database.run(PAIR + "MERGE " + pattern);

    assertThat(database.queryText(PAIR + "MATCH " + pattern + " RETURN count(*)"))
        .isEqualTo("[[1]]");
  }

  @Test
  void mergeOfAPathWithoutPropertiesConflictsAfterItsEdgeWasCreatedAndDeleted() {
    String merge = PAIR + "MERGE (a)-[e:e]->(:m)";
    Transaction first = database.begin(true);
    database.query(first, merge);
    database.run(merge);
    database.run("MATCH ()-[e]->() DELETE e");
    database.run(merge);

    assertThat(TestDatabase.catchError(() -> first.commit(TestDatabase.createBudget())).getKind())
        .isEqualTo(ErrorKind.WRITE_CONFLICT);
    assertThat(store.getAllEdges()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "(v:m {x: 1}) | (v:m {x: 1})",
        "(a)-[:e]->(v:m {x: 1}) | (a)-[:e]->(v:m {x: 1})",
        "(a)-[:e]->(v:m) | (a)-[:e]->(v:m)",
        "(v:m)-[:e]->(a) | (v:m)-[:e]->(a)",
        "(a)-[v:e {x: 1}]->(:m) | (a)-[v:e {x: 1}]->(:m)",
        "(a)-[v:e {x: 1}]->(b) | (a)-[v:e {x: 1}]->(b)",
        "(a)-[v:e {x: 1}]-(b) | (b)-[v:e {x: 1}]-(a)"
      })
  void mergeAfterTheDeletionOfItsOwnElementConflicts(String pattern, String otherPattern) {
    for (int deletedCount = 1; deletedCount <= 3; deletedCount++) {
      Transaction first = database.begin(true);
      for (int count = 0; count < deletedCount; count++) {
        database.query(first, PAIR + "MERGE " + pattern + " DETACH DELETE v");
      }
      database.query(first, PAIR + "MERGE " + pattern);
      database.run(PAIR + "MERGE " + otherPattern);

      assertCommitConflicts(first, pattern);
      database.run(PAIR + "MATCH " + pattern + " DETACH DELETE v");

      Transaction uncontended = database.begin(true);
      database.query(uncontended, PAIR + "MERGE " + pattern + " DETACH DELETE v");
      database.query(uncontended, PAIR + "MERGE " + pattern);
      uncontended.commit(TestDatabase.createBudget());
      awaitFollowers();
      assertOneMatch(pattern);
      database.run(PAIR + "MATCH " + pattern + " DETACH DELETE v");
      database.run("MATCH (m:m) DETACH DELETE m");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void mergeOfAnEdgeConflictsAfterItsOwnEdgesWereChangedAndDeleted(int deletedCount) {
    String pattern = "(a)-[v:e {x: 1}]->(b)";
    Transaction first = database.begin(true);
    for (int count = 0; count < deletedCount; count++) {
      database.query(first, PAIR + "MERGE " + pattern + " SET v.x = 2");
    }
    database.query(first, PAIR + "MERGE " + pattern);
    database.query(first, PAIR + "MATCH (a)-[v:e {x: 2}]->(b) DELETE v");
    database.run(PAIR + "MERGE " + pattern);

    assertCommitConflicts(first, pattern);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(a)-[e:e {x: 1}]->(v:m)",
        "(a)<-[e:e {x: 1}]-(v:m)",
        "(a)-[e:e {x: 1}]-(v:m)",
        "(a)-[e:e {x: 1}]->(v:m {y: 1})"
      })
  void mergeOfAPathConflictsAfterItsFirstKeyWasFreedAndTaken(String pattern) {
    for (int changedCount = 1; changedCount <= 4; changedCount++) {
      for (int count = 0; count < changedCount; count++) {
        database.run(PAIR + "MERGE " + pattern + " SET e.x = 2, e.number = " + count);
        awaitFollowers();
      }
      Transaction first = database.begin(true);
      database.query(first, PAIR + "MERGE " + pattern);
      database.run("MATCH (v:m)-[:e {number: 0}]-() DETACH DELETE v");
      database.run(PAIR + "MERGE " + pattern);

      assertCommitConflicts(first, pattern);
      database.run("MATCH (m:m) DETACH DELETE m");
    }
  }

  @Test
  void newLeaderAcceptsAMergeThatHasNoRival() {
    for (int count = 0; count < 2; count++) {
      database.run("UNWIND range(0, 19) AS i MERGE (v:m {x: i}) SET v.x = -1");
    }
    Transaction transaction = database.begin(true);
    database.query(transaction, "UNWIND range(0, 19) AS i MERGE (:m {x: i})");
    replaceLeaders();

    transaction.commit(TestDatabase.createBudget());

    assertThat(database.queryText("MATCH (v:m) RETURN count(v)")).isEqualTo("[[60]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(a)-[:e]->(:m {key: 'm'})<-[:f]-(b)",
        "(a)-[:e]->(:m {key: 'm', x: 1})<-[:f]-(b)",
        "(a)-[:e]->(:m {key: 'm', x: 1})",
        "(b)-[:e]->(:m {key: 'm', x: 1})"
      })
  void mergeBesideAHalfWrittenPathWithAKeyGetsNoConstraintError(String pattern) {
    String text = PAIR + "MERGE " + pattern;
    for (int writeIndex = 0; writeIndex < 3; writeIndex++) {
      AtomicInteger remainingCount = new AtomicInteger(writeIndex);
      store.api.setBeforeBatch(
          requests -> {
            if (requests.getFirst() instanceof WriteRequest
                && remainingCount.getAndDecrement() == 0) {
              runUnlessConflict(text);
            }
          });
      runUnlessConflict(text);
      store.api.setBeforeBatch(_ -> {});

      assertThat(database.queryText(PAIR + "MATCH " + pattern + " RETURN count(*)"))
          .isEqualTo("[[1]]");
      database.run("MATCH (m:m) DETACH DELETE m");
    }
  }

  @Test
  void mergeOfAPathWhoseKeyIsTakenForGoodIsAConstraintError() {
    database.run("CREATE (:m {key: 'm'})");

    assertThat(
            TestDatabase.catchError(() -> database.run(PAIR + "MERGE (a)-[:e]->(:m {key: 'm'})"))
                .getKind())
        .isEqualTo(ErrorKind.CONSTRAINT_VIOLATION);
  }

  /** Its node has checked the feature level before the upgrade was finalized. */
  @Test
  void commitWithUnsaltedKeysConflictsAfterTheFinalization() {
    try (ClusterStore upgraded =
        new ClusterStore(new SimulatedApi(BlockingCluster.startUnfinalized(1, 3), 1))) {
      TestDatabase client = new TestDatabase(upgraded, true, true);
      AtomicInteger remainingCount = new AtomicInteger();
      upgraded.api.setBeforeBatch(
          requests -> {
            if (requests.getFirst() instanceof WriteRequest
                && remainingCount.getAndDecrement() == 0) {
              upgraded.cluster.call(
                  FinalizeUpgradeRequest.getDefaultInstance(), FinalizeUpgradeResponse.parser());
              upgraded.cluster.runUntil(() -> upgraded.api.getFeatureLevel() > 1);
              client.run("MERGE (:m {x: 1})");
            }
          });

      assertThat(TestDatabase.catchError(() -> client.run("MERGE (:m {x: 1})")).getKind())
          .isEqualTo(ErrorKind.WRITE_CONFLICT);
      assertThat(upgraded.getAllVertices()).hasSize(1);
    }
  }

  private void assertCommitConflicts(Transaction transaction, String pattern) {
    assertThat(
            TestDatabase.catchError(() -> transaction.commit(TestDatabase.createBudget()))
                .getKind())
        .isEqualTo(ErrorKind.WRITE_CONFLICT);
    assertOneMatch(pattern);
  }

  /** A merge that reads a follower just after a late merge of its pattern may get a conflict. */
  private void awaitFollowers() {
    store.cluster.runFor(Duration.ofMillis(200));
  }

  private void assertOneMatch(String pattern) {
    assertThat(database.queryText(PAIR + "MATCH " + pattern + " RETURN count(*)"))
        .isEqualTo("[[1]]");
  }

  private void runUnlessConflict(String text) {
    try {
      database.run(text);
    } catch (CypherException e) {
      assertThat(e.getKind()).as(e.getMessage()).isEqualTo(ErrorKind.WRITE_CONFLICT);
    }
  }

  private void replaceLeaders() {
    store.cluster.pauseNode(1, Duration.ofSeconds(3));
    store.cluster.runFor(Duration.ofSeconds(4));
    store.cluster.restartNode(2);
    store.cluster.runFor(Duration.ofSeconds(3));
    store.cluster.restartNode(3);
    store.cluster.runFor(Duration.ofSeconds(3));
  }
}
