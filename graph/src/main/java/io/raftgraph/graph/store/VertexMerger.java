package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayDeque;

/** Writes one changed vertex: merges its changed lists and copies the others. */
final class VertexMerger {
  private final GraphView source;
  private final SnapshotOutput output;
  private final VertexHeaderWriter headerWriter;
  private final ListMerger listMerger;
  private final VertexCursor vertex = new VertexCursor();
  private final VertexHeader oldHeader = new VertexHeader();
  private final ListId listId = new ListId();
  private final WireWriter idBuffer = new WireWriter();
  private final ArrayDeque<Slice> changedListKeys = new ArrayDeque<>();
  private int hash;
  private boolean hasOldList;
  private boolean isListOpen;

  VertexMerger(GraphView source, SnapshotOutput output, VertexTableWriter table) {
    this.source = source;
    this.output = output;
    headerWriter = new VertexHeaderWriter(output, table);
    listMerger = new ListMerger(output);
  }

  void open(Slice id, int vertexHash) {
    hash = vertexHash;
    headerWriter.beginVertex();
    vertex.find(source, id);
    changedListKeys.addAll(vertex.getDegreeChanges().keySet());
    if (oldHeader.find(source.getSnapshot(), id, hash)) {
      oldHeader.rewindLists();
      hasOldList = oldHeader.nextList();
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
      headerWriter.addList(listId.listKey(), listMerger.recordCount, listMerger.recordBytes);
    }
    headerWriter.endVertex(vertex.id(), hash, vertex.version(), vertex.readStoredProperties());
    return true;
  }

  /** Copies the unchanged lists before the next changed list, and opens that if there is one. */
  private boolean openNextChangedList() throws IOException {
    Slice changedKey = changedListKeys.poll();
    while (hasOldList && (changedKey == null || oldHeader.listKey.compareTo(changedKey) <= 0)) {
      if (!oldHeader.listKey.equals(changedKey)) {
        output.copyFrom(source.getSnapshot(), oldHeader.listOffset, oldHeader.getListBytes());
        headerWriter.addList(oldHeader.listKey, oldHeader.recordCount, oldHeader.recordBytes);
      }
      hasOldList = oldHeader.nextList();
    }
    if (changedKey != null) {
      ListId.writeId(vertex.id(), changedKey, idBuffer.clear());
      listMerger.open(source, listId.wrap(idBuffer.array(), 0));
    }
    return changedKey != null;
  }
}
