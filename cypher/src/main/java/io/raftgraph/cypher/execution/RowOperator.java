package io.raftgraph.cypher.execution;

import java.util.List;

/** A compiled step. It is immutable, and shared by all executions of a statement. */
interface RowOperator {
  /**
   * Starts a run. {@code arguments} are the pipeline's input rows, one per group, and are not
   * modified.
   */
  Sink open(Execution execution, List<Row> arguments, Sink downstream);
}
