package io.raftgraph.graph.state;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexCursor;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.Change.Operation;
import io.raftgraph.protocol.v1.DeleteEdges;
import org.jspecify.annotations.Nullable;

/** The graph as it will be once a leader's pending changes are applied. */
final class PendingGraph {
  /** The result of a look-up, valid until the next look-up of the same kind of element. */
  static final class Element {
    final Slice properties = new Slice();
    long version;
    long timestampMs;

    private Element set(long newVersion, long newTimestampMs, Slice newProperties) {
      version = newVersion;
      timestampMs = newTimestampMs;
      properties.wrap(newProperties);
      return this;
    }
  }

  private final GraphStore applied;
  private final EntryWriter entry;
  private final PendingChanges changes;
  private final VertexCursor vertices = new VertexCursor();
  private final EdgeCursor edges = new EdgeCursor();
  private final Element foundVertex = new Element();
  private final Element foundEdge = new Element();
  private final ChangeView pending = new ChangeView();
  private final ChangeView vertexChange = new ChangeView();
  private final Slice noProperties = new Slice();

  PendingGraph(GraphStore applied, EntryWriter entry, PendingChanges changes) {
    this.applied = applied;
    this.entry = entry;
    this.changes = changes;
  }

  @Nullable Element findVertex(Slice vertex) {
    if (findPendingVertex(vertex)) {
      return pending.isPut() ? foundVertex.set(pending.sequence, 0, pending.after) : null;
    }
    return vertices.find(applied, vertex)
        ? foundVertex.set(vertices.version(), 0, vertices.properties())
        : null;
  }

  @Nullable Element findEdge(
      Slice owner, EdgeDirection direction, Slice label, Slice neighbor, Slice key) {
    if (findPendingEdge(owner, direction, label, neighbor, key)) {
      return pending.isPut()
          ? foundEdge.set(pending.edgeVersion, pending.timestampMs, pending.after)
          : null;
    }
    return edges.find(applied, owner, direction, label, neighbor, key)
        ? foundEdge.set(edges.version(), edges.timestampMs(), edges.properties())
        : null;
  }

  /** Returns whether {@code selector} matches an edge. The cost follows the pending changes. */
  boolean hasEdges(DeleteEdges selector) {
    SelectedEdgeCursor cursor = new SelectedEdgeCursor(applied, selector);
    while (cursor.next()) {
      EdgeCursor edge = cursor.edge();
      if (!findPendingEdge(
          cursor.vertex(), cursor.direction(), cursor.label(), edge.neighbor(), edge.key())) {
        return true;
      }
    }
    long ownerHash = cursor.vertex().hash64() | 1;
    ChangeView put = new ChangeView();
    for (long sequence = changes.findEdgePutBefore(changes.getNextSequence(), ownerHash);
        sequence != PendingChanges.NONE;
        sequence = changes.findEdgePutBefore(sequence, ownerHash)) {
      if (cursor.selects(put.decode(changes.getChange(sequence)))
          && findPendingEdge(
              put.getOwner(), put.getDirection(), put.label, put.getNeighbor(), put.key)
          && pending.sequence == sequence) {
        return true;
      }
    }
    return false;
  }

  /** Appends a put of {@code vertex} without properties, unless the vertex exists. */
  void ensureVertex(Slice vertex) {
    if (findPendingVertex(vertex) ? !pending.isPut() : applied.getVertexVersion(vertex) == 0) {
      appendVertexChange(vertex, null, noProperties, Cause.WRITE);
    }
  }

  /** Appends a put, or a delete if {@code after} is null, and returns its sequence. */
  long appendVertexChange(
      Slice vertex, @Nullable Element before, @Nullable Slice after, Cause cause) {
    vertexChange.operation = after == null ? Operation.DELETE_VERTEX : Operation.PUT_VERTEX;
    vertexChange.source.wrap(vertex);
    setImages(vertexChange, before, after, cause);
    changes.add(entry.appendChange(vertexChange), vertex.hash64(), 0);
    return vertexChange.sequence;
  }

  void appendEdgeChange(ChangeView change) {
    long ownerHash = change.getOwner().hash64();
    changes.add(
        entry.appendChange(change),
        hashEdge(ownerHash, change.label, change.getNeighbor(), change.key),
        change.isPut() ? ownerHash | 1 : 0);
  }

  /** Appends the in half of {@code outChange}, which it modifies, and first a missing target. */
  void appendMirror(ChangeView outChange) {
    if (outChange.isPut() && !outChange.hasBefore) {
      ensureVertex(outChange.target);
    }
    outChange.convertToMirror();
    appendEdgeChange(outChange);
  }

  static void setImages(
      ChangeView change, @Nullable Element before, @Nullable Slice after, Cause cause) {
    change.cause = cause;
    change.hasBefore = before != null && cause != Cause.ERASURE;
    if (before != null) {
      change.before.wrap(before.properties);
    }
    if (after != null) {
      change.after.wrap(after);
    }
  }

  /** Decodes the newest pending change of {@code vertex}, if any, into {@link #pending}. */
  private boolean findPendingVertex(Slice vertex) {
    for (long sequence = changes.findNewest(vertex.hash64());
        sequence != PendingChanges.NONE;
        sequence = changes.findOlder(sequence)) {
      if (pending.decode(changes.getChange(sequence)).isVertex() && pending.source.equals(vertex)) {
        return true;
      }
    }
    return false;
  }

  /** Decodes the newest pending change of an edge half, if any, into {@link #pending}. */
  private boolean findPendingEdge(
      Slice owner, EdgeDirection direction, Slice label, Slice neighbor, Slice key) {
    for (long sequence = changes.findNewest(hashEdge(owner.hash64(), label, neighbor, key));
        sequence != PendingChanges.NONE;
        sequence = changes.findOlder(sequence)) {
      if (!pending.decode(changes.getChange(sequence)).isVertex()
          && pending.getDirection() == direction
          && pending.getOwner().equals(owner)
          && pending.label.equals(label)
          && pending.getNeighbor().equals(neighbor)
          && pending.key.equals(key)) {
        return true;
      }
    }
    return false;
  }

  private static long hashEdge(long ownerHash, Slice label, Slice neighbor, Slice key) {
    return ownerHash
        ^ Long.rotateLeft(label.hash64(), 13)
        ^ Long.rotateLeft(neighbor.hash64(), 29)
        ^ Long.rotateLeft(key.hash64(), 47);
  }
}
