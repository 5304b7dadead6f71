package io.raftgraph.testing.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Value;

/**
 * Runs each Cypher statement of docs/cookbook.md over Bolt, on its counterexample and its example.
 */
final class CypherCookbookIT {
  private static final Pattern RECIPE =
      Pattern.compile("```cypher\n(.*?)\n// ([^\n]*)\n```", Pattern.DOTALL);
  private static final Pattern JSON_BLOCK = Pattern.compile("```json(.*?)```", Pattern.DOTALL);

  /** The records for each {@link CookbookCounterexample} that has any, with ' for ". */
  private static final Map<String, String> COUNTEREXAMPLE_RECORDS =
      Map.of(
          "Velocity", "[[0, 0, 0, null]]",
          "Source of funds", "[['cat', 1, 100]]",
          "A whole check", "[[null, 5, []]]",
          "Case view", "[['cat', 'bob'], ['eve', 'cat']]",
          "Fan-in and fan-out", "[[0, 0]]",
          "Redelivery", "[['settled', null]]",
          "Device links", "[[1700000020000]]");

  @Test
  void everyStatementReturnsTheExpectedRecords(@TempDir Path directory) throws IOException {
    String cookbook = Files.readString(Path.of("../docs/cookbook.md"));
    List<MatchResult> recipes = RECIPE.matcher(cookbook).results().toList();
    assertThat(recipes).hasSameSizeAs(CookbookCounterexample.ALL);

    try (TestCluster cluster = TestCluster.start(directory);
        Driver driver =
            GraphDatabase.driver("neo4j://" + cluster.getLauncher().getNode(1).boltAddress())) {
      for (int index = 0; index < recipes.size(); index++) {
        CookbookCounterexample counterexample = CookbookCounterexample.ALL.get(index);
        String expected = COUNTEREXAMPLE_RECORDS.getOrDefault(counterexample.heading(), "[]");
        counterexample.writeGraph(cluster.getClient());
        assertRecords(driver, recipes.get(index).group(1), expected.replace('\'', '"'));
        counterexample.deleteGraph(cluster.getClient());
      }

      String exampleGraph =
          JSON_BLOCK.matcher(cookbook).results().findFirst().orElseThrow().group(1);
      assertThat(cluster.sendPost(1, "/v1/write", exampleGraph).statusCode()).isEqualTo(200);
      for (MatchResult recipe : recipes) {
        assertRecords(driver, recipe.group(1), recipe.group(2));
      }
    }
  }

  private static void assertRecords(Driver driver, String statement, String expected)
      throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    List<List<Object>> records =
        driver.executableQuery(statement).execute().records().stream()
            .map(record -> record.values().stream().map(Value::asObject).toList())
            .toList();
    assertThat(mapper.writeValueAsString(records))
        .as(statement)
        .isEqualTo(mapper.readTree(expected).toString());
  }
}
