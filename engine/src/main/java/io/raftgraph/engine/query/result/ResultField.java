package io.raftgraph.engine.query.result;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import io.raftgraph.engine.query.request.QueryValidator;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A value of a result's element, named by its path in JSON, such as {@code sum.amount}. A list of
 * messages stands for its length.
 *
 * @param propertyName the rest of the path if {@code fields} lead to properties; otherwise empty
 */
record ResultField(Slice path, List<FieldDescriptor> fields, Slice propertyName) {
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
        return new ResultField(Slice.of(path), fields, Slice.of(remainder));
      }
      if (field.isRepeated() || field.getType() != FieldDescriptor.Type.MESSAGE) {
        QueryValidator.require(parts.length == 1, subject, "must end with " + parts[0]);
        return new ResultField(Slice.of(path), fields, new Slice());
      }
    }
  }

  /**
   * Returns the value in the encoded {@code element}, for {@link PropertyReader#moveToMessage}. It
   * is empty if the element lacks the property, and may view the bytes of {@code element}.
   */
  Slice readValue(Slice element, PropertyReader reader) {
    Slice message = element;
    for (int index = 0; index < fields.size() - 1; index++) {
      message = findDelimitedField(message, fields.get(index));
    }
    FieldDescriptor field = fields.getLast();
    WireReader input = new WireReader(message.array(), message.offset(), message.length());
    if (!propertyName.isEmpty()) {
      while (seekField(input, field)) {
        Slice property = new Slice().readDelimited(input);
        if (reader.moveToMessage(property).name().equals(propertyName)) {
          return property;
        }
      }
      return new Slice();
    }
    WireWriter value = new WireWriter(4 * Long.BYTES);
    if (field.getType() == FieldDescriptor.Type.STRING) {
      findDelimitedField(message, field).writeField(value, Property.STRING_VALUE_FIELD_NUMBER);
    } else {
      value.writeVarintField(
          Property.INTEGER_VALUE_FIELD_NUMBER,
          CodedOutputStream.encodeZigZag64(readInteger(input, field)));
    }
    return new Slice().wrap(value);
  }

  /** Returns the value of a varint field, or the length of a list. */
  private static long readInteger(WireReader input, FieldDescriptor field) {
    if (!field.isRepeated()) {
      return seekField(input, field) ? input.readVarint() : 0;
    }
    int count = 0;
    for (; seekField(input, field); count++) {
      input.skip(input.readVarint32());
    }
    return count;
  }

  /** Returns the content of {@code field}, which is empty if {@code message} lacks it. */
  private static Slice findDelimitedField(Slice message, FieldDescriptor field) {
    WireReader input = new WireReader(message.array(), message.offset(), message.length());
    return seekField(input, field) ? new Slice().readDelimited(input) : new Slice();
  }

  /** Moves after the next tag of {@code field}, or returns false at the end of {@code input}. */
  private static boolean seekField(WireReader input, FieldDescriptor field) {
    int fieldNumber = field.getNumber();
    while (input.hasRemaining()) {
      int tag = input.readVarint32();
      if (WireFormat.getTagFieldNumber(tag) == fieldNumber) {
        return true;
      }
      input.skipField(tag);
    }
    return false;
  }

  private static boolean hasType(FieldDescriptor field, Descriptor type) {
    return field.getType() == FieldDescriptor.Type.MESSAGE && field.getMessageType().equals(type);
  }
}
