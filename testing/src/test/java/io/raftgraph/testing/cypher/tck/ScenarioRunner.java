package io.raftgraph.testing.cypher.tck;

import static io.raftgraph.cypher.value.Null.NULL;
import static org.assertj.core.api.Assertions.assertThat;

import io.cucumber.messages.types.Pickle;
import io.cucumber.messages.types.PickleStep;
import io.cucumber.messages.types.PickleTableCell;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.execution.CompiledStatement;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Runs the steps of one TCK scenario on an empty graph. */
final class ScenarioRunner {
  private static final Pattern ERROR_STEP =
      Pattern.compile("an? (\\w+) should be raised at (.+): (\\S+)");

  /** Neo4j's status titles for the TCK's error types that are named differently. */
  private static final Map<String, String> STATUS_TITLES =
      Map.of(
          "ConstraintVerificationFailed",
          "ConstraintValidationFailed",
          "ProcedureError",
          "ProcedureNotFound");

  private final Path root;
  private final TestDatabase database;
  private final Map<String, Object> parameters = new HashMap<>();
  private Map<String, Set<Object>> stateBefore = Map.of();
  private TestDatabase.Result result;
  private CypherException error;
  private boolean compiled;

  ScenarioRunner(Path root, TestDatabase database) {
    this.root = root;
    this.database = database;
  }

  /** Returns why {@code scenario} fails, or nothing if it passes. */
  Optional<String> findFailure(Pickle scenario) throws IOException {
    try {
      for (PickleStep step : scenario.getSteps()) {
        runStep(step);
      }
      return Optional.empty();
    } catch (CypherException e) {
      return Optional.of(e.getMessage().split("[;,] | \\(line")[0]);
    } catch (AssertionError e) {
      return Optional.of(e.getMessage());
    }
  }

  private void runStep(PickleStep step) throws IOException {
    String text = step.getText();
    Matcher expectedError = ERROR_STEP.matcher(text);
    if (text.equals("any graph") || text.equals("an empty graph")) {
      assertThat(database.getStore().getAllVertices()).isEmpty();
    } else if (text.matches("the \\S+ graph")) {
      String name = text.split(" ")[1];
      database.run(Files.readString(root.resolve("graphs/" + name + "/" + name + ".cypher")));
    } else if (text.equals("having executed:")) {
      database.run(getQuery(step));
    } else if (text.equals("parameters are:")) {
      getTable(step).forEach(row -> parameters.put(row.getFirst(), TckValues.parse(row.getLast())));
    } else if (text.startsWith("executing")) {
      execute(getQuery(step));
    } else if (text.startsWith("the result should be")) {
      checkResult(text, text.endsWith("empty") ? null : getTable(step));
    } else if (text.startsWith("no side effects")) {
      checkSideEffects(List.of());
    } else if (text.equals("the side effects should be:")) {
      checkSideEffects(getTable(step));
    } else if (expectedError.matches()) {
      checkError(expectedError.group(1), expectedError.group(2), expectedError.group(3));
    } else if (text.startsWith("there exists a procedure")) {
      throw new AssertionError("The scenario defines a procedure");
    } else {
      throw new IllegalArgumentException("Unknown step: " + text);
    }
  }

  private void execute(String query) {
    stateBefore = captureState();
    compiled = false;
    try {
      CompiledStatement statement = database.compile(query);
      compiled = true;
      result = database.run(statement, parameters, TestDatabase.createBudget());
    } catch (CypherException e) {
      error = e;
    }
  }

  private void checkResult(String text, List<List<String>> table) {
    if (error != null) {
      throw error;
    }
    if (table != null) {
      checkEqual("columns", table.getFirst(), result.columns());
    }
    List<Object> expected =
        table == null
            ? List.of()
            : table.stream()
                .skip(1)
                .<Object>map(row -> row.stream().map(TckValues::parse).toList())
                .toList();
    List<Object> actual = result.rows().stream().map(TckValues::convertResult).toList();
    checkEqual("rows", normalizeRows(expected, text), normalizeRows(actual, text));
  }

  private static Object normalizeRows(List<Object> rows, String stepText) {
    List<?> normalized =
        !stepText.contains("ignoring element order")
            ? rows
            : rows.stream()
                .map(
                    row ->
                        ((List<?>) row)
                            .stream()
                                .map(
                                    value ->
                                        value instanceof List<?> list
                                            ? countOccurrences(list)
                                            : value)
                                .toList())
                .toList();
    return stepText.contains("in order") ? normalized : countOccurrences(normalized);
  }

  private static Map<Object, Long> countOccurrences(List<?> values) {
    return values.stream()
        .collect(Collectors.groupingBy(value -> value, LinkedHashMap::new, Collectors.counting()));
  }

  /**
   * A compile-time syntax error must also have the expected kind and a position. Parameters are
   * checked before execution.
   */
  private void checkError(String type, String phase, String detail) {
    if (error == null) {
      throw new AssertionError("Expected " + type + " but the statement succeeded");
    }
    if (!error.getKind().getStatusCode().endsWith("." + STATUS_TITLES.getOrDefault(type, type))) {
      throw error;
    }
    if (type.equals("SyntaxError")) {
      checkEqual(
          "error kind", detail.toUpperCase(Locale.ROOT), error.getKind().name().replace("_", ""));
    }
    if (!phase.equals("any time")) {
      checkEqual(
          "phase",
          phase,
          compiled && error.getKind() != ErrorKind.MISSING_PARAMETER ? "runtime" : "compile time");
    }
    checkEqual("presence of a position", !compiled, error.getPosition() != null);
    checkSideEffects(List.of());
  }

  private void checkSideEffects(List<List<String>> table) {
    Map<String, Long> expected = new TreeMap<>();
    table.forEach(row -> expected.put(row.getFirst(), Long.parseLong(row.getLast())));
    Map<String, Long> actual = new TreeMap<>();
    captureState()
        .forEach(
            (name, after) -> {
              Set<Object> before = stateBefore.get(name);
              actual.put("+" + name, after.stream().filter(item -> !before.contains(item)).count());
              actual.put("-" + name, before.stream().filter(item -> !after.contains(item)).count());
            });
    expected.values().removeIf(count -> count == 0);
    actual.values().removeIf(count -> count == 0);
    checkEqual("side effects", expected, actual);
  }

  private Map<String, Set<Object>> captureState() {
    Map<String, Set<Object>> state =
        Map.of(
            "nodes",
            new HashSet<>(),
            "relationships",
            new HashSet<>(),
            "labels",
            new HashSet<>(),
            "properties",
            new HashSet<>());
    for (Vertex vertex : database.getStore().getAllVertices()) {
      state.get("nodes").add(vertex.id());
      state.get("labels").addAll(DataMapping.getLabels(vertex.id()));
      addProperties(state.get("properties"), vertex.id(), vertex.id().key(), vertex.properties());
    }
    for (Edge edge : database.getStore().getAllEdges()) {
      state.get("relationships").add(edge.id());
      addProperties(state.get("properties"), edge.id(), edge.id().key(), edge.properties());
    }
    return state;
  }

  private static void addProperties(
      Set<Object> target, Object id, String key, Map<String, Object> properties) {
    properties.forEach((name, value) -> target.add(List.of(id, name, value)));
    if (DataMapping.toKeyValue(key) != NULL) {
      target.add(List.of(id, DataMapping.KEY, key));
    }
  }

  private static void checkEqual(String subject, Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError(
          ("Expected the " + subject + " " + expected + " but got " + actual).replace("\n", "\\n"));
    }
  }

  private static String getQuery(PickleStep step) {
    return step.getArgument().orElseThrow().getDocString().orElseThrow().getContent();
  }

  private static List<List<String>> getTable(PickleStep step) {
    return step.getArgument().orElseThrow().getDataTable().orElseThrow().getRows().stream()
        .map(row -> row.getCells().stream().map(PickleTableCell::getValue).toList())
        .toList();
  }
}
