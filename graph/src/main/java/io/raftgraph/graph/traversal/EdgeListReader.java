package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.PropertySource;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor over a record of {@link ExpandOperator}.
 *
 * <p>A record is a status byte, then a partial aggregate or the selected edges. An edge is its
 * delimited neighbor and its delimited details. The details are empty for {@link
 * ExpandOutput.Neighbors}, and are decoded only on demand.
 */
public final class EdgeListReader implements PropertySource {
  /** The status of a record that has all matches. */
  public static final byte COMPLETE = 0;

  /** The status of a record from which the limit dropped a match. */
  public static final byte LIMITED = 1;

  /** The status of the record of a vertex above {@code max_degree}. */
  public static final byte SKIPPED = 2;

  private final WireReader edges = new WireReader();
  private final WireReader fields = new WireReader();
  private final Slice neighbor = new Slice();
  private final Slice label = new Slice();
  private final Slice key = new Slice();
  private final Slice properties = new Slice();
  private int edgeOffset;
  private int detailsOffset;
  private boolean areDetailsDecoded;
  private long timestampMs;
  private boolean isIncoming;
  private long version;

  /** Appends {@code row}, with details unless {@code projection} is null. */
  static void writeEdge(EdgeRow row, @Nullable Projection projection, WireWriter output) {
    row.neighbor().writeDelimited(output);
    if (projection == null) {
      output.writeByte(0);
      return;
    }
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

  public static WireReader getPartialAggregate(Slice record) {
    return new WireReader(record.array(), record.offset() + 1, record.length() - 1);
  }

  /** Moves before the first edge of {@code record}. */
  public void open(Slice record) {
    edges.wrap(record.array(), record.offset() + 1, record.length() - 1);
  }

  /** Moves to the edge that {@link #copyTo} wrote at {@code offset} of {@code buffer}. */
  public void openCopy(WireWriter buffer, int offset) {
    edges.wrap(buffer.array(), offset, buffer.size() - offset);
    next();
  }

  public boolean hasNext() {
    return edges.hasRemaining();
  }

  public boolean next() {
    if (!edges.hasRemaining()) {
      return false;
    }
    edgeOffset = edges.position();
    neighbor.readDelimited(edges);
    detailsOffset = edges.skip(edges.readVarint32());
    areDetailsDecoded = false;
    return true;
  }

  public Slice getNeighbor() {
    return neighbor;
  }

  public long getTimestampMs() {
    decodeDetails();
    return timestampMs;
  }

  /** Returns a copy of the current edge's position. */
  public EdgePosition getPosition() {
    decodeDetails();
    EdgeDirection direction = isIncoming ? EdgeDirection.IN : EdgeDirection.OUT;
    return new EdgePosition(timestampMs, direction, label, neighbor, key).copy();
  }

  @Override
  public boolean findProperty(Slice name, PropertyReader reader) {
    decodeDetails();
    return reader.wrap(properties).find(name);
  }

  /** Appends the current edge in the record's encoding. */
  public void copyTo(WireWriter output) {
    output.writeRaw(edges.array(), edgeOffset, edges.position() - edgeOffset);
  }

  /**
   * Appends the fields of {@link Edge} that identify the current edge of {@code vertex}. Both
   * halves of an edge give the same bytes.
   */
  public void writeIdentity(Slice vertex, WireWriter output) {
    decodeDetails();
    (isIncoming ? neighbor : vertex).writeField(output, Edge.SOURCE_FIELD_NUMBER);
    label.writeField(output, Edge.LABEL_FIELD_NUMBER);
    (isIncoming ? vertex : neighbor).writeField(output, Edge.TARGET_FIELD_NUMBER);
    if (!key.isEmpty()) {
      key.writeField(output, Edge.KEY_FIELD_NUMBER);
    }
  }

  /** Appends the current edge of {@code vertex} as an {@link Edge} in field {@code fieldNumber}. */
  public void writeEdgeField(Slice vertex, int fieldNumber, WireWriter output) {
    int start = output.beginDelimitedField(fieldNumber);
    writeIdentity(vertex, output);
    output.writeVarintField(Edge.TIMESTAMP_MS_FIELD_NUMBER, timestampMs);
    Projection.writeAsField(properties, Edge.PROPERTIES_FIELD_NUMBER, output);
    output.writeVarintField(Edge.VERSION_FIELD_NUMBER, version);
    output.endDelimited(start);
  }

  private void decodeDetails() {
    if (areDetailsDecoded) {
      return;
    }
    areDetailsDecoded = true;
    fields.wrap(edges.array(), detailsOffset, edges.position() - detailsOffset);
    timestampMs = fields.readLong();
    isIncoming = fields.readBoolean();
    version = fields.readVarint();
    label.readDelimited(fields);
    key.readDelimited(fields);
    properties.wrap(fields.array(), fields.position(), fields.remaining());
  }
}
