package io.raftgraph.graph.schema;

import static java.util.stream.Collectors.toMap;

import io.raftgraph.protocol.v1.Schema;
import java.util.Locale;
import java.util.Map;

/** Vertices and edges have separate labels and property names. */
public enum ElementKind {
  VERTEX,
  EDGE;

  private static final int MAX_QUOTED_CODE_POINTS = 64;

  /** Returns, by label, the type names by property name that {@code schema} declares. */
  Map<String, Map<String, String>> listDeclarations(Schema schema) {
    return this == VERTEX
        ? schema.getVerticesMap().entrySet().stream()
            .collect(toMap(Map.Entry::getKey, entry -> entry.getValue().getPropertiesMap()))
        : schema.getEdgesMap().entrySet().stream()
            .collect(toMap(Map.Entry::getKey, entry -> entry.getValue().getPropertiesMap()));
  }

  /** Returns a noun phrase such as "edge label 'paid'". */
  String describeLabel(String label) {
    return name().toLowerCase(Locale.ROOT) + " label " + quoteName(label);
  }

  /** Returns a noun phrase such as "property 'amount' of edge label 'paid'". */
  String describeProperty(String label, String name) {
    return "property " + quoteName(name) + " of " + describeLabel(label);
  }

  /** Bounds the length, because errors are logged as outcomes and sent in gRPC trailers. */
  static String quoteName(String name) {
    return name.codePointCount(0, name.length()) <= MAX_QUOTED_CODE_POINTS
        ? "'" + name + "'"
        : "'" + name.substring(0, name.offsetByCodePoints(0, MAX_QUOTED_CODE_POINTS)) + "...'";
  }
}
