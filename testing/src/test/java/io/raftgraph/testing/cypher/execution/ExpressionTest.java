package io.raftgraph.testing.cypher.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the TCK leaves out. */
class ExpressionTest {
  private final TestDatabase database = new TestDatabase();

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
      [9007199254740993 = 9007199254740992.0, 9007199254740993 > 9007199254740992.0, 9223372036854775807 < 2.0 ^ 63] => [false, true, true]
      [0.0 = -0.0, 0 = -0.0, 1.0 / 0, -7 / 2, -7 % 2, 1_000] => [true, true, Infinity, -3, -1, 1000]
      '\\uFFFD' < '😀' => true
      [size('a😀'), substring('a😀b', 1, 1), left('😀b', 1), right('a😀', 1), reverse('a😀'), right('ab', 9)] => [2, 😀, 😀, 😀, 😀a, ab]
      [split('a,,b,', ','), split('a😀', ''), size(split('', ','))] => [[a, , b, ], [a, 😀], 1]
      [replace('a.b.', '.', '$1'), replace('ab', '', '-'), trim(' a '), toUpper('i')] => [a$1b$1, -a-b-, a, I]
      ['abc' =~ 'a.', 'abc' =~ '(?i)A\\w+', 1 =~ 'a'] => [false, true, null]
      [round(2.5), round(-2.5), round(1.005, 2), round(-1.25, 1), abs(-2), sign(-0.5), floor(-0.5)] => [3.0, -2.0, 1.01, -1.3, 2, -1, -1.0]
      [toInteger('9007199254740993'), toInteger('-1.9'), toInteger('1e3'), toInteger('1d'), toFloat('0x1p3')] => [9007199254740993, -1, 1000, null, null]
      [toIntegerOrNull([1]), toStringList([1, null, {}]), nullIf(1, 1.0), isEmpty({})] => [null, [1, null, null], null, true]
      range(9223372036854775806, 9223372036854775807, 1) => [9223372036854775806, 9223372036854775807]
      range(-9223372036854775808, 9223372036854775807, 9223372036854775807) => [-9223372036854775808, -1, 9223372036854775806]
      [reduce(sum = 0, x IN [1, 2, 3] | sum + x), reduce(sum = 0, x IN null | sum)] => [6, null]
      [m IN [{a: 1, b: 2}, null] | m {.a, c: 3}] => [{a=1, c=3}, null]
      [m IN [{a: 1, b: 2}] | m {.*, a: 0, .z}] => [{a=0, b=2, z=null}]
      [CASE WHEN false THEN 1 / 0 ELSE 2 END, CASE null WHEN null THEN 1 END] => [2, null]
      [coalesce(null, 1, 1 / 0), coalesce(null, null)] => [1, null]
      toStringList([datetime({epochMillis: 0}), localdatetime('2026-01-02T03:04:05.100'), time('10:00+01:00'), localtime('10:00')]) => [1970-01-01T00:00:00Z, 2026-01-02T03:04:05.1, 10:00:00+01:00, 10:00:00]
      [timestamp(), datetime().epochMillis, (datetime() - duration('PT1H')).epochSeconds] => [1800000000000, 1800000000000, 1799996400]
      datetime({epochMillis: 1719799200000, timezone: 'America/New_York', hour: 0, minute: 0}) => 2024-06-30T00:00-04:00[America/New_York]
      datetime({epochSeconds: 1719799200, timezone: '-04:00', day: 1}) => 2024-06-01T22:00-04:00
      datetime({epochMillis: 1792891800000, timezone: 'Europe/Berlin', minute: 0}) => 2026-10-25T02:00+01:00[Europe/Berlin]
      [datetime({epochMillis: 1}), date({timezone: '-12:00'})] => [1970-01-01T00:00:00.001Z, 2027-01-14]
      datetime('2026-10-25T02:30+01:00[Europe/Berlin]').epochSeconds - datetime('2026-10-25T02:30[Europe/Berlin]').epochSeconds => 3600
      datetime.truncate('hour', datetime('2026-10-25T02:30+01:00[Europe/Berlin]')) => 2026-10-25T02:00+01:00[Europe/Berlin]
      [duration('P1D') / 3, duration('-P1DT1.5S'), duration({months: 1}) / 3 * 3 > duration('P1D')] => [PT8H, P-1DT-1.5S, null]
      randomUUID() =~ '[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}' => true
      """)
  void evaluatesExpression(String expression, String expected) {
    assertThat(database.queryText("RETURN " + expression)).isEqualTo("[[" + expected + "]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
      RETURN 9223372036854775807 + 1 => ARITHMETIC_ERROR
      RETURN -9223372036854775808 - 1 => ARITHMETIC_ERROR
      RETURN 4294967296 * 4294967296 => ARITHMETIC_ERROR
      RETURN -9223372036854775808 / -1 => ARITHMETIC_ERROR
      RETURN -(-9223372036854775808) => ARITHMETIC_ERROR
      RETURN abs(-9223372036854775808) => ARITHMETIC_ERROR
      RETURN 1 % 0 => ARITHMETIC_ERROR
      RETURN toInteger(1e19) => ARITHMETIC_ERROR
      RETURN toInteger('9223372036854775808') => ARITHMETIC_ERROR
      UNWIND [9223372036854775807, 1] AS x RETURN sum(x) => ARITHMETIC_ERROR
      UNWIND [1, 'a'] AS x RETURN sum(x) => TYPE_ERROR
      RETURN {} + 1 => TYPE_ERROR
      RETURN left('a', -1) => ARGUMENT_ERROR
      RETURN date('2026-02-30') => ARGUMENT_ERROR
      RETURN date({year: 2026, day: 3}) => ARGUMENT_ERROR
      RETURN date({year: 2026, month: 1, week: 3}) => ARGUMENT_ERROR
      RETURN date().hour => ARGUMENT_ERROR
      RETURN datetime('2026-01-01T00:00+05:00[Europe/Berlin]') => ARGUMENT_ERROR
      RETURN duration({day: 1}) => ARGUMENT_ERROR
      RETURN 'a' =~ '(' => SEMANTIC_ERROR
      RETURN $absent => MISSING_PARAMETER
      """)
  void failsAtRuntime(String statement, ErrorKind kind) {
    assertThat(TestDatabase.catchError(() -> database.run(statement)).getKind()).isEqualTo(kind);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
      UNWIND [9223372036854775807, 1, -2] AS x RETURN sum(x) => [[9223372036854775806]]
      UNWIND [9223372036854775807, 9223372036854775807] AS x RETURN avg(x) => [[9.223372036854776E18]]
      UNWIND [] AS x RETURN sum(x), avg(x), stDev(x), min(x), percentileDisc(x, 0.5) => [[0, null, 0.0, null, null]]
      UNWIND [2, 4, 4, 4, 5, 5, 7, 9] AS x RETURN stDevP(x), percentileCont(x, 0.5), percentileDisc(x, 0.5) => [[2.0, 4.5, 4]]
      UNWIND [duration('PT1H'), duration('PT2H')] AS x RETURN sum(x), avg(x) => [[PT3H, PT1H30M]]
      UNWIND [1, 1.0, [1], [1.0], 0.0 / 0, 0.0 / 0, null, null] AS x RETURN DISTINCT x => [[1], [[1]], [NaN], [null]]
      UNWIND [2, 0, 1] AS n CALL (n) { UNWIND range(1, n) AS x RETURN count(*) AS c } RETURN n, c => [[2, 2], [0, 0], [1, 1]]
      UNWIND [3, 2] AS n CALL { WITH n UNWIND range(1, n) AS x RETURN x ORDER BY x DESC SKIP 1 LIMIT 1 } RETURN n, x => [[3, 2], [2, 1]]
      UNWIND [1, 2] AS n CALL (*) { RETURN 1 AS x UNION RETURN n AS x } RETURN n, x => [[1, 1], [2, 1], [2, 2]]
      UNWIND [1, 2] AS n CALL (n) { WITH 5 AS m RETURN DISTINCT n * 0 + m AS x } RETURN x => [[5], [5]]
      RETURN 1 AS a, 2 AS b UNION ALL RETURN 3 AS b, 4 AS a => [[1, 2], [4, 3]]
      UNWIND [0, 2] AS n RETURN CASE WHEN n > 0 THEN COUNT { UNWIND range(1, 4 / n) AS x } END => [[null], [2]]
      RETURN [n IN [1, 3] | COUNT { UNWIND range(1, n) AS x RETURN x }] => [[[1, 3]]]
      UNWIND [1, 2] AS x RETURN DISTINCT -x AS x ORDER BY -x DESC => [[-2], [-1]]
      CREATE (a {x: 1, y: 2}) SET a.x = a.y, a.y = a.x RETURN a.x, a.y => [[2, 1]]
      MERGE (a {x: 1}) ON CREATE SET a.x = 5, a.previous = a.x RETURN a.x, a.previous => [[5, 1]]
      CREATE (a {x: 1}), (b {x: 2}) SET a.x = b.x, b.x = a.x RETURN a.x, b.x => [[2, 2]]
      UNWIND range(1, 1000) AS x RETURN x ORDER BY x % 7 DESC, x SKIP 1 LIMIT 2 => [[13], [20]]
      """)
  void evaluatesStatement(String statement, String expected) {
    assertThat(database.queryText(statement)).isEqualTo(expected);
  }

  @Test
  void refusesParameterOfAnotherJavaClass() {
    assertThatThrownBy(
            () ->
                database.run(
                    database.compile("RETURN $x"),
                    Map.of("x", List.of(1)),
                    TestDatabase.createBudget()))
        .hasMessage("java.lang.Integer is not a Cypher type");
  }

  @Test
  void idIsExactAsADouble() {
    database.run("UNWIND range(1, 20) AS i CREATE (:n {key: 'k' + i})");

    assertThat(database.queryText("MATCH (n) RETURN max(id(n)) < 2 ^ 53, count(DISTINCT id(n))"))
        .isEqualTo("[[true, 20]]");
  }
}
