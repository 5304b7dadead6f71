package io.raftgraph.cypher.execution;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.plan.Step;
import io.raftgraph.cypher.transaction.StorableValues;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.ValueType;
import io.raftgraph.cypher.value.Values;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators that bind the first element of a pattern. */
final class AnchorOperators {
  private AnchorOperators() {}

  static RowOperator createScan(Step.Scan scan, List<PushedPredicate> predicates) {
    return RowOperators.createPerBatch(
        (batch, execution, downstream) ->
            scanVertices(scan.slot(), scan.label(), predicates, batch, execution, downstream));
  }

  /** One scan serves a batch. A single row streams it, so that a limit stops it. */
  static void scanVertices(
      int slot,
      @Nullable String label,
      List<PushedPredicate> predicates,
      List<Row> batch,
      Execution execution,
      Sink downstream) {
    List<Condition> conditions =
        predicates.stream()
            .flatMap(predicate -> Stream.ofNullable(predicate.toCondition(batch, execution)))
            .limit(PushedPredicate.MAX_CONDITIONS)
            .toList();
    List<VertexId> scanned = new ArrayList<>();
    RowBuffer memory = new RowBuffer(execution.getBudget());
    Row first = batch.getFirst();
    execution
        .getReader()
        .scanVertices(
            label,
            conditions,
            page -> {
              if (batch.size() > 1) {
                memory.retain(execution.getBudget().estimateBytes(page));
                scanned.addAll(page);
              }
              RowOperators.emitEach(first, slot, page, execution, downstream);
              downstream.flush();
              return batch.stream().anyMatch(row -> downstream.needsRows(row.group()));
            });
    for (Row row : batch.subList(1, batch.size())) {
      RowOperators.emitEach(row, slot, scanned, execution, downstream);
    }
    memory.clear();
  }

  static RowOperator createKeyLookUp(Step.LookUpKeys lookUp, Evaluator keys) {
    RowOperator candidates =
        RowOperators.createPerRow(
            (row, execution, downstream) -> {
              for (String key : getDistinctStrings(keys.evaluate(row.slots(), execution))) {
                RowOperators.emitEach(
                    row,
                    lookUp.slot(),
                    lookUp.labels().stream()
                        .map(label -> execution.getReader().toCurrent(new VertexId(label, key)))
                        .filter(id -> !execution.getReader().isDeleted(id))
                        .toList(),
                    execution,
                    downstream);
              }
            });
    return lookUp.verify() ? chain(candidates, createVertexCheck(lookUp.slot())) : candidates;
  }

  /** Until its check, the slot of an edge holds an edge with only an identity. */
  static RowOperator createElementIdLookUp(Step.LookUpElementIds lookUp, Evaluator elementIds) {
    RowOperator candidates =
        RowOperators.createPerRow(
            (row, execution, downstream) -> {
              Set<Object> elements = new LinkedHashSet<>();
              for (String elementId :
                  getDistinctStrings(elementIds.evaluate(row.slots(), execution))) {
                Object decoded = DataMapping.decodeElementId(elementId);
                Object element =
                    switch (decoded) {
                      case EdgeId id ->
                          new Edge(execution.getReader().toCurrent(id), 0, Map.of(), 0);
                      case VertexId id -> execution.getReader().toCurrent(id);
                      case null, default -> null;
                    };
                if (element != null && ValueType.of(element) == lookUp.type()) {
                  elements.add(element);
                }
              }
              RowOperators.emitEach(row, lookUp.slot(), elements, execution, downstream);
            });
    return chain(
        candidates,
        lookUp.type() == ValueType.VERTEX
            ? createVertexCheck(lookUp.slot())
            : createEdgeCheck(lookUp.slot()));
  }

  static RowOperator createEdgeKeyLookUp(Step.LookUpEdgeKey lookUp, Evaluator keys) {
    RowOperator candidates =
        RowOperators.createPerRow(
            (row, execution, downstream) -> {
              for (String key : getDistinctStrings(keys.evaluate(row.slots(), execution))) {
                EdgeId id =
                    new EdgeId(
                        (VertexId) row.slots()[lookUp.sourceSlot()],
                        lookUp.label(),
                        (VertexId) row.slots()[lookUp.targetSlot()],
                        key);
                downstream.accept(row.copyWith(lookUp.slot(), new Edge(id, 0, Map.of(), 0)));
              }
            });
    return chain(candidates, createEdgeCheck(lookUp.slot()));
  }

  private static RowOperator createVertexCheck(int slot) {
    return chain(
        RowOperators.createPrefetch(List.of(slot), PropertySelection.ALL),
        RowOperators.createFilter(
            List.of(
                (slots, execution) ->
                    execution.getReader().containsVertex((VertexId) slots[slot]))));
  }

  private static RowOperator createEdgeCheck(int slot) {
    return RowOperators.createPerBatch(
        (batch, execution, downstream) -> {
          Map<EdgeId, Edge> edges =
              execution
                  .getReader()
                  .findEdges(
                      batch.stream()
                          .map(row -> ((Edge) row.slots()[slot]).id())
                          .distinct()
                          .toList());
          for (Row row : batch) {
            Edge edge = edges.get(((Edge) row.slots()[slot]).id());
            if (edge != null) {
              downstream.accept(row.copyWith(slot, edge));
            }
          }
        });
  }

  /** A value of another type equals no key and no element id. */
  private static Set<String> getDistinctStrings(Object list) {
    Set<String> strings = new LinkedHashSet<>();
    for (Object value : list == NULL ? List.of() : Values.asList(list)) {
      if (value instanceof String text && StorableValues.isScalar(text)) {
        strings.add(text);
      }
    }
    return strings;
  }

  private static RowOperator chain(RowOperator first, RowOperator second) {
    return (execution, arguments, downstream) ->
        first.open(execution, arguments, second.open(execution, arguments, downstream));
  }
}
