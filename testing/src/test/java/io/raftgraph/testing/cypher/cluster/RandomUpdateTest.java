package io.raftgraph.testing.cypher.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.transaction.Transaction;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.server.json.ProtoJson;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import io.raftgraph.testing.simulation.BlockingCluster;
import io.raftgraph.testing.simulation.SimulatedApi;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs {@link RandomUpdates} concurrently on all nodes of a simulated cluster with slow links. The
 * seed chooses the indexes. No update may be lost, and no pattern merged twice. {@code -Dseeds=N}
 * runs more seeds.
 */
class RandomUpdateTest {
  private static final int ROUND_COUNT = 12;
  private static final int STATEMENTS_PER_CLIENT = 4;

  private static final String SCHEMA =
      """
      {"schema": {
        "vertices": {"card": {"properties": {"n": "integer"}}},
        "traversal_index": {
          "vertices": {"card": ["n"]},
          "edges": {"paid": {"directions": ["out", "in"], "whole_edges": true},
                    "owes": {"directions": ["out", "in"], "whole_edges": true}}}}}
      """;

  /** A committed statement, and the number that it has read. */
  private record Outcome(String text, long number) {}

  private final List<TestDatabase> clients = new ArrayList<>();
  private BlockingCluster cluster;
  private TestDatabase observer;
  private Random random;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noUpdateOfAVertexIsLost(long seed) {
    runRounds(seed, this::checkPayments);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noUpdateOfAnEdgeIsLost(long seed) {
    runRounds(seed, this::checkTotals);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void mergesCreateAPatternOnce(long seed) {
    runRounds(seed, this::checkMerges);
  }

  /** {@code check} runs one round on new vertices with the given key, and counts its commits. */
  private void runRounds(long seed, ToIntFunction<String> check) {
    random = new Random(seed);
    try (BlockingCluster started =
        new BlockingCluster(seed, Map.of("node.traversal_index", "true"))) {
      cluster = started;
      connectClients(seed);
      int commitCount = 0;
      for (int round = 0; round < ROUND_COUNT; round++) {
        commitCount += check.applyAsInt("k" + round);
      }
      assertThat(commitCount).isGreaterThan(2 * ROUND_COUNT);
    }
  }

  private void connectClients(long seed) {
    observer = new TestDatabase(new ClusterStore(new SimulatedApi(cluster, 1)), true, true);
    if (seed % 2 == 0) {
      var request = ProtoJson.parse(SCHEMA.getBytes(UTF_8), ApplySchemaRequest.newBuilder());
      var _ = cluster.call(request.build(), ApplySchemaResponse.parser());
      cluster.runFor(Duration.ofSeconds(3));
    }
    if (seed / 2 % 2 == 0) {
      observer.run("CREATE INDEX FOR (c:card) ON (c.number)");
    }
    for (int index = 0; index < 4; index++) {
      SimulatedApi api = new SimulatedApi(cluster, 1 + index % BlockingCluster.NODE_COUNT);
      api.setBeforeBatch(_ -> cluster.runFor(drawDelay(random.nextInt(4) == 0 ? 20 : 1)));
      clients.add(
          new TestDatabase(
              new ClusterStore(api, random.nextLong()), index != 3, true, random.nextLong()));
    }
  }

  /** Each payment writes its card, so each must have counted all earlier ones. */
  private int checkPayments(String key) {
    runSetup(
        "CREATE (:account {key: $key})-[:owns]->(:card {key: $key, number: $key, n: 1})-[:paid {amount: 1, timestamp_ms: 0}]->(:merchant {key: $key})",
        key);

    List<Outcome> outcomes = runClients(key, new RandomUpdates(random)::drawPayment);

    assertThat(outcomes.stream().map(Outcome::number).sorted())
        .as("%s", outcomes)
        .containsExactlyElementsOf(LongStream.rangeClosed(1, outcomes.size()).boxed().toList());
    assertThat(runSetup("MATCH (c:card {key: $key}) RETURN c.n, COUNT { (c)-->() }", key))
        .containsExactly(List.of(outcomes.size() + 1L, outcomes.size() + 1L));
    return outcomes.size();
  }

  /** Each increment ends up in one settlement, or in the final total. */
  private int checkTotals(String key) {
    runSetup("CREATE (:card {key: $key}), (:merchant {key: $key})", key);
    RandomUpdates updates = new RandomUpdates(random);

    List<Outcome> outcomes =
        runClients(
            key, () -> random.nextInt(4) == 0 ? updates.drawSettlement() : updates.drawIncrement());

    long expectedTotal =
        outcomes.stream()
            .mapToLong(outcome -> outcome.text().endsWith("RETURN n") ? -outcome.number() : 1)
            .sum();
    assertThat(runSetup("MATCH (:card {key: $key})-[e]->() RETURN sum(e.total)", key))
        .as("%s", outcomes)
        .containsExactly(List.of(expectedTotal));
    return outcomes.size();
  }

  private int checkMerges(String key) {
    int kind = random.nextInt(3);
    runSetup("CREATE (:card {key: $key}), (:merchant {key: $key})", key);
    if (kind == 1) {
      runSetup(
          "MATCH (c:card {key: $key}), (m:merchant {key: $key}) UNWIND range(1, 3) AS i MERGE (c)-[e:x {n: 1}]->(m) SET e.n = 0",
          key);
    }

    List<Outcome> outcomes = runClients(key, () -> new RandomUpdates(random).drawMerge(kind));

    assertThat(
            runSetup(
                "MATCH (:card {key: $key})-[e:x]-() WHERE coalesce(e.n, 1) = 1 WITH count(e) AS n RETURN n, COUNT { (:x {of: $key}) }",
                key))
        .as("%s", outcomes)
        .containsExactly(List.of(1L, kind == 2 ? 1L : 0L));
    return outcomes.size();
  }

  private List<List<Object>> runSetup(String text, String key) {
    return runStatement(observer, text, key);
  }

  private List<Outcome> runClients(String key, Supplier<String> statements) {
    IntStream.rangeClosed(1, BlockingCluster.NODE_COUNT)
        .forEach(nodeId -> cluster.setNetworkDelay(nodeId, drawDelay(random.nextInt(4))));
    List<Outcome> outcomes = new ArrayList<>();
    cluster.runConcurrently(
        clients.stream()
            .<Runnable>map(client -> () -> runClient(client, key, statements, outcomes))
            .toList());
    return outcomes;
  }

  private void runClient(
      TestDatabase client, String key, Supplier<String> statements, List<Outcome> outcomes) {
    for (int index = 0; index < STATEMENTS_PER_CLIENT; index++) {
      cluster.runFor(drawDelay(60));
      String text = statements.get();
      List<List<Object>> rows = List.of();
      try {
        Transaction transaction = client.begin(true);
        Budget budget = TestDatabase.createBudget();
        rows =
            TestDatabase.execute(client.compile(text), transaction, Map.of("key", key), budget)
                .rows();
        transaction.commit(budget);
      } catch (CypherException e) {
        // A conflict in the second batch or phase is reported as a partial result.
        assertThat(e.getKind())
            .as("%s: %s", text, e.getMessage())
            .isIn(ErrorKind.WRITE_CONFLICT, ErrorKind.PARTIALLY_APPLIED);
        boolean hasSettled = text.endsWith("RETURN n") && e.getMessage().contains(" Applied: ");
        rows = hasSettled ? rows : List.of();
      }
      rows.forEach(row -> outcomes.add(new Outcome(text, (Long) row.getFirst())));
    }
  }

  private static List<List<Object>> runStatement(TestDatabase client, String text, String key) {
    return client.run(client.compile(text), Map.of("key", key), TestDatabase.createBudget()).rows();
  }

  private Duration drawDelay(int maxMs) {
    return Duration.ofNanos(random.nextLong(1 + maxMs * 1_000_000L));
  }
}
