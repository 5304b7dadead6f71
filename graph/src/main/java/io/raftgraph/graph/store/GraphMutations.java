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

  /** Removes an edge half, if it exists. */
  void deleteEdge(Slice vertex, EdgeDirection direction, Slice label, Slice neighbor, Slice key);
}
