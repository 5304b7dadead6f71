package io.raftgraph.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.ValueList;
import java.io.IOException;
import java.util.List;

/** Writes protobuf messages in the JSON mapping that {@link ProtoJson} describes. */
public final class JsonMessageWriter {
  private JsonMessageWriter() {}

  /** Writes {@code message} as one JSON value. */
  public static void writeMessage(JsonGenerator generator, Message message) throws IOException {
    switch (message) {
      case PropertyMap map -> writeProperties(generator, map.getPropertiesList());
      case Value value -> writeKind(generator, value);
      case ValueList list -> {
        generator.writeStartArray();
        for (Value value : list.getValuesList()) {
          writeKind(generator, value);
        }
        generator.writeEndArray();
      }
      default -> {
        generator.writeStartObject();
        writeFields(generator, message);
        generator.writeEndObject();
      }
    }
  }

  /** Writes the fields of {@code message} into the JSON object that the caller has opened. */
  public static void writeFields(JsonGenerator generator, Message message) throws IOException {
    // Most fields of an error apply to a single code.
    boolean omitDefaults = message instanceof ErrorDetail;
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.isRepeated()) {
        List<?> elements = (List<?>) message.getField(field);
        if (!omitDefaults || !elements.isEmpty()) {
          generator.writeFieldName(field.getName());
          writeRepeated(generator, field, elements);
        }
      } else if (!(omitDefaults || field.hasPresence()) || message.hasField(field)) {
        generator.writeFieldName(field.getName());
        writeSingular(generator, field, message.getField(field));
      }
    }
  }

  static boolean isPropertyList(FieldDescriptor field) {
    return field.isRepeated()
        && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
        && field.getMessageType().equals(Property.getDescriptor());
  }

  private static void writeRepeated(
      JsonGenerator generator, FieldDescriptor field, List<?> elements) throws IOException {
    if (isPropertyList(field)) {
      writeProperties(generator, elements);
      return;
    }
    generator.writeStartArray();
    for (Object element : elements) {
      writeSingular(generator, field, element);
    }
    generator.writeEndArray();
  }

  private static void writeProperties(JsonGenerator generator, List<?> properties)
      throws IOException {
    generator.writeStartObject();
    for (Object element : properties) {
      Property property = (Property) element;
      generator.writeFieldName(property.getName());
      writeKind(generator, property);
    }
    generator.writeEndObject();
  }

  /** Writes the {@code kind} oneof of a {@code Property} or {@code Value}. */
  private static void writeKind(JsonGenerator generator, Message holder) throws IOException {
    FieldDescriptor field =
        holder.getOneofFieldDescriptor(holder.getDescriptorForType().getOneofs().getFirst());
    if (field == null) {
      generator.writeNull();
    } else {
      writeSingular(generator, field, holder.getField(field));
    }
  }

  private static void writeSingular(JsonGenerator generator, FieldDescriptor field, Object value)
      throws IOException {
    switch (field.getType()) {
      case MESSAGE, GROUP -> writeMessage(generator, (Message) value);
      case STRING -> generator.writeString((String) value);
      case BYTES -> generator.writeBinary(((ByteString) value).toByteArray());
      case ENUM -> generator.writeString(((EnumValueDescriptor) value).getName());
      case BOOL -> generator.writeBoolean((Boolean) value);
      case DOUBLE, FLOAT -> generator.writeNumber(((Number) value).doubleValue());
      case UINT32, FIXED32 -> generator.writeNumber(Integer.toUnsignedLong((Integer) value));
      case UINT64, FIXED64 -> generator.writeNumber(Long.toUnsignedString((Long) value));
      case INT32, SINT32, SFIXED32, INT64, SINT64, SFIXED64 ->
          generator.writeNumber(((Number) value).longValue());
    }
  }
}
