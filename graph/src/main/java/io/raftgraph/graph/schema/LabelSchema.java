package io.raftgraph.graph.schema;

import io.raftgraph.graph.mutation.FieldChecks;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.PropertyType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The compiled declarations of one vertex or edge label. Immutable. */
public final class LabelSchema {
  private final Map<String, PropertyType> typesByName = new HashMap<>();
  private final NameTable<PropertyType> typeTable;

  LabelSchema(ElementKind kind, String label, Map<String, String> typeNamesByProperty) {
    FieldChecks.checkRequiredText("a label of the schema", Slice.of(label), Limits.MAX_LABEL_BYTES);
    typeNamesByProperty.forEach(
        (name, typeName) -> {
          FieldChecks.checkRequiredText(
              "a property name of " + kind.describeLabel(label),
              Slice.of(name),
              Limits.MAX_PROPERTY_NAME_BYTES);
          typesByName.put(name, parseType(typeName, kind.describeProperty(label, name)));
        });
    typeTable = new NameTable<>(typesByName);
  }

  public @Nullable PropertyType findType(Slice propertyName) {
    return typeTable.find(propertyName);
  }

  Map<String, PropertyType> getTypesByName() {
    return typesByName;
  }

  static PropertyType parseType(String typeName, String subject) {
    return PropertyType.findBySchemaName(typeName)
        .orElseThrow(
            () ->
                FieldChecks.createInvalidError(
                    subject,
                    "has the unknown type %s; expected one of %s"
                        .formatted(
                            ElementKind.quoteName(typeName),
                            Arrays.stream(PropertyType.values())
                                .map(PropertyType::getSchemaName)
                                .toList())));
  }
}
