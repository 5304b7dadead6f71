package io.raftgraph.testing.cypher.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs a statement twice: the second run commits before each native request of the first in turn.
 * With a driver's retries, the result must be that of two consecutive runs.
 */
class ConcurrentWriteTest {
  private static final String ENDPOINTS = "MERGE (a:n {key: 'a'}) MERGE (b:n {key: 'b'}) ";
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

  private void checkInterleavings(String setup, String text) {
    for (int batchIndex = 0; ; batchIndex++) {
      store.deleteAll();
      partial.run(setup);
      AtomicInteger remainingCount = new AtomicInteger(batchIndex);
      store.api.setBeforeBatch(
          _ -> {
            if (remainingCount.getAndDecrement() == 0) {
              database.run(text);
            }
          });
      runWithRetry(text);
      store.api.setBeforeBatch(_ -> {});
      if (remainingCount.get() >= 0) {
        assertThat(batchIndex).isGreaterThan(1);
        return;
      }
      assertThat(database.queryText("MATCH (:n {key: 'a'})-[e:e]->() RETURN e.x"))
          .as("after %s, with a second run before batch %d", setup, batchIndex)
          .isEqualTo("[[2]]");
    }
  }

  private void runWithRetry(String text) {
    try {
      database.run(text);
    } catch (CypherException e) {
      assertThat(e.getKind()).as(e.getMessage()).isEqualTo(ErrorKind.WRITE_CONFLICT);
      database.run(text);
    }
  }
}
