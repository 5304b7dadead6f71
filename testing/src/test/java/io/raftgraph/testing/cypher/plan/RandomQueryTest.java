package io.raftgraph.testing.cypher.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cypher.transaction.Transaction;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.InMemoryGraph;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares equivalent ways to answer random queries on random graphs. */
class RandomQueryTest {
  private static final int VERTEX_COUNT = 7;

  private Random random;
  private TestDatabase optimized;
  private TestDatabase plain;
  private String creation;

  static IntStream createSeeds() {
    return IntStream.range(0, 25);
  }

  private void createGraph(int seed) {
    random = new Random(seed);
    InMemoryGraph graph =
        new InMemoryGraph(random.nextBoolean() ? 1000 : 1 + random.nextInt(3), true);
    optimized = new TestDatabase(graph, true);
    plain = new TestDatabase(graph, false);
    StringJoiner patterns = new StringJoiner(", ", "CREATE ", "");
    for (int i = 0; i < VERTEX_COUNT; i++) {
      patterns.add(
          "(v%d:%s {key: 'v%d', x: %s})".formatted(i, choose("p", "p", "q"), i, chooseValue()));
    }
    for (int i = 0; i < 16; i++) {
      patterns.add(
          "(v%d)-[:%s {key: 'e%d', timestamp_ms: %d, x: %s}]->(v%d)"
              .formatted(
                  random.nextInt(VERTEX_COUNT),
                  choose("s", "s", "t"),
                  i,
                  random.nextInt(4),
                  chooseValue(),
                  random.nextInt(VERTEX_COUNT)));
    }
    creation = patterns.toString();
    optimized.run(creation);
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }

  private String chooseValue() {
    return choose(
        "1", "1", "2", "1.0", "1.5", "'a'", "'b'", "true", "false", "null", "[1]", "[1.0]");
  }

  private String choosePredicate(String element) {
    String property = element + "." + choose("x", "x", "timestamp_ms", "timestamp_ms", "key");
    String operator = choose(" = ", " <> ", " <> ", " < ", " <= ", " > ", " >= ");
    String value =
        choose(
            chooseValue(),
            chooseValue(),
            "1",
            "2",
            "a.x",
            "0.0 / 0",
            "'v1'",
            "9223372036854775807");
    return choose(
        property + operator + value,
        property + operator + value,
        value + operator + property,
        property + " IS NULL",
        property + " IS NOT NULL",
        property + " IN [" + chooseValue() + ", " + value + "]",
        "NOT " + property + operator + value);
  }

  private String chooseAnchor(String name) {
    return choose(
            "(#)",
            "(#:p)",
            "(#:p|q {key: 'v%d'})".formatted(random.nextInt(VERTEX_COUNT + 1)),
            "(#:p {key: 'v%d'})".formatted(random.nextInt(VERTEX_COUNT)))
        .replace("#", name);
  }

  private String chooseLink(String name, String hops) {
    return choose("-[#]->", "<-[#]-", "-[#]-")
        .replace("#", name + choose("", "", ":s", ":s|t") + hops);
  }

  private String chooseEdgeListPredicate() {
    return choose(
        "true",
        "all(e IN es WHERE " + choosePredicate("e") + ")",
        "all(e IN relationships(p) WHERE "
            + choosePredicate("e")
            + " AND "
            + choosePredicate("e")
            + ")",
        "all(i IN range(0, size(es) - 2) WHERE es[i].timestamp_ms "
            + choose("<", "<=", ">", ">=")
            + " es[i + 1].timestamp_ms)",
        "all(i IN range(0, size(es) - 2) WHERE es[i + 1].timestamp_ms > es[i].timestamp_ms)",
        "length(p) > 1",
        "none(v IN nodes(p) WHERE v.x IS NULL)");
  }

  private String chooseQuery() {
    String anchor = "MATCH " + chooseAnchor("a") + " ";
    String hop =
        chooseLink("e", "")
            + choose(chooseAnchor("b"), "(b)", "(b)")
            + " WHERE "
            + choose(
                "true",
                choosePredicate("e"),
                choosePredicate("b"),
                choosePredicate("e") + " AND " + choosePredicate("b"));
    String limit = choose("", "SKIP 1 ") + "LIMIT " + random.nextInt(4);
    return choose(
            anchor + hop + " RETURN a.key, e.key, b.key",
            anchor + hop + " RETURN e.timestamp_ms AS t ORDER BY t DESC " + limit,
            anchor
                + hop
                + " RETURN a.key, e.key ORDER BY e.timestamp_ms DESC, e.key, a.key "
                + limit,
            anchor + hop + " RETURN 1 " + limit,
            anchor
                + chooseLink("f", "")
                + choose("(b), ", "(b) MATCH ")
                + "(a)"
                + choose("-[e:#]->", "<-[e:#]-").replace("#", choose("s", "t"))
                + "(b) WHERE e.key = "
                + choose("f.key", "'e1'", "'e3'", "'new'", "a.x")
                + " RETURN a.key, f.key, e.x, e.timestamp_ms",
            anchor
                + "CALL (a) { MATCH (a)"
                + hop
                + " RETURN e ORDER BY e.timestamp_ms DESC, e.key DESC "
                + limit
                + " } RETURN a.key, e.key",
            anchor + "OPTIONAL MATCH (a)" + hop + " RETURN a.key, e.key",
            anchor
                + "OPTIONAL MATCH (a)"
                + hop
                + " RETURN e.timestamp_ms ORDER BY e.timestamp_ms DESC "
                + limit,
            anchor
                + "RETURN a.key, EXISTS { (a)"
                + hop
                + " }, COUNT { (a)"
                + chooseLink("", "")
                + choose("()", "(a)", "(:q)")
                + " }",
            anchor
                + chooseLink("f", "")
                + "()"
                + hop
                + " AND e.timestamp_ms > f.timestamp_ms RETURN e.key, f.key ORDER BY e.timestamp_ms DESC, e.key, f.key "
                + limit,
            anchor
                + "WHERE "
                + choosePredicate("a")
                + " MATCH (b) WHERE "
                + choosePredicate("b")
                + " RETURN a.key, b.key",
            "MATCH p = "
                + chooseAnchor("a")
                + chooseLink("es", choose("*0..2", "*1..3", "*2"))
                + choose(chooseAnchor("b"), "(a)")
                + " WHERE "
                + chooseEdgeListPredicate()
                + " RETURN a.key, [e IN es | e.key]")
        .replaceAll(" WHERE true(?= [A-Z}])", " ")
        .replace("  AND e.timestamp_ms > f", " WHERE e.timestamp_ms > f");
  }

  @ParameterizedTest
  @MethodSource("createSeeds")
  void pushdownAndBufferedWritesChangeNoResult(int seed) {
    createGraph(seed);
    List<String> queries = Stream.generate(this::chooseQuery).limit(120).toList();
    Transaction transaction = optimized.begin(false);
    if (seed % 2 == 1) {
      optimized.query(
          transaction,
          """
          CALL { MATCH ()-[e]->() WHERE e.key IN ['e1', 'e2'] SET e.x = 2, e.timestamp_ms = 3 - e.timestamp_ms }
          CALL { MATCH ()-[e {key: 'e3'}]->() DELETE e }
          CALL { MATCH (v {key: 'v0'}) DETACH DELETE v }
          MATCH (v {key: 'v1'}) SET v.x = 2 CREATE (v)-[:s {key: 'new', timestamp_ms: 2, x: 1}]->(:p {key: 'v7', x: 1})""");
    }
    List<List<List<Object>>> results =
        queries.stream().map(query -> optimized.query(transaction, query)).toList();
    transaction.commit(TestDatabase.createBudget());

    assertThat(results.stream().filter(rows -> !rows.isEmpty())).hasSizeGreaterThan(15);
    for (int i = 0; i < queries.size(); i++) {
      assertThat(results.get(i))
          .as(queries.get(i))
          .containsExactlyInAnyOrderElementsOf(plain.run(queries.get(i)).rows());
    }
  }

  @Test
  void clusterAgreesWithTheInMemoryGraphWithAndWithoutPushdown() {
    try (ClusterStore store = new ClusterStore(3)) {
      for (int seed = 100; seed < 125; seed++) {
        createGraph(seed);
        store.deleteAll();
        TestDatabase pushing = new TestDatabase(store, true, true);
        pushing.run(creation);
        for (String query : Stream.generate(this::chooseQuery).limit(80).toList()) {
          List<List<Object>> expected = plain.run(query).rows();
          for (TestDatabase database : List.of(pushing, new TestDatabase(store, false, true))) {
            assertThat(database.run(query).rows())
                .as("seed %d: %s", seed, query)
                .containsExactlyInAnyOrderElementsOf(expected);
          }
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("createSeeds")
  void shortestPathsAreTheShortestOfAllPaths(int seed) {
    createGraph(seed);
    for (int i = 0; i < 8; i++) {
      String pattern = "(a)" + chooseLink("es", choose("*0..2", "*..3", "*..4")) + "(b)";
      String where = " WHERE " + chooseEdgeListPredicate();
      List<List<Object>> expected =
          plain
              .run(
                  "MATCH p = "
                      + pattern
                      + where
                      + " WITH a, b, collect(es) AS paths, min(size(es)) AS shortest UNWIND paths AS es WITH * WHERE size(es) = shortest RETURN a.key, b.key, [e IN es | e.key]")
              .rows();
      String suffix =
          "(" + pattern + ")" + where + " RETURN a.key, b.key, [e IN relationships(p) | e.key]";

      assertThat(optimized.run("MATCH p = allShortestPaths" + suffix).rows())
          .as(suffix)
          .containsExactlyInAnyOrderElementsOf(expected);
      assertThat(optimized.run("MATCH p = shortestPath" + suffix).rows())
          .as(suffix)
          .allMatch(expected::contains)
          .extracting(row -> row.subList(0, 2))
          .containsExactlyInAnyOrderElementsOf(
              expected.stream().map(row -> row.subList(0, 2)).distinct().toList());
    }
  }

  @ParameterizedTest
  @MethodSource("createSeeds")
  void variableLengthPatternEqualsSingleHopsAndKeepsTheRowOrder(int seed) {
    createGraph(seed);
    String prefix = "MATCH (a) WITH a ORDER BY a.key ";

    List<List<Object>> rows =
        optimized
            .run(
                prefix
                    + "CALL (a) { MATCH (a)-[*2..4]-() RETURN count(*) AS paths } RETURN a.key, paths")
            .rows();

    assertThat(rows)
        .isEqualTo(
            plain
                .run(
                    prefix
                        + "RETURN a.key, COUNT { (a)--()--() } + COUNT { (a)--()--()--() } + COUNT { (a)--()--()--()--() }")
                .rows());
  }
}
