package io.raftgraph.engine.query;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import java.util.ArrayList;
import java.util.List;

/**
 * A value of a result's element, named by its path in JSON, such as {@code sum.amount}. A list of
 * messages stands for its length.
 *
 * @param propertyName the rest of the path if {@code fields} lead to properties; otherwise empty
 */
record ResultField(String path, List<FieldDescriptor> fields, String propertyName) {
  /**
   * Resolves {@code path} in {@code elementType}, or throws INVALID_ARGUMENT about {@code subject}.
   */
  static ResultField resolve(Descriptor elementType, String path, String subject) {
    List<FieldDescriptor> fields = new ArrayList<>();
    String remainder = path;
    for (Descriptor type = elementType; ; type = fields.getLast().getMessageType()) {
      String[] parts = remainder.split("\\.", 2);
      FieldDescriptor field = type.findFieldByName(parts[0]);
      QueryValidator.require(
          field != null,
          subject,
          "is not a value of the result; "
              + type.getName()
              + " has "
              + type.getFields().stream().map(FieldDescriptor::getName).toList());
      fields.add(field);
      remainder = parts.length == 1 ? "" : parts[1];
      if (hasType(field, PropertyMap.getDescriptor())) {
        fields.add(field.getMessageType().getFields().getFirst());
      }
      if (hasType(fields.getLast(), Property.getDescriptor())) {
        QueryValidator.require(
            !remainder.isEmpty(), subject, "must end with the name of a property");
        return new ResultField(path, fields, remainder);
      }
      if (field.isRepeated() || field.getType() != FieldDescriptor.Type.MESSAGE) {
        QueryValidator.require(parts.length == 1, subject, "must end with " + parts[0]);
        return new ResultField(path, fields, "");
      }
    }
  }

  /** Returns a property that is named by the path. It has no value if {@code element} has none. */
  Property readValue(Message element) {
    Object value = element;
    for (FieldDescriptor field : fields) {
      value = ((Message) value).getField(field);
    }
    Property.Builder result = Property.newBuilder();
    switch (value) {
      case List<?> list when propertyName.isEmpty() -> result.setIntegerValue(list.size());
      case List<?> properties ->
          properties.stream()
              .map(Property.class::cast)
              .filter(property -> property.getName().equals(propertyName))
              .forEach(result::mergeFrom);
      case Number number -> result.setIntegerValue(number.longValue());
      default -> result.setStringValue((String) value);
    }
    return result.setName(path).build();
  }

  private static boolean hasType(FieldDescriptor field, Descriptor type) {
    return field.getType() == FieldDescriptor.Type.MESSAGE && field.getMessageType().equals(type);
  }
}
