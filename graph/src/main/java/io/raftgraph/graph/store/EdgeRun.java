package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.ShortRanges.ARRAY_BASE;

import com.google.protobuf.CodedInputStream;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Objects;
import java.util.function.Predicate;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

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

  /** A sum of this many varints of up to 8 bytes cannot overflow. */
  private static final int MAX_SUMMAND_COUNT = 256;

  private final WireWriter nameBuffer = new WireWriter(0);
  private final Slice prefix = new Slice();
  private final Slice neighbor = Slice.of(new byte[2 * MAX_FIELD_BYTES]);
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
  private int neighborKeyBytes;
  private int keyOffset;
  private int recordEnd;
  private long timestampMs;
  private long sum;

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
    int identityOffset = neighborKeyOffset - 1;
    return Slice.hash64(array, identityOffset, getVersionOffset() - identityOffset);
  }

  public boolean next() {
    int offset = recordEnd;
    // A batch is followed by padding, so this word and the next exist.
    long word = UnsafeApi.getLong(array, ARRAY_BASE + offset);
    int neighborOffset = findNeighborKey(offset, word);
    int keyBytes = neighborOffset < 0 ? 0 : KeyCodec.getLength(array, neighborOffset);
    if (keyBytes == 0 || keyBytes > maxNeighborKeyBytes) {
      return false;
    }
    recordOffset = offset;
    neighborKeyOffset = neighborOffset;
    keyOffset = KeyCodec.skipKey(array, neighborOffset);
    recordEnd = offset + 1 + (byte) word;
    neighborKeyBytes = keyBytes;
    return true;
  }

  /** Writes the encoded id of the neighbor after its length. */
  public int writeNeighbor(byte[] target, int offset) {
    Objects.checkIndex(offset, target.length - MAX_FIELD_BYTES);
    int keyBytes = neighborKeyBytes;
    int lengthOffset =
        ShortRanges.copyUnchecked(neighborPrefix, 0, neighborPrefixBytes, target, offset + 1);
    UnsafeApi.putByte(target, ARRAY_BASE + offset, (byte) (neighborPrefixBytes + 1 + keyBytes));
    UnsafeApi.putByte(target, ARRAY_BASE + lengthOffset, (byte) keyBytes);
    return KeyCodec.decodeKey(array, neighborKeyOffset, target, lengthOffset + 1);
  }

  /** Returns the encoded id of the neighbor, which is valid until the next call. */
  public Slice getNeighbor() {
    return neighbor.wrap(neighbor.array(), 1, writeNeighbor(neighbor.array(), 0) - 1);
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
    Objects.checkFromIndexSize(offset, MAX_FIELD_BYTES, target.length);
    target[offset] = (byte) KeyCodec.getLength(array, keyOffset);
    return KeyCodec.decodeKey(array, keyOffset, target, offset + 1);
  }

  /** Appends the properties that {@code nameFilter} accepts, or all, as a {@code PropertyMap}. */
  public void writeProperties(@Nullable Predicate<Slice> nameFilter, WireWriter output) {
    PropertyCodec.expand(
        array, Varints.skip(array, getVersionOffset()), recordEnd, prefixes, nameFilter, output);
  }

  /** Returns the argument of {@link #sumIntegers} for the property {@code name}. */
  public int findIntegerSymbol(Slice name) {
    name.writeField(nameBuffer.clear(), Property.NAME_FIELD_NUMBER);
    return 2
        * prefixes.findId(
            prefix.wrap(nameBuffer.writeByte(Property.INTEGER_VALUE_FIELD_NUMBER << 3)));
  }

  /**
   * Advances over up to {@code maxCount} edges, sets {@link #getSum} to the sum of their property
   * {@code symbol}, and returns their number. It may stop before the end of the run. The accessors
   * of the current edge are undefined until {@link #next} returns true.
   */
  public int sumIntegers(int symbol, int maxCount) {
    byte[] bytes = array;
    int offset = recordEnd;
    int countLimit = symbol < 0 ? 0 : Math.min(maxCount, MAX_SUMMAND_COUNT);
    int count = 0;
    long total = 0;
    for (; count < countLimit; count++) {
      long word = UnsafeApi.getLong(bytes, ARRAY_BASE + offset);
      int neighborOffset = findNeighborKey(offset, word);
      if (neighborOffset < 0) {
        break;
      }
      int end = offset + 1 + (byte) word;
      int propertyOffset =
          Varints.skip(bytes, KeyCodec.skipKey(bytes, KeyCodec.skipKey(bytes, neighborOffset)));
      if (bytes[propertyOffset] != symbol) {
        propertyOffset = PropertyCodec.findSymbol(bytes, propertyOffset, end, symbol, prefixes);
      }
      long value = UnsafeApi.getLong(bytes, ARRAY_BASE + propertyOffset + 1);
      if (propertyOffset == end || (~value & Varints.CONTINUATION_BITS) == 0) {
        break;
      }
      total += CodedInputStream.decodeZigZag64(Varints.decodeWord(value));
      recordOffset = offset;
      offset = end;
    }
    recordEnd = offset;
    sum = total;
    return count;
  }

  public long getSum() {
    return sum;
  }

  @Override
  public boolean findProperty(Slice name, PropertyReader result) {
    return PropertyCodec.findProperty(
        array, Varints.skip(array, getVersionOffset()), recordEnd, name, prefixes, result);
  }

  /**
   * Returns -1 unless the record at {@code offset}, which starts with {@code word}, is in the run.
   * Sets {@link #timestampMs}.
   */
  private int findNeighborKey(int offset, long word) {
    long nextMs = EdgeRecord.decodeTimestamp(word);
    timestampMs = nextMs;
    if (!EdgeRecord.hasShortHead(word)
        || offset + (byte) word >= batchEnd
        || nextMs <= excludedMs) {
      return -1;
    }
    int symbolOffset = offset + 1 + Varints.getLength(word >>> Byte.SIZE);
    return array[symbolOffset] == labelSymbol ? symbolOffset + 1 : -1;
  }

  private int getVersionOffset() {
    return KeyCodec.skipKey(array, keyOffset);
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
