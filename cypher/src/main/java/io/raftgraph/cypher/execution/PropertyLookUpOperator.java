package io.raftgraph.cypher.execution;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.plan.Step;
import io.raftgraph.cypher.transaction.StorableValues;
import io.raftgraph.cypher.value.Comparisons;
import io.raftgraph.cypher.value.Values;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds the candidates of a predicate on an indexed property. Rows with the same operand share one
 * scan. Otherwise an equality asks for the operands of many rows at once, and a range asks per row.
 */
final class PropertyLookUpOperator implements RowOperators.BatchProcessor {
  /** With these bounds, a filter stays within the native limits of 1,024 values and 64 KiB. */
  private static final int MAX_VALUES_PER_SCAN = 256;

  private static final int MAX_BYTES_PER_SCAN = 16 << 10;
  private static final int MAX_STRING_LENGTH = 4 << 10;

  private final Step.LookUpProperty step;
  private final List<PushedPredicate> predicates;
  private final PushedPredicate anchor;

  /** {@code predicates} are the compiled conditions of {@code step}. */
  PropertyLookUpOperator(Step.LookUpProperty step, List<PushedPredicate> predicates) {
    this.step = step;
    this.predicates = predicates;
    anchor = predicates.getFirst();
  }

  @Override
  public void process(List<Row> batch, Execution execution, Sink downstream) {
    if (anchor.toCondition(batch, execution) != null) {
      scanVertices(batch, execution, downstream);
      return;
    }
    RowBuffer memory = new RowBuffer(execution.getBudget());
    List<@Nullable Set<Object>> valuesByRow = new ArrayList<>();
    Set<Object> allValues = new LinkedHashSet<>();
    for (Row row : batch) {
      Set<Object> values = findAcceptedValues(anchor.value().evaluate(row.slots(), execution));
      valuesByRow.add(values);
      for (Object value : values == null ? Set.of() : values) {
        execution.getBudget().countSteps(1);
        memory.retain(2 * execution.getBudget().estimateBytes(value));
        allValues.add(value);
      }
    }
    Map<Object, List<VertexId>> matchesByValue = findMatches(allValues, memory, execution);
    for (int index = 0; index < batch.size(); index++) {
      Row row = batch.get(index);
      Set<Object> values = valuesByRow.get(index);
      if (values != null) {
        // A vertex whose value changes between two scans is a match of both.
        Set<VertexId> matches = new LinkedHashSet<>();
        values.forEach(value -> matches.addAll(matchesByValue.getOrDefault(value, List.of())));
        RowOperators.emitEach(row, step.slot(), matches, execution, downstream);
      } else if (downstream.needsRows(row.group())) {
        scanVertices(List.of(row), execution, downstream);
      }
    }
    memory.clear();
  }

  private void scanVertices(List<Row> rows, Execution execution, Sink downstream) {
    AnchorOperators.scanVertices(
        step.slot(), step.label(), predicates, rows, execution, downstream);
  }

  /**
   * Returns the equivalence keys of the only stored values that the anchor accepts with {@code
   * operand}, or null if a native {@code in} cannot list them.
   */
  private @Nullable Set<Object> findAcceptedValues(Object operand) {
    Condition.Relation relation = anchor.predicate().relation();
    if (operand == NULL
        || (relation == Condition.Relation.STARTS_WITH && !(operand instanceof String))) {
      return Set.of();
    }
    if (relation != Condition.Relation.EQ && relation != Condition.Relation.IN) {
      return null;
    }
    Set<Object> values = new LinkedHashSet<>();
    for (Object value :
        relation == Condition.Relation.IN ? Values.asList(operand) : List.of(operand)) {
      // Cypher finds [1] and [1.0] equal, and a native filter does not.
      if (value instanceof List<?>
          || (value instanceof String text && text.length() > MAX_STRING_LENGTH)) {
        return null;
      }
      if (StorableValues.isScalar(value)) {
        values.add(Comparisons.toEquivalenceKey(value));
      }
    }
    return values;
  }

  private Map<Object, List<VertexId>> findMatches(
      Set<Object> values, RowBuffer memory, Execution execution) {
    Map<Object, List<VertexId>> matchesByValue = new HashMap<>();
    Set<Object> chunk = new LinkedHashSet<>();
    long chunkBytes = 0;
    int remainingCount = values.size();
    for (Object value : values) {
      chunk.add(value);
      chunkBytes += value instanceof String text ? 3L * text.length() : 0;
      if (--remainingCount == 0
          || chunk.size() == MAX_VALUES_PER_SCAN
          || chunkBytes > MAX_BYTES_PER_SCAN) {
        addMatches(chunk, matchesByValue, memory, execution);
        chunk.clear();
        chunkBytes = 0;
      }
    }
    return matchesByValue;
  }

  private void addMatches(
      Set<Object> values,
      Map<Object, List<VertexId>> matchesByValue,
      RowBuffer memory,
      Execution execution) {
    String property = anchor.predicate().property();
    execution
        .getReader()
        .scanVertices(
            step.label(),
            List.of(new Condition(property, Condition.Relation.IN, List.copyOf(values))),
            page -> {
              for (VertexId vertex : page) {
                // The transaction's own vertices arrive whatever their values.
                Object value =
                    Comparisons.toEquivalenceKey(
                        execution.getReader().getProperty(vertex, property));
                if (values.contains(value)) {
                  memory.retain(execution.getBudget().estimateBytes(vertex));
                  matchesByValue.computeIfAbsent(value, _ -> new ArrayList<>()).add(vertex);
                }
              }
              return true;
            });
  }
}
