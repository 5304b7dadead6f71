package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.ShortRanges.ARRAY_BASE;

import com.google.protobuf.CodedInputStream;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * The edges after the position of an {@link EdgeCursor} that can be read without its merge logic:
 * they are in one batch of one layer, are short, and have one neighbor label from the dictionary. A
 * run ends at the first other edge, which the cursor then reads. Reusable; not thread-safe.
 *
 * <p>A {@code write} method appends at {@code offset} and returns the new offset. More than {@link
 * #MAX_FIELD_BYTES} of {@code target} must remain.
 */
public final class EdgeRun implements PropertySource {
  public static final int MAX_FIELD_BYTES = Byte.MAX_VALUE + 1 + ShortRanges.MAX_BYTES;

  private static final int NO_SYMBOL = Integer.MIN_VALUE;

  private final WireWriter nameBuffer = new WireWriter(0);
  private final Slice prefix = new Slice();
  private byte[] array = new byte[0];
  private SymbolTable prefixes = Snapshot.EMPTY.propertyPrefixes;
  private int batchEnd;
  private long excludedMs;

  private int labelSymbol;
  private int maxNeighborKeyBytes;

  /** What precedes the key's length in a delimited neighbor id, without the id's length. */
  private final byte[] neighborPrefix = new byte[2 * MAX_FIELD_BYTES];

  private int neighborPrefixBytes;

  private int recordOffset;
  private int neighborKeyOffset;
  private int keyOffset;
  private int recordEnd;
  private long timestampMs;
  private long integerValue;

  /**
   * Starts after the record of {@code reader}, and ends before a timestamp up to {@code
   * newestExcludedMs}.
   */
  @SuppressWarnings("ReferenceEquality")
  void open(GraphView view, RecordReader reader, long newestExcludedMs) {
    EdgeRecord record = reader.record;
    if (array != record.array) {
      array = record.array;
    }
    if (prefixes != view.propertyPrefixes) {
      prefixes = view.propertyPrefixes;
    }
    recordOffset = record.start;
    recordEnd = record.end;
    batchEnd = reader.batchEnd;
    excludedMs = newestExcludedMs;
    labelSymbol = array[record.identityOffset];
    if (labelSymbol < 0
        || SymbolTable.isInline(array, record.identityOffset)
        || !setNeighborLabel(view.labels, labelSymbol >>> 1)) {
      labelSymbol = NO_SYMBOL;
    }
  }

  /** Returns the offset of the last record that the run or its cursor has read. */
  int getRecordOffset() {
    return recordOffset;
  }

  long hashIdentity() {
    int identityOffset = neighborKeyOffset - 2;
    return Slice.hash64(array, identityOffset, getVersionOffset() - identityOffset);
  }

  public boolean next() {
    int offset = recordEnd;
    // A batch is followed by padding, so this word and the next exist.
    long word = UnsafeApi.getLong(array, ARRAY_BASE + offset);
    int end = offset + 1 + (byte) word;
    if (!EdgeRecord.hasShortHead(word) || end > batchEnd) {
      return false;
    }
    long nextMs = EdgeRecord.decodeTimestamp(word);
    int symbolOffset = offset + 1 + Varints.getLength(word >>> Byte.SIZE);
    int symbolAndLength = UnsafeApi.getShort(array, ARRAY_BASE + symbolOffset);
    int neighborKeyBytes = symbolAndLength >> Byte.SIZE;
    if (nextMs <= excludedMs
        || (byte) symbolAndLength != labelSymbol
        || neighborKeyBytes <= 0
        || neighborKeyBytes > maxNeighborKeyBytes) {
      return false;
    }
    recordOffset = offset;
    neighborKeyOffset = symbolOffset + 2;
    keyOffset = symbolOffset + 2 + neighborKeyBytes;
    recordEnd = end;
    timestampMs = nextMs;
    return true;
  }

  /** Writes the encoded id of the neighbor after its length. */
  public int writeNeighbor(byte[] target, int offset) {
    Objects.checkIndex(offset, target.length - MAX_FIELD_BYTES);
    int keyBytes = keyOffset - neighborKeyOffset;
    int lengthOffset =
        ShortRanges.copyUnchecked(neighborPrefix, 0, neighborPrefixBytes, target, offset + 1);
    UnsafeApi.putByte(target, ARRAY_BASE + offset, (byte) (neighborPrefixBytes + 1 + keyBytes));
    UnsafeApi.putByte(target, ARRAY_BASE + lengthOffset, (byte) keyBytes);
    return ShortRanges.copyUnchecked(array, neighborKeyOffset, keyBytes, target, lengthOffset + 1);
  }

  /** Writes the timestamp as 8 little-endian bytes. */
  public int writeTimestamp(byte[] target, int offset) {
    ShortRanges.setLong(target, offset, timestampMs);
    return offset + Long.BYTES;
  }

  /** Writes the version as a varint. */
  public int writeVersion(byte[] target, int offset) {
    int versionOffset = getVersionOffset();
    return ShortRanges.appendRange(
        array, versionOffset, Varints.skip(array, versionOffset) - versionOffset, target, offset);
  }

  /** Writes the edge's key after its length. */
  public int writeKey(byte[] target, int offset) {
    target[offset] = array[keyOffset];
    return ShortRanges.appendRange(array, keyOffset + 1, array[keyOffset], target, offset + 1);
  }

  /** Appends the encoded {@code PropertyMap}. */
  public void writeProperties(WireWriter output) {
    PropertyCodec.expand(
        array,
        Varints.skip(array, getVersionOffset()),
        recordEnd,
        prefixes,
        PropertyMap.PROPERTIES_FIELD_NUMBER,
        output);
  }

  /** Returns the argument of {@link #findInteger} for the property {@code name}. */
  public int findIntegerSymbol(Slice name) {
    name.writeField(nameBuffer.clear(), Property.NAME_FIELD_NUMBER);
    return 2
        * prefixes.findId(
            prefix.wrap(nameBuffer.writeByte(Property.INTEGER_VALUE_FIELD_NUMBER << 3)));
  }

  /**
   * Sets {@link #integerValue}. If it returns false, {@link #findProperty} may still find the name.
   */
  public boolean findInteger(int symbol) {
    int offset = Varints.skip(array, getVersionOffset());
    while (offset < recordEnd && array[offset] >= 0 && !SymbolTable.isInline(array, offset)) {
      if (array[offset] == symbol) {
        integerValue = CodedInputStream.decodeZigZag64(Varints.readLong(array, offset + 1));
        return true;
      }
      int tag = prefixes.getEntryBytes()[prefixes.getEntryOffset(array[offset] / 2 + 1) - 1];
      offset = PropertyCodec.skipValue(tag, array, offset + 1);
    }
    return false;
  }

  public long integerValue() {
    return integerValue;
  }

  @Override
  public boolean findProperty(Slice name, PropertyReader result) {
    return PropertyCodec.findProperty(
        array, Varints.skip(array, getVersionOffset()), recordEnd, name, prefixes, result);
  }

  private int getVersionOffset() {
    return keyOffset + 1 + array[keyOffset];
  }

  private boolean setNeighborLabel(SymbolTable labels, int id) {
    int labelOffset = labels.getEntryOffset(id);
    int labelBytes = labels.getEntryOffset(id + 1) - labelOffset;
    neighborPrefix[0] = VertexIds.LABEL_TAG;
    neighborPrefix[1] = (byte) labelBytes;
    neighborPrefix[
            ShortRanges.copyUnchecked(
                labels.getEntryBytes(), labelOffset, labelBytes, neighborPrefix, 2)] =
        VertexIds.KEY_TAG;
    neighborPrefixBytes = labelBytes + 3;
    maxNeighborKeyBytes = Byte.MAX_VALUE - 1 - neighborPrefixBytes;
    return labelBytes > 0;
  }
}
