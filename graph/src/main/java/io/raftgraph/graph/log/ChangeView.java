package io.raftgraph.graph.log;

import com.google.protobuf.WireFormat;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.Change.Operation;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The fields of a {@link Change} as slices of other buffers. Reusable, for decoding and encoding
 * without allocation.
 */
public final class ChangeView {
  /** The encoded id of the vertex, or of the edge's source. */
  public final Slice source = new Slice();

  /** The edge's label. Encoding a vertex change sets it to the vertex's label. */
  public final Slice label = new Slice();

  public final Slice target = new Slice();
  public final Slice key = new Slice();

  /** An encoded {@code PropertyMap}; meaningful only if {@link #hasBefore}. */
  public final Slice before = new Slice();

  /** An encoded {@code PropertyMap}; meaningful only if {@link #isPut}. */
  public final Slice after = new Slice();

  public long sequence;
  public Operation operation = Operation.OPERATION_UNSPECIFIED;
  public Cause cause = Cause.WRITE;
  public boolean hasBefore;
  public long timestampMs;

  /** The sequence of the change of the edge's out half. */
  public long edgeVersion;

  private final WireReader fields = new WireReader();
  private final Slice edge = new Slice();

  public boolean isVertex() {
    return operation == Operation.PUT_VERTEX || operation == Operation.DELETE_VERTEX;
  }

  public boolean isInEdge() {
    return operation == Operation.PUT_IN_EDGE || operation == Operation.DELETE_IN_EDGE;
  }

  public boolean isPut() {
    return operation == Operation.PUT_VERTEX
        || operation == Operation.PUT_OUT_EDGE
        || operation == Operation.PUT_IN_EDGE;
  }

  /** Returns the id of the vertex under which this shard stores the element. */
  public Slice getOwner() {
    return isInEdge() ? target : source;
  }

  public Slice getNeighbor() {
    return isInEdge() ? source : target;
  }

  public EdgeDirection getDirection() {
    return isInEdge() ? EdgeDirection.IN : EdgeDirection.OUT;
  }

  /** Converts the change of an out half into the change of its in half. */
  public void convertToMirror() {
    operation = isPut() ? Operation.PUT_IN_EDGE : Operation.DELETE_IN_EDGE;
  }

  public ChangeView decode(Slice encoded) {
    hasBefore = false;
    cause = Cause.WRITE;
    fields.wrap(encoded.array(), encoded.offset(), encoded.length());
    while (fields.hasRemaining()) {
      int tag = fields.readVarint32();
      switch (WireFormat.getTagFieldNumber(tag)) {
        case Change.SEQUENCE_FIELD_NUMBER -> sequence = fields.readVarint();
        case Change.OPERATION_FIELD_NUMBER -> operation = Operation.forNumber(fields.readByte());
        case Change.VERTEX_FIELD_NUMBER -> source.readDelimited(fields);
        case Change.EDGE_FIELD_NUMBER -> edge.readDelimited(fields);
        case Change.BEFORE_FIELD_NUMBER -> {
          hasBefore = true;
          before.readDelimited(fields);
        }
        case Change.AFTER_FIELD_NUMBER -> after.readDelimited(fields);
        case Change.CAUSE_FIELD_NUMBER -> cause = Cause.forNumber(fields.readByte());
        default -> fields.skipField(tag);
      }
    }
    if (!isVertex()) {
      decodeEdge();
    }
    return this;
  }

  private void decodeEdge() {
    key.wrap(edge.array(), 0, 0);
    timestampMs = 0;
    fields.wrap(edge.array(), edge.offset(), edge.length());
    while (fields.hasRemaining()) {
      int tag = fields.readVarint32();
      switch (WireFormat.getTagFieldNumber(tag)) {
        case Edge.SOURCE_FIELD_NUMBER -> source.readDelimited(fields);
        case Edge.LABEL_FIELD_NUMBER -> label.readDelimited(fields);
        case Edge.TARGET_FIELD_NUMBER -> target.readDelimited(fields);
        case Edge.KEY_FIELD_NUMBER -> key.readDelimited(fields);
        case Edge.TIMESTAMP_MS_FIELD_NUMBER -> timestampMs = fields.readVarint();
        case Edge.VERSION_FIELD_NUMBER -> edgeVersion = fields.readVarint();
        default -> fields.skipField(tag);
      }
    }
  }

  /** Appends the encoded {@link Change}, and returns the offset of its label in {@code output}. */
  int encode(WireWriter output, long commitTimeMs) {
    output.writeVarintField(Change.SEQUENCE_FIELD_NUMBER, sequence);
    output.writeVarintField(Change.OPERATION_FIELD_NUMBER, operation.getNumber());
    int labelOffset = isVertex() ? encodeVertex(output) : encodeEdge(output);
    if (hasBefore) {
      before.writeField(output, Change.BEFORE_FIELD_NUMBER);
    }
    if (isPut()) {
      after.writeField(output, Change.AFTER_FIELD_NUMBER);
    }
    if (cause != Cause.WRITE) {
      output.writeVarintField(Change.CAUSE_FIELD_NUMBER, cause.getNumber());
    }
    output.writeVarintField(Change.COMMIT_TIME_MS_FIELD_NUMBER, commitTimeMs);
    return labelOffset;
  }

  private int encodeVertex(WireWriter output) {
    source.writeField(output, Change.VERTEX_FIELD_NUMBER);
    return output.size() - (source.end() - VertexIds.getLabel(source, label).offset());
  }

  private int encodeEdge(WireWriter output) {
    int start = output.beginDelimitedField(Change.EDGE_FIELD_NUMBER);
    source.writeField(output, Edge.SOURCE_FIELD_NUMBER);
    label.writeField(output, Edge.LABEL_FIELD_NUMBER);
    int labelOffset = output.size() - label.length();
    target.writeField(output, Edge.TARGET_FIELD_NUMBER);
    if (!key.isEmpty()) {
      key.writeField(output, Edge.KEY_FIELD_NUMBER);
    }
    output.writeVarintField(Edge.TIMESTAMP_MS_FIELD_NUMBER, timestampMs);
    output.writeVarintField(Edge.VERSION_FIELD_NUMBER, edgeVersion);
    // endDelimited may move the edge, so the label is located relative to the end.
    int labelDistance = output.size() - labelOffset;
    output.endDelimited(start);
    return output.size() - labelDistance;
  }
}
