package io.raftgraph.bench.cypher;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.raftgraph.bench.check.AnswerDigest;
import io.raftgraph.bench.check.Digests;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.KeyFormat;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.VertexLabel;
import java.util.Map;
import org.neo4j.driver.Query;
import org.neo4j.driver.Record;
import org.neo4j.driver.Value;

/**
 * The four traversals of a risk check as one statement, which returns one record. The same text
 * runs on Neo4j. Cypher has no {@code truncated} flag, so the digests have none. Thread-safe.
 */
public final class CypherCheck {
  private static final String FIRST_THREE_QUERIES =
      """
      CALL () {
        MATCH (:card {key: $card})-[e:paid]->(m) WITH e, m ORDER BY e.timestamp_ms DESC LIMIT PAYMENT_LIMIT
        RETURN collect([m.key, e.key, e.timestamp_ms, e.amount, e.currency, e.channel]) AS payments }
      CALL () {
        MATCH (:account {key: $account})-[e:transfer]->() WHERE e.timestamp_ms >= $from AND e.timestamp_ms < $to AND_AMOUNT
        WITH e.amount AS amount ORDER BY e.timestamp_ms DESC LIMIT TOTALS_LIMIT
        RETURN [count(*), sum(amount)] AS totals }
      CALL () {
        CALL () { MATCH (:account {key: $account})-[e:used]->(d) RETURN d ORDER BY e.timestamp_ms DESC LIMIT DEVICE_LIMIT }
        CALL (d) { MATCH (d)<-[e:used]-(b) WHERE_RISK RETURN b ORDER BY e.timestamp_ms DESC LIMIT ACCOUNT_LIMIT }
        WITH DISTINCT b WHERE b.key <> $account
        RETURN collect(SHARING_ACCOUNT) AS sharing }
      """;

  private static final String TWO_HOPS =
      """
      CALL () {
        CALL () { MATCH (:account {key: $account})-[e:transfer]->(b) WHERE_AMOUNT RETURN b ORDER BY e.timestamp_ms DESC LIMIT TRANSFER_LIMIT }
        WITH DISTINCT b
        CALL (b) { MATCH (b)-[e:transfer]->(c) WHERE_AMOUNT RETURN c ORDER BY e.timestamp_ms DESC LIMIT TRANSFER_LIMIT }
        RETURN collect(DISTINCT c.key) AS reached }
      RETURN payments, totals, sharing, reached
      """;

  /** Each hop's rows are collected, so that a cycle of any length is found in one pass. */
  private static final String CYCLE =
      """
      CALL () {
        MATCH (:account {key: $account})-[e:transfer]->(b) WHERE_AMOUNT WITH e, b ORDER BY e.timestamp_ms DESC LIMIT TRANSFER_LIMIT
        RETURN collect({edges: [e], end: b, time: e.timestamp_ms}) AS first }
      CALL (first) {
        UNWIND first AS path WITH path, path.end AS b, path.time AS time WHERE b.key <> $account
        CALL (b, time) {
          MATCH (b)-[e:transfer]->(c) WHERE e.timestamp_ms > time AND_AMOUNT
          RETURN e, c ORDER BY e.timestamp_ms DESC LIMIT TRANSFER_LIMIT }
        WITH path, e, c WHERE c <> b
        RETURN collect({edges: path.edges + e, end: c, time: e.timestamp_ms}) AS second }
      CALL (second) {
        UNWIND second AS path WITH path, path.end AS c, path.time AS time WHERE c.key <> $account
        CALL (c, time) {
          MATCH (c)-[e:transfer]->(d) WHERE e.timestamp_ms > time AND_AMOUNT
          RETURN e, d ORDER BY e.timestamp_ms DESC LIMIT TRANSFER_LIMIT }
        WITH path, e, d WHERE d.key = $account
        RETURN collect({edges: path.edges + e, end: d}) AS third }
      RETURN payments, totals, sharing,
        [e IN coalesce(head([path IN first + second + third WHERE path.end.key = $account]).edges, [])
          | [endNode(e).key, e.key, e.timestamp_ms, e.amount, e.currency, e.channel]] AS cycle
      """;

  private final Keys keys;
  private final String twoHopStatement;
  private final String cycleStatement;

  public CypherCheck(Keys keys) {
    this.keys = keys;
    twoHopStatement = fillTemplate(FIRST_THREE_QUERIES + TWO_HOPS);
    cycleStatement = fillTemplate(FIRST_THREE_QUERIES + CYCLE);
  }

  public Query createQuery(RiskCheck check) {
    return new Query(
        check.searchesCycle() ? cycleStatement : twoHopStatement,
        Map.of(
            "card", keys.formatVertexKey(VertexLabel.CARD, check.card()),
            "account", keys.formatVertexKey(VertexLabel.ACCOUNT, check.account()),
            "from", check.windowStartMs(),
            "to", check.windowEndMs()));
  }

  /** Fills {@code digest} with the answer to one query of {@code check}, and returns it. */
  public AnswerDigest decodeAnswer(
      RiskCheck check, int queryIndex, Record record, AnswerDigest digest) {
    digest.clear();
    RiskQuery query = check.getQuery(queryIndex);
    long card = keys.getVertexKey(VertexLabel.CARD, check.card());
    long payer = keys.getVertexKey(VertexLabel.ACCOUNT, check.account());
    for (Value element : record.get(queryIndex).values()) {
      switch (query) {
        case RECENT_PAYMENTS -> digest.addListElement(hashPayment(EdgeLabel.PAID, card, element));
        case TRANSFER_TOTALS -> digest.addListElement(element.asLong());
        case SHARED_DEVICES, TWO_HOP_TRANSFERS -> addAccount(query, element, digest);
        case TRANSFER_CYCLE -> {
          digest.addCycleEdge(hashPayment(EdgeLabel.TRANSFER, payer, element));
          payer = parseKey(element.get(0));
        }
      }
    }
    return digest.setTruncated(false);
  }

  private void addAccount(RiskQuery query, Value account, AnswerDigest digest) {
    if (query == RiskQuery.SHARED_DEVICES && keys.getVariant().isProduction()) {
      digest.addAccount(
          keys.findVertexIndex(VertexLabel.ACCOUNT, parseKey(account.get(0))),
          account.get(1).asLong());
    } else {
      digest.addVertex(Digests.hashVertex(VertexLabel.ACCOUNT, parseKey(account)));
    }
  }

  private static long hashPayment(EdgeLabel label, long sourceKey, Value fields) {
    return Digests.hashEdge(
            label,
            sourceKey,
            parseKey(fields.get(0)),
            parseKey(fields.get(1)),
            fields.get(2).asLong())
        + Digests.hashPaymentProperties(
            fields.get(3).asLong(), fields.get(4).asString(), fields.get(5).asString());
  }

  private static long parseKey(Value key) {
    byte[] bytes = key.asString().getBytes(US_ASCII);
    return KeyFormat.parseKey(bytes, 0, bytes.length);
  }

  private String fillTemplate(String template) {
    boolean isFiltered = keys.getVariant().isProduction();
    String amountFilter = "e.amount >= " + RiskQuery.MIN_AMOUNT;
    return template
        .replace("AND_AMOUNT", isFiltered ? "AND " + amountFilter : "")
        .replace("WHERE_AMOUNT", isFiltered ? "WHERE " + amountFilter : "")
        .replace("WHERE_RISK", isFiltered ? "WHERE b.risk >= " + RiskQuery.MIN_RISK : "")
        .replace("SHARING_ACCOUNT", isFiltered ? "[b.key, b.risk]" : "b.key")
        .replace("PAYMENT_LIMIT", Integer.toString(RiskQuery.PAYMENT_LIMIT))
        .replace("TOTALS_LIMIT", Integer.toString(RiskQuery.TOTALS_LIMIT))
        .replace("DEVICE_LIMIT", Integer.toString(RiskQuery.DEVICE_LIMIT))
        .replace("ACCOUNT_LIMIT", Integer.toString(RiskQuery.DEVICE_ACCOUNT_LIMIT))
        .replace("TRANSFER_LIMIT", Integer.toString(RiskQuery.TRANSFER_LIMIT));
  }
}
