package io.raftgraph.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.server.json.MessageLayout.Field;
import java.io.IOException;
import java.util.Arrays;

/**
 * Writes an encoded protobuf message in the JSON mapping that {@link ProtoJson} describes, without
 * creating messages or strings.
 */
public final class JsonMessageWriter {
  private static final int ABSENT = -1;

  private final JsonGenerator generator;
  private final byte[] bytes;
  private final WireReader input = new WireReader();

  /**
   * A stack with two values per field of each open message: the offsets of its first and last tag.
   */
  private int[] tagOffsets = new int[64];

  private int stackSize;

  private JsonMessageWriter(JsonGenerator generator, byte[] bytes) {
    this.generator = generator;
    this.bytes = bytes;
  }

  /** Writes {@code message} as one JSON value. */
  public static void writeMessage(JsonGenerator generator, Message message) throws IOException {
    writeEncoded(
        generator,
        message.getDescriptorForType(),
        FieldSelection.ALL,
        Slice.of(message.toByteArray()));
  }

  /** Writes the selected fields of an encoded {@code message} of {@code type} as one JSON value. */
  public static void writeEncoded(
      JsonGenerator generator, Descriptor type, FieldSelection selection, Slice message)
      throws IOException {
    new JsonMessageWriter(generator, message.array())
        .writeNested(MessageLayout.of(type), selection, message.offset(), message.end());
  }

  private void writeNested(MessageLayout layout, FieldSelection selection, int start, int end)
      throws IOException {
    switch (layout.form) {
      case OBJECT, PROPERTY -> {
        generator.writeStartObject();
        writeMembers(layout, selection, start, end);
        generator.writeEndObject();
      }
      case VALUE -> writeKind(layout, start, end);
      case WRAPPER -> writeRepeated(layout.fields[0], selection, start, end);
    }
  }

  /** The encoding may have the fields in any order, and may interleave repeated ones. */
  private void writeMembers(MessageLayout layout, FieldSelection selection, int start, int end)
      throws IOException {
    int frameStart = pushTagOffsets(layout, start, end);
    int slot = frameStart;
    for (Field field : layout.fields) {
      int firstOffset = tagOffsets[slot++];
      int lastOffset = tagOffsets[slot++];
      FieldSelection nested = selection.findField(field.number);
      if (nested == null || (firstOffset == ABSENT && !field.printsDefault)) {
        continue;
      }
      generator.writeFieldName(field.name);
      if (firstOffset == ABSENT) {
        writeDefault(field);
      } else if (field.isRepeated) {
        writeRepeated(field, nested, firstOffset, lastOffset + 1);
      } else if (firstOffset != lastOffset && field.type == FieldDescriptor.Type.MESSAGE) {
        writeMerged(field, nested, firstOffset, lastOffset + 1);
      } else {
        seekTo(lastOffset).readVarint32();
        writeValue(field, nested);
      }
    }
    stackSize = frameStart;
  }

  /** Returns the index in {@link #tagOffsets} of the first field. */
  private int pushTagOffsets(MessageLayout layout, int start, int end) {
    int frameStart = stackSize;
    stackSize += 2 * layout.fields.length;
    if (stackSize > tagOffsets.length) {
      tagOffsets = Arrays.copyOf(tagOffsets, 2 * stackSize);
    }
    Arrays.fill(tagOffsets, frameStart, stackSize, ABSENT);
    seekTo(start);
    for (int offset = start; offset < end; offset = input.position()) {
      int tag = input.readVarint32();
      input.skipField(tag);
      Field field = layout.findField(WireFormat.getTagFieldNumber(tag));
      if (field != null) {
        int slot = frameStart + 2 * field.descriptor.getIndex();
        if (tagOffsets[slot] == ABSENT) {
          tagOffsets[slot] = offset;
        }
        tagOffsets[slot + 1] = offset;
      }
    }
    return frameStart;
  }

  /** Writes the elements whose tags are at offsets from {@code start} to before {@code end}. */
  private void writeRepeated(Field field, FieldSelection selection, int start, int end)
      throws IOException {
    seekTo(start);
    if (field.isObjectMap) {
      writeMap(field, end);
      return;
    }
    if (field.isPropertyList()) {
      generator.writeStartObject();
      while (findNextTag(field, end) != 0) {
        int propertyEnd = readEnd();
        writeKind(field.getLayout(), input.position(), propertyEnd);
        seekTo(propertyEnd);
      }
      generator.writeEndObject();
      return;
    }
    generator.writeStartArray();
    int index = 0;
    for (int tag = findNextTag(field, end); tag != 0; tag = findNextTag(field, end)) {
      if (WireFormat.getTagWireType(tag) == field.wireType) {
        writeValue(field, selection.getElement(index++));
      } else {
        for (int packedEnd = readEnd(); input.position() < packedEnd; ) {
          writeValue(field, selection);
        }
      }
    }
    generator.writeEndArray();
  }

  /** Generated code writes the key and then the value of each entry, also default ones. */
  private void writeMap(Field field, int end) throws IOException {
    generator.writeStartObject();
    while (findNextTag(field, end) != 0) {
      int entryEnd = readEnd();
      input.readVarint32();
      generator.writeFieldName(input.readString());
      input.readVarint32();
      writeValue(field.getLayout().fields[1], FieldSelection.ALL);
      seekTo(entryEnd);
    }
    generator.writeEndObject();
  }

  /** Protobuf merges the occurrences of a singular message field, as if they were concatenated. */
  private void writeMerged(Field field, FieldSelection selection, int start, int end)
      throws IOException {
    WireWriter merged = new WireWriter();
    seekTo(start);
    while (findNextTag(field, end) != 0) {
      merged.writeRaw(input.readBytes());
    }
    new JsonMessageWriter(generator, merged.array())
        .writeNested(field.getLayout(), selection, 0, merged.size());
  }

  /**
   * Writes the {@code kind} oneof of a {@code Value}, or the name and {@code kind} of a {@code
   * Property}.
   */
  private void writeKind(MessageLayout layout, int start, int end) throws IOException {
    String name = "";
    Field kind = null;
    int valueOffset = 0;
    for (seekTo(start); input.position() < end; ) {
      int tag = input.readVarint32();
      Field field = layout.findField(WireFormat.getTagFieldNumber(tag));
      if (field == null) {
        input.skipField(tag);
      } else if (field.number == Property.NAME_FIELD_NUMBER) {
        name = input.readString();
      } else {
        kind = field;
        valueOffset = input.position();
        input.skipField(tag);
      }
    }
    if (layout.form == MessageLayout.Form.PROPERTY) {
      generator.writeFieldName(name);
    }
    if (kind == null) {
      generator.writeNull();
    } else {
      seekTo(valueOffset);
      writeValue(kind, FieldSelection.ALL);
    }
  }

  /** Writes the value at the position of {@link #input}, and advances past it. */
  private void writeValue(Field field, FieldSelection selection) throws IOException {
    switch (field.type) {
      case MESSAGE, GROUP -> {
        int end = readEnd();
        writeNested(field.getLayout(), selection, input.position(), end);
        seekTo(end);
      }
      case STRING -> {
        int length = input.readVarint32();
        generator.writeUTF8String(bytes, input.skip(length), length);
      }
      case BYTES -> generator.writeBinary(input.readBytes());
      case ENUM -> writeEnum(field, (int) input.readVarint());
      case BOOL -> generator.writeBoolean(input.readVarint() != 0);
      case DOUBLE -> generator.writeNumber(Double.longBitsToDouble(input.readLong()));
      case FLOAT -> generator.writeNumber((double) Float.intBitsToFloat(input.readInt()));
      case INT32 -> generator.writeNumber((int) input.readVarint());
      case INT64 -> generator.writeNumber(input.readVarint());
      case UINT32 -> generator.writeNumber(Integer.toUnsignedLong((int) input.readVarint()));
      case UINT64 -> writeUnsigned(input.readVarint());
      case SINT32, SINT64 ->
          generator.writeNumber(CodedInputStream.decodeZigZag64(input.readVarint()));
      case FIXED32 -> generator.writeNumber(Integer.toUnsignedLong(input.readInt()));
      case FIXED64 -> writeUnsigned(input.readLong());
      case SFIXED32 -> generator.writeNumber(input.readInt());
      case SFIXED64 -> generator.writeNumber(input.readLong());
    }
  }

  private void writeDefault(Field field) throws IOException {
    if (field.isRepeated) {
      writeRepeated(field, FieldSelection.ALL, 0, 0);
      return;
    }
    switch (field.type) {
      case STRING, BYTES -> generator.writeString("");
      case ENUM -> writeEnum(field, 0);
      case BOOL -> generator.writeBoolean(false);
      case DOUBLE, FLOAT -> generator.writeNumber(0.0);
      default -> generator.writeNumber(0);
    }
  }

  private void writeEnum(Field field, int number) throws IOException {
    generator.writeString(
        field.descriptor.getEnumType().findValueByNumberCreatingIfUnknown(number).getName());
  }

  private void writeUnsigned(long value) throws IOException {
    if (value >= 0) {
      generator.writeNumber(value);
    } else {
      generator.writeNumber(Long.toUnsignedString(value));
    }
  }

  /** Advances past the next tag of {@code field} before {@code end}, and returns it, or 0. */
  private int findNextTag(Field field, int end) {
    while (input.position() < end) {
      int tag = input.readVarint32();
      if (WireFormat.getTagFieldNumber(tag) == field.number) {
        return tag;
      }
      input.skipField(tag);
    }
    return 0;
  }

  /** Reads a length, and returns the offset after that many bytes. */
  private int readEnd() {
    return input.readVarint32() + input.position();
  }

  private WireReader seekTo(int offset) {
    return input.wrap(bytes, offset, bytes.length - offset);
  }
}
