package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.SizedPropertySource;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;

/** One edge as seen from the vertex that is being expanded. */
interface EdgeRow extends SizedPropertySource {
  long timestampMs();

  EdgeDirection direction();

  Slice label();

  Slice neighbor();

  Slice key();

  long version();

  /**
   * Appends the entries of the edge's encoded {@code PropertyMap} that {@code projection} selects.
   */
  void writeProperties(Projection projection, WireWriter output);

  /** Returns a position that is valid as long as this row's slices are. */
  default EdgePosition getPosition() {
    return new EdgePosition(timestampMs(), direction(), label(), neighbor(), key());
  }
}
