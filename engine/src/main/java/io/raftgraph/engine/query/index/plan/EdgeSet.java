package io.raftgraph.engine.query.index.plan;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;

/** Numbers distinct edges, of which a read may select one from both ends, or in several hops. */
final class EdgeSet {
  /** Comparing an edge's identity costs about as much as reading this many edges. */
  private static final int IDENTITY_COST = 4;

  private final IndexSession session;
  private final SliceTable identities = new SliceTable(0);
  private final WireWriter key = new WireWriter();
  private final Slice keyView = new Slice();

  EdgeSet(IndexSession session) {
    this.session = session;
  }

  /** Returns the number of {@code edge} among the distinct edges. */
  int intern(int edge) {
    session.getEdges().writeIdentity(edge, key.clear());
    session.getBudget().addCost(IDENTITY_COST);
    session.getBudget().addBytes(key.size());
    return identities.intern(keyView.wrap(key));
  }

  /** Adds {@code edge}, and returns whether it was absent. */
  boolean add(int edge) {
    int oldSize = identities.size();
    return intern(edge) == oldSize;
  }
}
