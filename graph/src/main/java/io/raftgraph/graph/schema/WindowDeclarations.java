package io.raftgraph.graph.schema;

import io.raftgraph.graph.mutation.FieldChecks;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.EdgeSchema;
import io.raftgraph.protocol.v1.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Validates and compiles the {@code window_aggregates} of a schema's edge labels. */
final class WindowDeclarations {
  /** Each property adds to the cost of every write to a long list. */
  private static final int MAX_PROPERTY_COUNT = 8;

  private WindowDeclarations() {}

  /** Returns the property names by label, for the labels that have any. */
  static Map<Slice, List<Slice>> compileDeclarations(Schema schema) {
    Map<Slice, List<Slice>> namesByLabel = new HashMap<>();
    schema
        .getEdgesMap()
        .forEach(
            (label, edge) -> {
              if (edge.getWindowAggregatesCount() > 0) {
                namesByLabel.put(Slice.of(label), compileNames(label, edge, schema.getStrict()));
              }
            });
    return Map.copyOf(namesByLabel);
  }

  private static List<Slice> compileNames(String label, EdgeSchema edge, boolean isStrict) {
    String subject = "window_aggregates of " + ElementKind.EDGE.describeLabel(label);
    if (edge.getWindowAggregatesCount() > MAX_PROPERTY_COUNT) {
      throw FieldChecks.createInvalidError(
          subject, "has more than " + MAX_PROPERTY_COUNT + " properties");
    }
    for (String name : edge.getWindowAggregatesList()) {
      FieldChecks.checkRequiredText(
          "a property name in " + subject, Slice.of(name), Limits.MAX_PROPERTY_NAME_BYTES);
      String type = edge.getPropertiesMap().get(name);
      if (type == null ? isStrict : !type.equals("integer") && !type.equals("double")) {
        throw FieldChecks.createInvalidError(
            subject,
            "lists %s, whose type is %s; expected integer or double"
                .formatted(ElementKind.quoteName(name), type == null ? "not declared" : type));
      }
    }
    return edge.getWindowAggregatesList().stream().map(Slice::of).toList();
  }
}
