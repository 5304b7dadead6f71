package io.raftgraph.cypher.execution;

import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.plan.PropertyPredicate;
import io.raftgraph.cypher.transaction.StorableValues;
import io.raftgraph.cypher.value.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A compiled predicate that the graph can evaluate, if its value has a type for which both agree.
 */
record PushedPredicate(PropertyPredicate predicate, Evaluator value, Evaluator original) {
  /** With these bounds, a filter stays within the native limits of 1,024 values and 64 KiB. */
  static final int MAX_CONDITIONS = 8;

  private static final int MAX_CONDITION_BYTES = 2048;
  private static final int MAX_LIST_SIZE = 100;

  static List<PushedPredicate> compileAll(List<PropertyPredicate> predicates, TermCompiler terms) {
    return predicates.stream()
        .map(
            predicate ->
                new PushedPredicate(
                    predicate,
                    terms.compile(predicate.value()),
                    terms.compile(predicate.original())))
        .toList();
  }

  /** Returns null after an error, which {@code original} raises again if an element reaches it. */
  Object evaluateValue(Row row, Execution execution) {
    return value.evaluateOrNull(row.slots(), execution);
  }

  /**
   * Returns the native condition that equals this predicate for all {@code rows}, if there is one.
   */
  @Nullable Condition toCondition(List<Row> rows, Execution execution) {
    Object common = evaluateValue(rows.getFirst(), execution);
    boolean exact =
        switch (predicate.relation()) {
          case EQ, NE, EXISTS -> StorableValues.isScalar(common);
          case LT, LTE, GT, GTE -> StorableValues.isScalar(common) && !(common instanceof Boolean);
          case STARTS_WITH -> common instanceof String && StorableValues.isScalar(common);
          case IN ->
              common instanceof List<?> list
                  && list.size() <= MAX_LIST_SIZE
                  && Values.asList(list).stream().allMatch(StorableValues::isScalar);
        };
    if (!exact
        || !StorableValues.isScalar(predicate.property())
        || predicate.property().length() * 8L + execution.getBudget().estimateBytes(common)
            > MAX_CONDITION_BYTES) {
      return null;
    }
    for (int i = 1; i < rows.size(); i++) {
      if (!evaluateValue(rows.get(i), execution).equals(common)) {
        return null;
      }
    }
    return new Condition(predicate.property(), predicate.relation(), common);
  }
}
