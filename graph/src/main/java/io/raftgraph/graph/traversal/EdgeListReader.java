package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.PropertySource;
import io.raftgraph.graph.store.ShortRanges;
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

  /** The decoded details of an edge. */
  private static final class Details {
    final WireReader fields = new WireReader();
    final Slice label = new Slice();
    final Slice key = new Slice();
    final Slice properties = new Slice();
    boolean isIncoming;
    long version;
  }

  private final WireReader edges = new WireReader();
  private final Slice neighbor = new Slice();
  private int edgeOffset;
  private int detailsOffset;
  private boolean areDetailsDecoded;

  /** Most readers never need it. */
  private @Nullable Details reusableDetails;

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
    return ShortRanges.getLong(edges.array(), detailsOffset);
  }

  /** Returns a copy of the current edge's position. */
  public EdgePosition getPosition() {
    Details details = decodeDetails();
    EdgeDirection direction = details.isIncoming ? EdgeDirection.IN : EdgeDirection.OUT;
    return new EdgePosition(getTimestampMs(), direction, details.label, neighbor, details.key)
        .copy();
  }

  @Override
  public boolean findProperty(Slice name, PropertyReader reader) {
    Details details = decodeDetails();
    return reader.wrap(details.properties).find(name);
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
    Details details = decodeDetails();
    (details.isIncoming ? neighbor : vertex).writeField(output, Edge.SOURCE_FIELD_NUMBER);
    details.label.writeField(output, Edge.LABEL_FIELD_NUMBER);
    (details.isIncoming ? vertex : neighbor).writeField(output, Edge.TARGET_FIELD_NUMBER);
    if (!details.key.isEmpty()) {
      details.key.writeField(output, Edge.KEY_FIELD_NUMBER);
    }
  }

  /** Appends the current edge of {@code vertex} as an {@link Edge} in field {@code fieldNumber}. */
  public void writeEdgeField(Slice vertex, int fieldNumber, WireWriter output) {
    int start = output.beginDelimitedField(fieldNumber);
    writeIdentity(vertex, output);
    Details details = decodeDetails();
    output.writeVarintField(Edge.TIMESTAMP_MS_FIELD_NUMBER, getTimestampMs());
    Projection.writeAsField(details.properties, Edge.PROPERTIES_FIELD_NUMBER, output);
    output.writeVarintField(Edge.VERSION_FIELD_NUMBER, details.version);
    output.endDelimited(start);
  }

  private Details decodeDetails() {
    if (reusableDetails == null) {
      reusableDetails = new Details();
    }
    Details details = reusableDetails;
    if (!areDetailsDecoded) {
      areDetailsDecoded = true;
      WireReader fields =
          details.fields.wrap(edges.array(), detailsOffset, edges.position() - detailsOffset);
      fields.skip(Long.BYTES);
      details.isIncoming = fields.readBoolean();
      details.version = fields.readVarint();
      details.label.readDelimited(fields);
      details.key.readDelimited(fields);
      details.properties.wrap(fields.array(), fields.position(), fields.remaining());
    }
    return details;
  }
}
