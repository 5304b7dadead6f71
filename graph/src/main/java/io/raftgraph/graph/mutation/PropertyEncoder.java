package io.raftgraph.graph.mutation;

import static io.raftgraph.graph.mutation.FieldChecks.checkKnownFields;
import static io.raftgraph.graph.mutation.FieldChecks.createInvalidError;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.List;

/** Validates properties and encodes them as a {@code PropertyMap} that is sorted by name. */
final class PropertyEncoder {
  private record NamedProperty(byte[] name, Property property) {}

  private PropertyEncoder() {}

  /** Appends the map to {@code output}, and points {@code result} at it. */
  static void encode(String field, List<Property> properties, WireWriter output, Slice result) {
    if (properties.isEmpty()) {
      return;
    }
    NamedProperty[] sorted = new NamedProperty[properties.size()];
    for (int index = 0; index < sorted.length; index++) {
      Property property = properties.get(index);
      checkValue(field, property);
      byte[] name =
          FieldChecks.encodeRequiredText(
              "a property name", property.getName(), Limits.MAX_PROPERTY_NAME_BYTES);
      sorted[index] = new NamedProperty(name, property);
    }
    Arrays.sort(sorted, (left, right) -> Arrays.compareUnsigned(left.name, right.name));
    int start = output.size();
    for (int index = 0; index < sorted.length; index++) {
      if (index > 0 && Arrays.equals(sorted[index].name, sorted[index - 1].name)) {
        throw createInvalidError(field, "has two properties with the same name");
      }
      output.writeDelimitedTag(PropertyMap.PROPERTIES_FIELD_NUMBER);
      output.writeMessage(sorted[index].property);
    }
    FieldChecks.checkSize(field, output.size() - start, Limits.MAX_PROPERTIES_BYTES);
    result.wrap(output.array(), start, output.size() - start);
  }

  private static void checkValue(String field, Property property) {
    checkKnownFields(field, property);
    checkFinite(field, property.getDoubleValue());
    if (property.hasListValue()) {
      checkKnownFields(field, property.getListValue());
      for (Value value : property.getListValue().getValuesList()) {
        checkKnownFields(field, value);
        checkFinite(field, value.getDoubleValue());
        if (value.hasListValue() || value.getKindCase() == Value.KindCase.KIND_NOT_SET) {
          throw createInvalidError(
              field, "has a list that holds a list or null; use strings, numbers or booleans");
        }
      }
    }
  }

  private static void checkFinite(String field, double value) {
    if (!Double.isFinite(value)) {
      throw createInvalidError(field, "has a NaN or infinite double; use a finite number");
    }
  }
}
