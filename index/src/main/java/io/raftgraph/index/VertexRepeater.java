package io.raftgraph.index;

import static io.raftgraph.protocol.compact.CompactFormat.KIND_NONE;

import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.index.dictionary.DictionaryCursor;
import io.raftgraph.index.record.RecordPrefetcher;
import io.raftgraph.index.record.StoredRows;
import io.raftgraph.index.result.CompactWriter;
import io.raftgraph.index.result.PackedKeys;
import io.raftgraph.protocol.v1.Vertex;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Writes each vertex as a copy of an earlier one of the same shape, with its own key, values and
 * version. {@link ElementEncoder} writes the first of each shape, and all vertices that are not
 * short or whose key has no packed form. Reusable, by the thread of its reader.
 */
public final class VertexRepeater {
  public static final int BATCH_SIZE = RecordPrefetcher.BATCH_SIZE;

  /** A tag and a length. In a shape, every length has one byte. */
  private static final int HEADER_BYTES = 2;

  private static final int MAX_VERTEX_BYTES = Byte.MAX_VALUE;
  private static final int SHAPE_BITS_PER_PROPERTY = 16;
  private static final int MAX_PROPERTY_COUNT = 3;
  private static final long NO_SHAPE = -1;

  /** Bounds a vertex's sequences, and the words that overwrite the bytes after them. */
  private static final int MAX_ENCODED_BYTES = 128;

  private final IndexReader reader;
  private final CompactWriter output;

  /** By the ordinal of a label and the index of a property: the size of its name field. */
  private final int[][] nameSizes;

  // By the position in the batch.
  private final long[] slots = new long[BATCH_SIZE];
  private final long[] records = new long[BATCH_SIZE];

  public VertexRepeater(IndexReader reader, CompactWriter output) {
    this.reader = reader;
    this.output = output;
    List<IndexedLabel> labels = reader.getLayout().getVertexLabels();
    nameSizes = labels.stream().map(VertexRepeater::getNameSizes).toArray(int[][]::new);
  }

  /** Loads at most {@link #BATCH_SIZE} vertices, which may have negative ids, as the batch. */
  public void loadBatch(int[] vertices, int start, int count, boolean loadsRows) {
    reader.checkOpen();
    reader.ids.loadSlots(vertices, start, count, slots);
    if (loadsRows) {
      reader.records.loadRecords(vertices, start, count, records);
    }
  }

  /**
   * Appends the batch's vertices from {@code start} to before {@code end} as {@link Vertex} fields
   * without {@code hops}. Returns the position of the first that it cannot write, which the caller
   * must append next, or {@code end}.
   *
   * @param listedMasks by the ordinal of a label, the returned properties; null for only ids
   */
  public int writeVertices(int fieldNumber, int start, int end, int @Nullable [] listedMasks) {
    CompactWriter writer = output;
    DictionaryCursor ids = reader.ids;
    byte[] array = writer.beginSequences((end - start) * MAX_ENCODED_BYTES);
    int offset = writer.getLiterals().size();
    long descriptor =
        RepeatedParts.VERTEX
            | (long) fieldNumber << Integer.SIZE
            | (listedMasks == null ? 0 : 1L << 40);
    int position = start;
    for (; position < end; position++) {
      long slot = slots[position];
      int idStart = slot == 0 ? 0 : Short.toUnsignedInt(UnsafeApi.getShort(slot));
      int kind = PackedKeys.getKind(idStart >>> Byte.SIZE);
      int labelSize = ids.findLabelFieldSize(idStart & 0xFF);
      if (kind == KIND_NONE || labelSize == 0) {
        break;
      }
      int maxDetailBytes = MAX_VERTEX_BYTES - labelSize - HEADER_BYTES - PackedKeys.MAX_TEXT_BYTES;
      long shape =
          listedMasks == null ? 0 : computeShape(records[position], listedMasks, maxDetailBytes);
      int distance =
          shape == NO_SHAPE || maxDetailBytes < 0
              ? 0
              : writer.findPart(offset, descriptor | idStart, shape);
      if (distance == 0) {
        break;
      }
      offset = writer.endSequence(array, offset, 2 * HEADER_BYTES + labelSize, distance);
      offset =
          writer.appendIdentifier(
              array, offset, kind, UnsafeApi.getLong(slot + 2), UnsafeApi.getLong(slot + 10));
      if (listedMasks != null) {
        offset = writeDetails(records[position], listedMasks, distance, array, offset);
      }
    }
    writer.getLiterals().truncate(offset);
    return position;
  }

  /** Returns what determines the bytes around a row's values and version, or {@link #NO_SHAPE}. */
  private long computeShape(long record, int[] listedMasks, int maxDetailBytes) {
    long row = StoredRows.findRow(record);
    if (row == 0) {
      return NO_SHAPE;
    }
    int ordinal = UnsafeApi.getByte(row);
    int[] sizes = nameSizes[ordinal];
    long end = StoredRows.getRowEnd(record);
    int size = StoredRows.getVarintSize(row + 1);
    long shape = size;
    int detailBytes = HEADER_BYTES + 1 + size;
    int propertyCount = 0;
    for (long entry = row + 1 + size; size <= Long.BYTES && entry < end; entry += 2 + size) {
      int index = UnsafeApi.getByte(entry);
      size = StoredRows.getValueSize(entry + 1);
      if ((listedMasks[ordinal] >>> index & 1) != 0) {
        // A tag has 7 bits, a size 4, and an index 5.
        shape = shape << SHAPE_BITS_PER_PROPERTY | UnsafeApi.getByte(entry + 1) << 9 | size << 5;
        shape |= index;
        detailBytes += HEADER_BYTES + sizes[index] + 1 + size;
        propertyCount++;
      }
    }
    return size > Long.BYTES || propertyCount > MAX_PROPERTY_COUNT || detailBytes > maxDetailBytes
        ? NO_SHAPE
        : shape;
  }

  private int writeDetails(long record, int[] listedMasks, int distance, byte[] array, int start) {
    long row = StoredRows.findRow(record);
    int ordinal = UnsafeApi.getByte(row);
    int[] sizes = nameSizes[ordinal];
    long end = StoredRows.getRowEnd(record);
    int versionSize = StoredRows.getVarintSize(row + 1);
    int offset = start;
    int sharedBytes = HEADER_BYTES;
    for (long entry = row + 1 + versionSize; entry < end; ) {
      int index = UnsafeApi.getByte(entry);
      int size = StoredRows.getValueSize(entry + 1);
      if ((listedMasks[ordinal] >>> index & 1) != 0) {
        sharedBytes += HEADER_BYTES + sizes[index] + 1;
        offset = output.endSequence(array, offset, sharedBytes, distance);
        ShortRanges.setLong(array, offset, UnsafeApi.getLong(entry + 2));
        offset += size;
        sharedBytes = 0;
      }
      entry += 2 + size;
    }
    if (sharedBytes > 0) {
      offset = output.endSequence(array, offset, sharedBytes, distance);
    }
    array[offset] = Vertex.VERSION_FIELD_NUMBER << 3;
    ShortRanges.setLong(array, offset + 1, UnsafeApi.getLong(row + 1));
    return offset + 1 + versionSize;
  }

  private static int[] getNameSizes(IndexedLabel label) {
    return IntStream.range(0, label.getPropertyCount())
        .map(index -> label.getNameField(index).length())
        .toArray();
  }
}
