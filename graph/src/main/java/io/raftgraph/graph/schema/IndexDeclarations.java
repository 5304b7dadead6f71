package io.raftgraph.graph.schema;

import io.raftgraph.graph.mutation.FieldChecks;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.VertexSchema;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Validates and compiles the property {@code indexes} of a schema's vertex labels. */
final class IndexDeclarations {
  /** Each index adds to the cost of every write of a vertex with its label. */
  private static final int MAX_INDEXES_PER_LABEL = 16;

  private IndexDeclarations() {}

  /** Returns the property names by label, for the labels that have any. */
  static Map<Slice, List<Slice>> compileDeclarations(Schema schema) {
    Map<Slice, List<Slice>> namesByLabel = new HashMap<>();
    schema
        .getVerticesMap()
        .forEach(
            (label, vertex) -> {
              checkIndexNames(label, vertex);
              if (vertex.getIndexesCount() > 0) {
                namesByLabel.put(Slice.of(label), compileNames(label, vertex, schema.getStrict()));
              }
            });
    checkUniqueNames(schema);
    return Map.copyOf(namesByLabel);
  }

  private static void checkUniqueNames(Schema schema) {
    Set<String> names = new HashSet<>();
    schema
        .getVerticesMap()
        .forEach(
            (label, vertex) -> {
              for (String property : new TreeSet<>(vertex.getIndexesList())) {
                String name = IndexNames.getName(label, vertex, property);
                if (!names.add(name)) {
                  throw FieldChecks.createInvalidError(
                      "indexes of " + ElementKind.VERTEX.describeLabel(label),
                      "has a second index named %s; give one another name in index_names"
                          .formatted(ElementKind.quoteName(name)));
                }
              }
            });
  }

  private static void checkIndexNames(String label, VertexSchema vertex) {
    String subject = "index_names of " + ElementKind.VERTEX.describeLabel(label);
    vertex
        .getIndexNamesMap()
        .forEach(
            (property, name) -> {
              FieldChecks.checkRequiredText(
                  "a name in " + subject, Slice.of(name), Limits.MAX_PROPERTY_NAME_BYTES);
              if (!vertex.getIndexesList().contains(property)) {
                throw FieldChecks.createInvalidError(
                    subject,
                    "has %s, which indexes does not list"
                        .formatted(ElementKind.quoteName(property)));
              }
            });
  }

  private static List<Slice> compileNames(String label, VertexSchema vertex, boolean isStrict) {
    String subject = "indexes of " + ElementKind.VERTEX.describeLabel(label);
    if (vertex.getIndexesCount() > MAX_INDEXES_PER_LABEL) {
      throw FieldChecks.createInvalidError(
          subject, "has more than " + MAX_INDEXES_PER_LABEL + " properties");
    }
    for (String name : vertex.getIndexesList()) {
      FieldChecks.checkRequiredText(
          "a property name in " + subject, Slice.of(name), Limits.MAX_PROPERTY_NAME_BYTES);
      if (isStrict && !vertex.containsProperties(name)) {
        throw FieldChecks.createInvalidError(
            subject,
            "lists %s, which the strict schema does not declare"
                .formatted(ElementKind.quoteName(name)));
      }
    }
    return vertex.getIndexesList().stream().map(Slice::of).toList();
  }
}
