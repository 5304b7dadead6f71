package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.PropertySource;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * A reusable cursor over a record of {@link ExpandOperator}.
 *
 * <p>A record is a status byte, then the selected edges. An edge is its delimited neighbor and its
 * delimited details. The details are empty for {@link ExpandOutput.Neighbors}, and are decoded only
 * on demand.
 */
public final class EdgeListReader implements PropertySource {
  /** The status of a record that has all matches. */
  public static final byte COMPLETE = 0;

  /** The status of a record from which the limit dropped a match. */
  public static final byte LIMITED = 1;

  /** The status of the record of a vertex above {@code max_degree}. */
  public static final byte SKIPPED = 2;

  /** The status of the record of a vertex that does not exist, if the step checks that. */
  public static final byte MISSING = 3;

  private static final byte[] NO_BYTES = {};

  private final Slice neighbor = new Slice();
  private byte[] array = NO_BYTES;
  private int recordEnd;
  private int edgeOffset;
  private int detailsOffset;
  private int edgeEnd;

  /** Appends {@code row} with no details other than, optionally, its timestamp. */
  static void writeNeighbor(EdgeRow row, boolean hasTimestamp, WireWriter output) {
    row.neighbor().writeDelimited(output);
    if (hasTimestamp) {
      output.writeByte(Long.BYTES).writeLong(row.timestampMs());
    } else {
      output.writeByte(0);
    }
  }

  static void writeEdge(EdgeRow row, Projection projection, WireWriter output) {
    row.neighbor().writeDelimited(output);
    int start = output.beginDelimited();
    output
        .writeLong(row.timestampMs())
        .writeBoolean(row.direction() == EdgeDirection.IN)
        .writeVarint(row.version());
    row.label().writeDelimited(output);
    row.key().writeDelimited(output);
    row.writeProperties(projection, output);
    output.endDelimited(start);
  }

  public static byte getStatus(Slice record) {
    return record.array()[record.offset()];
  }

  /** Moves before the first edge of {@code record}. */
  public void open(Slice record) {
    array = record.array();
    edgeEnd = record.offset() + 1;
    recordEnd = record.end();
  }

  /** Moves to the edge that {@link #copyTo} wrote at {@code offset} of {@code buffer}. */
  public void openCopy(WireWriter buffer, int offset) {
    array = buffer.array();
    edgeEnd = offset;
    recordEnd = buffer.size();
    next();
  }

  public boolean hasNext() {
    return edgeEnd < recordEnd;
  }

  public boolean next() {
    if (!hasNext()) {
      return false;
    }
    edgeOffset = edgeEnd;
    int neighborEnd = Varints.wrapDelimited(array, edgeOffset, neighbor).end();
    edgeEnd = Varints.skipDelimited(array, neighborEnd);
    detailsOffset = edgeEnd - Varints.readInt(array, neighborEnd);
    return true;
  }

  public Slice getNeighbor() {
    return neighbor;
  }

  public long getTimestampMs() {
    return ShortRanges.getLong(array, detailsOffset);
  }

  /** Returns a copy of the current edge's position. */
  public EdgePosition getPosition() {
    Slice label = Varints.wrapDelimited(array, getLabelOffset(), new Slice());
    Slice key = Varints.wrapDelimited(array, label.end(), new Slice());
    return new EdgePosition(
            getTimestampMs(),
            isIncoming() ? EdgeDirection.IN : EdgeDirection.OUT,
            label,
            neighbor,
            key)
        .copy();
  }

  @Override
  public boolean findProperty(Slice name, PropertyReader reader) {
    int offset = Varints.skipDelimited(array, Varints.skipDelimited(array, getLabelOffset()));
    return reader.wrap(new Slice().wrap(array, offset, edgeEnd - offset)).find(name);
  }

  /** Appends the current edge in the record's encoding. */
  public void copyTo(WireWriter output) {
    output.writeRaw(array, edgeOffset, edgeEnd - edgeOffset);
  }

  /**
   * Appends the fields of {@link Edge} that identify the current edge of {@code vertex}. Both
   * halves of an edge give the same bytes.
   */
  public void writeIdentity(Slice vertex, WireWriter output) {
    int offset = reserveEdge(vertex, output);
    output.truncate(putIdentity(vertex, getLabelOffset(), output.array(), offset));
  }

  /** Appends the current edge of {@code vertex} as an {@link Edge} in field {@code fieldNumber}. */
  public void writeEdgeField(Slice vertex, int fieldNumber, WireWriter output) {
    int start = output.beginDelimitedField(fieldNumber);
    reserveEdge(vertex, output);
    byte[] source = array;
    byte[] target = output.array();
    int labelOffset = getLabelOffset();
    int offset = putIdentity(vertex, labelOffset, target, start);
    target[offset] = Edge.TIMESTAMP_MS_FIELD_NUMBER << 3;
    offset = WireWriter.setVarint(target, offset + 1, getTimestampMs());
    int propertiesOffset =
        Varints.skipDelimited(source, Varints.skipDelimited(source, labelOffset));
    int end =
        ShortRanges.appendRange(
            source, propertiesOffset, edgeEnd - propertiesOffset, target, offset);
    Projection.setFieldNumber(target, offset, end, Edge.PROPERTIES_FIELD_NUMBER);
    target[end] = Edge.VERSION_FIELD_NUMBER << 3;
    output.truncate(
        ShortRanges.appendRange(
            source, getVersionOffset(), labelOffset - getVersionOffset(), target, end + 1));
    output.endDelimited(start);
  }

  /** The tags, the vertex's length and a longer timestamp need at most 16 further bytes. */
  private int reserveEdge(Slice vertex, WireWriter output) {
    return output.reserve(vertex.length() + edgeEnd - edgeOffset + 2 * Long.BYTES);
  }

  private int putIdentity(Slice vertex, int labelOffset, byte[] target, int start) {
    boolean isIncoming = isIncoming();
    int offset = putVertex(Edge.SOURCE_FIELD_NUMBER, isIncoming ? neighbor : vertex, target, start);
    offset = putDetail(Edge.LABEL_FIELD_NUMBER, labelOffset, target, offset);
    offset = putVertex(Edge.TARGET_FIELD_NUMBER, isIncoming ? vertex : neighbor, target, offset);
    int keyOffset = Varints.skipDelimited(array, labelOffset);
    return array[keyOffset] == 0
        ? offset
        : putDetail(Edge.KEY_FIELD_NUMBER, keyOffset, target, offset);
  }

  private int putDetail(int fieldNumber, int detailOffset, byte[] target, int offset) {
    target[offset] = Varints.getDelimitedTag(fieldNumber);
    return ShortRanges.appendRange(
        array,
        detailOffset,
        Varints.skipDelimited(array, detailOffset) - detailOffset,
        target,
        offset + 1);
  }

  private static int putVertex(int fieldNumber, Slice vertex, byte[] target, int offset) {
    target[offset] = Varints.getDelimitedTag(fieldNumber);
    return ShortRanges.appendRange(
        vertex.array(),
        vertex.offset(),
        vertex.length(),
        target,
        WireWriter.setVarint(target, offset + 1, vertex.length()));
  }

  private boolean isIncoming() {
    return array[detailsOffset + Long.BYTES] != 0;
  }

  private int getVersionOffset() {
    return detailsOffset + Long.BYTES + 1;
  }

  private int getLabelOffset() {
    return Varints.skip(array, getVersionOffset());
  }
}
