package io.raftgraph.testing.cypher.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.execution.CompiledStatement;
import io.raftgraph.cypher.function.RegularExpression;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** String operations check the budget while they run, and still give the JDK's results. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TextBudgetTest {
  private final TestDatabase database = new TestDatabase();
  private final Random random = new Random(1);

  static Stream<String> createRunawayExpressions() {
    return Stream.of(
        "'' =~ '" + "(|)".repeat(60) + "b'",
        "'a' =~ 'a" + "(?:b?|c?)".repeat(60) + "d'",
        "'' =~ '" + "^?".repeat(60) + "b'",
        "'' =~ '(?:(?:(?:(?:){9999}){9999}){9999}){9999}b'",
        "toUpper(reduce(s = 'ß', i IN range(1, 21) | s + s))",
        "toLower(reduce(s = 'İ', i IN range(1, 21) | s + s))",
        "toLower(reduce(s = 'Σ', i IN range(1, 21) | s + s))",
        "[t IN [reduce(s = 'a', i IN range(1, 21) | s + s)] | t + t CONTAINS t + 'b']");
  }

  @ParameterizedTest
  @MethodSource("createRunawayExpressions")
  void runawayExpressionTimesOut(String expression) {
    AtomicLong clockNs = new AtomicLong();
    Budget budget = new Budget(TestDatabase.LIMITS, () -> clockNs.addAndGet(200_000), () -> {});
    CompiledStatement statement = database.compile("RETURN " + expression);

    assertThat(TestDatabase.catchError(() -> database.run(statement, Map.of(), budget)).getKind())
        .isEqualTo(ErrorKind.TIMED_OUT);
  }

  @ParameterizedTest
  @CsvSource({"(?ix)a, UNSUPPORTED", "(?x:a), UNSUPPORTED", "^{2000000000}, LIMIT_EXCEEDED"})
  void refusesRegularExpressionThatCannotBeMetered(String regex, ErrorKind kind) {
    assertThat(TestDatabase.catchError(() -> new RegularExpression(regex)).getKind())
        .isEqualTo(kind);
  }

  @Test
  void regularExpressionAgreesWithTheJdk() {
    String[] tokens =
        ("a a b . ( ( ) ) (?: (?i) (?-x) (?= (?! (?<= (?> (?<n> | | ? * + {2} {0,1} {1,} [ [ [^ ] ]"
                + " && - ^ $ \\1 \\b \\Q \\E \\) \\\\ \\[ \\p{L} \\x{61} \\c[ }")
            .split(" ", -1);
    String[] characters = {"a", "a", "a", "b", "A", ")", "(", "|", "]", "?", "=", "\\"};
    int matchCount = 0;
    for (int i = 0; i < 100_000; i++) {
      String regex = createText(tokens, 8);
      Pattern expected;
      try {
        expected = Pattern.compile(regex);
      } catch (PatternSyntaxException _) {
        continue;
      }
      RegularExpression actual = new RegularExpression(regex);
      for (int j = 0; j < 20; j++) {
        String text = createText(characters, 4);
        boolean matches = expected.matcher(text).matches();
        assertThat(actual.matches(text, TestDatabase.createBudget()))
            .as("%s on %s", regex, text)
            .isEqualTo(matches);
        matchCount += matches ? 1 : 0;
      }
    }
    assertThat(matchCount).isGreaterThan(10_000);
  }

  @Test
  void caseConversionAgreesWithTheJdk() {
    CompiledStatement statement = database.compile("RETURN toLower($text), toUpper($text)");
    for (int i = 0; i < 300; i++) {
      String text = createText(new String[] {"a", "Α", "Σ", "ß", "İ", "𐐀", "𐐨", " "}, 2000);

      assertThat(database.run(statement, Map.of("text", text), TestDatabase.createBudget()).rows())
          .containsExactly(List.of(text.toLowerCase(Locale.ROOT), text.toUpperCase(Locale.ROOT)));
    }
  }

  private String createText(String[] parts, int partCountBound) {
    return random
        .ints(random.nextInt(partCountBound), 0, parts.length)
        .mapToObj(index -> parts[index])
        .collect(Collectors.joining());
  }
}
