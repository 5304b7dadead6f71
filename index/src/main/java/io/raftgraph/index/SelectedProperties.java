package io.raftgraph.index;

import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static io.raftgraph.index.record.StoredProperties.UNLISTED_MARKER;

import com.google.protobuf.WireFormat;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.index.result.CompactWriter;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * The properties that a result has of one element. They are collected before they are written,
 * because the length of the element precedes them. Reusable.
 */
final class SelectedProperties {
  static final long NO_SHAPE = -1;

  private static final int INTS_PER_ITEM = 4;

  /** Each has three bits for its type in the upper half of a shape. */
  private static final int MAX_SHAPE_PROPERTY_COUNT = 10;

  /**
   * For each property: its marker, the offset and the size of its value field or of its unlisted
   * message, and the size of its message.
   */
  private int[] items = new int[8 * INTS_PER_ITEM];

  private int itemEnd;
  private int byteCount;

  void clear() {
    itemEnd = 0;
    byteCount = 0;
  }

  /** Returns the size of the fields that {@link #writeFields} appends. */
  int getByteCount() {
    return byteCount;
  }

  void addProperty(IndexedLabel label, int marker, int start, int end) {
    if (itemEnd == items.length) {
      items = Arrays.copyOf(items, 2 * itemEnd);
    }
    int length = getNameLength(label, marker) + end - start;
    int[] target = items;
    int item = itemEnd;
    target[item + 3] = length;
    target[item + 2] = end - start;
    target[item + 1] = start;
    target[item] = marker;
    itemEnd = item + INTS_PER_ITEM;
    byteCount += 1 + computeUInt32SizeNoTag(length) + length;
  }

  /**
   * Appends each property as field {@code fieldNumber} (1-15).
   *
   * @param array holds the ranges, and a word after each
   * @param labelCode distinguishes {@code label} from all other vertex and edge labels
   */
  void writeFields(
      IndexedLabel label, int labelCode, byte[] array, int fieldNumber, CompactWriter output) {
    WireWriter literals = output.getLiterals();
    long labelDescriptor =
        RepeatedParts.PROPERTY | (long) labelCode << 44 | (long) fieldNumber << 40;
    int[] source = items;
    for (int item = 0; item < itemEnd; item += INTS_PER_ITEM) {
      int length = source[item + 3];
      int valueBytes = source[item + 2];
      int start = source[item + 1];
      int marker = source[item];
      // The part ends after a short string or the start of an unlisted name, or before a number.
      int sharedBytes =
          (array[start] & 7) == WireFormat.WIRETYPE_LENGTH_DELIMITED
                  && (valueBytes <= Long.BYTES || marker == UNLISTED_MARKER)
              ? Math.min(valueBytes, Long.BYTES)
              : 1;
      if (!output.tryRepeatPart(
          labelDescriptor | (long) marker << 32 | length,
          ShortRanges.getLong(array, start) << (Long.SIZE - Byte.SIZE * sharedBytes),
          1 + computeUInt32SizeNoTag(length) + length - valueBytes + sharedBytes)) {
        writeWholeField(label, marker, array, start, valueBytes, fieldNumber, literals);
      } else if (sharedBytes < valueBytes) {
        int offset = literals.reserve(valueBytes - sharedBytes);
        ShortRanges.appendRange(
            array, start + sharedBytes, valueBytes - sharedBytes, literals.array(), offset);
      }
    }
  }

  /**
   * Returns a number that determines the names and types of the properties within their label, or
   * {@link #NO_SHAPE} unless they are few, short and listed.
   */
  long computeShape(byte[] array) {
    if (itemEnd > MAX_SHAPE_PROPERTY_COUNT * INTS_PER_ITEM) {
      return NO_SHAPE;
    }
    int[] source = items;
    int markerMask = 0;
    long types = 0;
    for (int item = 0; item < itemEnd; item += INTS_PER_ITEM) {
      if (source[item] == UNLISTED_MARKER || source[item + 3] > Byte.MAX_VALUE) {
        return NO_SHAPE;
      }
      markerMask |= 1 << source[item];
      types = types << 3 | WireFormat.getTagFieldNumber(array[source[item + 1]]);
    }
    return types << Integer.SIZE | Integer.toUnsignedLong(markerMask);
  }

  /** Appends each value without its tag. The properties must have a shape. */
  void writeValues(byte[] array, WireWriter record) {
    int offset = record.reserve(byteCount);
    byte[] target = record.array();
    int[] source = items;
    for (int item = 0; item < itemEnd; item += INTS_PER_ITEM) {
      offset =
          ShortRanges.appendRange(
              array, source[item + 1] + 1, source[item + 2] - 1, target, offset);
    }
    record.truncate(offset);
  }

  private static void writeWholeField(
      IndexedLabel label,
      int marker,
      byte[] array,
      int start,
      int valueBytes,
      int fieldNumber,
      WireWriter output) {
    int offset =
        Varints.reserveField(output, fieldNumber, getNameLength(label, marker) + valueBytes);
    byte[] target = output.array();
    if (marker != UNLISTED_MARKER) {
      Slice name = label.getNameField(marker);
      offset = ShortRanges.appendRange(name.array(), 0, name.length(), target, offset);
    }
    ShortRanges.appendRange(array, start, valueBytes, target, offset);
  }

  private static int getNameLength(IndexedLabel label, int marker) {
    return marker == UNLISTED_MARKER ? 0 : label.getNameFieldSize(marker);
  }
}
