package io.raftgraph.engine.query.traversal;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryBudget;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.operator.Hop;
import io.raftgraph.engine.query.request.Steps;
import io.raftgraph.engine.query.result.ResultEdges;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.BooleanSupplier;

/**
 * The input of one hop of a {@link PathTracker}. Paths with the same end vertex, start vertex and
 * length are one entry, with the lowest rank of {@link TimeOrders} that continues any of them.
 */
final class PathEnds {
  private static final int START_OFFSET = Integer.BYTES;
  private static final int HOP_COUNT_OFFSET = 2 * Integer.BYTES;

  /** The value of a vertex is the lowest rank of its entries. */
  private final SliceTable vertices;

  /** The key of an entry is its vertex index, start index and hop count; the value is its rank. */
  private final SliceTable entries;

  private final WireWriter key = new WireWriter();
  private final Slice keyView = new Slice();

  private boolean isCounted;

  PathEnds(QueryBudget budget) {
    this.vertices = budget.createTable(0);
    this.entries = budget.createTable(0);
  }

  SliceTable getVertices() {
    return vertices;
  }

  void addPath(Slice vertex, int startIndex, int hopCount, long minRank) {
    key.clear()
        .writeInt(vertices.putMinimum(vertex, minRank))
        .writeInt(startIndex)
        .writeInt(hopCount);
    entries.putMinimum(keyView.wrap(key), minRank);
  }

  /**
   * Visits each edge of {@code hop}, the expansion by {@code step}, once per entry that it
   * continues.
   */
  void forEachExtension(
      QueryExecution execution, Step step, Hop hop, ResultEdges.Visitor visitor, Runnable next) {
    // The shards have counted each edge once, and a later pass repeats the work of the first.
    int edgeCost = entries.size() > vertices.size() && !isCounted ? 1 : 0;
    isCounted = true;
    execution.repeat(
        new BooleanSupplier() {
          private final EdgeListReader edge = new EdgeListReader();
          private int index = -1;

          @Override
          public boolean getAsBoolean() {
            if (edge.next()) {
              execution.getBudget().addExaminedEdges(edgeCost);
              if (Steps.hasRank(step, edge, entries.getValue(index))) {
                visitor.visitEdge(
                    vertices.get(getField(index, 0)),
                    edge,
                    getField(index, START_OFFSET),
                    getField(index, HOP_COUNT_OFFSET) + 1);
              }
            } else if (++index < entries.size()) {
              edge.open(hop.edgeLists().get(getField(index, 0)));
            }
            return index < entries.size();
          }
        },
        next);
  }

  void releaseEntries(QueryBudget budget) {
    budget.releaseTable(entries);
  }

  private int getField(int entryIndex, int offset) {
    Slice entry = entries.get(entryIndex);
    return ShortRanges.getInt(entry.array(), entry.offset() + offset);
  }
}
