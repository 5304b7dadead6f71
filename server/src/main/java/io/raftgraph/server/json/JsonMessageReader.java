package io.raftgraph.server.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.ValueList;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.server.json.MessageLayout.Field;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Converts one document in the JSON mapping that {@link ProtoJson} describes to an encoded message.
 * The encoding is canonical, so the order of a retry's members does not make it another request.
 */
final class JsonMessageReader {
  private static final int MAX_REPORTED_PATH_LENGTH = 200;

  private static final int INITIAL_CAPACITY_BYTES = 512;

  private final JsonParser parser;
  private final WireWriter output = new WireWriter(INITIAL_CAPACITY_BYTES);

  JsonMessageReader(JsonParser parser) {
    this.parser = parser;
  }

  byte[] readDocument(MessageLayout layout) throws IOException {
    parser.nextToken();
    readMessage(layout);
    if (parser.nextToken() != null) {
      throw createError("has content after the end of the JSON object");
    }
    return output.toByteArray();
  }

  private void readMessage(MessageLayout layout) throws IOException {
    switch (layout.form) {
      case OBJECT, PROPERTY -> readObject(layout);
      case VALUE -> readKind(layout, /* allowList= */ true);
      case WRAPPER -> readField(layout.fields[0]);
    }
  }

  private void readObject(MessageLayout layout) throws IOException {
    requireToken(JsonToken.START_OBJECT, "an object");
    List<Field> alternatives = new ArrayList<>();
    int messageStart = output.size();
    int maxFieldNumber = 0;
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      Field field = layout.findField(parser.currentName());
      if (field == null) {
        throw createError("is an unknown field; expected one of " + layout.listFieldNames());
      }
      if (parser.nextToken() == JsonToken.VALUE_NULL) {
        continue;
      }
      checkOneof(field, alternatives);
      int fieldStart = output.size();
      readField(field);
      if (field.number < maxFieldNumber) {
        sortLastField(messageStart, fieldStart, field.number);
      }
      maxFieldNumber = Math.max(maxFieldNumber, field.number);
    }
  }

  /**
   * Adds a {@code field} of a oneof to {@code alternatives}, unless that has another of the oneof.
   */
  private void checkOneof(Field field, List<Field> alternatives) {
    OneofDescriptor oneof = field.descriptor.getRealContainingOneof();
    if (oneof != null) {
      for (Field alternative : alternatives) {
        if (oneof.equals(alternative.descriptor.getRealContainingOneof())) {
          throw createError("cannot be combined with " + alternative.name);
        }
      }
      alternatives.add(field);
    }
  }

  /** Moves the bytes from {@code fieldStart} on before the first field with a higher number. */
  private void sortLastField(int messageStart, int fieldStart, int fieldNumber) {
    byte[] bytes = output.array();
    WireReader sorted = new WireReader(bytes, messageStart, fieldStart - messageStart);
    int target = messageStart;
    for (; sorted.hasRemaining(); target = sorted.position()) {
      int tag = sorted.readVarint32();
      if (WireFormat.getTagFieldNumber(tag) > fieldNumber) {
        break;
      }
      sorted.skipField(tag);
    }
    byte[] field = Arrays.copyOfRange(bytes, fieldStart, output.size());
    System.arraycopy(bytes, target, bytes, target + field.length, fieldStart - target);
    System.arraycopy(field, 0, bytes, target, field.length);
  }

  private void readField(Field field) throws IOException {
    if (field.isPropertyList()) {
      readProperties(field);
    } else if (field.isObjectMap) {
      readMap(field);
    } else if (field.isRepeated) {
      readArray(field);
    } else {
      int fieldStart = output.size();
      int valueStart = readTaggedValue(field);
      if (!field.hasPresence) {
        removeIfDefault(fieldStart, valueStart);
      }
    }
  }

  private void readArray(Field field) throws IOException {
    requireToken(JsonToken.START_ARRAY, "an array");
    if (!field.isPacked) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        readTaggedValue(field);
      }
      return;
    }
    int fieldStart = output.size();
    int valueStart = output.writeDelimitedTag(field.number).size();
    int elementsStart = output.beginDelimited();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      readValue(field);
    }
    output.endDelimited(elementsStart);
    removeIfDefault(fieldStart, valueStart);
  }

  /** The encoding of every default value has only zero bytes. */
  private void removeIfDefault(int fieldStart, int valueStart) {
    for (int offset = valueStart; offset < output.size(); offset++) {
      if (output.array()[offset] != 0) {
        return;
      }
    }
    output.truncate(fieldStart);
  }

  private void readMap(Field field) throws IOException {
    requireToken(JsonToken.START_OBJECT, "an object");
    Field[] entryFields = field.getLayout().fields;
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      int start = output.beginDelimitedField(field.number);
      output.writeDelimitedTag(entryFields[0].number).writeString(readText());
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        readTaggedValue(entryFields[1]);
      }
      output.endDelimited(start);
    }
  }

  private void readProperties(Field field) throws IOException {
    requireToken(JsonToken.START_OBJECT, "an object");
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      int start = output.beginDelimitedField(field.number);
      if (parser.getTextLength() > 0) {
        output.writeDelimitedTag(Property.NAME_FIELD_NUMBER).writeString(readText());
      }
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        readKind(field.getLayout(), /* allowList= */ true);
      }
      output.endDelimited(start);
    }
  }

  /** Reads the {@code kind} oneof of a {@code Property} or {@code Value}. */
  private void readKind(MessageLayout layout, boolean allowList) throws IOException {
    if (allowList && parser.hasToken(JsonToken.START_ARRAY)) {
      int listStart = output.beginDelimitedField(Value.LIST_VALUE_FIELD_NUMBER);
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        int elementStart = output.beginDelimitedField(ValueList.VALUES_FIELD_NUMBER);
        readKind(layout, /* allowList= */ false);
        output.endDelimited(elementStart);
      }
      output.endDelimited(listStart);
      return;
    }
    int fieldNumber =
        switch (parser.currentToken()) {
          case VALUE_STRING -> Value.STRING_VALUE_FIELD_NUMBER;
          case VALUE_NUMBER_INT -> Value.INTEGER_VALUE_FIELD_NUMBER;
          case VALUE_NUMBER_FLOAT -> Value.DOUBLE_VALUE_FIELD_NUMBER;
          case VALUE_TRUE, VALUE_FALSE -> Value.BOOLEAN_VALUE_FIELD_NUMBER;
          case null, default ->
              throw createError("must be a string, a number, a boolean or a flat list of them");
        };
    readTaggedValue(requireNonNull(layout.findField(fieldNumber)));
  }

  /** Returns the offset in the output after the tag. */
  private int readTaggedValue(Field field) throws IOException {
    int valueStart = output.writeVarint(((long) field.number << 3) | field.wireType).size();
    readValue(field);
    return valueStart;
  }

  private void readValue(Field field) throws IOException {
    switch (field.type) {
      case MESSAGE, GROUP -> {
        int start = output.beginDelimited();
        readMessage(field.getLayout());
        output.endDelimited(start);
      }
      case STRING -> {
        requireToken(JsonToken.VALUE_STRING, "a string");
        output.writeString(readText());
      }
      case BYTES -> {
        requireToken(JsonToken.VALUE_STRING, "a base64 string");
        output.writeBytes(parser.getBinaryValue());
      }
      case BOOL -> {
        if (!parser.currentToken().isBoolean()) {
          throw createError("must be true or false");
        }
        output.writeBoolean(parser.getBooleanValue());
      }
      case ENUM -> output.writeVarint(readEnum(field.descriptor).getNumber());
      case DOUBLE -> output.writeLong(Double.doubleToLongBits(readDouble()));
      case FLOAT -> output.writeInt(Float.floatToIntBits((float) readDouble()));
      case INT32 -> output.writeVarint(readInteger(Integer.SIZE, true));
      case INT64 -> output.writeVarint(readInteger(Long.SIZE, true));
      case UINT32 -> output.writeVarint(readInteger(Integer.SIZE, false));
      case UINT64 -> output.writeVarint(readInteger(Long.SIZE, false));
      case SINT32 ->
          output.writeVarint(CodedOutputStream.encodeZigZag64(readInteger(Integer.SIZE, true)));
      case SINT64 ->
          output.writeVarint(CodedOutputStream.encodeZigZag64(readInteger(Long.SIZE, true)));
      case FIXED32 -> output.writeInt((int) readInteger(Integer.SIZE, false));
      case FIXED64 -> output.writeLong(readInteger(Long.SIZE, false));
      case SFIXED32 -> output.writeInt((int) readInteger(Integer.SIZE, true));
      case SFIXED64 -> output.writeLong(readInteger(Long.SIZE, true));
    }
  }

  private String readText() throws IOException {
    String text = parser.getText();
    // Protobuf would encode an unpaired surrogate as '?', making two different keys equal.
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw createError("contains an unpaired UTF-16 surrogate");
      }
      index += Character.charCount(codePoint);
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

  private long readInteger(int bitCount, boolean signed) throws IOException {
    requireToken(JsonToken.VALUE_NUMBER_INT, "an integer");
    BigInteger value =
        parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
            ? parser.getBigIntegerValue()
            : BigInteger.valueOf(parser.getLongValue());
    boolean inRange =
        signed
            ? value.bitLength() < bitCount
            : value.signum() >= 0 && value.bitLength() <= bitCount;
    if (!inRange) {
      throw createError(
          "must be " + (signed ? "a signed " : "an unsigned ") + bitCount + "-bit integer");
    }
    return value.longValue();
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
