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
abstract sealed class MutationEncoder implements GraphMutations
    permits MutationBatch, MutationQueue {
  static final byte SET_VERTEX = 0;
  static final byte INSERT_EDGE = 1;
  static final byte PUT_EDGE = 2;
  static final byte DELETE_EDGE = 3;

  private static final Slice ROW_KEY = new Slice();
  private static final Slice NO_PROPERTIES = new Slice();

  WireWriter output = new WireWriter(0);
  final SymbolTable labels;
  final SymbolTable propertyPrefixes;

  final Slice neighborLabel = new Slice();
  private int idOffset;
  private int bodyOffset;

  MutationEncoder(SymbolTable labels, SymbolTable propertyPrefixes) {
    this.labels = labels;
    this.propertyPrefixes = propertyPrefixes;
  }

  @Override
  public void putVertex(Slice vertex, long version, Slice properties) {
    if (version <= 0) {
      throw new IllegalArgumentException("version must be positive, but is " + version);
    }
    writeVertex(vertex, version, properties);
  }

  @Override
  public void deleteVertex(Slice vertex) {
    writeVertex(vertex, 0, NO_PROPERTIES);
  }

  @Override
  public void insertEdge(
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      Slice neighbor,
      Slice key,
      long timestampMs,
      long version,
      Slice properties) {
    beginEdge(INSERT_EDGE, vertex, direction, label, neighbor, key, timestampMs);
    endPut(INSERT_EDGE, version, properties);
  }

  @Override
  public void putEdge(
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      Slice neighbor,
      Slice key,
      long timestampMs,
      long version,
      Slice properties) {
    beginEdge(PUT_EDGE, vertex, direction, label, neighbor, key, timestampMs);
    endPut(PUT_EDGE, version, properties);
  }

  @Override
  public void deleteEdge(
      Slice vertex, EdgeDirection direction, Slice label, Slice neighbor, Slice key) {
    beginEdge(DELETE_EDGE, vertex, direction, label, neighbor, key, 0);
    endMutation(DELETE_EDGE);
  }

  @Override
  public void putPackedVertex(PackedElement element, long version) {
    beginVertex(element.vertex);
    element.writeStoredProperties(propertyPrefixes, Varints.writeLong(output, version));
    endMutation(SET_VERTEX);
  }

  @Override
  public void putPackedEdge(PackedElement element, EdgeDirection direction, boolean mayExist) {
    byte kind = mayExist ? PUT_EDGE : INSERT_EDGE;
    beforeEdgeChange(element.vertex, direction, element.label, element.neighbor, element.key);
    idOffset =
        ListId.writeId(
            element.vertex,
            direction,
            element.internLabel(labels),
            element.label,
            output.writeByte(kind));
    bodyOffset = EdgeRecord.beginRecord(element.timestampMs, output);
    element.writeIdentity(labels, output);
    element.writeStoredProperties(propertyPrefixes, Varints.writeLong(output, element.edgeVersion));
    endMutation(kind);
  }

  /** Runs before a mutation of an edge half is encoded. It may replace {@link #output}. */
  void beforeEdgeChange(
      Slice vertex, EdgeDirection direction, Slice label, Slice neighbor, Slice key) {}

  /** Runs before a mutation of a row is encoded. */
  void beforeVertexChange(Slice vertex) {}

  /** Runs after each mutation is appended to {@link #output}. */
  abstract void finishMutation(byte kind, int vertexHash);

  private void writeVertex(Slice vertex, long version, Slice properties) {
    beginVertex(vertex);
    endPut(SET_VERTEX, version, properties);
  }

  private void beginVertex(Slice vertex) {
    beforeVertexChange(vertex);
    idOffset = ListId.writeId(vertex, ROW_KEY, output.writeByte(SET_VERTEX));
    bodyOffset = output.beginDelimited();
  }

  private void beginEdge(
      byte kind,
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      Slice neighbor,
      Slice key,
      long timestampMs) {
    beforeEdgeChange(vertex, direction, label, neighbor, key);
    idOffset =
        ListId.writeId(vertex, direction, getLabelId(kind, label), label, output.writeByte(kind));
    bodyOffset = EdgeRecord.beginRecord(timestampMs, output);
    int labelId = getLabelId(kind, VertexIds.getLabel(neighbor, neighborLabel));
    EdgeRecord.writeIdentity(labelId, neighborLabel, neighbor, key, output);
  }

  private int getLabelId(byte kind, Slice label) {
    return kind == DELETE_EDGE ? labels.findId(label) : labels.intern(label);
  }

  private void endPut(byte kind, long version, Slice properties) {
    PropertyCodec.compress(properties, propertyPrefixes, Varints.writeLong(output, version));
    endMutation(kind);
  }

  private void endMutation(byte kind) {
    output.endDelimited(bodyOffset);
    finishMutation(kind, ShortRanges.getInt(output.array(), idOffset));
  }
}
