package io.raftgraph.cypher.execution;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.semantic.BoundClause;
import io.raftgraph.cypher.value.Comparisons;
import io.raftgraph.cypher.value.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The operators that handle rows one at a time, and the prefetch for their terms. */
final class RowOperators {
  private static final int SET_ENTRY_BYTES = 48;

  /** Passes the rows that {@code row} gives to {@code downstream}. */
  interface RowProcessor {
    void process(Row row, Execution execution, Sink downstream);
  }

  /** Passes the rows that {@code batch} gives to {@code downstream}, in order. */
  interface BatchProcessor {
    void process(List<Row> batch, Execution execution, Sink downstream);
  }

  private RowOperators() {}

  static RowOperator createPerRow(RowProcessor processor) {
    return (execution, _, output) ->
        new StreamingSink(output) {
          @Override
          public void accept(Row row) {
            processor.process(row, execution, downstream);
          }
        };
  }

  static RowOperator createPerBatch(BatchProcessor processor) {
    return (execution, _, downstream) ->
        new BatchingSink(
            execution, downstream, batch -> processor.process(batch, execution, downstream));
  }

  static RowOperator createFilter(List<Evaluator> predicates) {
    return createPerRow(
        (row, execution, downstream) -> {
          if (Evaluator.testAll(predicates, row.slots(), execution)) {
            downstream.accept(row);
          }
        });
  }

  static RowOperator createAssign(List<BoundClause.Assignment> assignments, TermCompiler terms) {
    List<Evaluator> evaluators =
        terms.compileAll(assignments.stream().map(BoundClause.Assignment::value).toList());
    int[] targets = assignments.stream().mapToInt(BoundClause.Assignment::slot).toArray();
    return createPerRow(
        (row, execution, downstream) -> {
          long bytes = 0;
          for (int i = 0; i < targets.length; i++) {
            Object value = evaluators.get(i).evaluate(row.slots(), execution);
            bytes += execution.getBudget().retain(execution.getBudget().estimateBytes(value));
            row.slots()[targets[i]] = value;
          }
          downstream.accept(row);
          execution.getBudget().release(bytes);
        });
  }

  /** A list that is only {@code referenced} is already charged. */
  static RowOperator createUnwind(Evaluator list, boolean referenced, int slot) {
    return createPerRow(
        (row, execution, downstream) -> {
          Object value = list.evaluate(row.slots(), execution);
          long bytes =
              referenced
                  ? 0
                  : execution.getBudget().retain(execution.getBudget().estimateBytes(value));
          emitEach(
              row,
              slot,
              value instanceof List<?>
                  ? Values.asList(value)
                  : value == NULL ? List.of() : List.of(value),
              execution,
              downstream);
          execution.getBudget().release(bytes);
        });
  }

  /**
   * Passes on a copy of {@code row} for each of {@code values}, while {@code downstream} needs
   * rows.
   */
  static void emitEach(
      Row row, int slot, Collection<?> values, Execution execution, Sink downstream) {
    for (Object value : values) {
      if (!downstream.needsRows(row.group())) {
        return;
      }
      execution.getBudget().countSteps(1);
      downstream.accept(row.copyWith(slot, value));
    }
  }

  static RowOperator createPrefetch(List<Integer> slots, PropertySelection properties) {
    return createPerBatch(
        (batch, execution, downstream) -> {
          List<Object> values = new ArrayList<>();
          for (Row row : batch) {
            for (int slot : slots) {
              values.add(row.slots()[slot]);
            }
          }
          execution.prefetchVertices(values, properties);
          batch.forEach(downstream::accept);
        });
  }

  static RowOperator createSlice(RowRange range) {
    return (execution, arguments, output) -> {
      long start = range.getStart(arguments.getFirst(), execution);
      long end = range.getEnd(arguments.getFirst(), execution);
      long[] rowCounts = new long[arguments.size()];
      return new StreamingSink(output) {
        @Override
        public void accept(Row row) {
          long index = rowCounts[row.group()]++;
          if (index >= start && index < end) {
            downstream.accept(row);
          }
        }

        @Override
        public boolean needsRows(int group) {
          return rowCounts[group] < end && downstream.needsRows(group);
        }
      };
    };
  }

  static RowOperator createDistinct(List<Integer> slots) {
    return (execution, _, output) ->
        new StreamingSink(output) {
          private final Set<Object> keys = new HashSet<>();
          private final RowBuffer memory = new RowBuffer(execution.getBudget());
          private int group;

          @Override
          public void accept(Row row) {
            if (row.group() != group) {
              group = row.group();
              keys.clear();
              memory.clear();
            }
            if (addDistinct(toKey(row, slots, execution), keys, memory, execution)) {
              downstream.accept(row);
            }
          }

          @Override
          public void finish() {
            memory.clear();
            downstream.finish();
          }
        };
  }

  /** Adds {@code key} to {@code keys} and charges it to {@code memory}, unless it is present. */
  static boolean addDistinct(Object key, Set<Object> keys, RowBuffer memory, Execution execution) {
    boolean added = keys.add(key);
    if (added) {
      memory.retain(SET_ENTRY_BYTES + execution.getBudget().estimateBytes(key));
    }
    return added;
  }

  /** Returns a key that is equal for rows whose {@code slots} are equivalent. */
  static Object toKey(Row row, List<Integer> slots, Execution execution) {
    Object[] keys = new Object[slots.size()];
    for (int i = 0; i < keys.length; i++) {
      Object value = row.slots()[slots.get(i)];
      execution.getBudget().countOperand(value);
      keys[i] = Comparisons.toEquivalenceKey(value);
    }
    return keys.length == 1 ? keys[0] : Arrays.asList(keys);
  }
}
