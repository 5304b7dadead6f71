package io.raftgraph.cypher.execution;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.function.Accumulator;
import io.raftgraph.cypher.semantic.BoundClause;
import io.raftgraph.cypher.value.Comparisons;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Hash aggregation within each group. The first row with a key carries that key's results. */
final class AggregateOperator implements RowOperator {
  private static final int ACCUMULATOR_BYTES = 64;

  private final List<Integer> keySlots;
  private final List<BoundClause.Aggregate> aggregates;
  private final List<List<Evaluator>> argumentEvaluators;

  AggregateOperator(BoundClause.Grouping grouping, TermCompiler terms) {
    keySlots = grouping.keys().stream().map(BoundClause.Assignment::slot).toList();
    aggregates = grouping.aggregates();
    argumentEvaluators =
        aggregates.stream().map(aggregate -> terms.compileAll(aggregate.arguments())).toList();
  }

  @Override
  public Sink open(Execution execution, List<Row> arguments, Sink downstream) {
    return new AggregateSink(execution, arguments, downstream);
  }

  /** {@code seenValues} is used only with {@code DISTINCT}. */
  private record State(Accumulator accumulator, Set<Object> seenValues) {}

  private final class AggregateSink implements Sink {
    private final Execution execution;
    private final List<Row> arguments;
    private final Sink downstream;

    /** In the order of the rows of {@code carriers}. */
    private final Map<Object, List<State>> statesByKey = new LinkedHashMap<>();

    private final RowBuffer carriers;
    private int group;

    AggregateSink(Execution execution, List<Row> arguments, Sink downstream) {
      this.execution = execution;
      this.arguments = arguments;
      this.downstream = downstream;
      carriers = new RowBuffer(execution.getBudget());
    }

    @Override
    public void accept(Row row) {
      emitGroupsBefore(row.group());
      List<State> states = getStates(row);
      for (int i = 0; i < aggregates.size(); i++) {
        List<Evaluator> evaluators = argumentEvaluators.get(i);
        Object value = evaluators.getFirst().evaluate(row.slots(), execution);
        execution.getBudget().countOperand(value);
        BoundClause.Aggregate aggregate = aggregates.get(i);
        if (value != NULL
            && (!aggregate.distinct()
                || RowOperators.addDistinct(
                    Comparisons.toEquivalenceKey(value),
                    states.get(i).seenValues(),
                    carriers,
                    execution))) {
          long bytes =
              states
                  .get(i)
                  .accumulator()
                  .add(
                      value,
                      evaluators.size() > 1
                          ? evaluators.getLast().evaluate(row.slots(), execution)
                          : NULL,
                      execution.getBudget());
          carriers.retain(bytes);
        }
      }
    }

    @Override
    public void finish() {
      emitGroupsBefore(arguments.size());
      downstream.finish();
    }

    private List<State> getStates(Row row) {
      return statesByKey.computeIfAbsent(
          RowOperators.toKey(row, keySlots, execution),
          _ -> {
            carriers.add(row);
            carriers.retain(ACCUMULATOR_BYTES * (aggregates.size() + 1L));
            List<State> states = new ArrayList<>();
            for (BoundClause.Aggregate aggregate : aggregates) {
              states.add(
                  new State(
                      aggregate.function().createAccumulator(),
                      aggregate.distinct() ? new HashSet<>() : Set.of()));
            }
            return states;
          });
    }

    /** Without keys, a group that has no rows still has one result. */
    private void emitGroupsBefore(int nextGroup) {
      for (; group < nextGroup; group++) {
        if (keySlots.isEmpty() && statesByKey.isEmpty()) {
          getStates(arguments.get(group).copy());
        }
        Iterator<Row> rows = carriers.getRows().iterator();
        for (List<State> states : statesByKey.values()) {
          Object[] slots = rows.next().slots();
          for (int i = 0; i < aggregates.size(); i++) {
            slots[aggregates.get(i).slot()] = states.get(i).accumulator().getResult();
          }
        }
        statesByKey.clear();
        carriers.drainTo(downstream);
      }
    }
  }
}
