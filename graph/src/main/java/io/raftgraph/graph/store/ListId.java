package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;

/**
 * A flyweight over the identity of an edge list, with its hashes:
 *
 * <pre>
 * list id  = vertex hash:i32, table key:i64, size of the name:i32, name
 * name     = delimited vertex id, list key
 * list key = ordinal of the direction:i8, label symbol
 * </pre>
 *
 * An empty list key stands for the row of the vertex.
 */
final class ListId {
  private static final EdgeDirection[] DIRECTIONS = EdgeDirection.values();
  private static final int TABLE_KEY = Integer.BYTES;
  private static final int NAME_SIZE = TABLE_KEY + Long.BYTES;
  private static final int NAME = NAME_SIZE + Integer.BYTES;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  byte[] array = new byte[0];
  int nameOffset;
  int nameBytes;
  int vertexHash;

  /** The key in an {@link OffHeapHashTable}. All lists of a vertex are in one partition. */
  long tableKey;

  private final Slice vertex = new Slice();
  private final Slice listKey = new Slice();

  static EdgeDirection getDirection(Slice listKey) {
    return DIRECTIONS[listKey.array()[listKey.offset()]];
  }

  static Slice getLabel(Slice listKey, SymbolTable labels, Slice result) {
    return labels.resolveSymbol(listKey.array(), listKey.offset() + 1, result);
  }

  /** Appends a list id, and returns its offset. */
  static int writeId(
      Slice vertex, EdgeDirection direction, int labelId, Slice label, WireWriter output) {
    int start = output.reserve(NAME);
    vertex.writeDelimited(output);
    int keyOffset = output.size();
    SymbolTable.writeSymbol(labelId, label, output.writeByte(direction.ordinal()));
    return finishId(vertex, start, keyOffset, output);
  }

  static int writeId(Slice vertex, Slice listKey, WireWriter output) {
    int start = output.reserve(NAME);
    vertex.writeDelimited(output);
    listKey.writeTo(output);
    return finishId(vertex, start, output.size() - listKey.length(), output);
  }

  @SuppressWarnings("ReferenceEquality")
  ListId wrap(byte[] source, int offset) {
    if (array != source) {
      array = source;
    }
    vertexHash = ShortRanges.getInt(source, offset);
    tableKey = ShortRanges.getLong(source, offset + TABLE_KEY);
    nameBytes = ShortRanges.getInt(source, offset + NAME_SIZE);
    nameOffset = offset + NAME;
    return this;
  }

  int end() {
    return nameOffset + nameBytes;
  }

  Slice vertex() {
    return Varints.wrapDelimited(array, nameOffset, vertex);
  }

  Slice listKey() {
    int offset = Varints.skipDelimited(array, nameOffset);
    return listKey.wrap(array, offset, end() - offset);
  }

  int getDirectionOrdinal() {
    return array[Varints.skipDelimited(array, nameOffset)];
  }

  /** Compares the name with the off-heap string at {@code address}. */
  boolean hasName(long address) {
    return OffHeapArena.equalsString(address, array, nameOffset, nameBytes);
  }

  void writeName(long address) {
    OffHeapArena.writeString(address, array, nameOffset, nameBytes);
  }

  private static int finishId(Slice vertex, int start, int keyOffset, WireWriter output) {
    byte[] array = output.array();
    int keyBytes = output.size() - keyOffset;
    long keyHash =
        keyBytes == 2
            ? (array[keyOffset + 1] << 1) + array[keyOffset]
            : Slice.hash64(array, keyOffset, keyBytes);
    long idHash = vertex.hash64();
    int vertexHash = VertexIds.toScanHash(idHash);
    ShortRanges.setInt(array, start, vertexHash);
    ShortRanges.setLong(
        array,
        start + TABLE_KEY,
        OffHeapHashTable.toKey(vertexHash, (idHash + keyHash) * MULTIPLIER));
    ShortRanges.setInt(array, start + NAME_SIZE, output.size() - start - NAME);
    return start;
  }
}
