package io.raftgraph.testing.cypher.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.testing.cypher.fake.TestDatabase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErrorMessageTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE (:card {key: c.key})",
        "CREATE (c)-[:e {key: c.key}]->(c), (c)-[:e {key: c.key}]->(c)",
        "RETURN date(c.text)",
        "RETURN duration(c.text)",
        "RETURN datetime({timezone: c.text})",
        "RETURN date({year: 2020, month: c.number})",
        "RETURN localtime({hour: 1, minute: 1, second: 1, millisecond: c.number})",
        "RETURN date.truncate(c.text, date('2020-01-01'))",
        "RETURN 'a' =~ c.text",
        "RETURN percentileDisc(1, c.number)"
      })
  void messageContainsNoKeyOrPropertyValue(String clause) {
    TestDatabase database = new TestDatabase();
    database.run("CREATE (:card {key: '4111', text: '(4111', number: 4111})");

    assertThat(TestDatabase.catchError(() -> database.run("MATCH (c:card) " + clause)))
        .hasMessageNotContaining("4111")
        .matches(error -> error.getPosition() == null, "is raised while the statement runs");
  }
}
