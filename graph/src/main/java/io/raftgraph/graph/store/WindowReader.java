package io.raftgraph.graph.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a time window of one list from its {@link SummaryTree}: O(log degree) summaries, and the
 * edges of at most two leaves and a short tail. It changes no tree. Reusable; not thread-safe.
 */
public final class WindowReader {
  private final EdgeCursor cursor = new EdgeCursor();
  private long fromMs;
  private long toMs;

  /**
   * Passes the edges with {@code fromMs <= t < toMs} to {@code sink}.
   *
   * @return false, with nothing passed, if {@link WindowSummaries#extendSummaries} must come first
   */
  public boolean readWindow(
      GraphStore store,
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      long fromMs,
      long toMs,
      WindowSink sink) {
    // Opening the list also applies its queued mutations.
    long degree = cursor.open(store, vertex, direction, label).degree();
    SummaryTree tree = store.getWindowSummaries().findTree(vertex, direction, label);
    if (tree == null || tree.roots.isEmpty()) {
      return false;
    }
    EdgeRecord lastCovered = tree.roots.getLast().last;
    boolean reachesTail = lastCovered.timestampMs >= fromMs;
    if (reachesTail && WindowSummaries.hasLongTail(tree, degree)) {
      return false;
    }
    this.fromMs = fromMs;
    this.toMs = toMs;
    readNodes(store, tree, tree.roots, null, sink);
    if (reachesTail && tree.getCoveredEdgeCount() < degree) {
      readEdges(store, tree, lastCovered, null, sink);
    }
    return true;
  }

  private void readNodes(
      GraphStore store,
      SummaryTree tree,
      List<SummaryNode> nodes,
      @Nullable EdgeRecord after,
      WindowSink sink) {
    for (int index = 0; index < nodes.size(); index++) {
      SummaryNode node = nodes.get(index);
      if (node.newestTimestampMs < fromMs) {
        return;
      }
      if (node.newestTimestampMs < toMs && node.last.timestampMs >= fromMs) {
        sink.addSummary(node.summary);
      } else if (node.last.timestampMs < toMs) {
        if (node.isLeaf()) {
          readEdges(store, tree, after, node.last, sink);
        } else {
          readNodes(store, tree, node.children, after, sink);
        }
      }
      after = node.last;
    }
  }

  /** Passes the window's edges after {@code after} through {@code last}; null is unbounded. */
  private void readEdges(
      GraphStore store,
      SummaryTree tree,
      @Nullable EdgeRecord after,
      @Nullable EdgeRecord last,
      WindowSink sink) {
    if (after == null || after.timestampMs >= toMs) {
      cursor.open(store, tree.vertex, tree.direction, tree.label, fromMs, toMs);
    } else {
      cursor.openAfter(store, tree.vertex, tree.direction, tree.label, after);
    }
    while (cursor.next()
        && cursor.timestampMs() >= fromMs
        && (last == null || cursor.getRecord().compare(last, store.labels) <= 0)) {
      sink.addEdge(cursor);
    }
  }
}
