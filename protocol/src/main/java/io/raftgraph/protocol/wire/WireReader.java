package io.raftgraph.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.util.Arrays;

/**
 * Reads what {@link WireWriter} writes. A read past the limit throws {@link
 * MalformedDataException}. Not thread-safe.
 */
public final class WireReader {
  private byte[] array;
  private int position;
  private int limit;

  public WireReader() {
    this(new byte[0]);
  }

  public WireReader(byte[] array) {
    this(array, 0, array.length);
  }

  public WireReader(byte[] array, int offset, int length) {
    this.array = array;
    this.position = offset;
    this.limit = offset + length;
  }

  @SuppressWarnings("ReferenceEquality")
  public WireReader wrap(byte[] array, int offset, int length) {
    // Skipping the store avoids the collector's write barrier.
    if (this.array != array) {
      this.array = array;
    }
    this.position = offset;
    this.limit = offset + length;
    return this;
  }

  public byte[] array() {
    return array;
  }

  /** Returns the offset in {@link #array} of the next byte. */
  public int position() {
    return position;
  }

  public int remaining() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Advances by {@code length} bytes and returns their offset in {@link #array}. */
  public int skip(int length) {
    if (length < 0 || length > limit - position) {
      throw createLengthError(length);
    }
    int offset = position;
    position += length;
    return offset;
  }

  private MalformedDataException createLengthError(int length) {
    return new MalformedDataException(
        "length " + length + " exceeds the remaining " + remaining() + " bytes");
  }

  /** Returns the next byte as an unsigned value. */
  public int readByte() {
    return array[skip(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    return (int) WireWriter.INT.get(array, skip(Integer.BYTES));
  }

  public long readLong() {
    return (long) WireWriter.LONG.get(array, skip(Long.BYTES));
  }

  /** Returns the little-endian long at {@code offset} of {@code bytes}. */
  public static long getLong(byte[] bytes, int offset) {
    return (long) WireWriter.LONG.get(bytes, offset);
  }

  public long readVarint() {
    if (position <= array.length - Long.BYTES) {
      long word = getLong(array, position);
      long stopBits = ~word & WireWriter.CONTINUATION_BITS;
      if (stopBits != 0) {
        skip(1 + (Long.numberOfTrailingZeros(stopBits) >>> 3));
        // Packs the groups of 7 bits without a branch per byte.
        word &= ~WireWriter.CONTINUATION_BITS & (stopBits ^ (stopBits - 1));
        word = (word & 0x007F007F007F007FL) | ((word & 0x7F007F007F007F00L) >>> 1);
        word = (word & 0x00003FFF00003FFFL) | ((word & 0x3FFF00003FFF0000L) >>> 2);
        return (word & 0x0FFFFFFFL) | ((word & 0x0FFFFFFF00000000L) >>> 4);
      }
    }
    return readVarintBytewise();
  }

  private long readVarintBytewise() {
    long value = 0;
    byte[] source = array;
    int offset = position;
    for (int shift = 0; shift < Long.SIZE && offset < limit; shift += 7) {
      byte next = source[offset++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        position = offset;
        return value;
      }
    }
    throw new MalformedDataException("varint is truncated or longer than 10 bytes");
  }

  /** Reads a varint that must be a non-negative int. */
  public int readVarint32() {
    // Nearly every tag and length has one byte.
    int offset = position;
    int value = offset < limit ? array[offset] : -1;
    if (value < 0) {
      return readLongVarint32();
    }
    position = offset + 1;
    return value;
  }

  private int readLongVarint32() {
    return readMultiByteVarint32();
  }

  private int readMultiByteVarint32() {
    long value = readVarint();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("varint is outside the range of a non-negative int");
    }
    return (int) value;
  }

  public byte[] readRaw(int length) {
    int offset = skip(length);
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  public byte[] readBytes() {
    return readRaw(readVarint32());
  }

  public String readString() {
    int length = readVarint32();
    return new String(array, skip(length), length, UTF_8);
  }

  public <T> T readMessage(Parser<T> parser) {
    int length = readVarint32();
    try {
      return parser.parseFrom(array, skip(length), length);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("invalid protobuf message of " + length + " bytes", e);
    }
  }

  /** Skips the value of the protobuf field whose {@code tag} was just read. */
  public void skipField(int tag) {
    switch (WireFormat.getTagWireType(tag)) {
      case WireFormat.WIRETYPE_VARINT -> readVarint();
      case WireFormat.WIRETYPE_FIXED64 -> skip(Long.BYTES);
      case WireFormat.WIRETYPE_LENGTH_DELIMITED -> skip(readVarint32());
      case WireFormat.WIRETYPE_FIXED32 -> skip(Integer.BYTES);
      default -> throw new MalformedDataException("tag " + tag + " has an unsupported wire type");
    }
  }
}
