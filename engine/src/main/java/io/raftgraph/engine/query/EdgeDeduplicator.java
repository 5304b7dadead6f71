package io.raftgraph.engine.query;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.protocol.wire.WireWriter;

/** Recognizes an edge that was selected from both of its ends, or in several hops. */
interface EdgeDeduplicator {
  /** Returns a deduplicator, which needs no memory unless {@code mayRepeat} is true. */
  static EdgeDeduplicator create(QueryBudget budget, boolean mayRepeat) {
    if (!mayRepeat) {
      return (_, _, _) -> true;
    }
    SliceTable identities = budget.createTable(0);
    WireWriter identity = new WireWriter();
    Slice view = new Slice();
    return (group, vertex, edge) -> {
      edge.writeIdentity(vertex, identity.clear().writeVarint(group));
      return identities.add(view.wrap(identity));
    };
  }

  /** Returns whether the current edge of {@code vertex} is new in {@code group}. */
  boolean addEdge(int group, Slice vertex, EdgeListReader edge);
}
