package io.raftgraph.comparisons.neo4j;

import io.raftgraph.bench.cluster.BoltEndpoint;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.VertexLabel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.neo4j.driver.Driver;
import org.neo4j.driver.Session;
import org.neo4j.driver.TransactionConfig;
import org.neo4j.driver.exceptions.Neo4jException;

/** An analyst's questions. Each has a total order, so two right answers are equal. */
enum FraudQuery {
  VELOCITY(
      """
      MATCH (:account {key: $a})-[e:transfer]->(b) WHERE e.timestamp_ms >= $week
      RETURN count(e), count(DISTINCT b), sum(e.amount), max(e.amount)"""),
  TOP_PAYEES(
      """
      MATCH (:account {key: $a})-[e:transfer]->(b) WHERE 20000 <= e.amount < 90000
      RETURN b.key AS payee, count(*), sum(e.amount) AS total ORDER BY total DESC, payee LIMIT 10"""),
  SPENDING_BY_CHANNEL(
      """
      MATCH (:account {key: $a})-[:owns]->(:card)-[e:paid]->()
      RETURN e.channel AS channel, e.currency AS currency, count(*), sum(e.amount) ORDER BY channel, currency"""),
  SHARED_DEVICES(
      """
      MATCH (a:account {key: $a})-[e:used]->(d)<-[f:used]-(b)
      WHERE b <> a AND e.timestamp_ms >= $week AND f.timestamp_ms >= $day
      RETURN b.key AS other, b.risk, count(DISTINCT d) AS devices ORDER BY devices DESC, other LIMIT 20"""),
  PASS_THROUGH(
      """
      MATCH (:account {key: $a})-[e:transfer]->(b)-[f:transfer]->(c)
      WHERE e.timestamp_ms >= $week AND e.timestamp_ms < f.timestamp_ms < e.timestamp_ms + 3600000
        AND f.amount > 0.8 * e.amount
      RETURN e.key AS first, f.key AS second, b.key, c.key ORDER BY first, second"""),
  RINGS(
      """
      MATCH (a:account {key: $a})-[es:transfer*2..3]->(a)
      WHERE all(e IN es WHERE e.timestamp_ms >= $week)
        AND all(i IN range(0, size(es) - 2) WHERE es[i].timestamp_ms < es[i + 1].timestamp_ms)
      RETURN [e IN es | e.key] AS ring ORDER BY ring"""),
  DISTANCE(
      """
      MATCH (a:account {key: $a}), (b:account {key: $b})
      OPTIONAL MATCH p = shortestPath((a)-[:transfer*..4]->(b)) RETURN length(p)"""),
  FAN_IN_AND_OUT(
      """
      MATCH (a:account {key: $a})
      RETURN COUNT { (a)<-[:transfer]-() }, COUNT { (a)-[:transfer]->() }, EXISTS { (a)-[:owns]->() }"""),
  ONE_WAY_PAYEES(
      """
      MATCH (a:account {key: $a})-[e:transfer]->(b) WHERE e.timestamp_ms >= $week AND NOT (b)-[:transfer]->(a)
      RETURN DISTINCT b.key AS payee ORDER BY payee"""),
  STATEMENT(
      """
      MATCH (a:account {key: $a})-[e:transfer]-(b)
      RETURN properties(e), CASE startNode(e) WHEN a THEN 'out' ELSE 'in' END AS direction, b {.key, .risk}
      ORDER BY e.timestamp_ms DESC, e.key, direction SKIP 5 LIMIT 10""");

  static final int SAMPLE_COUNT = 100;
  private static final TransactionConfig TIMEOUT =
      TransactionConfig.builder().withTimeout(Duration.ofSeconds(2)).build();
  private static final long DAY_MS = 86_400_000;

  /** Each answer is a list of records, or the message of an error. */
  record Answers(List<Object> answers, double meanMs) {}

  private final String text;

  FraudQuery(String text) {
    this.text = text;
  }

  /** Asks about the same accounts for equal data sets, once to warm up and once with a timer. */
  Answers runSamples(Driver driver, DataSet dataSet) {
    runOnce(driver, dataSet);
    long startNs = System.nanoTime();
    List<Object> answers = runOnce(driver, dataSet);
    return new Answers(answers, (System.nanoTime() - startNs) / 1e6 / SAMPLE_COUNT);
  }

  private List<Object> runOnce(Driver driver, DataSet dataSet) {
    Random random = new Random(dataSet.getSeed());
    int accountCount = dataSet.getVertexCount(VertexLabel.ACCOUNT);
    List<Object> answers = new ArrayList<>();
    try (Session session = driver.session(BoltEndpoint.SESSION)) {
      for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
        // The payee of a random transfer is often a hub.
        int first =
            sample % 4 == 0
                ? dataSet.getTarget(
                    EdgeLabel.TRANSFER, random.nextInt(dataSet.getEdgeCount(EdgeLabel.TRANSFER)))
                : random.nextInt(accountCount);
        int second = (first + 1 + random.nextInt(accountCount - 1)) % accountCount;
        Map<String, Object> parameters =
            Map.of(
                "a",
                dataSet.getKeys().formatVertexKey(VertexLabel.ACCOUNT, first),
                "b",
                dataSet.getKeys().formatVertexKey(VertexLabel.ACCOUNT, second),
                "day",
                DataSet.END_TIME_MS - DAY_MS,
                "week",
                DataSet.END_TIME_MS - 7 * DAY_MS);
        try {
          answers.add(session.run(text, parameters, TIMEOUT).list(record -> record.values()));
        } catch (Neo4jException e) {
          answers.add(e.code() + ": " + e.getMessage());
        }
      }
    }
    return answers;
  }
}
