package io.raftgraph.cypher.execution;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.plan.Step;
import io.raftgraph.cypher.semantic.BoundClause;
import io.raftgraph.cypher.value.Comparisons;
import java.util.ArrayList;
import java.util.List;

/** A stable sort of each group. Before a limit, it holds at most about twice as many rows. */
final class SortOperator implements RowOperator {
  private static final int MIN_ROWS_TO_TRIM = 128;

  private record Entry(Row row, Object[] keys) {}

  private final List<BoundClause.SortKey> sortKeys;
  private final List<Evaluator> evaluators;
  private final RowRange range;

  SortOperator(Step.Sort sort, TermCompiler terms) {
    sortKeys = sort.keys();
    evaluators = terms.compileAll(sortKeys.stream().map(BoundClause.SortKey::value).toList());
    range = new RowRange(sort.slice(), terms);
  }

  @Override
  public Sink open(Execution execution, List<Row> arguments, Sink downstream) {
    long neededRowCount = range.getEnd(arguments.getFirst(), execution);
    Budget budget = execution.getBudget();
    return new Sink() {
      private final List<Entry> entries = new ArrayList<>();
      private final RowBuffer memory = new RowBuffer(budget);

      @Override
      public void accept(Row row) {
        if (!entries.isEmpty() && entries.getLast().row().group() != row.group()) {
          emitGroup();
        }
        entries.add(new Entry(row, Evaluator.evaluateAll(evaluators, row.slots(), execution)));
        retain(entries.getLast());
        if (entries.size() >= MIN_ROWS_TO_TRIM && entries.size() / 2 > neededRowCount) {
          sortAndTrim();
          memory.clear();
          entries.forEach(this::retain);
        }
      }

      @Override
      public void finish() {
        emitGroup();
        downstream.finish();
      }

      private void retain(Entry entry) {
        memory.add(entry.row());
        for (Object key : entry.keys()) {
          memory.retain(budget.estimateBytes(key));
        }
      }

      private void sortAndTrim() {
        entries.sort(
            (left, right) -> {
              budget.countSteps(1);
              return compareKeys(left.keys(), right.keys());
            });
        entries.subList((int) Math.min(neededRowCount, entries.size()), entries.size()).clear();
      }

      private void emitGroup() {
        sortAndTrim();
        memory.getRows().clear();
        for (Entry entry : entries) {
          memory.getRows().add(entry.row());
        }
        entries.clear();
        memory.drainTo(downstream);
      }
    };
  }

  private int compareKeys(Object[] left, Object[] right) {
    for (int i = 0; i < left.length; i++) {
      int sign =
          sortKeys.get(i).descending()
              ? Comparisons.order(right[i], left[i])
              : Comparisons.order(left[i], right[i]);
      if (sign != 0) {
        return sign;
      }
    }
    return 0;
  }
}
