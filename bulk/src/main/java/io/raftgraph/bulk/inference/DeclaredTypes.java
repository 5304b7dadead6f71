package io.raftgraph.bulk.inference;

import io.raftgraph.bulk.column.ColumnType;
import io.raftgraph.bulk.inference.KnownTypes.ElementLabel;
import io.raftgraph.bulk.input.FieldType;
import io.raftgraph.protocol.PropertyType;
import io.raftgraph.protocol.v1.EdgeSchema;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.VertexSchema;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The types that a schema gives to the columns of an import. */
public record DeclaredTypes(Schema schema) {
  /** Returns whether the schema permits elements with {@code label}. */
  boolean permitsLabel(ElementLabel label) {
    return !schema.getStrict()
        || (label.isEdge()
            ? schema.containsEdges(label.name())
            : schema.containsVertices(label.name()));
  }

  boolean permitsProperty(ElementLabel label, String property) {
    return !schema.getStrict() || getTypeNames(label).containsKey(property);
  }

  Set<String> getPropertyNames(ElementLabel label) {
    return getTypeNames(label).keySet();
  }

  /** Returns whether any label declares {@code property}, in any case, as other than a string. */
  public boolean hasNonStringType(String property) {
    return Stream.concat(
            schema.getVerticesMap().values().stream().map(VertexSchema::getPropertiesMap),
            schema.getEdgesMap().values().stream().map(EdgeSchema::getPropertiesMap))
        .flatMap(types -> types.entrySet().stream())
        .anyMatch(
            entry ->
                entry.getKey().equalsIgnoreCase(property) && !entry.getValue().equals("string"));
  }

  /** A declared list becomes an array type. */
  Optional<ColumnType> findType(ElementLabel label, String property) {
    return Optional.ofNullable(getTypeNames(label).get(property))
        .flatMap(PropertyType::findBySchemaName)
        .map(type -> new ColumnType(FieldType.of(type.getScalarKind()), type.isList()));
  }

  /** Returns whether a property that is {@code declared} accepts the values of {@code type}. */
  static boolean acceptsType(ColumnType declared, ColumnType type) {
    if (type.element() == FieldType.LIST) {
      return declared.isArray();
    }
    FieldType element = type.element() == FieldType.TIMESTAMP ? FieldType.INTEGER : type.element();
    return type.isArray() == declared.isArray()
        && (element == declared.element()
            || (element == FieldType.INTEGER && declared.element() == FieldType.DOUBLE));
  }

  private Map<String, String> getTypeNames(ElementLabel label) {
    return label.isEdge()
        ? schema.getEdgesOrDefault(label.name(), EdgeSchema.getDefaultInstance()).getPropertiesMap()
        : schema
            .getVerticesOrDefault(label.name(), VertexSchema.getDefaultInstance())
            .getPropertiesMap();
  }
}
