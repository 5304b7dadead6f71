package io.raftgraph.cli.bulk;

import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.VertexId;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The types that properties already have, in the cluster or in the earlier files of an import. */
final class KnownTypes {
  private final @Nullable StoredGraph graph;
  private final Map<TypeKey, Set<FieldType>> typesByKey = new HashMap<>();

  /** The label of a vertex or of an edge. */
  record ElementLabel(boolean isEdge, String name) {
    static ElementLabel of(Mutation put) {
      return put.hasPutEdge()
          ? new ElementLabel(true, put.getPutEdge().getLabel())
          : new ElementLabel(false, put.getPutVertex().getVertex().getLabel());
    }
  }

  private record TypeKey(ElementLabel label, String property) {}

  /** With a null {@code graph}, as in a dry run, no stored types are read. */
  KnownTypes(@Nullable StoredGraph graph) {
    this.graph = graph;
  }

  /** Returns the mutable set of the types that {@code property} is known to have. */
  Set<FieldType> getTypes(ElementLabel label, String property) {
    return typesByKey.computeIfAbsent(
        new TypeKey(label, property), _ -> EnumSet.noneOf(FieldType.class));
  }

  /**
   * Adds the types in a sample of the stored elements, until each of {@code properties} has one.
   * Edges are first sought at {@code endpoints}.
   */
  void sampleStoredTypes(ElementLabel label, List<String> properties, List<VertexId> endpoints) {
    // The conversion rejects the rows that have a longer label.
    if (graph == null || !StoredGraph.isValidLabel(label.name) || hasAllTypes(label, properties)) {
      return;
    }
    (label.isEdge
            ? graph.sampleEdgeProperties(label.name, endpoints)
            : graph.sampleVertexProperties(label.name))
        .takeWhile(_ -> !hasAllTypes(label, properties))
        .forEach(stored -> addTypes(label, stored));
  }

  private boolean hasAllTypes(ElementLabel label, List<String> properties) {
    return properties.stream().noneMatch(name -> getTypes(label, name).isEmpty());
  }

  void addTypes(ElementLabel label, List<Property> properties) {
    for (Property property : properties) {
      getTypes(label, property.getName()).add(FieldType.of(property.getKindCase()));
    }
  }
}
