package io.raftgraph.graph.log;

import com.google.protobuf.WireFormat;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphMutations;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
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
  /** By number, which equals the ordinal. */
  private static final Operation[] OPERATIONS = Operation.values();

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

  /** See {@link Origins}. */
  public final Slice origin = new Slice();

  public long sequence;
  public Operation operation = Operation.OPERATION_UNSPECIFIED;
  public Cause cause = Cause.WRITE;
  public boolean hasBefore;
  public long timestampMs;

  /** Whether this put of an out half has replaced {@link #beforeTimestampMs}. */
  public boolean hasBeforeTimestamp;

  public long beforeTimestampMs;

  /** The version of the change of the edge's out half. */
  public long edgeVersion;

  /** The version of a vertex change minus its sequence; 0 for an edge. */
  public long vertexVersionOffset;

  private final WireReader fields = new WireReader();

  public boolean isVertex() {
    return operation == Operation.PUT_VERTEX || operation == Operation.DELETE_VERTEX;
  }

  public long getVertexVersion() {
    return sequence + vertexVersionOffset;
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
    hasBeforeTimestamp = false;
  }

  /** Passes the effect of this change on its shard's graph to {@code graph}. */
  public void applyTo(GraphMutations graph) {
    if (operation == Operation.PUT_VERTEX) {
      graph.putVertex(source, getVertexVersion(), after);
    } else if (operation == Operation.DELETE_VERTEX) {
      graph.deleteVertex(source);
    } else if (!isPut()) {
      graph.deleteEdge(getOwner(), getDirection(), label, getNeighbor(), key);
    } else if (hasBefore) {
      graph.putEdge(
          getOwner(), getDirection(), label, getNeighbor(), key, timestampMs, edgeVersion, after);
    } else {
      graph.insertEdge(
          getOwner(), getDirection(), label, getNeighbor(), key, timestampMs, edgeVersion, after);
    }
  }

  /** Reads what {@link #encode} wrote, and relies on its order of fields. */
  public ChangeView decode(Slice encoded) {
    byte[] array = encoded.array();
    fields.wrap(array, encoded.offset() + 1, encoded.length() - 1);
    sequence = fields.readVarint();
    operation = OPERATIONS[array[fields.position() + 1]];
    int offset = fields.position() + 2;
    offset = isVertex() ? readField(array, offset, source) : decodeEdge(array, offset);
    hasBefore = isField(array[offset], Change.BEFORE_FIELD_NUMBER);
    if (hasBefore) {
      offset = readField(array, offset, before);
    }
    if (isPut()) {
      offset = readField(array, offset, after);
    }
    cause = Cause.WRITE;
    if (isField(array[offset], Change.CAUSE_FIELD_NUMBER)) {
      cause = Cause.forNumber(array[offset + 1]);
      offset += 2;
    }
    vertexVersionOffset = 0;
    if (isField(array[offset], Change.VERSION_FIELD_NUMBER)) {
      vertexVersionOffset = skipTag(offset).readVarint() - sequence;
      offset = fields.position();
    }
    hasBeforeTimestamp = isField(array[offset], Change.BEFORE_TIMESTAMP_MS_FIELD_NUMBER);
    if (hasBeforeTimestamp) {
      beforeTimestampMs = skipTag(offset).readVarint();
      offset = fields.position();
    }
    offset = skipVarint(array, offset + 1);
    origin.wrap(array, offset, encoded.end() - offset);
    return this;
  }

  /** Decodes the edge field at {@code offset}, and returns the offset after it. */
  private int decodeEdge(byte[] array, int offset) {
    offset = readField(array, skipVarint(array, offset + 1), source);
    offset = readField(array, offset, label);
    offset = readField(array, offset, target);
    if (isField(array[offset], Edge.KEY_FIELD_NUMBER)) {
      offset = readField(array, offset, key);
    } else {
      key.wrap(array, 0, 0);
    }
    timestampMs = skipTag(offset).readVarint();
    edgeVersion = skipTag(fields.position()).readVarint();
    return fields.position();
  }

  /** Views the length-delimited field at {@code offset}, and returns the offset after it. */
  private int readField(byte[] array, int offset, Slice result) {
    int length = array[offset + 1];
    if (length < 0) {
      return result.readDelimited(skipTag(offset)).end();
    }
    result.wrap(array, offset + 2, length);
    return offset + 2 + length;
  }

  private static int skipVarint(byte[] array, int offset) {
    while (array[offset] < 0) {
      offset++;
    }
    return offset + 1;
  }

  private WireReader skipTag(int tagOffset) {
    fields.skip(tagOffset + 1 - fields.position());
    return fields;
  }

  private static boolean isField(byte tag, int fieldNumber) {
    return WireFormat.getTagFieldNumber(tag) == fieldNumber;
  }

  /** Appends the encoded {@link Change}, and returns the offset of its label in {@code output}. */
  int encode(WireWriter output, long commitTimeMs) {
    writeLongField(output, Change.SEQUENCE_FIELD_NUMBER, sequence);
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
    if (vertexVersionOffset != 0) {
      writeLongField(output, Change.VERSION_FIELD_NUMBER, getVertexVersion());
    }
    if (hasBeforeTimestamp) {
      writeLongField(output, Change.BEFORE_TIMESTAMP_MS_FIELD_NUMBER, beforeTimestampMs);
    }
    writeLongField(output, Change.COMMIT_TIME_MS_FIELD_NUMBER, commitTimeMs);
    if (!origin.isEmpty()) {
      origin.writeTo(output);
    }
    return labelOffset;
  }

  /** Writes a varint field whose number is below 16. */
  private static void writeLongField(WireWriter output, int fieldNumber, long value) {
    Varints.writeLong(output.writeByte(fieldNumber << 3), value);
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
    writeLongField(output, Edge.TIMESTAMP_MS_FIELD_NUMBER, timestampMs);
    writeLongField(output, Edge.VERSION_FIELD_NUMBER, edgeVersion);
    // endDelimited may move the edge, so the label is located relative to the end.
    int labelDistance = output.size() - labelOffset;
    output.endDelimited(start);
    return output.size() - labelDistance;
  }
}
