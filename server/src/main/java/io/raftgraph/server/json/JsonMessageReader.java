package io.raftgraph.server.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.ValueList;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;

/** Reads one document in the JSON mapping that {@link ProtoJson} describes. */
final class JsonMessageReader {
  private static final int MAX_REPORTED_PATH_LENGTH = 200;

  private final JsonParser parser;

  JsonMessageReader(JsonParser parser) {
    this.parser = parser;
  }

  void readDocument(Message.Builder builder) throws IOException {
    parser.nextToken();
    readMessage(builder);
    if (parser.nextToken() != null) {
      throw createError("has content after the end of the JSON object");
    }
  }

  private void readMessage(Message.Builder builder) throws IOException {
    Descriptor type = builder.getDescriptorForType();
    if (type.equals(Value.getDescriptor())) {
      readKind(builder, true);
    } else if (type.equals(PropertyMap.getDescriptor())) {
      readProperties(builder, type.getFields().getFirst());
    } else if (MessageLayout.of(type).form == MessageLayout.Form.WRAPPER) {
      readField(builder, type.getFields().getFirst());
    } else {
      requireToken(JsonToken.START_OBJECT, "an object");
      while (parser.nextToken() != JsonToken.END_OBJECT) {
        FieldDescriptor field = type.findFieldByName(parser.currentName());
        // findFieldByName also resolves dotted names of the fields of nested types.
        if (field == null || !field.getContainingType().equals(type)) {
          throw createError(
              "is an unknown field; expected one of "
                  + type.getFields().stream().map(FieldDescriptor::getName).toList());
        }
        if (parser.nextToken() != JsonToken.VALUE_NULL) {
          readField(builder, field);
        }
      }
    }
  }

  private void readField(Message.Builder builder, FieldDescriptor field) throws IOException {
    OneofDescriptor oneof = field.getRealContainingOneof();
    if (oneof != null && builder.hasOneof(oneof)) {
      throw createError(
          "cannot be combined with " + builder.getOneofFieldDescriptor(oneof).getName());
    }
    if (isPropertyList(field)) {
      readProperties(builder, field);
    } else if (field.isRepeated()) {
      requireToken(JsonToken.START_ARRAY, "an array");
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        builder.addRepeatedField(field, readSingular(builder, field));
      }
    } else {
      builder.setField(field, readSingular(builder, field));
    }
  }

  private static boolean isPropertyList(FieldDescriptor field) {
    return field.isRepeated()
        && field.getType() == FieldDescriptor.Type.MESSAGE
        && MessageLayout.of(field.getMessageType()).form == MessageLayout.Form.PROPERTY;
  }

  private void readProperties(Message.Builder builder, FieldDescriptor field) throws IOException {
    requireToken(JsonToken.START_OBJECT, "an object");
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      Property.Builder property = Property.newBuilder().setName(readText());
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        readKind(property, true);
      }
      builder.addRepeatedField(field, property.build());
    }
  }

  /** Sets the {@code kind} oneof of a {@code Property} or {@code Value}. */
  private void readKind(Message.Builder holder, boolean allowList) throws IOException {
    Descriptor type = holder.getDescriptorForType();
    if (allowList && parser.hasToken(JsonToken.START_ARRAY)) {
      ValueList.Builder list = ValueList.newBuilder();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        Value.Builder element = Value.newBuilder();
        readKind(element, false);
        list.addValues(element);
      }
      holder.setField(type.findFieldByNumber(Value.LIST_VALUE_FIELD_NUMBER), list.build());
      return;
    }
    FieldDescriptor field =
        type.findFieldByNumber(
            switch (parser.currentToken()) {
              case VALUE_STRING -> Value.STRING_VALUE_FIELD_NUMBER;
              case VALUE_NUMBER_INT -> Value.INTEGER_VALUE_FIELD_NUMBER;
              case VALUE_NUMBER_FLOAT -> Value.DOUBLE_VALUE_FIELD_NUMBER;
              case VALUE_TRUE, VALUE_FALSE -> Value.BOOLEAN_VALUE_FIELD_NUMBER;
              default ->
                  throw createError("must be a string, a number, a boolean or a flat list of them");
            });
    holder.setField(field, readSingular(holder, field));
  }

  private Object readSingular(Message.Builder parent, FieldDescriptor field) throws IOException {
    return switch (field.getType()) {
      case MESSAGE, GROUP -> {
        Message.Builder builder = parent.newBuilderForField(field);
        readMessage(builder);
        yield builder.build();
      }
      case STRING -> {
        requireToken(JsonToken.VALUE_STRING, "a string");
        yield readText();
      }
      case BYTES -> {
        requireToken(JsonToken.VALUE_STRING, "a base64 string");
        yield ByteString.copyFrom(parser.getBinaryValue());
      }
      case BOOL -> {
        if (!parser.currentToken().isBoolean()) {
          throw createError("must be true or false");
        }
        yield parser.getBooleanValue();
      }
      case ENUM -> readEnum(field);
      case DOUBLE -> readDouble();
      case FLOAT -> (float) readDouble();
      case INT32, SINT32, SFIXED32 -> readInteger(Integer.SIZE, true).intValue();
      case UINT32, FIXED32 -> readInteger(Integer.SIZE, false).intValue();
      case INT64, SINT64, SFIXED64 -> readInteger(Long.SIZE, true).longValue();
      case UINT64, FIXED64 -> readInteger(Long.SIZE, false).longValue();
    };
  }

  private String readText() throws IOException {
    String text = parser.getText();
    // Protobuf would encode an unpaired surrogate as '?', making two different keys equal.
    if (text.codePoints()
        .anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
      throw createError("contains an unpaired UTF-16 surrogate");
    }
    return text;
  }

  private EnumValueDescriptor readEnum(FieldDescriptor field) throws IOException {
    List<EnumValueDescriptor> values = field.getEnumType().getValues();
    for (EnumValueDescriptor value : values) {
      if (value.getName().equals(parser.getText())) {
        return value;
      }
    }
    throw createError("must be one of " + values);
  }

  private double readDouble() throws IOException {
    if (!parser.currentToken().isNumeric() || !Double.isFinite(parser.getDoubleValue())) {
      throw createError("must be a number within the range of a double");
    }
    return parser.getDoubleValue();
  }

  private BigInteger readInteger(int bitCount, boolean signed) throws IOException {
    requireToken(JsonToken.VALUE_NUMBER_INT, "an integer");
    BigInteger value = parser.getBigIntegerValue();
    boolean inRange =
        signed
            ? value.bitLength() < bitCount
            : value.signum() >= 0 && value.bitLength() <= bitCount;
    if (!inRange) {
      throw createError(
          "must be " + (signed ? "a signed " : "an unsigned ") + bitCount + "-bit integer");
    }
    return value;
  }

  private void requireToken(JsonToken expected, String description) {
    if (!parser.hasToken(expected)) {
      throw createError("must be " + description);
    }
  }

  /** Returns an error that names the current value by its JSON Pointer. */
  private RaftGraphException createError(String problem) {
    String path = parser.getParsingContext().pathAsPointer().toString();
    String subject =
        path.isEmpty()
            ? "the request"
            : path.substring(0, Math.min(path.length(), MAX_REPORTED_PATH_LENGTH));
    return new RaftGraphException(ErrorCode.INVALID_ARGUMENT, subject + " " + problem);
  }
}
