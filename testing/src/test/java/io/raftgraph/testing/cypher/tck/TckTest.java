package io.raftgraph.testing.cypher.tck;

import static org.assertj.core.api.Assertions.assertThat;

import io.cucumber.gherkin.GherkinParser;
import io.cucumber.messages.types.Pickle;
import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.InMemoryGraph;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import io.raftgraph.testing.cypher.fake.TestStore;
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
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the openCypher TCK on the in-memory graph, and on the engines of a simulated cluster. {@code
 * tck-failures.txt} must list exactly the scenarios that fail in each; every run writes its list to
 * {@code target}.
 */
class TckTest {
  private static final int SCENARIO_COUNT = 3897;

  @ParameterizedTest(name = "pushdown {0}, pages of {1}")
  @CsvSource({"true, 2", "false, 1000"})
  void exactlyTheListedScenariosFailInMemory(boolean pushdown, int pageSize) throws Exception {
    checkFailures(() -> new TestDatabase(new InMemoryGraph(pageSize, true), pushdown));
  }

  @ParameterizedTest(name = "{0} shards, allow_partial {1}")
  @CsvSource({"1, false", "8, true"})
  void exactlyTheListedScenariosFailOnACluster(int shardCount, boolean allowsPartial)
      throws Exception {
    try (ClusterStore store = new ClusterStore(shardCount)) {
      CachingStore caching = new CachingStore(store);
      checkFailures(
          () -> {
            caching.deleteAll();
            return new TestDatabase(caching, true, allowsPartial);
          });
    }
  }

  private void checkFailures(Supplier<TestDatabase> createEmptyDatabase) throws Exception {
    List<String> failures = new ArrayList<>();
    JarURLConnection connection =
        (JarURLConnection)
            getClass().getResource("/features/clauses/match/Match1.feature").openConnection();
    try (FileSystem jar = FileSystems.newFileSystem(Path.of(connection.getJarFileURL().toURI()))) {
      Map<String, Pickle> scenarios = loadScenarios(jar.getPath("/features"));
      assertThat(scenarios).hasSize(SCENARIO_COUNT);
      for (Map.Entry<String, Pickle> scenario : scenarios.entrySet()) {
        try {
          new ScenarioRunner(jar.getPath("/"), createEmptyDatabase.get())
              .findFailure(scenario.getValue())
              .ifPresent(reason -> failures.add(scenario.getKey() + ": " + maskTimes(reason)));
        } catch (RuntimeException e) {
          throw new AssertionError(scenario.getKey() + " threw an internal error", e);
        }
      }
    }
    Files.write(Files.createDirectories(Path.of("target")).resolve("tck-failures.txt"), failures);

    List<String> listed =
        Files.readAllLines(Path.of(getClass().getResource("/tck-failures.txt").toURI()));
    assertThat(failures).filteredOn(line -> !listed.contains(line)).as("not listed").isEmpty();
    assertThat(listed).filteredOn(line -> !failures.contains(line)).as("not failing").isEmpty();
  }

  private static String maskTimes(String reason) {
    return reason.replaceAll("(timestamp_ms(?:->|=))\\d{13}", "$1TIME");
  }

  /** Most scenarios write nothing, so it inspects the cluster only after a write request. */
  private static final class CachingStore implements TestStore {
    private final ClusterStore store;
    private List<Vertex> vertices = List.of();
    private List<Edge> edges = List.of();
    private boolean isOutdated;

    CachingStore(ClusterStore store) {
      this.store = store;
      store.api.setBeforeBatch(
          requests -> isOutdated |= requests.getFirst() instanceof WriteRequest);
    }

    @Override
    public Graph openGraph() {
      return store.openGraph();
    }

    @Override
    public List<Vertex> getAllVertices() {
      refreshElements();
      return vertices;
    }

    @Override
    public List<Edge> getAllEdges() {
      refreshElements();
      return edges;
    }

    void deleteAll() {
      if (!getAllVertices().isEmpty()) {
        store.deleteAll();
        isOutdated = true;
      }
    }

    private void refreshElements() {
      if (isOutdated) {
        vertices = store.getAllVertices();
        edges = vertices.isEmpty() ? List.of() : store.getAllEdges();
        isOutdated = false;
      }
    }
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
