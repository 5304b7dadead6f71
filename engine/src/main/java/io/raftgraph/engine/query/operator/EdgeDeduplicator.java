package io.raftgraph.engine.query.operator;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryBudget;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Recognizes an edge that was selected from both of its ends, or in several hops. */
public final class EdgeDeduplicator {
  /** The value of an edge is the first group that it was added to. Null if no edge repeats. */
  private final @Nullable SliceTable identities;

  /** The pairs of an edge's index and each of its further groups. */
  private final @Nullable SliceTable furtherGroups;

  private final WireWriter key = new WireWriter(0);
  private final Slice keyView = new Slice();
  private int lastEdgeIndex;

  /** Creates a deduplicator, which needs no memory unless {@code mayRepeat} is true. */
  public EdgeDeduplicator(QueryBudget budget, boolean mayRepeat) {
    identities = mayRepeat ? budget.createTable(0) : null;
    furtherGroups = mayRepeat ? budget.createTable(0) : null;
  }

  /** Returns whether the current edge of {@code vertex} is new. */
  public boolean addEdge(Slice vertex, EdgeListReader edge) {
    if (identities == null) {
      return true;
    }
    int oldSize = identities.size();
    edge.writeIdentity(vertex, key.clear());
    lastEdgeIndex = identities.intern(keyView.wrap(key));
    return lastEdgeIndex == oldSize;
  }

  /** Returns whether the edge of the last {@link #addEdge} is new in {@code group}. */
  public boolean addLastEdgeToGroup(int group) {
    if (identities == null || furtherGroups == null) {
      return true;
    }
    long firstGroup = identities.getValue(lastEdgeIndex);
    if (firstGroup == SliceTable.INITIAL_VALUE) {
      identities.setValue(lastEdgeIndex, group);
      return true;
    }
    return firstGroup != group
        && furtherGroups.add(keyView.wrap(key.clear().writeInt(lastEdgeIndex).writeInt(group)));
  }
}
