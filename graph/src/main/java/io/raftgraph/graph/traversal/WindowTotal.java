package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.PropertySource;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.WindowReader;
import io.raftgraph.graph.store.WindowSummaries;
import io.raftgraph.protocol.Limits;
import java.math.BigDecimal;
import java.util.List;

/**
 * The count and the exact sum of one property over a vertex's stored out edges from some time on,
 * corrected by single edges. For the owner of the store. Reusable.
 */
public final class WindowTotal {
  /** The result of {@link #loadWindow}. */
  public enum Status {
    LOADED,

    /** Without a declaration, the window exceeds {@link Limits#MAX_UNDECLARED_WINDOW_EDGES}. */
    TOO_MANY_EDGES,

    /** The summaries have grown, but do not cover the window yet. */
    INCOMPLETE_SUMMARIES
  }

  /** Reading an edge takes about as long as merging this many property bytes. */
  private static final int EDGE_BYTES = 32;

  /** A few milliseconds of work. */
  private static final int MAX_BUILD_STEP_COUNT = 64;

  private final WindowReader reader = new WindowReader();
  private final EdgeCursor cursor = new EdgeCursor();
  private final PropertySummaries added = new PropertySummaries(List.of());
  private final PropertySummaries subtracted = new PropertySummaries(List.of());
  private long readBytes;

  /**
   * Starts over with the stored edges whose timestamp is at least {@code fromMs}.
   *
   * @param propertyNames the summed property, or none
   */
  public Status loadWindow(
      GraphStore store, Slice source, Slice label, long fromMs, List<Slice> propertyNames) {
    readBytes = 0;
    subtracted.reset(propertyNames);
    cursor.open(store, source, EdgeDirection.OUT, label, fromMs, Long.MAX_VALUE);
    List<Slice> declaredNames =
        cursor.degree() > WindowSummaries.MAX_SCANNED_EDGE_COUNT
            ? store.getWindowSummaries().findPropertyNames(label)
            : null;
    if (declaredNames != null && declaredNames.containsAll(propertyNames)) {
      added.reset(declaredNames);
      return readSummaries(store, source, label, fromMs);
    }
    added.reset(propertyNames);
    while (cursor.next()) {
      if (added.getEdgeCount() == Limits.MAX_UNDECLARED_WINDOW_EDGES
          || readBytes > Limits.MAX_READ_BYTES_PER_SHARD) {
        return Status.TOO_MANY_EDGES;
      }
      added.addEdge(cursor);
      readBytes += EDGE_BYTES + cursor.getStoredPropertyBytes();
    }
    return Status.LOADED;
  }

  private Status readSummaries(GraphStore store, Slice source, Slice label, long fromMs) {
    readBytes = (long) EDGE_BYTES * WindowAggregator.COST;
    for (int stepCount = 0; stepCount < MAX_BUILD_STEP_COUNT; stepCount++) {
      if (reader.readWindow(
          store, source, EdgeDirection.OUT, label, fromMs, Long.MAX_VALUE, added)) {
        return Status.LOADED;
      }
      store.getWindowSummaries().extendSummaries(source, EdgeDirection.OUT, label);
    }
    return Status.INCOMPLETE_SUMMARIES;
  }

  /** Returns the work of {@link #loadWindow}, in the unit of the limit on a write's reads. */
  public long getReadBytes() {
    return readBytes;
  }

  public void addEdge(PropertySource edge) {
    added.addEdge(edge);
  }

  /** Removes an edge that the total includes. */
  public void subtractEdge(PropertySource edge) {
    subtracted.addEdge(edge);
  }

  public long getEdgeCount() {
    return added.getEdgeCount() - subtracted.getEdgeCount();
  }

  public boolean hasNonNumber(Slice propertyName) {
    return added.getNonNumberCount(propertyName) > subtracted.getNonNumberCount(propertyName);
  }

  public BigDecimal getSum(Slice propertyName) {
    return added.getExactSum(propertyName).subtract(subtracted.getExactSum(propertyName));
  }
}
