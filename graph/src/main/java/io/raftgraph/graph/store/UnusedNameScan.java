package io.raftgraph.graph.store;

import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds the ids of property names that no row of a frozen graph uses. It ends as soon as it has
 * seen all candidates. Consecutive steps may run on different threads.
 */
public final class UnusedNameScan {
  private static final int STEP_ROW_COUNT = 16_384;

  private final RowCursor rows;
  private final BitSet unseenIds = new BitSet();

  /** Looks for the ids that are not retired. */
  public UnusedNameScan(FrozenGraph graph) {
    this(graph, id -> !graph.propertyPrefixes.isRetired(id));
  }

  UnusedNameScan(FrozenGraph graph, IntPredicate isCandidate) {
    rows = new RowCursor(graph, new byte[0]);
    IntStream.range(0, graph.propertyPrefixes.getEntryCount())
        .filter(isCandidate)
        .forEach(unseenIds::set);
  }

  /** Returns whether the scan is complete. */
  public boolean scanNextRows() {
    for (int rowCount = 0; rowCount < STEP_ROW_COUNT; rowCount++) {
      if (unseenIds.isEmpty() || !rows.next()) {
        return true;
      }
      rows.clearUsedPropertyIds(unseenIds);
    }
    return false;
  }

  /** Returns the result of a complete scan. */
  public BitSet getUnusedIds() {
    return (BitSet) unseenIds.clone();
  }
}
