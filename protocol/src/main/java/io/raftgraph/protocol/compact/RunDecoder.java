package io.raftgraph.protocol.compact;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static io.raftgraph.protocol.compact.CompactDecoder.copyBytes;
import static io.raftgraph.protocol.compact.CompactFormat.ELEMENT_IN_EDGE;
import static io.raftgraph.protocol.compact.CompactFormat.ELEMENT_OUT_EDGE;
import static io.raftgraph.protocol.compact.CompactFormat.ELEMENT_SHARD_READ;
import static io.raftgraph.protocol.compact.CompactFormat.ELEMENT_SHIFT;
import static io.raftgraph.protocol.compact.CompactFormat.ELEMENT_VERTEX;
import static io.raftgraph.protocol.compact.CompactFormat.KEY_BASE64;
import static io.raftgraph.protocol.compact.CompactFormat.KEY_IDENTIFIER;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_NONE;
import static io.raftgraph.protocol.compact.CompactFormat.LONG;
import static io.raftgraph.protocol.compact.CompactFormat.SHORT;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/** Decodes the runs of the {@link CompactFormat}. Not thread-safe. */
final class RunDecoder {
  /** The most that one value of a record writes, including the excess of word copies. */
  static final int MAX_VALUE_BYTES = 1 + Byte.MAX_VALUE + CompactDecoder.SHORT_COPY_BYTES;

  private static final int MAX_VALUE_COUNT = 16;
  private static final byte[] BASE64_DIGITS =
      "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz".getBytes(US_ASCII);

  // What a field of the template is, besides the message of an element.
  private static final int VERTEX_ID = 4;
  private static final int PROPERTY_MAP = 5;
  private static final int PROPERTY = 6;
  private static final int CONSTANT = 7;
  private static final int KEY = 8;
  private static final int VARINT = 9;
  private static final int DELTA = 10;
  private static final int FIXED64 = 11;
  private static final int DELIMITED = 12;

  private final WireReader template = new WireReader();

  // By the index of a value: its type, and its range in the template.
  private final int[] valueTypes = new int[MAX_VALUE_COUNT];
  private final int[] valueStarts = new int[MAX_VALUE_COUNT];
  private final int[] valueEnds = new int[MAX_VALUE_COUNT];

  /** By the index of a {@link #DELTA}: its number in the previous record. */
  private final long[] previousNumbers = new long[MAX_VALUE_COUNT];

  /** By the index of a value: the distance from the template to the copy of the bytes before it. */
  private final int[] shifts = new int[MAX_VALUE_COUNT + 1];

  /**
   * Four for each message of the template that contains values: the offset and the number of its
   * length, the index of its first value, and the index after its last.
   */
  private final int[] lengths = new int[4 * 2 * MAX_VALUE_COUNT];

  private int valueCount;
  private int lengthsEnd;

  /**
   * Decodes one run to {@code start} of {@code target}, and returns its end. {@code target} must
   * have {@link #MAX_VALUE_BYTES} after {@code limit}.
   */
  int decodeRun(WireReader input, byte[] target, int start, int limit) {
    int header = input.readByte();
    int templateStart =
        start - Short.toUnsignedInt((short) SHORT.get(input.array(), input.skip(2)));
    int recordCount = input.readByte();
    int element = header >>> ELEMENT_SHIFT;
    int keyKind = header & ((1 << ELEMENT_SHIFT) - 1);
    require(templateStart >= 0 && element <= ELEMENT_SHARD_READ, start);
    valueCount = 0;
    lengthsEnd = 0;
    template.wrap(target, templateStart, start - templateStart).readVarint32();
    parseMessage(element);
    int templateEnd = template.position();
    int size = start;
    for (int record = 0; record < recordCount; record++) {
      int from = templateStart;
      for (int value = 0; value < valueCount; value++) {
        size = copyConstant(target, from, valueStarts[value], size, limit, value);
        size = readValue(input, value, keyKind, target, size);
        from = valueEnds[value];
      }
      size = copyConstant(target, from, templateEnd, size, limit, valueCount);
      updateLengths(target);
    }
    return size;
  }

  private int copyConstant(byte[] target, int from, int to, int size, int limit, int value) {
    require(size + to - from <= limit, size);
    shifts[value] = size - from;
    copyBytes(target, from, target, size, to - from);
    return size + to - from;
  }

  private int readValue(WireReader input, int value, int keyKind, byte[] target, int size) {
    int type = valueTypes[value];
    int start = input.position();
    if (type == KEY) {
      return readKey(input, keyKind, target, size);
    } else if (type == DELTA) {
      previousNumbers[value] += CodedInputStream.decodeZigZag64(input.readVarint());
      return setVarint(target, size, previousNumbers[value]);
    } else if (type == VARINT) {
      input.readVarint();
    } else {
      int length = type == FIXED64 ? Long.BYTES : input.readByte();
      require(length <= Byte.MAX_VALUE, size);
      input.skip(length);
    }
    copyBytes(input.array(), start, target, size, input.position() - start);
    return size + input.position() - start;
  }

  /** Like {@link WireWriter#setVarint}, with one store of a word in place of a loop. */
  private static int setVarint(byte[] target, int offset, long number) {
    int length = CodedOutputStream.computeUInt64SizeNoTag(number);
    if (length > Long.BYTES) {
      return WireWriter.setVarint(target, offset, number);
    }
    long word = (number & 0x0FFFFFFFL) | (number & 0x00FFFFFFF0000000L) << 4;
    word = (word & 0x00003FFF00003FFFL) | (word & 0x0FFFC0000FFFC000L) << 2;
    word = (word & 0x007F007F007F007FL) | (word & 0x3F803F803F803F80L) << 1;
    LONG.set(target, offset, word | (0x0080808080808080L >>> (Long.SIZE - Byte.SIZE * length)));
    return offset + length;
  }

  private static int readKey(WireReader input, int keyKind, byte[] target, int size) {
    int form = keyKind == KIND_NONE ? input.readByte() : KEY_IDENTIFIER + keyKind;
    int length;
    if (form >= KEY_IDENTIFIER) {
      length = CompactFormat.getTextLength(form - KEY_IDENTIFIER);
      CompactDecoder.unpackIdentifier(form - KEY_IDENTIFIER, input, target, size + 1);
    } else if (form >= KEY_BASE64) {
      length = form - KEY_BASE64 + 1;
      unpackBase64(input, length, target, size + 1);
    } else {
      length = form;
      copyBytes(input.array(), input.skip(length), target, size + 1, length);
    }
    target[size] = (byte) length;
    return size + 1 + length;
  }

  private static void unpackBase64(WireReader input, int length, byte[] target, int start) {
    byte[] source = input.array();
    int offset = input.skip((6 * length + 7) / Byte.SIZE);
    int last = input.position() - 1;
    for (int index = 0; index < length; index += 4, offset += 3) {
      int bits =
          (source[offset] & 0xFF)
              | (source[Math.min(offset + 1, last)] & 0xFF) << 8
              | (source[Math.min(offset + 2, last)] & 0xFF) << 16;
      target[start + index] = BASE64_DIGITS[bits & 63];
      target[start + index + 1] = BASE64_DIGITS[bits >>> 6 & 63];
      target[start + index + 2] = BASE64_DIGITS[bits >>> 12 & 63];
      target[start + index + 3] = BASE64_DIGITS[bits >>> 18];
    }
  }

  /** Corrects the lengths of the record that was just written. Each keeps its size in bytes. */
  private void updateLengths(byte[] target) {
    for (int item = 0; item < lengthsEnd; item += 4) {
      int shift = shifts[lengths[item + 2]];
      int offset = lengths[item] + shift;
      int length = lengths[item + 1] + shifts[lengths[item + 3]] - shift;
      if (target[offset] >= 0) {
        require(length <= Byte.MAX_VALUE, offset);
        target[offset] = (byte) length;
      } else {
        require(length > Byte.MAX_VALUE && length >>> 7 <= Byte.MAX_VALUE, offset);
        target[offset] = (byte) (length | 0x80);
        target[offset + 1] = (byte) (length >>> 7);
      }
    }
  }

  /** Finds the values and lengths of the {@code message} whose length is next in the template. */
  private void parseMessage(int message) {
    int lengthOffset = template.position();
    int length = template.readVarint32();
    require(length <= template.remaining(), lengthOffset);
    int end = template.position() + length;
    int firstValue = valueCount;
    while (template.position() < end) {
      int tag = template.readVarint32();
      int type = getFieldType(message, tag);
      int start = template.position();
      if (type < CONSTANT) {
        parseMessage(type);
        continue;
      }
      template.skipField(tag);
      if (type != CONSTANT) {
        require(valueCount < MAX_VALUE_COUNT, start);
        previousNumbers[valueCount] = 0;
        valueTypes[valueCount] = type;
        valueStarts[valueCount] = start;
        valueEnds[valueCount++] = template.position();
      }
    }
    require(template.position() == end, end);
    if (valueCount > firstValue) {
      require(lengthsEnd < lengths.length, end);
      lengths[lengthsEnd++] = lengthOffset;
      lengths[lengthsEnd++] = length;
      lengths[lengthsEnd++] = firstValue;
      lengths[lengthsEnd++] = valueCount;
    }
  }

  private static int getFieldType(int message, int tag) {
    int field = WireFormat.getTagFieldNumber(tag);
    return switch (message) {
      case ELEMENT_VERTEX ->
          switch (field) {
            case Vertex.KEY_FIELD_NUMBER -> KEY;
            case Vertex.PROPERTIES_FIELD_NUMBER -> PROPERTY_MAP;
            case Vertex.VERSION_FIELD_NUMBER -> VARINT;
            default -> CONSTANT;
          };
      case ELEMENT_OUT_EDGE, ELEMENT_IN_EDGE ->
          switch (field) {
            case Edge.SOURCE_FIELD_NUMBER -> message == ELEMENT_IN_EDGE ? VERTEX_ID : CONSTANT;
            case Edge.TARGET_FIELD_NUMBER -> message == ELEMENT_OUT_EDGE ? VERTEX_ID : CONSTANT;
            case Edge.KEY_FIELD_NUMBER -> KEY;
            case Edge.TIMESTAMP_MS_FIELD_NUMBER -> DELTA;
            case Edge.PROPERTIES_FIELD_NUMBER -> PROPERTY;
            case Edge.VERSION_FIELD_NUMBER -> VARINT;
            default -> CONSTANT;
          };
      case ELEMENT_SHARD_READ -> DELTA;
      case VERTEX_ID -> field == VertexId.KEY_FIELD_NUMBER ? KEY : CONSTANT;
      case PROPERTY_MAP -> PROPERTY;
      default -> field == Property.NAME_FIELD_NUMBER ? CONSTANT : getValueType(tag);
    };
  }

  private static int getValueType(int tag) {
    return switch (WireFormat.getTagWireType(tag)) {
      case WIRETYPE_VARINT -> VARINT;
      case WIRETYPE_FIXED64 -> FIXED64;
      case WIRETYPE_LENGTH_DELIMITED -> DELIMITED;
      default -> CONSTANT;
    };
  }

  private static void require(boolean isValid, int offset) {
    if (!isValid) {
      throw createError(offset);
    }
  }

  private static MalformedDataException createError(int offset) {
    return new MalformedDataException("a compact result has an invalid run at " + offset);
  }
}
