package io.raftgraph.cypher.function;

import io.raftgraph.cypher.budget.Budget;

/** The state of one aggregate in one group. */
public interface Accumulator {
  /**
   * Adds a non-null {@code value}. {@code parameter} is the second argument, or else null. Returns
   * the growth of the state in bytes.
   */
  long add(Object value, Object parameter, Budget budget);

  Object getResult();
}
