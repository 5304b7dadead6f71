package io.raftgraph.cypher.execution;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.value.Values;
import java.time.DateTimeException;
import java.util.List;

/** A compiled term. It assigns only the slots of its own loop variables and subqueries. */
interface Evaluator {
  Object evaluate(Object[] slots, Execution execution);

  /** Evaluates ahead of time: an error that depends on the values gives null. */
  default Object evaluateOrNull(Object[] slots, Execution execution) {
    try {
      return evaluate(slots, execution);
    } catch (ArithmeticException | DateTimeException _) {
      return NULL;
    } catch (CypherException e) {
      if (e.getKind() != ErrorKind.TYPE_ERROR
          && e.getKind() != ErrorKind.ARGUMENT_ERROR
          && e.getKind() != ErrorKind.ENTITY_NOT_FOUND) {
        throw e;
      }
      return NULL;
    }
  }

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
