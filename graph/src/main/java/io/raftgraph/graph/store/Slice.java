package io.raftgraph.graph.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable view of a range of a byte array, compared by its unsigned bytes. */
public final class Slice implements Comparable<Slice> {
  private static final byte[] EMPTY = new byte[0];
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private byte[] array = EMPTY;
  private int offset;
  private int length;

  public static Slice of(byte[] array) {
    return new Slice().wrap(array);
  }

  public static Slice of(String text) {
    return of(text.getBytes(UTF_8));
  }

  @SuppressWarnings("ReferenceEquality")
  public Slice wrap(byte[] array, int offset, int length) {
    // Skipping the store avoids the collector's write barrier when the array is unchanged.
    if (this.array != array) {
      this.array = array;
    }
    this.offset = offset;
    this.length = length;
    return this;
  }

  public Slice wrap(byte[] array) {
    return wrap(array, 0, array.length);
  }

  public Slice wrap(Slice other) {
    return wrap(other.array, other.offset, other.length);
  }

  /** Views the content of {@code writer}, until its next write. */
  public Slice wrap(WireWriter writer) {
    return wrap(writer.array(), 0, writer.size());
  }

  /** Makes this view empty, so that it no longer retains its array. */
  public void release() {
    wrap(EMPTY);
  }

  public byte[] array() {
    return array;
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return length;
  }

  /** Returns the offset in {@link #array} after the last byte. */
  public int end() {
    return offset + length;
  }

  public boolean isEmpty() {
    return length == 0;
  }

  public byte[] toByteArray() {
    return Arrays.copyOfRange(array, offset, end());
  }

  /** Returns a slice over a copy of the bytes. */
  public Slice copy() {
    return of(toByteArray());
  }

  public String toUtf8String() {
    return new String(array, offset, length, UTF_8);
  }

  public <T> T parseMessage(Parser<T> parser) {
    try {
      return parser.parseFrom(array, offset, length);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("invalid protobuf message of " + length + " bytes", e);
    }
  }

  public void writeTo(WireWriter writer) {
    writer.writeRaw(array, offset, length);
  }

  /** Writes the bytes after their length as a varint. */
  public void writeDelimited(WireWriter writer) {
    if (length > Byte.MAX_VALUE) {
      writeTo(writer.writeVarint(length));
      return;
    }
    int start = writer.reserve(1 + length);
    byte[] target = writer.array();
    target[start] = (byte) length;
    ShortRanges.appendRange(array, offset, length, target, start + 1);
  }

  /** Writes the bytes as a length-delimited protobuf field. */
  public void writeField(WireWriter writer, int fieldNumber) {
    int start = Varints.reserveField(writer, fieldNumber, length);
    ShortRanges.appendRange(array, offset, length, writer.array(), start);
  }

  /** Reads a varint length from {@code reader} and views that many following bytes. */
  public Slice readDelimited(WireReader reader) {
    int byteCount = reader.readVarint32();
    return wrap(reader.array(), reader.skip(byteCount), byteCount);
  }

  /** Returns the XXH3-64 hash of the bytes. The snapshot format depends on it. */
  public long hash64() {
    return hash64(array, offset, length);
  }

  static long hash64(byte[] array, int offset, int length) {
    return HASHER.hashBytesToLong(array, offset, length);
  }

  @Override
  public int compareTo(Slice other) {
    return Arrays.compareUnsigned(array, offset, end(), other.array, other.offset, other.end());
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof Slice other
        && length == other.length
        && ShortRanges.areEqual(array, offset, other.array, other.offset, length);
  }

  @Override
  public int hashCode() {
    return (int) hash64();
  }

  /** Omits the content, because keys and values must not reach logs. */
  @Override
  public String toString() {
    return "Slice[" + length + " bytes]";
  }
}
