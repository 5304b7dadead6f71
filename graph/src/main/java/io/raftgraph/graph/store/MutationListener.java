package io.raftgraph.graph.store;

/** Observes the edge halves and rows that a {@link GraphStore} is about to change. */
@FunctionalInterface
public interface MutationListener {
  /**
   * Runs before each change of an edge half. It may read the store through its own cursors. The
   * slices are valid only during the call.
   */
  void beforeEdgeChange(
      Slice vertex, EdgeDirection direction, Slice label, Slice neighbor, Slice key);

  /** Like {@link #beforeEdgeChange}, for the row of {@code vertex}. */
  default void beforeVertexChange(Slice vertex) {}
}
