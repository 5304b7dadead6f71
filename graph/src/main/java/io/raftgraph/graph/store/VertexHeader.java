package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireReader;
import org.jspecify.annotations.Nullable;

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

  /** The longest part of a header that is copied at once. It holds any id and any entry. */
  static final int PART_BYTES = 4096;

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

  /** Holds the entries of a header above {@link #PART_BYTES}, so that {@link #id} stays valid. */
  private @Nullable SnapshotWindow entryWindow;

  private SnapshotContent content = SnapshotContent.EMPTY;
  private boolean isLarge;

  /** The index of the first entry in {@link #window}, and its offset in the snapshot. */
  private int entriesIndex;

  private long entriesOffset;

  /** The offset in the snapshot at which {@link #input} ends. */
  private long inputEndOffset;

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
    content = snapshot.content;
    int index =
        window.loadRange(
            content, offset, (int) Math.min(FIRST_READ_BYTES, content.sizeBytes - offset));
    int headerBytes = Varints.skipDelimited(window.array(), index) - index;
    isLarge = headerBytes > PART_BYTES;
    int partBytes = Math.min(headerBytes, PART_BYTES);
    index = window.loadRange(content, offset, partBytes);
    input.wrap(window.array(), index, partBytes).readVarint();
    id.readDelimited(input);
    version = input.readVarint();
    propertiesOffset = offset + headerBytes;
    endOffset = propertiesOffset + input.readVarint32();
    startOffset = offset - input.readVarint();
    entriesIndex = input.position();
    entriesOffset = offset + entriesIndex - index;
    return this;
  }

  /** Points {@code result} at a copy of the stored properties, which may replace the header. */
  Slice readProperties(Snapshot snapshot, Slice result) {
    int length = (int) (endOffset - propertiesOffset);
    int index = window.loadRange(snapshot.content, propertiesOffset, length);
    return result.wrap(window.array(), index, length);
  }

  void rewindLists() {
    seekEntry(entriesOffset, startOffset);
  }

  boolean nextList() {
    if (inputEndOffset < propertiesOffset && input.remaining() < PART_BYTES / 2) {
      loadEntries(getNextEntryOffset());
    }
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
    if (isLarge) {
      HeaderIndex.Sample sample = getIndex().findFloor(key);
      seekEntry(sample.entryOffset(), sample.listOffset());
    } else {
      rewindLists();
    }
    while (nextList() && !(isLarge && listKey.compareTo(key) > 0)) {
      if (listKey.equals(key)) {
        return true;
      }
    }
    return false;
  }

  long getNextEntryOffset() {
    return inputEndOffset - input.remaining();
  }

  /** Returns the size of the current list, with its index. */
  long getListBytes() {
    return recordBytes + ListIndex.getSizeBytes(recordCount, recordBytes);
  }

  private HeaderIndex getIndex() {
    return content.headerIndexes.computeIfAbsent(entriesOffset, _ -> new HeaderIndex(this));
  }

  private void seekEntry(long entryOffset, long entryListOffset) {
    if (isLarge) {
      loadEntries(entryOffset);
    } else {
      input.wrap(window.array(), entriesIndex, (int) (propertiesOffset - entriesOffset));
      inputEndOffset = propertiesOffset;
    }
    listOffset = entryListOffset;
    recordCount = 0;
    recordBytes = 0;
  }

  private void loadEntries(long offset) {
    if (entryWindow == null) {
      entryWindow = new SnapshotWindow();
    }
    int length = (int) Math.min(PART_BYTES, propertiesOffset - offset);
    int index = entryWindow.loadRange(content, offset, length);
    input.wrap(entryWindow.array(), index, length);
    inputEndOffset = offset + length;
  }
}
