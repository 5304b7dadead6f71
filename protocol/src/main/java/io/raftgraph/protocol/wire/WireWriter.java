package io.raftgraph.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable output buffer. Fixed-width integers are little-endian. Not thread-safe. */
public final class WireWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final long CONTINUATION_BITS = 0x8080808080808080L;
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] array;
  private int size;

  public WireWriter() {
    this(128);
  }

  public WireWriter(int initialCapacity) {
    array = new byte[initialCapacity];
  }

  /** Returns the backing array, which any later write may replace. */
  public byte[] array() {
    return array;
  }

  public int size() {
    return size;
  }

  public WireWriter clear() {
    size = 0;
    return this;
  }

  /** Discards the bytes from {@code newSize} on. */
  public void truncate(int newSize) {
    size = newSize;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, size);
  }

  /**
   * Appends {@code length} bytes for the caller to fill in, and returns their offset. Call {@link
   * #array} afterwards.
   */
  public int reserve(int length) {
    int offset = size;
    if (length > array.length - offset) {
      growArray(length);
    }
    size = offset + length;
    return offset;
  }

  public WireWriter writeByte(int value) {
    int offset = reserve(1);
    array[offset] = (byte) value;
    return this;
  }

  public WireWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public WireWriter writeInt(int value) {
    setInt(reserve(Integer.BYTES), value);
    return this;
  }

  public void setInt(int offset, int value) {
    INT.set(array, offset, value);
  }

  public WireWriter writeLong(long value) {
    setLong(reserve(Long.BYTES), value);
    return this;
  }

  public void setLong(int offset, long value) {
    LONG.set(array, offset, value);
  }

  public WireWriter writeVarint(long value) {
    int offset = reserve(MAX_VARINT_BYTES);
    size = setVarint(array, offset, value);
    return this;
  }

  public WireWriter writeRaw(byte[] source) {
    return writeRaw(source, 0, source.length);
  }

  public WireWriter writeRaw(byte[] source, int offset, int length) {
    int target = reserve(length);
    System.arraycopy(source, offset, array, target, length);
    return this;
  }

  /** Writes {@code source} after its length as a varint. */
  public WireWriter writeBytes(byte[] source) {
    return writeVarint(source.length).writeRaw(source);
  }

  public WireWriter writeString(String value) {
    return writeBytes(value.getBytes(UTF_8));
  }

  /** Writes {@code message} after its length as a varint. */
  public WireWriter writeMessage(MessageLite message) {
    int length = message.getSerializedSize();
    int offset = writeVarint(length).reserve(length);
    try {
      message.writeTo(CodedOutputStream.newInstance(array, offset, length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return this;
  }

  /** Writes a protobuf varint field. */
  public WireWriter writeVarintField(int fieldNumber, long value) {
    int offset = reserve(2 * MAX_VARINT_BYTES);
    byte[] target = array;
    size = setVarint(target, setVarint(target, offset, (long) fieldNumber << 3), value);
    return this;
  }

  /** Writes the tag of a length-delimited protobuf field. */
  public WireWriter writeDelimitedTag(int fieldNumber) {
    return writeVarint(((long) fieldNumber << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED);
  }

  /**
   * Starts a length-delimited protobuf field, and returns the argument for {@link #endDelimited}.
   */
  public int beginDelimitedField(int fieldNumber) {
    return writeDelimitedTag(fieldNumber).beginDelimited();
  }

  /** Starts bytes that follow their length, and returns the argument for {@link #endDelimited}. */
  public int beginDelimited() {
    return reserve(1) + 1;
  }

  /**
   * Fills in the length of the bytes written since {@code start}, moving them if it exceeds 127.
   */
  public void endDelimited(int start) {
    int length = size - start;
    if (length > Byte.MAX_VALUE) {
      int extraBytes = CodedOutputStream.computeUInt32SizeNoTag(length) - 1;
      reserve(extraBytes);
      System.arraycopy(array, start, array, start + extraBytes, length);
    }
    setVarint(array, start - 1, length);
  }

  /** Writes a varint at {@code offset} of {@code array}, and returns the offset after it. */
  public static int setVarint(byte[] array, int offset, long value) {
    while ((value & ~0x7FL) != 0) {
      array[offset++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    array[offset] = (byte) value;
    return offset + 1;
  }

  private void growArray(int length) {
    array = Arrays.copyOf(array, Math.max(Math.addExact(size, length), array.length * 2));
  }
}
