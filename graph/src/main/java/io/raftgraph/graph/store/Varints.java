package io.raftgraph.graph.store;

import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Objects;

/** Stateless varint access by offset, for comparators that several threads share. */
public final class Varints {
  public static final int MAX_TAGGED_BYTES = 11;

  static final long CONTINUATION_BITS = 0x8080808080808080L;

  private Varints() {}

  public static int readInt(byte[] array, int offset) {
    int first = array[offset];
    return first >= 0 ? first : (int) readLong(array, offset) & Integer.MAX_VALUE;
  }

  public static long readLong(byte[] array, int offset) {
    long word = readWord(array, offset);
    return (~word & CONTINUATION_BITS) != 0 ? decodeWord(word) : readBytewise(array, offset);
  }

  /** Returns the varint in the low bytes of {@code word}, which must hold all of it. */
  static long decodeWord(long word) {
    long stopBits = ~word & CONTINUATION_BITS;
    return Long.compress(word, (stopBits ^ (stopBits - 1)) & ~CONTINUATION_BITS);
  }

  /** Returns the number of bytes that {@link #decodeWord} decodes. */
  static int getLength(long word) {
    return 1 + (Long.numberOfTrailingZeros(~word & CONTINUATION_BITS) >>> 3);
  }

  /** Returns 8 bytes at {@code offset}, or only continuation bits if fewer remain. */
  static long readWord(byte[] array, int offset) {
    return offset <= array.length - Long.BYTES
        ? ShortRanges.getLong(array, offset)
        : CONTINUATION_BITS;
  }

  /**
   * Like {@link WireWriter#writeVarint}, without a branch per byte. For timestamps and versions.
   */
  public static WireWriter writeLong(WireWriter output, long value) {
    int length = (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
    if (length > Long.BYTES) {
      return output.writeVarint(value);
    }
    int offset = output.reserve(Long.BYTES);
    long continuationBits = CONTINUATION_BITS & ~(-1L << (Byte.SIZE * (length - 1)));
    ShortRanges.setLong(
        output.array(), offset, Long.expand(value, ~CONTINUATION_BITS) | continuationBits);
    output.truncate(offset + length);
    return output;
  }

  /** Appends the protobuf varint field {@code fieldNumber} (1-15). */
  public static void writeLongField(WireWriter output, int fieldNumber, long value) {
    writeTaggedLong(output, fieldNumber << 3, value);
  }

  /** Appends the byte {@code tag} and a varint. */
  public static void writeTaggedLong(WireWriter output, int tag, long value) {
    int offset = output.reserve(MAX_TAGGED_BYTES);
    output.truncate(setTaggedLong(output.array(), offset, tag, value));
  }

  /**
   * Writes the byte {@code tag} and a varint, mostly with one store, and returns their end. May
   * overwrite {@link #MAX_TAGGED_BYTES}.
   */
  public static int setTaggedLong(byte[] array, int offset, int tag, long value) {
    // For up to 64 bits, 37 / 256 is close enough to a seventh.
    int length = ((Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) * 37) >>> 8;
    if (length >= Long.BYTES) {
      array[offset] = (byte) tag;
      return WireWriter.setVarint(array, offset + 1, value);
    }
    long continuationBits = CONTINUATION_BITS & ~(-1L << (Byte.SIZE * (length - 1)));
    long varint = Long.expand(value, ~CONTINUATION_BITS) | continuationBits;
    ShortRanges.setLong(array, offset, varint << Byte.SIZE | tag);
    return offset + 1 + length;
  }

  private static long readBytewise(byte[] array, int offset) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = array[offset++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** Returns the offset after the varint at {@code offset}. */
  public static int skip(byte[] array, int offset) {
    long word = readWord(array, offset);
    return (~word & CONTINUATION_BITS) != 0
        ? offset + getLength(word)
        : skipBytewise(array, offset);
  }

  private static int skipBytewise(byte[] array, int offset) {
    while (array[offset] < 0) {
      offset++;
    }
    return offset + 1;
  }

  /** Returns the offset after the length-prefixed bytes at {@code offset}. */
  public static int skipDelimited(byte[] array, int offset) {
    int first = array[offset];
    return first >= 0 ? offset + 1 + first : skip(array, offset) + readInt(array, offset);
  }

  /** Returns the tag of the length-delimited protobuf field {@code fieldNumber} (1-15). */
  public static byte getDelimitedTag(int fieldNumber) {
    return (byte) ((fieldNumber << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED);
  }

  /** Appends a length-delimited protobuf field, and returns the offset of its unwritten content. */
  public static int reserveField(WireWriter output, int fieldNumber, int length) {
    int tag = (fieldNumber << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    if ((tag | length) > Byte.MAX_VALUE) {
      return output.writeVarint(tag).writeVarint(length).reserve(length);
    }
    int start = output.reserve(2 + length);
    byte[] array = output.array();
    array[start] = (byte) tag;
    array[start + 1] = (byte) length;
    return start + 2;
  }

  /** Points {@code result} at the length-prefixed bytes at {@code offset}, and returns it. */
  public static Slice wrapDelimited(byte[] array, int offset, Slice result) {
    int length = readInt(array, offset);
    int start =
        Objects.checkFromIndexSize(
            array[offset] >= 0 ? offset + 1 : skip(array, offset), length, array.length);
    return result.wrap(array, start, length);
  }
}
