package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/** The mutations that a {@link GraphStore} has accepted and not yet applied to its delta. */
final class MutationQueue {
  static final int CAPACITY = 32;
  private static final int MAX_BYTES = 16 << 10;
  private static final Kind[] KINDS = Kind.values();

  enum Kind {
    SET_VERTEX,
    INSERT_EDGE,
    PUT_EDGE,
    REMOVE_EDGE
  }

  /** A reusable view of one queued mutation, valid until the next one is added. */
  static final class Item {
    Kind kind = Kind.SET_VERTEX;
    EdgeDirection direction = EdgeDirection.OUT;
    int vertexHash;
    long timestampMs;
    long version;
    final Slice vertex = new Slice();
    final Slice properties = new Slice();
    final Slice label = new Slice();
    final Slice neighbor = new Slice();
    final Slice key = new Slice();
  }

  private final int[] vertexHashes = new int[CAPACITY];
  private final WireReader reader = new WireReader();
  private WireWriter buffer = new WireWriter();
  private int count;

  /** A {@code version} of 0 deletes the row. */
  void addVertex(Slice vertex, long version, Slice properties) {
    addCommonFields(Kind.SET_VERTEX, vertex, version, properties);
  }

  void addEdge(
      Kind kind,
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      Slice neighbor,
      Slice key,
      long timestampMs,
      long version,
      Slice properties) {
    addCommonFields(kind, vertex, version, properties);
    label.writeDelimited(buffer.writeBoolean(direction == EdgeDirection.IN).writeLong(timestampMs));
    neighbor.writeDelimited(buffer);
    key.writeDelimited(buffer);
  }

  boolean isFull() {
    return count == CAPACITY || buffer.size() >= MAX_BYTES;
  }

  int getSizeBytes() {
    return buffer.size();
  }

  boolean containsVertex(int vertexHash) {
    for (int index = 0; index < count; index++) {
      if (vertexHashes[index] == vertexHash) {
        return true;
      }
    }
    return false;
  }

  /** Empties the queue into the leading elements of {@code items}, and returns their number. */
  int drainItems(Item[] items) {
    int itemCount = count;
    reader.wrap(buffer.array(), 0, buffer.size());
    for (int index = 0; index < itemCount; index++) {
      readItem(items[index]);
      items[index].vertexHash = vertexHashes[index];
    }
    count = 0;
    if (buffer.clear().array().length > 2 * MAX_BYTES) {
      buffer = new WireWriter();
    }
    return itemCount;
  }

  private void addCommonFields(Kind kind, Slice vertex, long version, Slice properties) {
    vertexHashes[count++] = VertexIds.hash(vertex);
    vertex.writeDelimited(buffer.writeByte(kind.ordinal()).writeLong(version));
    properties.writeDelimited(buffer);
  }

  private void readItem(Item item) {
    item.kind = KINDS[reader.readByte()];
    item.version = reader.readLong();
    item.vertex.readDelimited(reader);
    item.properties.readDelimited(reader);
    if (item.kind != Kind.SET_VERTEX) {
      item.direction = reader.readBoolean() ? EdgeDirection.IN : EdgeDirection.OUT;
      item.timestampMs = reader.readLong();
      item.label.readDelimited(reader);
      item.neighbor.readDelimited(reader);
      item.key.readDelimited(reader);
    }
  }
}
