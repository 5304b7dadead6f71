package io.raftgraph.cypher.tck;

import static org.assertj.core.api.Assertions.assertThat;

import io.cucumber.gherkin.GherkinParser;
import io.cucumber.messages.types.Pickle;
import io.raftgraph.cypher.fake.InMemoryGraph;
import io.raftgraph.cypher.fake.TestDatabase;
import java.io.IOException;
import java.net.JarURLConnection;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the openCypher TCK on the in-memory graph. {@code tck-failures.txt} must list exactly the
 * scenarios that fail; each run writes the current list to {@code target}.
 */
class TckTest {
  private static final int SCENARIO_COUNT = 3897;

  @ParameterizedTest(name = "pushdown {0}, pages of {1}")
  @CsvSource({"true, 1000", "true, 2", "false, 1000"})
  void exactlyTheListedScenariosFail(boolean pushdown, int pageSize) throws Exception {
    List<String> failures = new ArrayList<>();
    JarURLConnection connection =
        (JarURLConnection)
            getClass().getResource("/features/clauses/match/Match1.feature").openConnection();
    try (FileSystem jar = FileSystems.newFileSystem(Path.of(connection.getJarFileURL().toURI()))) {
      Map<String, Pickle> scenarios = loadScenarios(jar.getPath("/features"));
      assertThat(scenarios).hasSize(SCENARIO_COUNT);
      for (Map.Entry<String, Pickle> scenario : scenarios.entrySet()) {
        ScenarioRunner runner =
            new ScenarioRunner(
                jar.getPath("/"), new TestDatabase(new InMemoryGraph(pageSize, true), pushdown));
        try {
          runner
              .findFailure(scenario.getValue())
              .ifPresent(reason -> failures.add(scenario.getKey() + ": " + reason));
        } catch (RuntimeException e) {
          throw new AssertionError(scenario.getKey() + " threw an internal error", e);
        }
      }
    }
    Files.write(Files.createDirectories(Path.of("target")).resolve("tck-failures.txt"), failures);

    assertThat(failures)
        .containsExactlyInAnyOrderElementsOf(
            Files.readAllLines(Path.of(getClass().getResource("/tck-failures.txt").toURI())));
  }

  /** Names each scenario by its feature, its number, and its row among the examples. */
  private static Map<String, Pickle> loadScenarios(Path directory) throws IOException {
    GherkinParser parser =
        GherkinParser.builder().includeSource(false).includeGherkinDocument(false).build();
    Map<String, Pickle> scenarios = new LinkedHashMap<>();
    Map<String, Integer> exampleCounts = new HashMap<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file :
          files.filter(path -> path.toString().endsWith(".feature")).sorted().toList()) {
        for (Pickle pickle :
            parser.parse(file).flatMap(envelope -> envelope.getPickle().stream()).toList()) {
          String name =
              file.getFileName().toString().replace(".feature", "")
                  + " "
                  + pickle.getName().split(" ")[0];
          scenarios.put(name + " #" + exampleCounts.merge(name, 1, Integer::sum), pickle);
        }
      }
    }
    return scenarios;
  }
}
