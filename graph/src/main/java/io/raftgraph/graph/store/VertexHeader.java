package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireReader;

/**
 * A reusable reader of one vertex of a snapshot:
 *
 * <pre>
 * vertex = list*, delimited header, stored properties
 * header = delimited id, version, size of the properties, size of all lists, entry*
 * entry  = delimited list key, record count, size of the records
 * </pre>
 *
 * The lists precede the header so that a merge can stream them. Entries are sorted by list key.
 * Version 0 marks an id that has edges and no row.
 */
final class VertexHeader {
  /** Covers the id, the list entries and a few properties of most vertices. */
  static final int FIRST_READ_BYTES = 96;

  final Slice id = new Slice();
  long version;

  /** The offsets in the snapshot of the first list, the properties and the next vertex. */
  long startOffset;

  long propertiesOffset;
  long endOffset;

  /** The entry that {@link #nextList} read last. */
  final Slice listKey = new Slice();

  long listOffset;
  int recordCount;
  long recordBytes;

  private final WireReader input = new WireReader();
  private final VertexTable table = new VertexTable();
  private final SnapshotWindow window = new SnapshotWindow();
  private int entriesOffset;
  private int entriesBytes;

  /** Reads the header of the vertex {@code vertexId}, if {@code snapshot} has one. */
  boolean find(Snapshot snapshot, Slice vertexId, int hash) {
    table.open(snapshot);
    for (int slot = table.probe(hash); table.getHash(slot) == hash; slot++) {
      if (load(snapshot, table.getHeaderOffset(slot)).id.equals(vertexId)) {
        return true;
      }
    }
    return false;
  }

  VertexHeader load(Snapshot snapshot, long offset) {
    SnapshotContent content = snapshot.content;
    int index =
        window.loadRange(
            content, offset, (int) Math.min(FIRST_READ_BYTES, content.sizeBytes - offset));
    int headerBytes = Varints.skipDelimited(window.array(), index) - index;
    index = window.loadRange(content, offset, headerBytes);
    input.wrap(window.array(), index, headerBytes).readVarint();
    id.readDelimited(input);
    version = input.readVarint();
    propertiesOffset = offset + headerBytes;
    endOffset = propertiesOffset + input.readVarint32();
    startOffset = offset - input.readVarint();
    entriesOffset = input.position();
    entriesBytes = input.remaining();
    return this;
  }

  /** Points {@code result} at a copy of the stored properties, which may replace the header. */
  Slice readProperties(Snapshot snapshot, Slice result) {
    int length = (int) (endOffset - propertiesOffset);
    int index = window.loadRange(snapshot.content, propertiesOffset, length);
    return result.wrap(window.array(), index, length);
  }

  void rewindLists() {
    input.wrap(window.array(), entriesOffset, entriesBytes);
    listOffset = startOffset;
    recordCount = 0;
    recordBytes = 0;
  }

  boolean nextList() {
    if (!input.hasRemaining()) {
      return false;
    }
    listOffset += getListBytes();
    listKey.readDelimited(input);
    recordCount = input.readVarint32();
    recordBytes = input.readVarint();
    return true;
  }

  boolean findList(Slice key) {
    rewindLists();
    while (nextList()) {
      if (listKey.equals(key)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the size of the current list, with its index. */
  long getListBytes() {
    return recordBytes + ListIndex.getSizeBytes(recordCount, recordBytes);
  }
}
