package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.SizedPropertySource;
import io.raftgraph.protocol.wire.WireWriter;

/** The version and the properties of one vertex. */
interface VertexRow extends SizedPropertySource {
  /** Returns 0 if the vertex does not exist. */
  long version();

  /** Appends the entries of the encoded {@code PropertyMap} that {@code projection} selects. */
  void writeProperties(Projection projection, WireWriter output);
}
