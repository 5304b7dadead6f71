package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.MutationListener;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets a scan that is interleaved with writes return a vertex's edges as they were when it began.
 *
 * <p>Without it, an update that changes a timestamp could move an edge across the scan's position,
 * so that the edge is missed or returned twice. This class hides the store's version of every
 * changed edge, and returns a copy of the original if that was ahead of the position.
 */
final class ScanIsolation implements MutationListener {
  private record EdgeIdentity(EdgeDirection direction, Slice label, Slice neighbor, Slice key) {}

  private record OriginalEdge(
      long timestampMs,
      EdgeDirection direction,
      Slice label,
      Slice neighbor,
      Slice key,
      long version,
      Slice properties)
      implements EdgeRow {
    @Override
    public int getStoredPropertyBytes() {
      return properties.length();
    }

    @Override
    public boolean findProperty(Slice name, PropertyReader reader) {
      return reader.wrap(properties).find(name);
    }

    @Override
    public void writeProperties(Projection projection, WireWriter output) {
      projection.writeSelected(properties, output);
    }
  }

  /** The estimated heap size of one recorded change, without its byte arrays. */
  private static final int CHANGE_OVERHEAD_BYTES = 256;

  private final GraphStore store;
  private final Slice vertex;
  private final EdgeMerge merge;
  private final long fromMs;
  private final EdgeCursor lookup = new EdgeCursor();
  private final Set<EdgeIdentity> changedEdges = new HashSet<>();
  private final TreeMap<EdgePosition, OriginalEdge> originalEdges = new TreeMap<>();

  /** The last edge that the scan consumed before it was suspended. */
  private EdgePosition position;

  /** An edge of {@link #merge} that follows an original edge, and has not been returned yet. */
  private @Nullable EdgeRow deferredRow;

  private long memoryBytes;

  ScanIsolation(GraphStore store, Slice vertex, EdgeMerge merge, long fromMs, EdgeRow lastRow) {
    this.store = store;
    this.vertex = vertex;
    this.merge = merge;
    this.fromMs = fromMs;
    this.position = lastRow.getPosition().copy();
    store.addMutationListener(this);
  }

  void suspendAfter(EdgeRow lastRow) {
    position = lastRow.getPosition().copy();
  }

  void resume() {
    deferredRow = null;
    merge.open(store, vertex, fromMs, Long.MAX_VALUE, position);
  }

  void close() {
    store.removeMutationListener(this);
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  @Nullable EdgeRow next() {
    EdgeRow row = deferredRow != null ? deferredRow : merge.next();
    deferredRow = null;
    while (row != null && hasChanged(row)) {
      row = merge.next();
    }
    if (originalEdges.isEmpty() || (row != null && precedes(row, originalEdges.firstKey()))) {
      return row;
    }
    deferredRow = row;
    return originalEdges.remove(originalEdges.firstKey());
  }

  @Override
  public void beforeEdgeChange(
      Slice changedVertex, EdgeDirection direction, Slice label, Slice neighbor, Slice key) {
    if (!vertex.equals(changedVertex) || !merge.containsList(direction, label)) {
      return;
    }
    EdgeIdentity edge = new EdgeIdentity(direction, label.copy(), neighbor.copy(), key.copy());
    if (!changedEdges.add(edge)) {
      return;
    }
    memoryBytes += CHANGE_OVERHEAD_BYTES + neighbor.length() + key.length();
    if (!lookup.find(store, vertex, direction, label, neighbor, key)) {
      return;
    }
    OriginalEdge original =
        new OriginalEdge(
            lookup.timestampMs(),
            direction,
            edge.label(),
            edge.neighbor(),
            edge.key(),
            lookup.version(),
            lookup.properties().copy());
    if (original.timestampMs() >= fromMs && original.getPosition().compareTo(position) > 0) {
      memoryBytes += original.properties().length();
      originalEdges.put(original.getPosition(), original);
    }
  }

  private boolean hasChanged(EdgeRow row) {
    return !changedEdges.isEmpty()
        && changedEdges.contains(
            new EdgeIdentity(row.direction(), row.label(), row.neighbor(), row.key()));
  }

  private static boolean precedes(EdgeRow row, EdgePosition other) {
    return row.timestampMs() > other.timestampMs() || row.getPosition().compareTo(other) < 0;
  }
}
