package io.raftgraph.engine.query;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.protocol.wire.WireWriter;

/** Recognizes an edge that a step with direction BOTH selects from both of its ends. */
interface EdgeDeduplicator {
  /** Returns a deduplicator, which needs no memory unless {@code mayRepeat} is true. */
  static EdgeDeduplicator create(QueryBudget budget, boolean mayRepeat) {
    if (!mayRepeat) {
      return (_, _) -> true;
    }
    SliceTable identities = budget.createTable(0);
    WireWriter identity = new WireWriter();
    Slice view = new Slice();
    return (vertex, edge) -> {
      edge.writeIdentity(vertex, identity.clear());
      return identities.add(view.wrap(identity));
    };
  }

  /** Returns whether the current edge of {@code vertex} is seen for the first time. */
  boolean addEdge(Slice vertex, EdgeListReader edge);
}
