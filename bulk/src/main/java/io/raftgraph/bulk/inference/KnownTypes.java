package io.raftgraph.bulk.inference;

import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import io.raftgraph.bulk.input.FieldType;
import io.raftgraph.bulk.stored.StoredGraph;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The types that properties already have, in the cluster or in the earlier files of an import. */
public final class KnownTypes {
  private final @Nullable StoredGraph graph;
  private final Map<TypeKey, Set<FieldType>> typesByKey = new HashMap<>();

  /** The label of a vertex or of an edge. */
  public record ElementLabel(boolean isEdge, String name) {
    public static ElementLabel of(Mutation put) {
      return put.hasPutEdge()
          ? new ElementLabel(true, put.getPutEdge().getLabel())
          : new ElementLabel(false, put.getPutVertex().getVertex().getLabel());
    }
  }

  private record TypeKey(ElementLabel label, String property) {}

  /** With a null {@code graph}, as in a dry run, no stored types are read. */
  public KnownTypes(@Nullable StoredGraph graph) {
    this.graph = graph;
  }

  /** Returns the mutable set of the types that {@code property} is known to have. */
  Set<FieldType> getTypes(ElementLabel label, String property) {
    return typesByKey.computeIfAbsent(
        new TypeKey(label, property), _ -> EnumSet.noneOf(FieldType.class));
  }

  /** Returns the properties of {@code label} that have a type. */
  List<String> listPropertyNames(ElementLabel label) {
    return typesByKey.entrySet().stream()
        .filter(entry -> entry.getKey().label.equals(label) && !entry.getValue().isEmpty())
        .map(entry -> entry.getKey().property)
        .toList();
  }

  /** Adds the stored type of each of {@code properties} that has none yet. */
  void loadStoredTypes(ElementLabel label, List<String> properties) {
    // The conversion rejects the rows that have a longer label or name.
    if (graph == null || !StoredGraph.isValidLabel(label.name)) {
      return;
    }
    List<String> validNames =
        properties.stream()
            .filter(
                name ->
                    !name.isEmpty() && Utf8.encodedLength(name) <= Limits.MAX_PROPERTY_NAME_BYTES)
            .filter(name -> getTypes(label, name).isEmpty())
            .toList();
    if (label.isEdge) {
      addTypes(label, graph.getEdgeSearch().findProperties(label.name, validNames));
      return;
    }
    for (List<String> names : Lists.partition(validNames, StoredGraph.MAX_NAMES_PER_READ)) {
      while (loadNextVertexType(graph, label, names)) {
        // The vertices with one property may have filled the page.
      }
    }
  }

  /** Returns whether one more of {@code properties} has got a type. */
  private boolean loadNextVertexType(
      StoredGraph graph, ElementLabel label, List<String> properties) {
    List<String> names =
        properties.stream().filter(name -> getTypes(label, name).isEmpty()).toList();
    if (names.isEmpty()) {
      return false;
    }
    List<Property> stored = graph.findVertexProperties(label.name, names);
    addTypes(label, stored);
    return !stored.isEmpty();
  }

  public void addTypes(ElementLabel label, List<Property> properties) {
    for (Property property : properties) {
      getTypes(label, property.getName()).add(FieldType.of(property.getKindCase()));
    }
  }
}
