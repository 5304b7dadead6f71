package io.raftgraph.client;

import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.ValueList;
import io.raftgraph.protocol.v1.VertexId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Creates vertex ids and converts properties. A Java value is a String, a Long or Integer, a Double
 * or Float, a Boolean, or a List of them.
 */
public final class Elements {
  private Elements() {}

  public static VertexId createVertexId(String label, String key) {
    return VertexId.newBuilder().setLabel(label).setKey(key).build();
  }

  /** In a mutation, a null {@code value} removes the property. */
  public static Property createProperty(String name, @Nullable Object value) {
    Property.Builder property = Property.newBuilder().setName(name);
    Value converted = value == null ? Value.getDefaultInstance() : createValue(value);
    switch (converted.getKindCase()) {
      case STRING_VALUE -> property.setStringValue(converted.getStringValue());
      case INTEGER_VALUE -> property.setIntegerValue(converted.getIntegerValue());
      case DOUBLE_VALUE -> property.setDoubleValue(converted.getDoubleValue());
      case BOOLEAN_VALUE -> property.setBooleanValue(converted.getBooleanValue());
      case LIST_VALUE -> property.setListValue(converted.getListValue());
      case KIND_NOT_SET -> {}
    }
    return property.build();
  }

  public static List<Property> createProperties(Map<String, ? extends @Nullable Object> values) {
    List<Property> properties = new ArrayList<>(values.size());
    values.forEach((name, value) -> properties.add(createProperty(name, value)));
    // A retry must have the same bytes, whatever the iteration order of `values`.
    properties.sort(Comparator.comparing(Property::getName));
    return properties;
  }

  public static Value createValue(Object value) {
    Value.Builder builder = Value.newBuilder();
    if (value instanceof String text) {
      builder.setStringValue(text);
    } else if (value instanceof Long || value instanceof Integer) {
      builder.setIntegerValue(((Number) value).longValue());
    } else if (value instanceof Double || value instanceof Float) {
      builder.setDoubleValue(((Number) value).doubleValue());
    } else if (value instanceof Boolean flag) {
      builder.setBooleanValue(flag);
    } else if (value instanceof List<?> items) {
      ValueList.Builder list = builder.getListValueBuilder();
      items.forEach(item -> list.addValues(createValue(item)));
    } else {
      throw new IllegalArgumentException(
          "value must be a String, Long, Integer, Double, Float, Boolean or List, but is a "
              + value.getClass().getName());
    }
    return builder.build();
  }

  /** Converts the properties of a response or a change. Numbers become Long or Double. */
  public static Map<String, Object> toMap(List<Property> properties) {
    Map<String, Object> values = new LinkedHashMap<>();
    for (Property property : properties) {
      values.put(
          property.getName(),
          switch (property.getKindCase()) {
            case STRING_VALUE -> property.getStringValue();
            case INTEGER_VALUE -> property.getIntegerValue();
            case DOUBLE_VALUE -> property.getDoubleValue();
            case BOOLEAN_VALUE -> property.getBooleanValue();
            case LIST_VALUE -> toList(property.getListValue());
            case KIND_NOT_SET ->
                throw new IllegalArgumentException(
                    "property " + property.getName() + " has no value");
          });
    }
    return values;
  }

  private static List<Object> toList(ValueList list) {
    // Each value is a scalar with exactly one field.
    return list.getValuesList().stream()
        .flatMap(value -> value.getAllFields().values().stream())
        .toList();
  }
}
