package io.raftgraph.index.record;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.raftgraph.index.memory.References;
import io.raftgraph.protocol.v1.Property;
import org.agrona.UnsafeApi;

/**
 * Reads the rows of {@link VertexRecords} in native memory, for the loops over many of them. They
 * leave each unusual row to a cursor.
 */
public final class StoredRows {
  /** Stands for a value that is absent or not an integer of up to 8 encoded bytes. */
  public static final long NO_INTEGER = Long.MIN_VALUE;

  private static final int INTEGER_TAG = Property.INTEGER_VALUE_FIELD_NUMBER << 3;
  private static final long STOP_BITS = 0x8080808080808080L;

  private StoredRows() {}

  /** Returns the address of the row of {@code record}, which may be NULL, or 0. */
  public static long findRow(long record) {
    if (record == References.NULL) {
      return 0;
    }
    long address = References.getAddress(record);
    int directory = UnsafeApi.getShort(address);
    return directory >> Byte.SIZE == VertexRecords.ROW_SECTION
        ? address + 1 + (long) Integer.BYTES * (directory & 0xFF)
        : 0;
  }

  /** {@code record} must have a row. */
  public static long getRowEnd(long record) {
    long address = References.getAddress(record);
    return address + (UnsafeApi.getInt(address + 1) >>> Byte.SIZE);
  }

  /** Returns the size of the varint at {@code address}, or 9 if it has more than 8 bytes. */
  public static int getVarintSize(long address) {
    return 1 + (Long.numberOfTrailingZeros(~UnsafeApi.getLong(address) & STOP_BITS) >>> 3);
  }

  /** Returns the size of a value after its tag, or more than 8 if it has more than 8 bytes. */
  public static int getValueSize(long valueField) {
    int wireType = WireFormat.getTagWireType(UnsafeApi.getByte(valueField));
    if (wireType == WireFormat.WIRETYPE_VARINT) {
      return getVarintSize(valueField + 1);
    }
    return wireType == WireFormat.WIRETYPE_FIXED64
        ? Long.BYTES
        : 1 + Byte.toUnsignedInt(UnsafeApi.getByte(valueField + 1));
  }

  /**
   * Returns a listed property of the row of {@code record}, or {@link #NO_INTEGER}, which it may
   * also do if a long value precedes it.
   *
   * @param propertyIndexes by the ordinal of the row's label; -1 for none
   */
  public static long findInteger(long record, int[] propertyIndexes) {
    long row = findRow(record);
    if (row == 0) {
      return NO_INTEGER;
    }
    int propertyIndex = propertyIndexes[UnsafeApi.getByte(row)];
    long end = getRowEnd(record);
    int size = getVarintSize(row + 1);
    for (long entry = row + 1 + size; size <= Long.BYTES && entry < end; entry += 2 + size) {
      if (UnsafeApi.getShort(entry) == (INTEGER_TAG << Byte.SIZE | propertyIndex)) {
        long word = UnsafeApi.getLong(entry + 2);
        long stopBits = ~word & STOP_BITS;
        return stopBits == 0
            ? NO_INTEGER
            : CodedInputStream.decodeZigZag64(
                Long.compress(word, (stopBits ^ (stopBits - 1)) & ~STOP_BITS));
      }
      size = getValueSize(entry + 1);
    }
    return NO_INTEGER;
  }
}
