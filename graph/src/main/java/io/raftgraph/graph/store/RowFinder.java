package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import io.raftgraph.protocol.wire.WireWriter;

/** Finds the newest row of a vertex in the layers of a view. Reusable; not thread-safe. */
final class RowFinder {
  private final VertexHeader header = new VertexHeader();

  private final WireWriter buffer = new WireWriter(0);

  /** The delta node that holds the row, or NULL if {@link #header} does. */
  private long rowNode;

  /** Returns the version of the row, or 0 if it does not exist. */
  long findVersion(GraphView view, Slice id, int hash) {
    for (Delta delta : view.deltas) {
      rowNode = delta.findRow(id, hash);
      if (rowNode != NULL) {
        return Delta.getVersion(rowNode);
      }
    }
    rowNode = NULL;
    return header.find(view.getSnapshot(), id, hash) ? header.version : 0;
  }

  /** See {@link GraphStore#containsEndpoint}. */
  boolean containsEndpoint(GraphView view, Slice id, int hash) {
    for (Delta delta : view.deltas) {
      long slot = delta.findVertexSlot(id, hash);
      if (slot != NULL) {
        return !Delta.isRowSlot(slot) || Delta.getVersion(delta.getNode(slot)) != 0;
      }
    }
    return header.find(view.getSnapshot(), id, hash) && header.version != 0;
  }

  /**
   * Points {@code result} at the stored properties of the row that was found last in {@code view}.
   */
  Slice readProperties(GraphView view, Slice result) {
    if (rowNode != NULL) {
      return result.wrap(Delta.readProperties(rowNode, buffer));
    }
    return header.readProperties(view.getSnapshot(), result);
  }
}
