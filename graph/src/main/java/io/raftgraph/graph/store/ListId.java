package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;

/** A reusable copy of the identity of an edge list: a vertex id and a list key. */
final class ListId {
  private static final EdgeDirection[] DIRECTIONS = EdgeDirection.values();

  /** The delimited vertex id followed by the list key. */
  final Slice encoded = new Slice();

  final Slice vertex = new Slice();

  /** The direction's ordinal followed by the label's symbol. */
  final Slice listKey = new Slice();

  int vertexHash;
  long listHash;
  private final WireWriter buffer = new WireWriter();

  static EdgeDirection getDirection(Slice listKey) {
    return DIRECTIONS[listKey.array()[listKey.offset()]];
  }

  static Slice getLabel(Slice listKey, SymbolTable labels, Slice result) {
    return labels.resolveSymbol(listKey.array(), listKey.offset() + 1, result);
  }

  ListId set(Slice vertexId, EdgeDirection direction, int labelId, Slice label) {
    vertexId.writeDelimited(buffer.clear());
    int keyOffset = buffer.size();
    SymbolTable.writeSymbol(labelId, label, buffer.writeByte(direction.ordinal()));
    return wrapBuffer(vertexId, keyOffset);
  }

  ListId set(Slice vertexId, Slice newListKey) {
    vertexId.writeDelimited(buffer.clear());
    int keyOffset = buffer.size();
    newListKey.writeTo(buffer);
    return wrapBuffer(vertexId, keyOffset);
  }

  private ListId wrapBuffer(Slice vertexId, int keyOffset) {
    encoded.wrap(buffer);
    vertex.wrap(buffer.array(), keyOffset - vertexId.length(), vertexId.length());
    listKey.wrap(buffer.array(), keyOffset, buffer.size() - keyOffset);
    vertexHash = VertexIds.hash(vertex);
    listHash = encoded.hash64();
    return this;
  }
}
