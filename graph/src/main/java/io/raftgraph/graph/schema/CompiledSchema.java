package io.raftgraph.graph.schema;

import io.raftgraph.graph.mutation.FieldChecks;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.PropertyType;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.TraversalIndexSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A valid schema, with look-ups by encoded name. Immutable and thread-safe. */
public final class CompiledSchema {
  public static final CompiledSchema EMPTY = new CompiledSchema(Schema.getDefaultInstance());

  /** Every shard logs a copy with each step of a change. */
  private static final int MAX_ENCODED_BYTES = 128 << 10;

  /** The declarations of one kind of element. */
  private static final class Labels {
    final Map<String, LabelSchema> schemasByLabel = new HashMap<>();
    final NameTable<LabelSchema> labelTable;
    final NameTable<PropertyType> propertyTable;

    Labels(ElementKind kind, Schema schema) {
      Map<String, PropertyType> allProperties = new HashMap<>();
      kind.listDeclarations(schema)
          .forEach(
              (label, types) -> schemasByLabel.put(label, new LabelSchema(kind, label, types)));
      schemasByLabel.values().forEach(label -> allProperties.putAll(label.getTypesByName()));
      labelTable = new NameTable<>(schemasByLabel);
      propertyTable = new NameTable<>(allProperties);
    }
  }

  private final Schema message;
  private final Labels vertices;
  private final Labels edges;
  private final IndexLayout indexLayout;
  private final Attribution attribution;
  private final Map<Slice, List<Slice>> windowAggregates;
  private final Map<Slice, List<Slice>> propertyIndexes;

  /** Throws a {@code RaftGraphException} that names the first invalid declaration, if any. */
  public CompiledSchema(Schema schema) {
    FieldChecks.checkSize("the schema", schema.getSerializedSize(), MAX_ENCODED_BYTES);
    message = sortDeclarations(schema);
    vertices = new Labels(ElementKind.VERTEX, schema);
    edges = new Labels(ElementKind.EDGE, schema);
    indexLayout = new IndexLayout(schema);
    attribution = Attribution.parse(schema);
    windowAggregates = WindowDeclarations.compileDeclarations(message);
    propertyIndexes = IndexDeclarations.compileDeclarations(message);
  }

  /** Returns the schema with sorted labels and names, so that equal ones have equal encodings. */
  public Schema getMessage() {
    return message;
  }

  public IndexLayout getIndexLayout() {
    return indexLayout;
  }

  /** Returns the {@code window_aggregates} by edge label, for the labels that have any. */
  public Map<Slice, List<Slice>> getWindowAggregates() {
    return windowAggregates;
  }

  /** Returns the indexed properties by vertex label, for the labels that have any. */
  public Map<Slice, List<Slice>> getPropertyIndexes() {
    return propertyIndexes;
  }

  public Attribution getAttribution() {
    return attribution;
  }

  public boolean isStrict() {
    return message.getStrict();
  }

  public @Nullable LabelSchema findLabel(ElementKind kind, Slice label) {
    return getLabels(kind).labelTable.find(label);
  }

  /** Returns whether any label of {@code kind} declares the property {@code name}. */
  public boolean declaresProperty(ElementKind kind, Slice name) {
    return getLabels(kind).propertyTable.find(name) != null;
  }

  /** Returns whether all data that conforms to this schema also conforms to {@code other}. */
  public boolean implies(CompiledSchema other) {
    if (!isStrict()) {
      return !other.isStrict()
          && containsTypes(vertices, other.vertices)
          && containsTypes(edges, other.edges);
    }
    return permitsDeclarations(other, ElementKind.VERTEX)
        && permitsDeclarations(other, ElementKind.EDGE);
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof CompiledSchema other && message.equals(other.message);
  }

  @Override
  public int hashCode() {
    return message.hashCode();
  }

  private Labels getLabels(ElementKind kind) {
    return kind == ElementKind.VERTEX ? vertices : edges;
  }

  /** Returns whether {@code other} permits every label and typed property of this schema. */
  private boolean permitsDeclarations(CompiledSchema other, ElementKind kind) {
    for (Map.Entry<String, LabelSchema> label : getLabels(kind).schemasByLabel.entrySet()) {
      LabelSchema otherLabel = other.getLabels(kind).schemasByLabel.get(label.getKey());
      if (otherLabel == null && other.isStrict()) {
        return false;
      }
      for (Map.Entry<String, PropertyType> type : label.getValue().getTypesByName().entrySet()) {
        PropertyType otherType =
            otherLabel == null ? null : otherLabel.getTypesByName().get(type.getKey());
        if (otherType == null ? other.isStrict() : otherType != type.getValue()) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean containsTypes(Labels labels, Labels subset) {
    return subset.schemasByLabel.entrySet().stream()
        .allMatch(
            entry -> {
              LabelSchema label = labels.schemasByLabel.get(entry.getKey());
              Map<String, PropertyType> types = label == null ? Map.of() : label.getTypesByName();
              return types.entrySet().containsAll(entry.getValue().getTypesByName().entrySet());
            });
  }

  private static Schema sortDeclarations(Schema schema) {
    Schema.Builder sorted = schema.toBuilder().clearVertices().clearEdges().clearTraversalIndex();
    TraversalIndexSchema index = IndexLayout.sortDeclarations(schema.getTraversalIndex());
    if (index.getSerializedSize() > 0) {
      sorted.setTraversalIndex(index);
    }
    new TreeMap<>(schema.getVerticesMap())
        .forEach(
            (label, vertex) ->
                sorted.putVertices(
                    label,
                    vertex.toBuilder()
                        .clearProperties()
                        .putAllProperties(new TreeMap<>(vertex.getPropertiesMap()))
                        .clearIndexes()
                        .addAllIndexes(new TreeSet<>(vertex.getIndexesList()))
                        .clearIndexNames()
                        .putAllIndexNames(new TreeMap<>(vertex.getIndexNamesMap()))
                        .build()));
    new TreeMap<>(schema.getEdgesMap())
        .forEach(
            (label, edge) ->
                sorted.putEdges(
                    label,
                    edge.toBuilder()
                        .clearProperties()
                        .putAllProperties(new TreeMap<>(edge.getPropertiesMap()))
                        .clearWindowAggregates()
                        .addAllWindowAggregates(new TreeSet<>(edge.getWindowAggregatesList()))
                        .build()));
    return sorted.build();
  }
}
