package io.raftgraph.testing.cypher.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.testing.ExpectedFailure;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Races of Cypher statements that are known and not fixed. */
class OpenRaceTest {
  private static final String PAIR = "MATCH (a:n {key: 'a'}), (b:n {key: 'b'}) ";

  /** With four shards, the vertices a and b are in different ones. */
  @AutoClose private final ClusterStore store = new ClusterStore(4);

  private final TestDatabase database = new TestDatabase(store, true, true);

  @BeforeEach
  void createGraph() {
    database.run("CREATE (:n {key: 'a'})-[:e {x: 0}]->(:n {key: 'b'})");
  }

  @Test
  @ExpectedFailure("a commit that another merge overtakes between two phases leaves its node")
  void mergeThatStallsBetweenItsPhasesLeavesNoNode() {
    String text = PAIR + "MERGE (a)-[:f]->(:m {x: 1})<-[:f]-(b)";
    runBefore(
        WriteRequest.class,
        2,
        () -> {
          store.cluster.runFor(Duration.ofSeconds(6));
          database.run(text);
        });

    var _ = tryRun(text);

    assertThat(database.queryText("MATCH (m:m) RETURN count(m)")).isEqualTo("[[1]]");
  }

  @Test
  @ExpectedFailure("the source's shard updates an edge before the cascade arrives")
  void detachDeleteRemovesAnInEdgeThatIsUpdatedMeanwhile() {
    for (int delayUs = 0; delayUs < 6000; delayUs += 100) {
      Duration delay = Duration.ofNanos(1000L * delayUs);
      store.deleteAll();
      createGraph();
      store.cluster.runConcurrently(
          List.of(
              () -> database.run("MATCH (b:n {key: 'b'}) DETACH DELETE b"),
              () -> {
                store.cluster.runFor(delay);
                var _ = tryRun("MATCH (:n {key: 'a'})-[e]->() SET e.x = 1");
              }));

      assertThat(store.getAllEdges()).isEmpty();
    }
  }

  private boolean tryRun(String text) {
    try {
      database.run(text);
      return true;
    } catch (CypherException _) {
      return false;
    }
  }

  private void runBefore(Class<? extends MessageLite> type, int batchIndex, Runnable action) {
    AtomicInteger remainingCount = new AtomicInteger(batchIndex);
    store.api.setBeforeBatch(
        requests -> {
          if (type.isInstance(requests.getFirst()) && remainingCount.getAndDecrement() == 0) {
            action.run();
          }
        });
  }
}
