package io.raftgraph.cypher.execution;

import io.raftgraph.cypher.value.Values;
import java.util.List;

/** A compiled term. It assigns only the slots of its own loop variables and subqueries. */
interface Evaluator {
  Object evaluate(Object[] slots, Execution execution);

  static boolean testAll(List<Evaluator> predicates, Object[] slots, Execution execution) {
    for (Evaluator predicate : predicates) {
      if (!Values.isTrue(predicate.evaluate(slots, execution))) {
        return false;
      }
    }
    return true;
  }

  static Object[] evaluateAll(List<Evaluator> evaluators, Object[] slots, Execution execution) {
    Object[] values = new Object[evaluators.size()];

    for (int i = 0; i < values.length; i++) {
      values[i] = evaluators.get(i).evaluate(slots, execution);
      execution.getBudget().countOperand(values[i]);
    }
    return values;
  }
}
