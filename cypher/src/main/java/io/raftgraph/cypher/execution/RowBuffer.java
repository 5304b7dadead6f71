package io.raftgraph.cypher.execution;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.budget.Budget;
import java.util.ArrayList;
import java.util.List;

/** Rows that an operator holds, charged to the statement's memory budget. */
final class RowBuffer {
  private static final int ROW_BYTES = 48;
  private static final int SLOT_BYTES = 4;

  /** A batch of large rows ends at this fraction of the memory budget. */
  private static final int BATCHES_PER_BUDGET = 16;

  private final Budget budget;
  private final List<Row> rows = new ArrayList<>();
  private long retainedBytes;

  RowBuffer(Budget budget) {
    this.budget = budget;
  }

  List<Row> getRows() {
    return rows;
  }

  boolean isFullBatch() {
    return rows.size() >= BatchingSink.BATCH_SIZE
        || retainedBytes > budget.getLimits().maxMemoryBytes() / BATCHES_PER_BUDGET;
  }

  /** A value that the row shares with the one before it is not charged again. */
  @SuppressWarnings("ReferenceEquality")
  void add(Row row) {
    Object[] slots = row.slots();
    Object[] previous = rows.isEmpty() ? null : rows.getLast().slots();
    long bytes = ROW_BYTES + (long) SLOT_BYTES * slots.length;
    for (int i = 0; i < slots.length; i++) {
      if (slots[i] != NULL && (previous == null || previous[i] != slots[i])) {
        bytes += budget.estimateBytes(slots[i]);
      }
    }
    rows.add(row);
    retain(bytes);
  }

  /** Charges other state of the operator, until {@link #clear}. */
  void retain(long bytes) {
    retainedBytes += budget.retain(bytes);
  }

  void clear() {
    rows.clear();
    budget.release(retainedBytes);
    retainedBytes = 0;
  }

  /** Passes on the rows that {@code downstream} needs, and clears the buffer. */
  void drainTo(Sink downstream) {
    for (Row row : rows) {
      budget.countSteps(1);
      if (downstream.needsRows(row.group())) {
        downstream.accept(row);
      }
    }
    clear();
  }
}
