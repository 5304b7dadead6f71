package io.raftgraph.graph.store;

import org.jspecify.annotations.Nullable;

/** A graph that cursors can read: a snapshot beneath zero or more deltas. */
public abstract sealed class GraphView permits GraphStore, FrozenGraph, Snapshot {
  /** Newest first. */
  Delta[] deltas;

  final SymbolTable labels;
  final SymbolTable propertyPrefixes;

  /** Changes whenever a cursor's addresses and offsets may have become invalid. */
  long modificationCount;

  /** Null unless one thread owns the view. */
  @Nullable ListLocationCache locationCache;

  @Nullable DeletedPages deletedPages;

  boolean isClosed;

  /** Why an update did not complete. The view may then lack mutations, so every use throws it. */
  @Nullable RuntimeException updateFailure;

  GraphView(Delta[] deltas, SymbolTable labels, SymbolTable propertyPrefixes) {
    this.deltas = deltas;
    this.labels = labels;
    this.propertyPrefixes = propertyPrefixes;
  }

  /** Returns the snapshot beneath the deltas, without retaining it. */
  public abstract Snapshot getSnapshot();

  public final long getVertexCount() {
    applyQueue();
    long count = getSnapshot().footer.vertexCount();
    for (Delta delta : deltas) {
      count += delta.vertexCountChange;
    }
    return count;
  }

  /** Returns the number of edge halves with {@code direction}. */
  public final long getEdgeCount(EdgeDirection direction) {
    applyQueue();
    SnapshotFooter footer = getSnapshot().footer;
    long count = direction == EdgeDirection.OUT ? footer.outEdgeCount() : footer.inEdgeCount();
    for (Delta delta : deltas) {
      count += delta.edgeCountChanges[direction.ordinal()];
    }
    return count;
  }

  /** Moves all queued mutations into the active delta. An immutable view has none. */
  void applyQueue() {}

  /** Must precede a read of a vertex's row or, with {@code includesEdges}, of its lists. */
  void applyQueueFor(int vertexHash, boolean includesEdges) {}

  final void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException(getClass().getSimpleName() + " is closed");
    }
    if (updateFailure != null) {
      throw updateFailure;
    }
  }

  /** Drops this view's references to its layers. Later calls do nothing. */
  final void releaseLayers() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    modificationCount++;
    for (Delta delta : deltas) {
      delta.references.release();
    }
    getSnapshot().release();
  }
}
