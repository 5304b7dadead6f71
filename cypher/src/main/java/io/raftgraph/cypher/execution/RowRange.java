package io.raftgraph.cypher.execution;

import io.raftgraph.cypher.plan.Step;

/** The compiled {@code SKIP} and {@code LIMIT} of a projection. */
final class RowRange {
  private final Step.Slice slice;
  private final Evaluator skip;
  private final Evaluator limit;

  RowRange(Step.Slice slice, TermCompiler terms) {
    this.slice = slice;
    skip = terms.compile(slice.skip());
    limit = terms.compile(slice.limit());
  }

  /** Returns the index of the first row. {@code row} only lends its slots to loop variables. */
  long getStart(Row row, Execution execution) {
    return execution.getRowCount(slice.skip(), () -> skip.evaluate(row.slots(), execution));
  }

  /** Returns the exclusive index of the last row, at most {@link Long#MAX_VALUE}. */
  long getEnd(Row row, Execution execution) {
    long end =
        getStart(row, execution)
            + execution.getRowCount(slice.limit(), () -> limit.evaluate(row.slots(), execution));
    return end < 0 ? Long.MAX_VALUE : end;
  }
}
