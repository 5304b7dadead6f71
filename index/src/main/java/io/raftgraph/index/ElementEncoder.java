package io.raftgraph.index;

import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeUInt64SizeNoTag;

import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.KeyCodec;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.index.dictionary.DictionaryCursor;
import io.raftgraph.index.result.CompactWriter;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Writes the vertices and edges of a response, from their stored form. Field numbers are from 1 to
 * 15. Reusable, by the thread of its reader.
 */
public final class ElementEncoder {
  public static final long NO_HOPS = -1;

  private final DictionaryCursor ids;
  private final CompactWriter output;
  private final WireWriter literals;

  /** Consecutive edges of a result usually have one owner. */
  private final WireWriter ownerId = new WireWriter();

  private final EdgeRepeater repeater;

  private int encodedOwner;

  public ElementEncoder(IndexReader reader, CompactWriter output) {
    this.ids = reader.ids;
    this.output = output;
    this.literals = output.getLiterals();
    this.repeater = new EdgeRepeater(ids, output);
  }

  /** Must precede each response, because vertex ids are reused. */
  public void beginResponse() {
    encodedOwner = IndexReader.NO_VERTEX;
    repeater.beginResponse();
  }

  /**
   * Appends a {@link Vertex}.
   *
   * @param row if present, it is at {@code vertex}, and has selected its properties
   * @param hopCount may be {@link #NO_HOPS}
   */
  public void writeVertex(
      int fieldNumber, int vertex, @Nullable IndexedVertexCursor row, long hopCount) {
    int length = ids.moveTo(vertex);
    int propertyBytes = 0;
    long version = 0;
    if (row != null) {
      propertyBytes = row.getSelectedBytes();
      version = row.version();
      length += getFieldSize(propertyBytes) + 1 + computeUInt64SizeNoTag(version);
    }
    if (hopCount != NO_HOPS) {
      length += 1 + computeUInt64SizeNoTag(hopCount);
    }
    writeId(fieldNumber, length);
    if (row != null) {
      writeFieldHeader(Vertex.PROPERTIES_FIELD_NUMBER, propertyBytes);
      row.writeSelected(PropertyMap.PROPERTIES_FIELD_NUMBER, output);
      Varints.writeLongField(literals, Vertex.VERSION_FIELD_NUMBER, version);
    }
    if (hopCount != NO_HOPS) {
      Varints.writeLongField(literals, Vertex.HOPS_FIELD_NUMBER, hopCount);
    }
  }

  /**
   * Appends the current {@link Edge} of {@code edge}, which has selected its properties. Its
   * version is 0 unless the index has it.
   */
  public void writeEdge(int fieldNumber, int owner, boolean isIncoming, IndexedEdgeCursor edge) {
    if (owner != encodedOwner) {
      encodedOwner = owner;
      ids.writeEncodedId(owner, ownerId.clear());
    }
    IndexedLabel label = edge.getStoredLabel();
    byte[] tail = edge.getEntryArray();
    int keyLength = KeyCodec.getLength(tail, 0);
    long version = label.isWhole() ? edge.version() : 0;
    int neighborBytes = ids.moveTo(edge.neighbor());
    int sharedBytes = getFieldSize(ownerId.size()) + getFieldSize(label.getName().length());
    int length =
        sharedBytes
            + getFieldSize(neighborBytes)
            + (keyLength == 0 ? 0 : getFieldSize(keyLength))
            + (1 + computeUInt64SizeNoTag(edge.timestampMs()))
            + edge.getSelectedBytes()
            + (1 + computeUInt64SizeNoTag(version));
    if (repeater.tryRepeatEdge(
        edge,
        new EdgeRepeater.EdgeField(
            fieldNumber,
            getFieldSize(length),
            owner,
            isIncoming,
            neighborBytes,
            keyLength,
            version))) {
      return;
    }
    writeFieldHeader(fieldNumber, length);
    if (isIncoming) {
      writeIncomingEnds(label, neighborBytes, sharedBytes);
    } else {
      writeOutgoingEnds(label, neighborBytes, sharedBytes);
    }
    if (keyLength > 0) {
      writeFieldHeader(Edge.KEY_FIELD_NUMBER, keyLength);
      output.writeKey(tail, 0);
    }
    Varints.writeLongField(literals, Edge.TIMESTAMP_MS_FIELD_NUMBER, edge.timestampMs());
    edge.writeSelected(Edge.PROPERTIES_FIELD_NUMBER, output);
    Varints.writeLongField(literals, Edge.VERSION_FIELD_NUMBER, version);
  }

  private void writeOutgoingEnds(IndexedLabel label, int neighborBytes, int sharedBytes) {
    int headerCode = ids.getHeaderCode();
    if (headerCode == DictionaryCursor.NO_HEADER_CODE
        || !output.tryRepeatPart(
            RepeatedParts.OUT_EDGE_START | (long) label.getOrdinal() << Integer.SIZE | headerCode,
            encodedOwner,
            sharedBytes + getFieldSize(neighborBytes) - ids.getKeyLength())) {
      writeOwner(Edge.SOURCE_FIELD_NUMBER);
      label.getName().writeField(literals, Edge.LABEL_FIELD_NUMBER);
      writeFieldHeader(Edge.TARGET_FIELD_NUMBER, neighborBytes);
      ids.writeHeader(literals);
    }
    ids.writeKey(output);
  }

  private void writeIncomingEnds(IndexedLabel label, int neighborBytes, int sharedBytes) {
    writeId(Edge.SOURCE_FIELD_NUMBER, neighborBytes);
    if (!output.tryRepeatPart(
        RepeatedParts.IN_EDGE_END | label.getOrdinal(), encodedOwner, sharedBytes)) {
      label.getName().writeField(literals, Edge.LABEL_FIELD_NUMBER);
      writeOwner(Edge.TARGET_FIELD_NUMBER);
    }
  }

  private void writeOwner(int fieldNumber) {
    writeFieldHeader(fieldNumber, ownerId.size());
    literals.writeRaw(ownerId.array(), 0, ownerId.size());
  }

  /** Appends the header of a field of {@code length} bytes, and the current id as their start. */
  private void writeId(int fieldNumber, int length) {
    int headerCode = ids.getHeaderCode();
    if (headerCode == DictionaryCursor.NO_HEADER_CODE
        || !output.tryRepeatPart(
            RepeatedParts.ID_HEADER | (long) fieldNumber << Integer.SIZE | headerCode,
            length,
            1 + computeUInt32SizeNoTag(length) + ids.getHeaderLength())) {
      writeFieldHeader(fieldNumber, length);
      ids.writeHeader(literals);
    }
    ids.writeKey(output);
  }

  private void writeFieldHeader(int fieldNumber, int length) {
    Varints.writeTaggedLong(literals, Varints.getDelimitedTag(fieldNumber), length);
  }

  private static int getFieldSize(int length) {
    return 1 + computeUInt32SizeNoTag(length) + length;
  }
}
