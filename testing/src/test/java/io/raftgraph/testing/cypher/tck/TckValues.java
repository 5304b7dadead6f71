package io.raftgraph.testing.cypher.tck;

import static io.raftgraph.cypher.value.Null.NULL;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cypher.execution.ResultElement;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.value.CypherDuration;
import java.time.temporal.Temporal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Parses the TCK's notation for values, and converts results to the same classes. */
final class TckValues {
  private static final Pattern TOKEN =
      Pattern.compile(
          "\\s*('(?:[^'\\\\]|\\\\.)*+'|`[^`]*`|-?[0-9.]+(?:[eE][+-]?[0-9]+)?|-?\\w+|\\S)",
          Pattern.DOTALL);

  private record Node(Set<String> labels, Object properties) {}

  private record Relationship(String type, Object properties) {}

  /** A node, then for each hop whether it points forwards, its relationship and its node. */
  private record Walk(List<Object> elements) {}

  private final Deque<String> tokens;

  private TckValues(String text) {
    tokens =
        TOKEN
            .matcher(text)
            .results()
            .map(match -> match.group(1))
            .collect(Collectors.toCollection(ArrayDeque::new));
  }

  static Object parse(String text) {
    return new TckValues(text).parseValue();
  }

  /** Drops each edge's timestamp, which the TCK does not know. */
  static Object convertResult(Object value) {
    return switch (value) {
      case ResultElement.ResultVertex vertex ->
          new Node(Set.copyOf(vertex.labels()), vertex.properties());
      case ResultElement.ResultEdge edge -> {
        Map<String, Object> properties = new HashMap<>(edge.properties());
        properties.remove(DataMapping.TIMESTAMP);
        yield new Relationship(edge.id().label(), properties);
      }
      case ResultElement.ResultPath path -> {
        List<Object> elements = new ArrayList<>(List.of(convertResult(path.vertices().getFirst())));
        for (int i = 0; i < path.edges().size(); i++) {
          elements.addAll(
              List.of(
                  path.edges().get(i).id().source().equals(path.vertices().get(i).id()),
                  convertResult(path.edges().get(i)),
                  convertResult(path.vertices().get(i + 1))));
        }
        yield new Walk(elements);
      }
      case List<?> list -> list.stream().map(TckValues::convertResult).toList();
      case Map<?, ?> map ->
          map.entrySet().stream()
              .collect(
                  Collectors.toMap(Map.Entry::getKey, entry -> convertResult(entry.getValue())));
      case Temporal _, CypherDuration _ -> value.toString();
      case Double number -> number + 0.0;
      default -> value;
    };
  }

  private Object parseValue() {
    String token = tokens.pop();
    return switch (token) {
      case "null" -> NULL;
      case "true", "false" -> Boolean.parseBoolean(token);
      case "(" -> parseNode();
      case "[" -> tokens.peek().equals(":") ? parseRelationship() : parseList();
      case "{" -> parseMap();
      case "<" -> parseWalk();
      default ->
          token.startsWith("'")
              ? token.substring(1, token.length() - 1).replaceAll("\\\\(['\\\\])", "$1")
              : token.matches("-?[0-9]+")
                  ? (Object) Long.parseLong(token)
                  : (Object) (Double.parseDouble(token) + 0.0);
    };
  }

  private Object parseNode() {
    Set<String> labels = new HashSet<>();
    while (skipToken(":")) {
      labels.add(tokens.pop());
    }
    return new Node(labels, parsePropertiesUntil(")"));
  }

  private Object parseRelationship() {
    skipToken(":");
    return new Relationship(tokens.pop(), parsePropertiesUntil("]"));
  }

  private Object parsePropertiesUntil(String closingToken) {
    Object properties = skipToken("{") ? parseMap() : Map.of();
    assertThat(tokens.pop()).isEqualTo(closingToken);
    return properties;
  }

  private Object parseList() {
    List<Object> elements = new ArrayList<>();
    while (!skipToken("]")) {
      elements.add(parseValue());
      skipToken(",");
    }
    return elements;
  }

  private Object parseMap() {
    Map<String, Object> entries = new HashMap<>();
    while (!skipToken("}")) {
      String name = tokens.pop().replace("`", "");
      skipToken(":");
      entries.put(name, parseValue());
      skipToken(",");
    }
    return entries;
  }

  private Object parseWalk() {
    List<Object> elements = new ArrayList<>(List.of(parseValue()));
    while (!skipToken(">")) {
      boolean forwards = !skipToken("<");
      skipToken("-");
      elements.addAll(List.of(forwards, parseValue()));
      skipToken("-");
      if (forwards) {
        skipToken(">");
      }
      elements.add(parseValue());
    }
    return new Walk(elements);
  }

  private boolean skipToken(String token) {
    return token.equals(tokens.peek()) && tokens.pop() != null;
  }
}
