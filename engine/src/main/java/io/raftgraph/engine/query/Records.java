package io.raftgraph.engine.query;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;

/** The result record of each item of a {@link Scatter}, in one buffer. */
final class Records {
  private final WireWriter buffer;
  private final Slice view = new Slice();

  /** The offset and the length of each record. */
  private final int[] ranges;

  Records(QueryBudget budget, int itemCount) {
    this.buffer = budget.acquireWriter();
    this.ranges = new int[2 * itemCount];
  }

  WireWriter getBuffer() {
    return buffer;
  }

  void setRange(int itemIndex, int offset, int length) {
    ranges[2 * itemIndex] = offset;
    ranges[2 * itemIndex + 1] = length;
  }

  /** Returns a view of a record that is valid until the next call of this method. */
  Slice get(int itemIndex) {
    return view.wrap(buffer.array(), ranges[2 * itemIndex], ranges[2 * itemIndex + 1]);
  }
}
