package io.raftgraph.graph.schema;

import static java.util.stream.Collectors.toMap;

import com.google.protobuf.UnknownFieldSet;
import io.raftgraph.graph.mutation.FieldChecks;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.PropertyType;
import io.raftgraph.protocol.v1.EdgeSchema;
import io.raftgraph.protocol.v1.IndexedEdgeSchema;
import io.raftgraph.protocol.v1.NameList;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.TraversalIndexSchema;
import io.raftgraph.protocol.v1.VertexSchema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The valid {@code traversal_index} of a schema. Two layouts are equal if they store the same data
 * in the same way, whatever else their schemas declare. Immutable and thread-safe.
 */
public final class IndexLayout {
  public static final int MAX_LABEL_COUNT = 100;
  public static final int MAX_PROPERTY_COUNT = 32;
  public static final int MAX_NEWEST_COUNT = 1000;
  public static final IndexLayout EMPTY = new IndexLayout(Schema.getDefaultInstance());

  private final Schema message;
  private final List<IndexedLabel> vertexLabels;
  private final List<IndexedLabel> edgeLabels;
  private final NameTable<IndexedLabel> vertexTable;
  private final NameTable<IndexedLabel> edgeTable;

  /** Throws a {@code RaftGraphException} that names the first invalid declaration, if any. */
  public IndexLayout(Schema schema) {
    TraversalIndexSchema index = sortDeclarations(schema.getTraversalIndex());
    vertexLabels = compileLabels(ElementKind.VERTEX, index.getVerticesMap().keySet(), schema);
    edgeLabels = compileLabels(ElementKind.EDGE, index.getEdgesMap().keySet(), schema);
    vertexTable = createTable(vertexLabels);
    edgeTable = createTable(edgeLabels);
    Schema.Builder minimal = Schema.newBuilder().setTraversalIndex(index);
    for (IndexedLabel label : vertexLabels) {
      minimal.putVertices(
          label.getName().toUtf8String(),
          VertexSchema.newBuilder().putAllProperties(listTypeNames(label)).build());
    }
    for (IndexedLabel label : edgeLabels) {
      minimal.putEdges(
          label.getName().toUtf8String(),
          EdgeSchema.newBuilder().putAllProperties(listTypeNames(label)).build());
    }
    message = minimal.build();
  }

  /** Returns the smallest schema that has this layout. Equal layouts have equal encodings. */
  public Schema getSchema() {
    return message;
  }

  /** Returns a hash of {@link #getSchema} that is equal on all nodes. */
  public long getFingerprint() {
    return Slice.of(message.toByteArray()).hash64();
  }

  public boolean isEmpty() {
    return vertexLabels.isEmpty() && edgeLabels.isEmpty();
  }

  /** Returns the labels in the order of their UTF-8 bytes. */
  public List<IndexedLabel> getVertexLabels() {
    return vertexLabels;
  }

  /** Returns the labels in the order of their UTF-8 bytes. */
  public List<IndexedLabel> getEdgeLabels() {
    return edgeLabels;
  }

  public @Nullable IndexedLabel findVertexLabel(Slice label) {
    return vertexTable.find(label);
  }

  public @Nullable IndexedLabel findEdgeLabel(Slice label) {
    return edgeTable.find(label);
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof IndexLayout other && message.equals(other.message);
  }

  @Override
  public int hashCode() {
    return message.hashCode();
  }

  /** Sorts labels and names, and removes repeated ones. */
  static TraversalIndexSchema sortDeclarations(TraversalIndexSchema index) {
    TraversalIndexSchema.Builder sorted = TraversalIndexSchema.newBuilder();
    new TreeMap<>(index.getVerticesMap())
        .forEach(
            (label, properties) ->
                sorted.putVertices(
                    label,
                    NameList.newBuilder()
                        .addAllNames(sortNames(properties.getNamesList()))
                        .build()));
    new TreeMap<>(index.getEdgesMap())
        .forEach(
            (label, edge) ->
                sorted.putEdges(
                    label,
                    edge.toBuilder()
                        .setUnknownFields(UnknownFieldSet.getDefaultInstance())
                        .clearDirections()
                        .clearProperties()
                        .addAllDirections(sortNames(edge.getDirectionsList()).reversed())
                        .addAllProperties(sortNames(edge.getPropertiesList()))
                        .build()));
    return sorted.build();
  }

  private static List<String> sortNames(Collection<String> names) {
    return names.stream().distinct().sorted(Comparator.comparing(Slice::of)).toList();
  }

  private static List<IndexedLabel> compileLabels(
      ElementKind kind, Set<String> names, Schema schema) {
    if (names.size() > MAX_LABEL_COUNT) {
      throw FieldChecks.createInvalidError(
          "traversal_index",
          "has %d %s; expected at most %d"
              .formatted(
                  names.size(),
                  kind == ElementKind.VERTEX ? "vertex labels" : "edge labels",
                  MAX_LABEL_COUNT));
    }
    Map<String, Map<String, String>> declarations = kind.listDeclarations(schema);
    TraversalIndexSchema index = schema.getTraversalIndex();
    List<IndexedLabel> labels = new ArrayList<>();
    for (String name : sortNames(names)) {
      FieldChecks.checkRequiredText(
          "a label of traversal_index", Slice.of(name), Limits.MAX_LABEL_BYTES);
      if (schema.getStrict() && !declarations.containsKey(name)) {
        throw createLabelError(kind, name, "is not declared, but the schema is strict");
      }
      IndexedEdgeSchema edge = kind == ElementKind.EDGE ? index.getEdgesOrThrow(name) : null;
      List<String> properties =
          edge == null ? index.getVerticesOrThrow(name).getNamesList() : edge.getPropertiesList();
      labels.add(
          new IndexedLabel(
              labels.size(),
              Slice.of(name),
              edge == null ? Set.of() : parseDirections(name, edge.getDirectionsList()),
              edge != null && edge.getWholeEdges(),
              edge == null ? IndexedLabel.ALL_EDGES : parseNewestCount(name, edge),
              findTypes(kind, name, properties, declarations.getOrDefault(name, Map.of()))));
    }
    return List.copyOf(labels);
  }

  private static Set<EdgeDirection> parseDirections(String label, List<String> names) {
    if (names.isEmpty()) {
      throw createLabelError(ElementKind.EDGE, label, "has no directions; list out, in or both");
    }
    Set<EdgeDirection> directions = EnumSet.noneOf(EdgeDirection.class);
    for (String name : names) {
      directions.add(
          switch (name) {
            case "out" -> EdgeDirection.OUT;
            case "in" -> EdgeDirection.IN;
            default ->
                throw createLabelError(
                    ElementKind.EDGE,
                    label,
                    "has the unknown direction %s; expected out or in"
                        .formatted(ElementKind.quoteName(name)));
          });
    }
    return directions;
  }

  private static int parseNewestCount(String label, IndexedEdgeSchema edge) {
    if (!edge.hasNewest()) {
      return IndexedLabel.ALL_EDGES;
    }
    if (edge.getNewest() < 1 || edge.getNewest() > MAX_NEWEST_COUNT) {
      throw createLabelError(
          ElementKind.EDGE,
          label,
          "has newest: %s; expected 1 to %d"
              .formatted(Integer.toUnsignedString(edge.getNewest()), MAX_NEWEST_COUNT));
    }
    if (!edge.getDirectionsList().contains("out")) {
      throw createLabelError(
          ElementKind.EDGE,
          label,
          "has newest, which limits outgoing edges, but not direction out");
    }
    return edge.getNewest();
  }

  private static SortedMap<Slice, PropertyType> findTypes(
      ElementKind kind, String label, List<String> properties, Map<String, String> typeNames) {
    SortedMap<Slice, PropertyType> types = new TreeMap<>();
    for (String name : properties) {
      String subject = kind.describeProperty(label, name);
      String typeName = typeNames.get(name);
      if (typeName == null) {
        throw FieldChecks.createInvalidError(
            subject,
            "is in traversal_index, but has no type; declare it in the label's properties");
      }
      types.put(Slice.of(name), LabelSchema.parseType(typeName, subject));
    }
    if (types.size() > MAX_PROPERTY_COUNT) {
      throw createLabelError(
          kind,
          label,
          "has %d properties; expected at most %d".formatted(types.size(), MAX_PROPERTY_COUNT));
    }
    return types;
  }

  private static RuntimeException createLabelError(ElementKind kind, String label, String problem) {
    return FieldChecks.createInvalidError(
        kind.describeLabel(label) + " of traversal_index", problem);
  }

  private static NameTable<IndexedLabel> createTable(List<IndexedLabel> labels) {
    return new NameTable<>(
        labels.stream().collect(toMap(label -> label.getName().toUtf8String(), label -> label)));
  }

  private static Map<String, String> listTypeNames(IndexedLabel label) {
    Map<String, String> typeNames = new LinkedHashMap<>();
    for (int index = 0; index < label.getPropertyCount(); index++) {
      typeNames.put(
          label.getPropertyName(index).toUtf8String(),
          label.getPropertyType(index).getSchemaName());
    }
    return typeNames;
  }
}
