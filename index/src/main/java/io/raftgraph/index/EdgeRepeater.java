package io.raftgraph.index;

import static io.raftgraph.protocol.compact.CompactFormat.ELEMENT_IN_EDGE;
import static io.raftgraph.protocol.compact.CompactFormat.ELEMENT_OUT_EDGE;

import com.google.protobuf.CodedOutputStream;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.index.dictionary.DictionaryCursor;
import io.raftgraph.index.result.CompactWriter;
import io.raftgraph.index.result.PackedKeys;
import io.raftgraph.protocol.compact.CompactFormat;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Writes an edge as a record of a run, if it directly follows an edge of the same list and shape.
 * Reusable, by the thread of its reader.
 */
final class EdgeRepeater {
  /** A tag, and a length of two bytes. */
  private static final int MAX_FIELD_BYTES = 3 + (1 << 14) - 1;

  /** A tag, and a length of one byte. */
  private static final int MAX_SHORT_FIELD_BYTES = 2 + Byte.MAX_VALUE;

  private static final int NO_EDGE = -1;

  private final DictionaryCursor ids;
  private final CompactWriter output;

  // The previous edge.
  private int previousEnd = NO_EDGE;
  private int previousFieldBytes;
  private int previousOwner;
  private long previousShape;
  private long previousPropertyShape;
  private long previousTimestampMs;

  /** The records in the run of the previous edge, or 0 if that was no record. */
  private int recordCount;

  EdgeRepeater(DictionaryCursor ids, CompactWriter output) {
    this.ids = ids;
    this.output = output;
  }

  void beginResponse() {
    previousEnd = NO_EDGE;
  }

  /** The sizes and numbers of an edge that {@link ElementEncoder} has computed. */
  record EdgeField(
      int fieldNumber,
      int fieldBytes,
      int owner,
      boolean isIncoming,
      int neighborBytes,
      int keyLength,
      long version) {}

  /**
   * Appends the current edge of {@code edge}, whose neighbor is the current vertex of the
   * dictionary's cursor. If this returns false, the caller must append that edge next.
   */
  boolean tryRepeatEdge(IndexedEdgeCursor edge, EdgeField field) {
    long propertyShape =
        output.isEnabled() ? edge.computeSelectedShape() : SelectedProperties.NO_SHAPE;
    if (propertyShape == SelectedProperties.NO_SHAPE
        || ids.getHeaderCode() == DictionaryCursor.NO_HEADER_CODE
        || Math.max(field.neighborBytes, field.keyLength) > Byte.MAX_VALUE
        || field.fieldBytes > MAX_FIELD_BYTES) {
      previousEnd = NO_EDGE;
      return false;
    }
    long shape =
        (long) edge.getStoredLabel().getOrdinal() << Integer.SIZE
            | ids.getSymbol() << Byte.SIZE
            | field.fieldNumber << 3
            | (field.isIncoming ? 4 : 0)
            | (field.keyLength > 0 ? 2 : 0)
            | (field.fieldBytes > MAX_SHORT_FIELD_BYTES ? 1 : 0);
    int start = output.getDecodedLength();
    boolean isRepeated =
        start == previousEnd
            && field.owner == previousOwner
            && shape == previousShape
            && propertyShape == previousPropertyShape;
    if (isRepeated) {
      writeRecord(edge, field);
    } else {
      previousOwner = field.owner;
      previousShape = shape;
      previousPropertyShape = propertyShape;
      recordCount = 0;
    }
    previousEnd = start + field.fieldBytes;
    previousFieldBytes = field.fieldBytes;
    return isRepeated;
  }

  private void writeRecord(IndexedEdgeCursor edge, EdgeField field) {
    if (recordCount++ % CompactFormat.MAX_RECORD_COUNT == 0) {
      output.beginRun(field.isIncoming ? ELEMENT_IN_EDGE : ELEMENT_OUT_EDGE, previousFieldBytes);
      previousTimestampMs = 0;
    }
    WireWriter record = output.beginRecord();
    ids.writeRecordKey(record);
    if (field.keyLength > 0) {
      PackedKeys.writeRecordKey(edge.getEntryArray(), 0, record);
    }
    Varints.writeLong(
        record, CodedOutputStream.encodeZigZag64(edge.timestampMs() - previousTimestampMs));
    previousTimestampMs = edge.timestampMs();
    edge.writeSelectedValues(record);
    Varints.writeLong(record, field.version);
    output.endRecord(field.fieldBytes);
  }
}
