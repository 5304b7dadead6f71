package io.raftgraph.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs each request of docs/cookbook.md over HTTP, as a unary gRPC call, and with the command that
 * sends it through the Java client.
 */
final class CookbookIT {
  private static final Path COOKBOOK_FILE = Path.of("../docs/cookbook.md");
  private static final Pattern RECIPE =
      Pattern.compile("`POST /v1/(\\w+)`\\s+```json(.*?)```\\s+```json(.*?)```", Pattern.DOTALL);

  @Test
  void everyRequestReturnsTheDocumentedResponse(@TempDir Path directory) throws IOException {
    String cookbook = Files.readString(COOKBOOK_FILE);
    List<MatchResult> recipes = RECIPE.matcher(cookbook).results().toList();
    assertThat(recipes)
        .hasSameSizeAs(cookbook.lines().filter(line -> line.startsWith("`POST ")).toList());

    try (TestCluster cluster = TestCluster.start(directory)) {
      for (MatchResult recipe : recipes) {
        String method = recipe.group(1);
        String request = recipe.group(2);
        JsonNode expected = new ObjectMapper().readTree(recipe.group(3));

        JsonNode response = cluster.sendPost(1, "/v1/" + method, request).parseJson();
        assertContains(response, expected, request + response);
        if (expected.has("error")) {
          String code = expected.at("/error/code").toString().replace("\"", "");
          assertThatThrownBy(
                  () -> cluster.runCommand("call", method, "--json", request).requireSuccess())
              .hasMessageContaining(code);
          assertThatThrownBy(() -> cluster.runCommand(method, "--json", request).requireSuccess())
              .hasMessageContaining(code);
          continue;
        }

        JsonNode grpcResponse =
            cluster
                .runCommand("call", method, "--json", request, "--format", "json")
                .requireSuccess()
                .parseJson();
        assertContains(grpcResponse, expected, request + grpcResponse);

        boolean isScan = method.equals("scan_vertices");
        String command = isScan ? "scan" : method.replace('_', '-');
        JsonNode output =
            cluster
                .runCommand(command, "--json", request, "--format", "json")
                .requireSuccess()
                .parseJson();
        assertContains(output, isScan ? expected.at("/vertices/0") : expected, request + output);
      }
      checkCommandOptions(cluster);
    }
  }

  @Test
  void noRecipeMatchesItsCounterexample(@TempDir Path directory) throws IOException {
    List<String> sections =
        Stream.of(Files.readString(COOKBOOK_FILE).split("\n## "))
            .filter(section -> RECIPE.matcher(section).find())
            .filter(section -> !section.startsWith("The example graph"))
            .toList();
    assertThat(sections).hasSameSizeAs(CookbookCounterexample.ALL);

    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(1))) {
      for (int index = 0; index < sections.size(); index++) {
        CookbookCounterexample counterexample = CookbookCounterexample.ALL.get(index);
        assertThat(sections.get(index)).startsWith(counterexample.heading());
        List<MatchResult> recipes = RECIPE.matcher(sections.get(index)).results().toList();
        assertThat(recipes).hasSameSizeAs(counterexample.responses());

        counterexample.writeGraph(cluster.getClient());
        for (int recipeIndex = 0; recipeIndex < recipes.size(); recipeIndex++) {
          MatchResult recipe = recipes.get(recipeIndex);
          JsonNode response =
              cluster.sendPost(1, "/v1/" + recipe.group(1), recipe.group(2)).parseJson();
          String expected = counterexample.responses().get(recipeIndex).replace('\'', '"');
          assertContains(
              response, new ObjectMapper().readTree(expected), counterexample.heading() + response);
        }
        counterexample.deleteGraph(cluster.getClient());
      }
    }
  }

  private static void checkCommandOptions(TestCluster cluster) {
    JsonNode sources =
        cluster
            .runCommand(
                "traverse account:eve --step in:transfer::2-4:falling --order-by hops:desc --result-limit 1 --format json"
                    .split(" "))
            .requireSuccess()
            .parseJson();
    JsonNode ring =
        cluster
            .runCommand(
                "find-paths account:ann --cycle --step in:transfer --max-hops 4 --time-order falling_or_equal --format json"
                    .split(" "))
            .requireSuccess()
            .parseJson();

    assertThat(sources.path("vertices").findValuesAsText("key")).containsExactly("ann");
    assertThat(sources.path("result_count").asInt()).isEqualTo(2);
    assertThat(ring.at("/paths/0/edges/2/key").asText()).isEqualTo("t1");
  }

  /** Asserts equality, except that an object of {@code actual} may have further fields. */
  private static void assertContains(JsonNode actual, JsonNode expected, String description) {
    if (expected.isObject()) {
      expected
          .properties()
          .forEach(
              field -> assertContains(actual.path(field.getKey()), field.getValue(), description));
    } else if (expected.isArray()) {
      assertThat(actual.isArray()).as(description).isTrue();
      assertThat(actual.size()).as(description).isEqualTo(expected.size());
      IntStream.range(0, expected.size())
          .forEach(index -> assertContains(actual.path(index), expected.get(index), description));
    } else {
      assertThat(actual).as(description).isEqualTo(expected);
    }
  }
}
