package io.raftgraph.graph.mutation;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;

/**
 * A reusable cursor over the fields of an encoded message that a client sent. It refuses unknown
 * fields and invalid UTF-8, and does not descend into nested messages.
 */
public final class FieldCursor {
  private static final byte UNKNOWN = 0;
  private static final byte VARINT = 1;
  private static final byte FIXED64 = 2;
  private static final byte MESSAGE = 3;
  private static final byte STRING = 4;

  private final String typeName;
  private final byte[] encodingByTag = new byte[Byte.MAX_VALUE + 1];
  private final WireReader input = new WireReader();
  private final Slice bytes = new Slice();
  private int tag;
  private long number;

  /** {@code type} must have only field numbers below 16, and no packed or 32-bit fixed field. */
  public FieldCursor(Descriptor type) {
    typeName = type.getName();
    for (FieldDescriptor field : type.getFields()) {
      encodingByTag[(field.getNumber() << 3) | field.getLiteType().getWireType()] =
          switch (field.getType()) {
            case MESSAGE -> MESSAGE;
            case STRING -> STRING;
            case DOUBLE -> FIXED64;
            case BOOL, ENUM, INT64, SINT64, UINT32, UINT64 -> VARINT;
            default -> throw new IllegalArgumentException(field + " has an unsupported type");
          };
    }
  }

  /** Positions this cursor before the first field of {@code message}. */
  public void wrap(Slice message) {
    input.wrap(message.array(), message.offset(), message.length());
  }

  /**
   * Moves to the next field, if there is one.
   *
   * @throws MalformedDataException if the field is unknown or its encoding is invalid
   */
  public boolean next() {
    if (!input.hasRemaining()) {
      return false;
    }
    tag = input.readVarint32();
    byte encoding = tag < encodingByTag.length ? encodingByTag[tag] : UNKNOWN;
    if (encoding >= MESSAGE) {
      bytes.readDelimited(input);
      if (encoding == STRING && !isAscii(bytes)) {
        checkUtf8();
      }
    } else {
      readNumber(encoding);
    }
    return true;
  }

  public int tag() {
    return tag;
  }

  public int fieldNumber() {
    return WireFormat.getTagFieldNumber(tag);
  }

  /** Returns the last string or message that this cursor passed. */
  public Slice bytes() {
    return bytes;
  }

  /** Returns the bits of the last varint or double that this cursor passed. */
  public long number() {
    return number;
  }

  private void readNumber(byte encoding) {
    if (encoding == UNKNOWN) {
      throw new MalformedDataException(
          "%s has the unknown field number %d; remove it or upgrade the server"
              .formatted(typeName, fieldNumber()));
    }
    number = encoding == VARINT ? input.readVarint() : input.readLong();
  }

  private void checkUtf8() {
    if (!UnsafeByteOperations.unsafeWrap(bytes.array(), bytes.offset(), bytes.length())
        .isValidUtf8()) {
      throw new MalformedDataException(
          typeName + " has invalid UTF-8 in field number " + fieldNumber());
    }
  }

  private static boolean isAscii(Slice text) {
    byte[] array = text.array();
    int offset = text.offset();
    long bits = 0;
    for (; offset + Long.BYTES <= text.end(); offset += Long.BYTES) {
      bits |= WireReader.getLong(array, offset);
    }
    if (offset + Long.BYTES <= array.length) {
      bits |= WireReader.getLong(array, offset) & ~(-1L << (Byte.SIZE * (text.end() - offset)));
    } else {
      for (; offset < text.end(); offset++) {
        bits |= array[offset];
      }
    }
    return (bits & 0x8080808080808080L) == 0;
  }
}
