package io.raftgraph.engine.query.index.plan;

import io.raftgraph.engine.query.index.operator.EdgeColumns;
import io.raftgraph.engine.query.index.operator.IndexHop;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.engine.query.index.operator.IndexStep;
import io.raftgraph.engine.query.index.operator.LongTable;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.TimeWindow;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of a traversal that needs only the set of vertices between them. The value of a
 * vertex is the bit set of the start vertices that reach it.
 */
final class StepSequence {
  private StepSequence() {}

  static LongTable resolveStarts(IndexSession session, List<Slice> startIds) {
    LongTable starts = session.createTable();
    // The dictionary is not pinned, so two look-ups of an absent vertex can give different ids.
    for (Slice id : startIds.size() == 1 ? startIds : new LinkedHashSet<>(startIds)) {
      int startIndex = starts.intern(session.getVertices().resolveVertex(id));
      starts.setValue(startIndex, 1L << startIndex);
    }
    return starts;
  }

  /** Returns the last hop. If {@code hops} is present, it receives the one hop of each step. */
  static IndexHop runSteps(
      IndexSession session,
      List<IndexStep> steps,
      List<TimeWindow> windows,
      LongTable starts,
      @Nullable List<List<IndexHop>> hops) {
    LongTable frontier = starts;
    for (int index = 0; ; index++) {
      IndexStep step = steps.get(index);
      IndexHop hop =
          session.expand(
              step,
              step.selectWindow(windows, index),
              frontier,
              index == 0 ? Expansion.Input.START : Expansion.Input.VERTICES);
      if (hops != null) {
        hops.add(List.of(hop));
      }
      if (index == steps.size() - 1) {
        return hop;
      }
      frontier = collectNeighbors(session, hop, null);
    }
  }

  /** A neighbor's value becomes the union of the values of the vertices that reach it. */
  static LongTable collectNeighbors(
      IndexSession session, IndexHop hop, @Nullable LongTable excludedVertices) {
    LongTable neighbors = session.createTable();
    EdgeColumns edges = session.getEdges();
    for (int index = 0; index < hop.getVertices().size(); index++) {
      long bits = hop.getVertices().getValue(index);
      for (int edge = hop.getFirstEdge(index); edge < hop.getEndEdge(index); edge++) {
        int neighbor = edges.getNeighbor(edge);
        if (excludedVertices == null || !excludedVertices.contains(neighbor)) {
          neighbors.putBits(neighbor, bits);
        }
      }
    }
    return neighbors;
  }
}
