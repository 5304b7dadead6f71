package io.raftgraph.index;

import static io.raftgraph.protocol.compact.CompactFormat.KIND_NONE;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_UUID;

import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.index.dictionary.DictionaryCursor;
import io.raftgraph.index.record.RecordPrefetcher;
import io.raftgraph.index.record.StoredRows;
import io.raftgraph.index.result.CompactWriter;
import io.raftgraph.index.result.PackedKeys;
import io.raftgraph.protocol.compact.CompactFormat;
import io.raftgraph.protocol.v1.Vertex;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Writes each vertex as a record of a run, which has only its key, values and version. {@link
 * ElementEncoder} writes the first of each shape, and all vertices that are not short or whose key
 * has no packed form. Reusable, by the thread of its reader.
 */
public final class VertexRepeater {
  public static final int BATCH_SIZE = RecordPrefetcher.BATCH_SIZE;

  /** A tag and a length. In a shape, every length has one byte. */
  private static final int HEADER_BYTES = 2;

  private static final int MAX_VERTEX_BYTES = Byte.MAX_VALUE;
  private static final int SHAPE_BITS_PER_PROPERTY = 12;
  private static final int MAX_PROPERTY_COUNT = 5;
  private static final long NO_SHAPE = -1;

  /**
   * Bounds a vertex's record and the start of its run, and the words that overwrite the bytes after
   * them.
   */
  private static final int MAX_ENCODED_BYTES = 128;

  private final IndexReader reader;
  private final CompactWriter output;

  /** By the ordinal of a label and the index of a property: the size of its name field. */
  private final int[][] nameSizes;

  // By the position in the batch.
  private final long[] slots = new long[BATCH_SIZE];
  private final long[] records = new long[BATCH_SIZE];

  /** The names and types of the last row's returned properties, or {@link #NO_SHAPE}. */
  private long shape;

  /** The size of the last row's fields in its vertex. */
  private int detailBytes;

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
    int runIdStart = -1;
    long runShape = NO_SHAPE;
    int position = start;
    for (; position < end; position++) {
      long slot = slots[position];
      int idStart = slot == 0 ? 0 : Short.toUnsignedInt(UnsafeApi.getShort(slot));
      int kind = PackedKeys.getKind(idStart >>> Byte.SIZE);
      int labelSize = ids.findLabelFieldSize(idStart & 0xFF);
      if (kind == KIND_NONE || labelSize == 0) {
        break;
      }
      int keyBytes = kind == KIND_UUID ? 2 * Long.BYTES : Long.BYTES;
      // The values go after the key, so they overwrite nothing if the vertex is no record.
      int recordEnd = writeDetails(records[position], listedMasks, array, offset - 1 + keyBytes);
      int length = labelSize + HEADER_BYTES + CompactFormat.getTextLength(kind) + detailBytes;
      if (shape == NO_SHAPE || length > MAX_VERTEX_BYTES) {
        break;
      }
      if (idStart != runIdStart || shape != runShape) {
        int distance = writer.findPart(offset, descriptor | idStart, shape);
        if (distance == 0) {
          break;
        }
        runIdStart = idStart;
        runShape = shape;
        offset = writer.beginRun(array, offset, CompactFormat.ELEMENT_VERTEX, kind, distance);
        recordEnd = writeDetails(records[position], listedMasks, array, offset - 1 + keyBytes);
      }
      PackedKeys.setIdentifier(
          array, offset - 1, kind, UnsafeApi.getLong(slot + 2), UnsafeApi.getLong(slot + 10));
      offset = writer.endRecord(array, recordEnd, HEADER_BYTES + length);
    }
    writer.getLiterals().truncate(offset);
    return position;
  }

  /**
   * Writes the values and the version of a row at {@code start}, and returns their end. Sets {@link
   * #shape} and {@link #detailBytes}.
   */
  private int writeDetails(long record, int @Nullable [] listedMasks, byte[] array, int start) {
    if (listedMasks == null) {
      shape = 0;
      detailBytes = 0;
      return start;
    }
    shape = NO_SHAPE;
    long row = StoredRows.findRow(record);
    if (row == 0) {
      return start;
    }
    int ordinal = UnsafeApi.getByte(row);
    int[] sizes = nameSizes[ordinal];
    long end = StoredRows.getRowEnd(record);
    int versionSize = StoredRows.getVarintSize(row + 1);
    int size = versionSize;
    int offset = start;
    int byteCount = HEADER_BYTES + 1 + versionSize;
    int propertyCount = 0;
    long types = 0;
    for (long entry = row + 1 + size; size <= Long.BYTES && entry < end; entry += 2 + size) {
      int index = UnsafeApi.getByte(entry);
      size = StoredRows.getValueSize(entry + 1);
      if ((listedMasks[ordinal] >>> index & 1) != 0) {
        if (++propertyCount > MAX_PROPERTY_COUNT) {
          return start;
        }
        // A tag has 7 bits and is not 0, and an index has 5.
        types = types << SHAPE_BITS_PER_PROPERTY | UnsafeApi.getByte(entry + 1) << 5 | index;
        byteCount += HEADER_BYTES + sizes[index] + 1 + size;
        ShortRanges.setLong(array, offset, UnsafeApi.getLong(entry + 2));
        offset += size;
      }
    }
    if (size > Long.BYTES) {
      return start;
    }
    ShortRanges.setLong(array, offset, UnsafeApi.getLong(row + 1));
    shape = types;
    detailBytes = byteCount;
    return offset + versionSize;
  }

  private static int[] getNameSizes(IndexedLabel label) {
    return IntStream.range(0, label.getPropertyCount())
        .map(index -> label.getNameField(index).length())
        .toArray();
  }
}
