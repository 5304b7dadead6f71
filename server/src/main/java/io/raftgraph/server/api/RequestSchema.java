package io.raftgraph.server.api;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds unknown fields in an encoded request without decoding it. Protobuf would ignore them, and a
 * request whose condition or filter is ignored gets a wrong answer.
 */
public final class RequestSchema {
  private static final int MAX_DEPTH = 64;

  private final String typeName;

  /** By field number: one bit per accepted wire type. */
  private final int[] wireTypeMasks;

  private final @Nullable RequestSchema[] nestedSchemas;

  private RequestSchema(Descriptor type) {
    int length = 1 + type.getFields().stream().mapToInt(FieldDescriptor::getNumber).max().orElse(0);
    typeName = type.getName();
    wireTypeMasks = new int[length];
    nestedSchemas = new RequestSchema[length];
  }

  /** Returns the schema of {@code type}. {@code cache} ends the recursion of recursive types. */
  static RequestSchema create(Descriptor type, Map<Descriptor, RequestSchema> cache) {
    RequestSchema schema = cache.get(type);
    if (schema != null) {
      return schema;
    }
    schema = new RequestSchema(type);
    cache.put(type, schema);
    for (FieldDescriptor field : type.getFields()) {
      int packedMask = field.isPackable() ? 1 << WireFormat.WIRETYPE_LENGTH_DELIMITED : 0;
      schema.wireTypeMasks[field.getNumber()] =
          (1 << field.getLiteType().getWireType()) | packedMask;
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        schema.nestedSchemas[field.getNumber()] = create(field.getMessageType(), cache);
      }
    }
    return schema;
  }

  /**
   * Reads all of {@code input}, and returns its number of fields, including nested ones.
   *
   * @throws MalformedDataException if a field is unknown or the encoding is invalid
   */
  int countFields(WireReader input) {
    return countFields(input, input.remaining(), 0);
  }

  private int countFields(WireReader input, int length, int depth) {
    if (depth > MAX_DEPTH) {
      throw new MalformedDataException("messages are nested deeper than " + MAX_DEPTH + " levels");
    }
    int fieldCount = 0;
    long end = (long) input.position() + length;
    for (; input.position() < end; fieldCount++) {
      int tag = input.readVarint32();
      int number = WireFormat.getTagFieldNumber(tag);
      if (number >= wireTypeMasks.length
          || (wireTypeMasks[number] & (1 << WireFormat.getTagWireType(tag))) == 0) {
        throw new MalformedDataException(typeName + " has the unknown field " + number);
      }
      RequestSchema nested = nestedSchemas[number];
      if (nested == null) {
        input.skipField(tag);
      } else {
        fieldCount += nested.countFields(input, input.readVarint32(), depth + 1);
      }
    }
    if (input.position() != end) {
      throw new MalformedDataException("a field exceeds the length of its " + typeName);
    }
    return fieldCount;
  }
}
