package io.raftgraph.engine.query.result;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;

/** The edges of a traversal's last step, from which all results except paths are computed. */
public interface ResultEdges {
  interface Visitor {
    /**
     * Visits the current edge of {@code edge}, which belongs to {@code vertex} and ends a path.
     *
     * @param startIndex the path's start vertex, if the plan tracks it
     * @param hopCount the path's number of edges
     */
    void visitEdge(Slice vertex, EdgeListReader edge, int startIndex, int hopCount);
  }

  /** Visits all edges in slices, and then runs {@code next}. It may be called again. */
  void forEachEdge(Visitor visitor, Runnable next);
}
