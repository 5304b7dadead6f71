package io.raftgraph.graph.store;

/** A receiver of the physical effects of changes. */
public interface GraphMutations {
  void putVertex(Slice vertex, long version, Slice properties);

  /** Deletes the row of {@code vertex}, if it exists, and leaves its edges. */
  void deleteVertex(Slice vertex);

  /** Adds an edge half that the caller knows to be absent. */
  void insertEdge(
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      Slice neighbor,
      Slice key,
      long timestampMs,
      long version,
      Slice properties);

  /** Adds or replaces an edge half. */
  void putEdge(
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      Slice neighbor,
      Slice key,
      long timestampMs,
      long version,
      Slice properties);

  /** Like {@link #putVertex}. All elements of an entry must go to the same receiver. */
  void putPackedVertex(PackedElement element, long version);

  /** Like {@link #putEdge} if {@code mayExist}, and otherwise like {@link #insertEdge}. */
  void putPackedEdge(PackedElement element, EdgeDirection direction, boolean mayExist);

  /** Removes an edge half, if it exists. */
  void deleteEdge(Slice vertex, EdgeDirection direction, Slice label, Slice neighbor, Slice key);
}
