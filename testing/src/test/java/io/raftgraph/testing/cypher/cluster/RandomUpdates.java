package io.raftgraph.testing.cypher.cluster;

import java.util.List;
import java.util.Random;

/**
 * Generates equivalent spellings of statements that read a counter of the card {@code $key}, and
 * write it. Each returns what it has read.
 */
record RandomUpdates(Random random) {
  private static final String MERCHANT = "(m:merchant {key: $key})";

  /** Each binds {@code c}, {@code m} and the number {@code n} of the card's payments. */
  private static final List<String> PAYMENT_READS =
      List.of(
          "MATCH CARD, MERCHANT WITH c, m, c.n AS n",
          "MATCH CARD-[p:paid]->(m:merchant) WITH c, m, sum(p.amount) AS n",
          "MATCH CARD MATCH (c)-[p:paid]->(m) WITH c, m, count(*) AS n",
          "MATCH CARD-[p:paid {amount: 1}]-(m) WITH c, m, count(p) AS n",
          "MATCH MERCHANT<-[p:paid]-CARD WITH c, m, count(p) AS n",
          "MATCH MERCHANT<-[p:paid]-(c) WITH c, m, sum(p.amount) AS n",
          "MATCH MERCHANT<-[:paid*1..1]-(c) WITH c, m, count(*) AS n",
          "MATCH MERCHANT<-[p:paid]-(x) WITH m, x.key AS k, count(p) AS n MATCH (c:card {key: k})",
          "MATCH (:account {key: $key})-[:owns]->(c)-[:paid]->(m) WITH c, m, count(*) AS n",
          "MATCH (:account {key: $key})-[:owns]->(c), MERCHANT WITH c, m, COUNT { (c)-[:paid]->() } AS n",
          "MATCH CARD-[p:paid]->(m) WITH c, m, p.timestamp_ms + 1 AS n ORDER BY p.timestamp_ms DESC LIMIT 1",
          "MATCH MERCHANT OPTIONAL MATCH (m)<-[p:paid]-(x) WHERE p.timestamp_ms > 0 WITH m, count(x) + 1 AS n MATCH CARD",
          "MATCH MERCHANT<-[:paid]-() WITH m, count(*) AS n MATCH CARD",
          "MATCH MERCHANT WITH m, COUNT { (m)<-[:paid]-() } AS n MATCH CARD",
          "MATCH CARD, MERCHANT WITH c, m, COUNT { (m)<-[:paid]-() } AS n",
          "MATCH CARD WITH c MATCH MERCHANT<-[p:paid]-() WITH c, m, sum(p.amount) AS n",
          "MATCH CARD, MERCHANT WITH c, m, size([(m)<-[p:paid]-(c) | 1]) AS n",
          "MERGE (c:card {key: $key}) SET c.locks = coalesce(c.locks, 0) + 1 WITH c MATCH MERCHANT<-[p:paid]-(c) WITH c, m, count(p) AS n");

  private static final List<String> PAYMENT_WRITES =
      List.of(
          "CREATE (c)-[:paid {amount: 1, timestamp_ms: n}]->(m) SET c.n = n + 1",
          "SET c += {n: n + 1} CREATE (m)<-[:paid {amount: 1, timestamp_ms: n}]-(c)",
          "MATCH (d:card {key: $key}) SET d.n = n + 1 CREATE (d)-[:paid {amount: 1, timestamp_ms: n}]->(m)");

  /** Each binds the {@code total} of the edge from {@code c} to {@code m} as {@code n}, or 0. */
  private static final List<String> TOTAL_READS =
      List.of(
          "OPTIONAL MATCH (c)-[old:owes]->(m) WITH c, m, coalesce(old.total, 0) AS n",
          "OPTIONAL MATCH (m)<-[old:owes]-(c) WITH c, m, coalesce(old.total, 0) AS n",
          "OPTIONAL MATCH (c)-[old:owes {key: 'k'}]->(m) WITH c, m, coalesce(old.total, 0) AS n",
          "OPTIONAL MATCH (c)-[old:owes]->() WITH c, m, coalesce(old.timestamp_ms, 0) AS n",
          "OPTIONAL MATCH (m)-[old:owes*1..1]-() WITH c, m, coalesce(old[0].total, 0) AS n",
          "WITH c, m, size([i IN range(1, 12) WHERE EXISTS { (c)-[old:owes]->(m) WHERE old.total >= i }]) AS n WHERE n < 12",
          "WITH c, m, 0 AS n WHERE NOT EXISTS { (c)-[old:owes]->(m) WHERE old.total > 0 }",
          "WITH c, m, 0 AS n WHERE COUNT { (c)-[:owes]->() } = 0");

  private static final List<String> TOTAL_WRITES =
      List.of(
          "MERGE (c)-[e:owes {key: 'k'}]->(m) SET e.total = n + 1, e.timestamp_ms = n + 1",
          "MERGE (m)<-[e:owes {key: 'k'}]-(c) SET e += {total: n + 1, timestamp_ms: n + 1}",
          "OPTIONAL MATCH (c)-[e:owes]->(m) DELETE e CREATE (c)-[:owes {key: 'k', total: n + 1, timestamp_ms: n + 1}]->(m)");

  /** Adds one payment, whose timestamp is the number of the earlier ones. */
  String drawPayment() {
    return combineClauses(drawElement(PAYMENT_READS), drawElement(PAYMENT_WRITES));
  }

  /** Adds 1 to the total of the card's edge {@code owes}, or returns no row. */
  String drawIncrement() {
    String start =
        drawElement(
            List.of(
                "MERGE (c:card {key: $key}) MERGE (:merchant {key: $key}) WITH c",
                "MATCH (c:card {key: $key})"));
    return combineClauses(
        start + " MATCH MERCHANT " + drawElement(TOTAL_READS), drawElement(TOTAL_WRITES));
  }

  /**
   * Merges the same pattern of {@code kind} 0 to 2 in any spelling, or deletes an element that has
   * one of that pattern's keys and does not match it.
   */
  String drawMerge(int kind) {
    List<String> clauses =
        switch (kind) {
          case 0 -> List.of("MERGE (c)-[:x]-(m)", "MERGE (m)-[:x]-(c)");
          case 1 ->
              List.of(
                  "MERGE (c)-[:x {n: 1}]->(m)",
                  "MERGE (m)<-[:x {n: 1}]-(c)",
                  "MATCH (c)-[e:x {n: 0}]->(m) WITH e LIMIT 1 DELETE e");
          default -> List.of("MERGE (c)-[:x]->(:x {of: $key})", "MERGE (:x {of: $key})<-[:x]-(c)");
        };
    return "MATCH (c:card {key: $key}), %s %s RETURN 0".formatted(MERCHANT, drawElement(clauses));
  }

  /** Deletes the edge {@code owes}, alone or with an endpoint, and returns its total. */
  String drawSettlement() {
    String pattern =
        drawElement(List.of("(c:card {key: $key})-[e:owes]->(m)", "MERCHANT<-[e:owes]-(c)"));
    String deletion =
        drawElement(
            List.of(
                "DELETE e",
                "DETACH DELETE c",
                "DETACH DELETE m",
                "DETACH DELETE c, e",
                "DETACH DELETE e, c"));
    return "MATCH %s WITH c, e, m, e.total AS n %s RETURN n"
        .formatted(pattern.replace("MERCHANT", MERCHANT), deletion);
  }

  /**
   * With batches, the first one changes another vertex, and the second has {@code write}. They
   * cannot follow a {@code MERGE}.
   */
  private String combineClauses(String read, String write) {
    String card =
        drawElement(
            List.of("(c:card {key: $key})", "(c:card {key: $key})", "(c:card {number: $key})"));
    String clauses =
        switch (random.nextInt(read.startsWith("MERGE") ? 1 : 0, 4)) {
          case 1 -> "CALL (c, m, n) { %s }".formatted(write);
          case 0 ->
              """
              UNWIND [0, 1] AS i
              CALL (c, m, n, i) {
                CALL (i) { WITH i WHERE i = 0 CREATE (:filler) }
                CALL (c, m, n, i) { WITH c, m, n, i WHERE i = 1 %s }
              } IN TRANSACTIONS OF 1 ROW
              """
                  .formatted(write);
          default -> write;
        };
    return "%s %s RETURN DISTINCT n"
        .formatted(read, clauses)
        .replace("CARD", card)
        .replace("MERCHANT", MERCHANT);
  }

  private String drawElement(List<String> options) {
    return options.get(random.nextInt(options.size()));
  }
}
