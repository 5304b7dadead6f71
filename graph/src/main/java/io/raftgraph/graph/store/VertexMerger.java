package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.SortedMap;

/** Writes one changed vertex: merges its changed lists and copies the others. */
final class VertexMerger {
  private final GraphView source;
  private final SnapshotOutput output;
  private final VertexTableWriter table;
  private final ListMerger listMerger;
  private final VertexCursor vertex = new VertexCursor();
  private final VertexHeader oldHeader = new VertexHeader();
  private final ListId listId = new ListId();
  private final WireWriter idBuffer = new WireWriter();
  private final WireWriter entries = new WireWriter();
  private final ArrayDeque<Slice> changedListKeys = new ArrayDeque<>();
  private int hash;
  private long startOffset;
  private boolean hasOldList;
  private boolean isListOpen;

  VertexMerger(GraphView source, SnapshotOutput output, VertexTableWriter table) {
    this.source = source;
    this.output = output;
    this.table = table;
    listMerger = new ListMerger(output);
  }

  void open(Slice id, int vertexHash) {
    hash = vertexHash;
    startOffset = output.getPosition();
    entries.clear();
    vertex.find(source, id);
    SortedMap<Slice, Long> degreeChanges = vertex.getDegreeChanges();
    if (oldHeader.find(source.getSnapshot(), id, hash)) {
      if (source.getSnapshot().content.listIndex != ListIndex.PACKED) {
        addOldLists(degreeChanges);
      }
      oldHeader.rewindLists();
      hasOldList = oldHeader.nextList();
    }
    changedListKeys.addAll(degreeChanges.keySet());
  }

  /** Marks all lists as changed, because their indexes are in an earlier format. */
  private void addOldLists(SortedMap<Slice, Long> degreeChanges) {
    oldHeader.rewindLists();
    while (oldHeader.nextList()) {
      degreeChanges.putIfAbsent(oldHeader.listKey.copy(), 0L);
    }
  }

  /** Returns the id that was opened last. */
  Slice getId() {
    return vertex.id();
  }

  /**
   * Writes until the output reaches {@code positionLimit}; returns whether the vertex is complete.
   */
  boolean writeUntil(long positionLimit) throws IOException {
    while (isListOpen || openNextChangedList()) {
      isListOpen = !listMerger.writeUntil(positionLimit);
      if (isListOpen) {
        return false;
      }
      addEntry(listId.listKey(), listMerger.recordCount, listMerger.recordBytes);
    }
    if (vertex.exists() || entries.size() > 0) {
      writeHeader();
    }
    return true;
  }

  /** Copies the unchanged lists before the next changed list, and opens that if there is one. */
  private boolean openNextChangedList() throws IOException {
    Slice changedKey = changedListKeys.poll();
    while (hasOldList && (changedKey == null || oldHeader.listKey.compareTo(changedKey) <= 0)) {
      if (!oldHeader.listKey.equals(changedKey)) {
        output.copyFrom(source.getSnapshot(), oldHeader.listOffset, oldHeader.getListBytes());
        addEntry(oldHeader.listKey, oldHeader.recordCount, oldHeader.recordBytes);
      }
      hasOldList = oldHeader.nextList();
    }
    if (changedKey != null) {
      ListId.writeId(vertex.id(), changedKey, idBuffer.clear());
      listMerger.open(source, listId.wrap(idBuffer.array(), 0));
    }
    return changedKey != null;
  }

  private void addEntry(Slice listKey, int recordCount, long recordBytes) {
    if (recordCount > 0) {
      listKey.writeDelimited(entries);
      entries.writeVarint(recordCount).writeVarint(recordBytes);
    }
  }

  private void writeHeader() throws IOException {
    long headerOffset = output.getPosition();
    table.addVertex(hash, headerOffset);
    Slice properties = vertex.readStoredProperties();
    WireWriter buffer = output.buffer;
    int bodyOffset = buffer.beginDelimited();
    vertex.id().writeDelimited(buffer);
    buffer.writeVarint(vertex.version()).writeVarint(properties.length());
    buffer.writeVarint(headerOffset - startOffset).writeRaw(entries.array(), 0, entries.size());
    buffer.endDelimited(bodyOffset);
    properties.writeTo(buffer);
    output.flushIfFull();
  }
}
