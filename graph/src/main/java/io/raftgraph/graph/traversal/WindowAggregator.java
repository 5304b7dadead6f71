package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.WindowReader;
import io.raftgraph.graph.store.WindowSummaries;
import java.util.List;

/** Aggregates a time window of one list from the store's {@link WindowSummaries}. Reusable. */
public final class WindowAggregator {
  /** The result of {@link #aggregateWindow}. */
  public enum Status {
    AGGREGATED,

    /**
     * The caller scans the window: it is short, lacks a declaration, or has a value that is not a
     * number, whose error the scan reports.
     */
    NEEDS_SCAN,

    /** {@link WindowSummaries#extendSummaries} must run first, perhaps several times. */
    NEEDS_SUMMARIES
  }

  /** The most work of a call, in units of reading one edge. */
  public static final int COST = 256;

  private final WindowReader reader = new WindowReader();
  private final PropertySummaries summaries = new PropertySummaries(List.of());
  private final Slice partial = new Slice();

  /**
   * Adds the window's edges to group 0 of {@code target}, if it returns {@link Status#AGGREGATED}.
   * The list must have more than {@link WindowSummaries#MAX_SCANNED_EDGE_COUNT} edges. Whether it
   * needs a scan depends only on the data and the declaration, so all replicas agree.
   */
  public Status aggregateWindow(
      GraphStore store,
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      TimeWindow window,
      Aggregator target) {
    List<Slice> declaredNames = store.getWindowSummaries().findPropertyNames(label);
    if (declaredNames == null || !target.readsOnly(declaredNames)) {
      return Status.NEEDS_SCAN;
    }
    summaries.reset(declaredNames);
    if (!reader.readWindow(
        store, vertex, direction, label, window.fromMs(), window.toMs(), summaries)) {
      return Status.NEEDS_SUMMARIES;
    }
    if (summaries.getEdgeCount() <= WindowSummaries.MAX_SCANNED_EDGE_COUNT
        || summaries.hasNonNumber(target)) {
      return Status.NEEDS_SCAN;
    }
    target.mergePartial(0, partial.wrap(summaries.encodePartial(target)));
    return Status.AGGREGATED;
  }
}
