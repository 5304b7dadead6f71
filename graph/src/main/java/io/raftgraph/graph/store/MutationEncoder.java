package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;

/**
 * Encodes mutations as self-contained bytes for {@link MutationApplier}:
 *
 * <pre>
 * mutation = kind:i8, {@link ListId}, body
 * body     = {@link EdgeRecord} | position | delimited (version, stored properties)
 * </pre>
 *
 * This is the only place that adds symbols, so their ids follow log order. Not thread-safe.
 */
final class MutationEncoder {
  static final byte SET_VERTEX = 0;
  static final byte INSERT_EDGE = 1;
  static final byte PUT_EDGE = 2;
  static final byte DELETE_EDGE = 3;

  private static final Slice ROW_KEY = new Slice();

  private final SymbolTable labels;
  private final SymbolTable propertyPrefixes;
  private final Slice neighborLabel = new Slice();

  MutationEncoder(SymbolTable labels, SymbolTable propertyPrefixes) {
    this.labels = labels;
    this.propertyPrefixes = propertyPrefixes;
  }

  /** Returns the hash of the vertex that the mutation at {@code offset} changes. */
  static int getVertexHash(byte[] array, int offset) {
    return ShortRanges.getInt(array, offset + 1);
  }

  /** A {@code version} of 0 deletes the row. */
  void writeVertex(Slice vertex, long version, Slice properties, WireWriter output) {
    ListId.writeId(vertex, ROW_KEY, output.writeByte(SET_VERTEX));
    int bodyOffset = output.beginDelimited();
    PropertyCodec.compress(properties, propertyPrefixes, output.writeVarint(version));
    output.endDelimited(bodyOffset);
  }

  /** {@code kind} is {@link #INSERT_EDGE} or {@link #PUT_EDGE}. */
  void writeEdge(
      byte kind,
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      Slice neighbor,
      Slice key,
      long timestampMs,
      long version,
      Slice properties,
      WireWriter output) {
    ListId.writeId(vertex, direction, labels.intern(label), label, output.writeByte(kind));
    int bodyOffset = EdgeRecord.beginRecord(timestampMs, output);
    int labelId = labels.intern(VertexIds.getLabel(neighbor, neighborLabel));
    EdgeRecord.writeIdentity(labelId, neighborLabel, neighbor, key, output);
    PropertyCodec.compress(properties, propertyPrefixes, output.writeVarint(version));
    output.endDelimited(bodyOffset);
  }

  void writeEdgeDeletion(
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      Slice neighbor,
      Slice key,
      WireWriter output) {
    ListId.writeId(vertex, direction, labels.findId(label), label, output.writeByte(DELETE_EDGE));
    int bodyOffset = EdgeRecord.beginRecord(0, output);
    int labelId = labels.findId(VertexIds.getLabel(neighbor, neighborLabel));
    EdgeRecord.writeIdentity(labelId, neighborLabel, neighbor, key, output);
    output.endDelimited(bodyOffset);
  }
}
