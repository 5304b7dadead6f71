package io.raftgraph.graph.state;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.mutation.Rejection;
import io.raftgraph.graph.mutation.Rejection.RejectedException;
import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.PropertySource;
import io.raftgraph.graph.store.SizedPropertySource;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexCursor;
import io.raftgraph.graph.traversal.WindowTotal;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.Change.Operation;
import io.raftgraph.protocol.v1.DeleteEdges;
import org.jspecify.annotations.Nullable;

/** The graph as it will be once a leader's pending changes are applied. */
final class PendingGraph {
  /** The result of a look-up, valid until its thread's next look-up of that kind of element. */
  final class Element implements SizedPropertySource {
    final Slice properties = new Slice();
    long version;
    long timestampMs;

    @Override
    public int getStoredPropertyBytes() {
      return properties.length();
    }

    @Override
    public Slice properties() {
      return properties;
    }

    @Override
    public boolean findProperty(Slice name, PropertyReader reader) {
      return reader.wrap(properties).find(name);
    }

    private Element set(long newVersion, long newTimestampMs, Slice newProperties) {
      version = newVersion;
      timestampMs = newTimestampMs;
      properties.wrap(newProperties);
      readBytes += properties.length();
      return this;
    }
  }

  /** A test of an edge half, whose arguments are valid only during the call. */
  @FunctionalInterface
  interface EdgePredicate {
    boolean matches(
        EdgeDirection direction,
        Slice label,
        Slice neighbor,
        long timestampMs,
        long version,
        PropertySource properties);
  }

  /** Per thread and not per shard, because their buffers grow to the largest element they pass. */
  record Cursors(VertexCursor vertices, EdgeCursor edges, EdgeCursor replacedEdge) {}

  static final ThreadLocal<Cursors> CURSORS =
      ThreadLocal.withInitial(
          () -> new Cursors(new VertexCursor(), new EdgeCursor(), new EdgeCursor()));

  /** Listing and opening an edge list takes about as long as merging this many property bytes. */
  private static final int LIST_BYTES = 512;

  /** The same for looking up an edge among the pending changes. */
  private static final int PENDING_EDGE_BYTES = 64;

  /**
   * The properties that the look-ups since {@link #beginRequest} have returned, plus {@link
   * #LIST_BYTES} per listed edge list.
   */
  long readBytes;

  /** The part of {@link #readBytes} that the pending changes of earlier requests caused. */
  private long transientReadBytes;

  private long requestSequence;

  /** The origin of the changes that are appended. Empty between the calls of the evaluator. */
  final Slice origin = new Slice();

  private final GraphStore applied;
  private final EntryWriter entry;
  private final PendingChanges changes;
  private final Element foundVertex = new Element();
  private final Element foundEdge = new Element();
  private final long versionOffset;
  private ChangeView pending = new ChangeView();
  private ChangeView ownerChange = new ChangeView();
  private ChangeView vertexChange = new ChangeView();
  private final Slice noProperties = new Slice();

  /** Whether the last {@link #findEdge} saw an applied edge of its owner. */
  private boolean hasOwnerAppliedEdge;

  /**
   * Only deletions and rebuilds look up in halves, so those are indexed from the first look-up on.
   */
  private boolean indexesInHalves;

  /** At least the sequence of each delete of a vertex in this term. */
  private long lastVertexDeleteSequence;

  PendingGraph(GraphStore applied, EntryWriter entry, PendingChanges changes, long versionOffset) {
    this.versionOffset = versionOffset;
    this.applied = applied;
    this.entry = entry;
    this.changes = changes;
  }

  /** Drops all references to earlier input and look-ups. */
  void releaseBuffers() {
    changes.releaseBuffers();
    releaseElements();
    pending = new ChangeView();
    ownerChange = new ChangeView();
    vertexChange = new ChangeView();
  }

  /** Invalidates the results of all look-ups. */
  void releaseElements() {
    foundVertex.properties.release();
    foundEdge.properties.release();
  }

  void beginRequest() {
    readBytes = 0;
    transientReadBytes = 0;
    requestSequence = entry.nextSequence();
  }

  /**
   * @throws RejectedException if the request has read too much. The rejection is final only if it
   *     does not depend on what other requests have pending
   */
  void checkReadLimit() {
    if (readBytes > Limits.MAX_READ_BYTES_PER_SHARD) {
      throw new RejectedException(
          readBytes - transientReadBytes > Limits.MAX_READ_BYTES_PER_SHARD
              ? Rejection.READS_TOO_LARGE
              : Rejection.DELETION_IN_PROGRESS);
    }
  }

  private void chargePendingChange(long sequence, int byteCount) {
    readBytes += PENDING_EDGE_BYTES + byteCount;
    if (sequence < requestSequence) {
      transientReadBytes += PENDING_EDGE_BYTES + byteCount;
    }
  }

  @Nullable Element findVertex(Slice vertex) {
    if (findPendingVertex(vertex)) {
      return pending.isPut() ? foundVertex.set(pending.getVertexVersion(), 0, pending.after) : null;
    }
    VertexCursor vertices = CURSORS.get().vertices;
    return vertices.find(applied, vertex)
        ? foundVertex.set(vertices.version(), 0, vertices.properties())
        : null;
  }

  @Nullable Element findEdge(
      Slice owner, EdgeDirection direction, Slice label, Slice neighbor, Slice key) {
    if (findPendingEdge(owner, direction, label, neighbor, key)) {
      hasOwnerAppliedEdge = false;
      return pending.isPut()
          ? foundEdge.set(pending.edgeVersion, pending.timestampMs, pending.after)
          : null;
    }
    EdgeCursor edges = CURSORS.get().edges;
    boolean exists = edges.find(applied, owner, direction, label, neighbor, key);
    hasOwnerAppliedEdge = edges.degree() > 0;
    return exists ? foundEdge.set(edges.version(), edges.timestampMs(), edges.properties()) : null;
  }

  /** Returns whether {@code selector} matches an edge. The cost follows the pending changes. */
  boolean hasEdges(DeleteEdges selector) {
    return hasEdges(selector, (_, _, _, _, _, _) -> true);
  }

  /** Passes the edges of {@code selector} to {@code predicate} until it returns true. */
  boolean hasEdges(DeleteEdges selector, EdgePredicate predicate) {
    SelectedEdgeCursor cursor = new SelectedEdgeCursor(applied, selector);
    readBytes += (long) LIST_BYTES * cursor.getListCount();
    while (cursor.next()) {
      EdgeCursor edge = cursor.edge();
      if (findPendingEdge(
          cursor.vertex(), cursor.direction(), cursor.label(), edge.neighbor(), edge.key())) {
        chargePendingChange(pending.sequence, edge.neighbor().length() + edge.key().length());
      } else if (predicate.matches(
          cursor.direction(),
          cursor.label(),
          edge.neighbor(),
          edge.timestampMs(),
          edge.version(),
          edge)) {
        return true;
      }
    }
    long ownerHash = hashVertex(cursor.vertex());
    ChangeView put = new ChangeView();
    for (long sequence = changes.findNewestOfOwner(ownerHash);
        sequence != PendingChanges.NONE;
        sequence = changes.findOlderOfOwner(sequence)) {
      chargePendingChange(sequence, changes.getChange(sequence).length());
      if (put.decode(changes.getChange(sequence)).isPut()
          && cursor.selects(put)
          && findPendingEdge(
              put.getOwner(), put.getDirection(), put.label, put.getNeighbor(), put.key)
          && pending.sequence == sequence
          && predicate.matches(
              put.getDirection(),
              put.label,
              put.getNeighbor(),
              put.timestampMs,
              put.edgeVersion,
              (name, reader) -> reader.wrap(put.after).find(name))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Corrects {@code total}, which has the applied out edges of {@code source} with {@code label}
   * from {@code fromMs} on, by their pending changes. The cost follows the changes of the source.
   */
  void addPendingOutEdges(Slice source, Slice label, long fromMs, WindowTotal total) {
    ChangeView change = ownerChange;
    EdgeCursor replacedEdge = CURSORS.get().replacedEdge;
    for (long sequence = changes.findNewestOfOwner(hashVertex(source));
        sequence != PendingChanges.NONE;
        sequence = changes.findOlderOfOwner(sequence)) {
      chargePendingChange(sequence, changes.getChange(sequence).length());
      if (change.decode(changes.getChange(sequence)).isInEdge()
          || !change.source.equals(source)
          || !change.label.equals(label)
          || !isNewestChange(change)) {
        continue;
      }
      if (change.isPut() && change.timestampMs >= fromMs) {
        total.addEdge((name, reader) -> reader.wrap(change.after).find(name));
      }
      boolean isCreation =
          change.isPut() && !change.hasBefore && changes.findOlder(sequence) == PendingChanges.NONE;
      if (!isCreation
          && replacedEdge.find(applied, source, EdgeDirection.OUT, label, change.target, change.key)
          && replacedEdge.timestampMs() >= fromMs) {
        total.subtractEdge(replacedEdge);
      }
    }
  }

  private boolean isNewestChange(ChangeView outChange) {
    return changes.isNewest(outChange.sequence)
        || (findPendingEdge(
                outChange.source,
                EdgeDirection.OUT,
                outChange.label,
                outChange.target,
                outChange.key)
            && pending.sequence == outChange.sequence);
  }

  /** Appends a put of {@code vertex} without properties, unless the vertex exists. */
  void ensureVertex(Slice vertex) {
    ensureVertex(vertex, false);
  }

  /** Like {@link #ensureVertex}, for the {@code owner} of the last {@link #findEdge}. */
  void ensureOwner(Slice owner) {
    ensureVertex(owner, hasOwnerAppliedEdge);
  }

  /** A vertex has a row for as long as it has an edge half. */
  private void ensureVertex(Slice vertex, boolean hasAppliedEdge) {
    boolean exists = hasAppliedEdge || applied.containsEndpoint(vertex);
    if ((!exists || changes.isPending(lastVertexDeleteSequence)) && findPendingVertex(vertex)) {
      exists = pending.isPut();
    }
    if (!exists) {
      appendVertexChange(vertex, null, noProperties, Cause.WRITE);
    }
  }

  /** Appends a put, or a delete if {@code after} is null, and returns its version. */
  long appendVertexChange(
      Slice vertex, @Nullable Element before, @Nullable Slice after, Cause cause) {
    vertexChange.operation = after == null ? Operation.DELETE_VERTEX : Operation.PUT_VERTEX;
    vertexChange.vertexVersionOffset = versionOffset;
    vertexChange.source.wrap(vertex);
    vertexChange.origin.wrap(origin);
    setImages(vertexChange, before, after, cause);
    changes.add(entry.appendChange(vertexChange), hashVertex(vertex), 0);
    if (after == null) {
      lastVertexDeleteSequence = vertexChange.sequence;
    }
    return vertexChange.getVertexVersion();
  }

  void clearOrigin() {
    origin.wrap(noProperties);
  }

  void appendEdgeChange(ChangeView change) {
    change.origin.wrap(origin);
    long ownerHash = hashVertex(change.getOwner());
    changes.add(
        entry.appendChange(change),
        change.isInEdge() && !indexesInHalves
            ? PendingChanges.UNINDEXED
            : hashEdge(ownerHash, change.label, change.getNeighbor(), change.key),
        ownerHash);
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
    for (long sequence = changes.findNewest(hashVertex(vertex));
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
    if (direction == EdgeDirection.IN && !indexesInHalves) {
      indexesInHalves = true;
      changes.indexAllChanges(this::hashInHalf);
    }
    for (long sequence = changes.findNewest(hashEdge(hashVertex(owner), label, neighbor, key));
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

  private long hashInHalf(Slice change) {
    pending.decode(change);
    return hashEdge(hashVertex(pending.target), pending.label, pending.source, pending.key);
  }

  /** Returns a negative hash, which differs from 0 and {@link PendingChanges#UNINDEXED}. */
  private static long hashVertex(Slice vertex) {
    return vertex.hash64() | Long.MIN_VALUE;
  }

  private static long hashEdge(long ownerHash, Slice label, Slice neighbor, Slice key) {
    return (ownerHash
            ^ Long.rotateLeft(label.hash64(), 13)
            ^ Long.rotateLeft(neighbor.hash64(), 29)
            ^ Long.rotateLeft(key.hash64(), 47))
        | Long.MIN_VALUE;
  }
}
