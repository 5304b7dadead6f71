package io.raftgraph.cypher.execution;

import io.raftgraph.cypher.ast.Expression;
import io.raftgraph.cypher.semantic.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The operators that run a nested pipeline. One run serves a batch of rows, each as its own group.
 */
final class SubqueryOperators {
  private SubqueryOperators() {}

  static RowOperator createApply(Pipeline pipeline, boolean optional) {
    return RowOperators.createPerBatch(
        (batch, execution, downstream) ->
            pipeline.run(execution, batch, new ReturningSink(batch, optional, downstream)));
  }

  static RowOperator createUnion(List<Pipeline> branches) {
    return RowOperators.createPerRow(
        (row, execution, downstream) -> {
          for (Pipeline branch : branches) {
            branch.run(execution, List.of(row), new ReturningSink(List.of(row), false, downstream));
          }
        });
  }

  static RowOperator createEvaluation(Term.Subquery subquery, Pipeline pipeline) {
    return RowOperators.createPerBatch(
        (batch, execution, downstream) -> {
          long[] counts = new long[batch.size()];
          Map<Integer, List<Object>> collected = new HashMap<>();
          RowBuffer memory = new RowBuffer(execution.getBudget());
          pipeline.run(
              execution,
              batch,
              row -> {
                counts[row.group()]++;
                if (subquery.kind() == Expression.SubqueryKind.COLLECT) {
                  Object value = row.slots()[subquery.query().columns().getFirst().slot()];
                  memory.retain(execution.getBudget().estimateElementBytes(value));
                  collected.computeIfAbsent(row.group(), _ -> new ArrayList<>()).add(value);
                }
              });
          for (int i = 0; i < batch.size(); i++) {
            batch.get(i).slots()[subquery.resultSlot()] =
                switch (subquery.kind()) {
                  case EXISTS -> counts[i] > 0;
                  case COUNT -> counts[i];
                  case COLLECT -> collected.getOrDefault(i, List.of());
                };
            downstream.accept(batch.get(i));
          }
          memory.clear();
        });
  }

  /** Returns the rows of a nested pipeline to the groups of the enclosing one. */
  private static final class ReturningSink implements Sink {
    private final List<Row> batch;
    private final boolean optional;
    private final Sink downstream;

    /** The first row of the batch that may still turn out to have no result. */
    private int undecidedIndex;

    ReturningSink(List<Row> batch, boolean optional, Sink downstream) {
      this.batch = batch;
      this.optional = optional;
      this.downstream = downstream;
    }

    @Override
    public void accept(Row row) {
      emitUnmatchedBefore(row.group());
      undecidedIndex = row.group() + 1;
      downstream.accept(new Row(row.slots(), batch.get(row.group()).group()));
    }

    @Override
    public boolean needsRows(int group) {
      return downstream.needsRows(batch.get(group).group());
    }

    @Override
    public void flush() {
      downstream.flush();
    }

    @Override
    public void finish() {
      emitUnmatchedBefore(batch.size());
    }

    private void emitUnmatchedBefore(int index) {
      for (int i = undecidedIndex; optional && i < index; i++) {
        if (needsRows(i)) {
          downstream.accept(batch.get(i).copy());
        }
      }
    }
  }
}
