package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;
import org.agrona.UnsafeApi;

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
  static final int ROW_TAG = 0;
  static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final int LIST_TAG_COUNT = (1 << OffHeapHashTable.TAG_BITS) - 1;
  private static final EdgeDirection[] DIRECTIONS = EdgeDirection.values();
  private static final int TABLE_KEY = Integer.BYTES;
  private static final int NAME_SIZE = TABLE_KEY + Long.BYTES;
  private static final int NAME = NAME_SIZE + Integer.BYTES;

  byte[] array = new byte[0];
  int nameOffset;
  int nameBytes;
  int vertexHash;

  /** The key in an {@link OffHeapHashTable}: the vertex hash, and a tag for the list key. */
  long tableKey;

  private final Slice vertex = new Slice();
  private final Slice listKey = new Slice();

  static EdgeDirection getDirection(Slice listKey) {
    return DIRECTIONS[listKey.array()[listKey.offset()]];
  }

  static Slice getLabel(Slice listKey, SymbolTable labels, Slice result) {
    return labels.resolveSymbol(listKey.array(), listKey.offset() + 1, result);
  }

  /** Returns whether the name in the off-heap string at {@code address} is of {@code vertex}. */
  static boolean hasVertex(long address, Slice vertex) {
    long name = address + Integer.BYTES;
    long word = UnsafeApi.getLong(name);
    return Varints.decodeWord(word) == vertex.length()
        && OffHeapArena.equalsRange(
            name + Varints.getLength(word), vertex.array(), vertex.offset(), vertex.length());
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
    int tag = computeTag(array, keyOffset, output.size() - keyOffset);
    int vertexHash = VertexIds.hash(vertex);
    ShortRanges.setInt(array, start, vertexHash);
    ShortRanges.setLong(array, start + TABLE_KEY, OffHeapHashTable.toKey(vertexHash, tag));
    ShortRanges.setInt(array, start + NAME_SIZE, output.size() - start - NAME);
    return start;
  }

  /** The lists of the first 64 labels have distinct tags, so their lookups read no other node. */
  private static int computeTag(byte[] array, int keyOffset, int keyBytes) {
    if (keyBytes == 2) {
      return 1 + array[keyOffset] + array[keyOffset + 1];
    }
    return keyBytes == 0
        ? ROW_TAG
        : 1 + Math.floorMod(Slice.hash64(array, keyOffset, keyBytes), LIST_TAG_COUNT);
  }
}
