package io.raftgraph.testing.cypher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.cypher.StatementCompiler;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.parser.StatementParser;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class StatementCompilerTest {
  /** Half the default of a platform thread, and of the most that a virtual thread may use. */
  private static final int STACK_BYTES = 512 * 1024;

  private static final int CACHE_BYTES = 8 << 20;

  private final StatementCompiler compiler = new StatementCompiler(CACHE_BYTES);

  @Test
  void cachesStatementsByText() {
    assertThat(compiler.compile("RETURN $a", Set.of()))
        .isSameAs(compiler.compile(String.join(" ", "RETURN", "$a"), Set.of()))
        .isNotSameAs(compiler.compile("RETURN $b", Set.of()));
  }

  @Test
  void concurrentExecutionsOfACachedStatementKeepTheirOwnParameters() {
    String text =
        "UNWIND range(1, 50) AS i CALL (i) { UNWIND range(1, $count) AS j RETURN j ORDER BY j DESC LIMIT $limit } WITH j WHERE toString(j) =~ $regex RETURN sum(j)";

    LongStream.rangeClosed(3, 400)
        .parallel()
        .forEach(
            count -> {
              long limit = 1 + count % 2;
              Map<String, Object> parameters =
                  Map.of("count", count, "limit", limit, "regex", count + "|" + (count - 1));
              assertThat(
                      new TestDatabase()
                          .run(
                              compiler.compile(text, Set.of()).statement(),
                              parameters,
                              TestDatabase.createBudget())
                          .rows())
                  .containsExactly(List.of(50 * (limit * count - limit + 1)));
            });
  }

  @Test
  void cacheIsBoundedByTheSizeOfThePlans() {
    String prefix = nest("(1 < ", " < 2)", 9);
    List<String> texts = IntStream.range(0, 100).mapToObj(i -> prefix + " AS c" + i).toList();
    texts.forEach(text -> compiler.compile(text, Set.of()));

    // Each plan has 512 copies of the innermost comparisons.
    assertThat(compiler.compile(texts.getLast(), Set.of()).bytes()).isGreaterThan(200_000);
    assertThat(texts)
        .filteredOn(text -> compiler.findCached(text, Set.of()) != null)
        .hasSizeBetween(1, CACHE_BYTES / 200_000);
    assertThatThrownBy(() -> compiler.compile(nest("(1 < ", " < 2)", 14), Set.of()))
        .hasMessageContaining("operands");
  }

  @Test
  void errorGivesLineColumnAndStatusCode() {
    CypherException error =
        TestDatabase.catchError(() -> compiler.compile("MATCH (a)\n  RETURN a, b", Set.of()));

    assertThat(error)
        .hasMessage("The variable 'b' is not defined (line 2, column 13 (offset: 22))");
    assertThat(error.getKind().getStatusCode()).isEqualTo("Neo.ClientError.Statement.SyntaxError");
    assertThatThrownBy(() -> compiler.compile("MATCH (a)\nRETURN a )", Set.of()))
        .hasMessage("Invalid input ')' (line 2, column 10 (offset: 19))");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
      LOAD CSV FROM 'x' AS row RETURN row => LOAD CSV
      FOREACH (x IN [1] | CREATE ()) => FOREACH
      USE other RETURN 1 => USE
      INSERT (:a) => INSERT
      MATCH (a) FINISH => FINISH
      MATCH (a) LIMIT 1 RETURN a => LIMIT outside WITH and RETURN
      MATCH ((a)-->(b)){1,3} RETURN 1 => quantified
      MATCH (a)-->+(b) RETURN 1 => quantified
      MATCH ANY SHORTEST (a)-->(b) RETURN 1 => path selector
      MATCH REPEATABLE ELEMENTS (a) RETURN a => match mode
      MATCH (a:x) USING SCAN a:x RETURN a => USING hint
      MATCH (a WHERE a.x = 1) RETURN a => WHERE inside a node pattern
      MATCH ()-[e WHERE e.x = 1]-() RETURN e => WHERE inside a relationship pattern
      MATCH (a:!x) RETURN a => label expression
      MATCH (a:x|y&z) RETURN a => label expression
      MATCH (a:$('x')) RETURN a => label expression
      MATCH (a IS x) RETURN a => IS before a label
      MATCH p = shortestPath((a)-[*2..]-(b)) RETURN p => shortest path
      MATCH (a) SET a:x => use a property
      MATCH (a) REMOVE a:x => use a property
      CREATE (:x:y) => several labels
      MATCH (a) SET a['x'] = 1 => dynamic property
      CREATE () WITH 1 AS x CALL { CREATE () } IN TRANSACTIONS => after a writing clause
      CALL { CALL { CREATE () } IN TRANSACTIONS } => inside a subquery
      CALL { CREATE () } IN TRANSACTIONS RETURN 1 AS x UNION RETURN 2 AS x => in a UNION
      CALL { CREATE () } IN 2 CONCURRENT TRANSACTIONS => IN CONCURRENT TRANSACTIONS
      CALL { CREATE () } IN TRANSACTIONS ON ERROR CONTINUE => ON ERROR CONTINUE
      OPTIONAL CALL () { RETURN 1 AS x } RETURN x => OPTIONAL CALL
      RETURN COLLECT { RETURN 1 } => COLLECT {}
      RETURN 1 IS :: INTEGER => type predicate
      RETURN 'a' IS NORMALIZED => IS NORMALIZED
      RETURN normalize('a') => normalize()
      RETURN trim(BOTH 'x' FROM 'a') => trim() with FROM
      RETURN 'a' || 'b' => operator ||
      RETURN CASE 1 WHEN > 0 THEN 1 END => WHEN with a comparison
      CREATE INDEX FOR (a:x) ON (a.y, a.z) => several properties
      CREATE INDEX FOR ()-[e:x]-() ON (e.y) => index on relationships
      CREATE TEXT INDEX FOR (a:x) ON (a.y) => An index other than
      CREATE FULLTEXT INDEX f FOR (a:x) ON EACH [a.y] => An index other than
      CREATE INDEX $name FOR (a:x) ON (a.y) => parameter as the name
      CREATE CONSTRAINT FOR (a:x) REQUIRE a.y IS UNIQUE => constraint other than
      CREATE CONSTRAINT FOR ()-[e:x]-() REQUIRE e.key IS UNIQUE => constraint other than
      SHOW INDEXES YIELD name LIMIT 1 => before the RETURN
      SHOW DATABASES => 'SHOW DATABASES'
      PROFILE RETURN 1 => PROFILE
      CYPHER 25 RETURN 1 => CYPHER
      USING PERIODIC COMMIT RETURN 1 => USING PERIODIC COMMIT
      RETURN 1; RETURN 2 => More than one statement
      """)
  void refusesUnsupportedFeaturesByName(String statement, String feature) {
    CypherException error = TestDatabase.catchError(() -> compiler.compile(statement, Set.of()));

    assertThat(error).hasMessageContaining(feature);
    assertThat(error.getKind()).isEqualTo(ErrorKind.UNSUPPORTED);
    assertThat(error.getPosition()).isNotNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
      "" => UNEXPECTED_SYNTAX
      EXPLAIN => UNEXPECTED_SYNTAX
      RETURN 'a => UNEXPECTED_SYNTAX
      RETURN 1 != 2 => UNEXPECTED_SYNTAX
      MATCH (a)(b) RETURN a => UNEXPECTED_SYNTAX
      RETURN 010 => INVALID_NUMBER_LITERAL
      RETURN 1.5d => INVALID_NUMBER_LITERAL
      RETURN apoc.text.join([], '') => UNKNOWN_FUNCTION
      CALL apoc.help('x') => PROCEDURE_NOT_FOUND
      RETURN substring('a') => INVALID_NUMBER_OF_ARGUMENTS
      MATCH (a) => INVALID_CLAUSE_COMPOSITION
      RETURN 1 AS a RETURN 2 => INVALID_CLAUSE_COMPOSITION
      CALL { CREATE (a) RETURN a } => INVALID_CLAUSE_COMPOSITION
      MATCH (a) CALL { RETURN a.x AS x } RETURN x => UNDEFINED_VARIABLE
      MATCH (a), (b) CALL (a) { RETURN b.x AS x } RETURN x => UNDEFINED_VARIABLE
      MATCH (a) CALL { WITH a WITH 1 AS b RETURN a.x AS x } RETURN x => UNDEFINED_VARIABLE
      MATCH (a) WHERE EXISTS { (a)-->(b) } RETURN b => UNDEFINED_VARIABLE
      MATCH (a) CALL { MATCH (a) RETURN a } RETURN a => VARIABLE_ALREADY_BOUND
      MATCH (a) CALL (a) { WITH 1 AS a RETURN a AS b } RETURN b => VARIABLE_ALREADY_BOUND
      WITH 1 AS a UNWIND [1] AS a RETURN a => VARIABLE_ALREADY_BOUND
      CALL { RETURN 1 + 1 } RETURN 1 => NO_EXPRESSION_ALIAS
      MATCH (a) RETURN count(*) + COUNT { (a)-->() } => AMBIGUOUS_AGGREGATION_EXPRESSION
      MATCH ()-[*1..65]->() RETURN 1 => STATEMENT_TOO_COMPLEX
      CREATE (:`raftgraph:unlabeled`) => SEMANTIC_ERROR
      """)
  void refusesInvalidStatements(String statement, ErrorKind kind) {
    assertThat(TestDatabase.catchError(() -> compiler.compile(statement, Set.of())).getKind())
        .isEqualTo(kind);
  }

  static Stream<Function<Integer, String>> createGrowingStatements() {
    return Stream.of(
        size -> nest("(", ")", size),
        size -> nest("[", "]", size),
        size -> nest("{a:", "}", size),
        size -> nest("abs(", ")", size),
        size -> nest("(1 < ", " < 2)", size),
        size -> nest("[x IN [1] | ", "]", size),
        size -> nest("COUNT { RETURN ", " }", size),
        size -> nest("CASE WHEN true THEN ", " END", size),
        size -> nest("CASE ", " WHEN 1 THEN 1 END", size),
        size -> "RETURN " + "NOT ".repeat(size) + "true",
        size -> "RETURN 1" + " + 1".repeat(size),
        size -> "RETURN null" + ".a".repeat(size),
        size -> "WITH 1 AS a " + "WITH a + 1 AS a ".repeat(size) + "RETURN a",
        size -> "UNWIND [1] AS a " + "WITH a ORDER BY a ".repeat(size) + "RETURN a",
        size -> "MATCH (a) " + "MATCH (a)-->(a) ".repeat(size) + "RETURN 1",
        size -> "MATCH (a) " + "OPTIONAL MATCH (a)-[*]->(a) ".repeat(size) + "RETURN 1",
        size -> "CALL { ".repeat(size) + "RETURN 1 AS a" + " } RETURN a".repeat(size));
  }

  private static String nest(String prefix, String suffix, int depth) {
    return "RETURN " + prefix.repeat(depth) + "1" + suffix.repeat(depth);
  }

  @ParameterizedTest
  @MethodSource("createGrowingStatements")
  void growingStatementRunsOrIsRefusedWithoutStackOverflow(Function<Integer, String> generator)
      throws Exception {
    TestDatabase database = new TestDatabase();
    database.run("CREATE (a)-[:loop]->(a)");
    FutureTask<Integer> task =
        new FutureTask<>(
            () -> {
              int largestAccepted = 0;
              for (int size = 1; size < 70_000; size += size < 400 ? 1 + size / 8 : 2 * size) {
                try {
                  database.run(generator.apply(size));
                  largestAccepted = size;
                } catch (CypherException e) {
                  assertThat(e.getKind()).isEqualTo(ErrorKind.STATEMENT_TOO_COMPLEX);
                }
              }
              return largestAccepted;
            });
    Thread.ofPlatform().stackSize(STACK_BYTES).start(task);

    assertThat(task.get()).isBetween(8, 400);
  }

  @Test
  void acceptsLongFlatStatementsUpToTheLengthLimit() {
    String statement =
        "RETURN false" + " OR false".repeat(10_000) + " OR 1 IN [" + "0, ".repeat(10_000) + "1]";

    assertThat(new TestDatabase().queryText(statement)).isEqualTo("[[true]]");
    assertThatThrownBy(
            () -> compiler.compile(statement + " ".repeat(StatementParser.MAX_LENGTH), Set.of()))
        .hasMessageContaining("pass data as parameters");
  }

  @Test
  void refusesAPatternThatWouldTakeMinutesToPlan() {
    assertThatThrownBy(
            () ->
                compiler.compile(
                    "MATCH " + "(:x {a: 1, b: 1, c: 1}), ".repeat(4000) + "() RETURN 1", Set.of()))
        .hasMessageContaining("at most 100 node patterns");
  }

  @Test
  void refusesQuadraticNumbersOfDeclarations() {
    String variables =
        IntStream.range(0, 2000).mapToObj(i -> "1 AS v" + i).collect(Collectors.joining(", "));

    assertThatThrownBy(
            () ->
                compiler.compile(
                    "WITH " + variables + " WITH *".repeat(10_000) + " RETURN 1", Set.of()))
        .hasMessageContaining("too many variables");
  }

  /** Neo4j's other artifacts are under the GPL. */
  @Test
  void classPathHasOnlyNeo4jsApacheLicensedParserJars() {
    assertThat(
            Stream.of(System.getProperty("java.class.path").split(":"))
                .filter(entry -> entry.contains("/org/neo4j/"))
                // The driver, which the benchmarks use, is under the Apache licence too.
                .filter(entry -> !entry.matches(".*/org/neo4j/(driver|bolt)/.*"))
                .map(entry -> entry.replaceAll(".*/|-[0-9.]+jar", "")))
        .containsExactlyInAnyOrder("cypher-v5-antlr-parser", "cypher-antlr-common");
  }
}
