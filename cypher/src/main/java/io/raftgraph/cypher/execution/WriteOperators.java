package io.raftgraph.cypher.execution;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.plan.Step;
import io.raftgraph.cypher.semantic.BoundClause;
import io.raftgraph.cypher.semantic.Update;
import io.raftgraph.cypher.transaction.GraphWriter;
import io.raftgraph.cypher.transaction.MergeGuard;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.GraphPath;
import io.raftgraph.cypher.value.Null;
import io.raftgraph.cypher.value.StaticType;
import io.raftgraph.cypher.value.Values;
import io.raftgraph.cypher.value.VertexId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The operators that write. Each holds all its input before it writes, and all its output until it
 * has written, so that no clause sees the writes of a later one or a part of an earlier one's.
 */
final class WriteOperators {
  private interface Action {
    void apply(Object[] slots, Execution execution);
  }

  /** {@code keys} is null outside a {@code MERGE}. */
  private interface Creation {
    void apply(Object[] slots, Execution execution, @Nullable MergeKeys keys);
  }

  /** Applies the writes for {@code input}, and adds the resulting rows to {@code output}. */
  private interface Writer {
    void write(List<Row> input, RowBuffer output, Execution execution);
  }

  private WriteOperators() {}

  static RowOperator createWrite(Step.Write write, TermCompiler terms) {
    KeyPrefetcher prefetcher = new KeyPrefetcher(write, terms);
    List<Action> actions =
        write.clauses().stream().map(updates -> compileUpdates(updates, terms)).toList();
    return createEager(
        (input, output, execution) -> {
          prefetcher.prefetchVertices(input, execution);
          for (Action action : actions) {
            for (Row row : input) {
              action.apply(row.slots(), execution);
            }
          }
          output.getRows().addAll(input);
        });
  }

  /**
   * Each row's match sees what the rows before it have created. An element that has one of the
   * pattern's keys may have been created since the match, which then runs again. A key that is free
   * makes the commit conflict with a later creation.
   */
  static RowOperator createMerge(Pipeline match, Step.Merge step, TermCompiler terms) {
    BoundClause.Merge merge = step.merge();
    KeyPrefetcher prefetcher = new KeyPrefetcher(step, terms);
    List<MergeKeys.Element> elements = MergeKeys.compileElements(merge, terms);
    // The condition of an edge already tells whether its path was created.
    boolean mayExist =
        elements.size() > 1 || (merge.onCreate().isEmpty() && merge.onMatch().isEmpty());
    List<Creation> creations =
        merge.creation().stream().map(update -> compileCreation(update, mayExist, terms)).toList();
    // Choosing the keys in vain costs less than a second scan.
    boolean isScanning = step.match().stream().anyMatch(Step.Scan.class::isInstance);
    Action onCreate = compileUpdates(merge.onCreate(), terms);
    Action onMatch = compileUpdates(merge.onMatch(), terms);
    return createEager(
        (input, output, execution) -> {
          prefetcher.prefetchVertices(input, execution);
          for (Row row : input) {
            int firstIndex = output.getRows().size();
            Sink collector = found -> output.add(new Row(found.slots(), row.group()));
            var _ = execution.getReader().takeReadIndexes();
            if (!isScanning) {
              match.run(execution, List.of(row), collector);
            }
            MergeKeys keys =
                output.getRows().size() == firstIndex
                    ? new MergeKeys(elements, row.slots(), execution)
                    : null;
            if (keys != null && (isScanning || keys.needsSecondMatch())) {
              match.run(execution, List.of(row), collector);
            }
            if (keys != null
                && output.getRows().size() == firstIndex
                && keys.awaitsEdgesOfTakenKey()) {
              match.run(execution, List.of(row), collector);
            }
            List<Row> matches = output.getRows().subList(firstIndex, output.getRows().size());
            for (Row found : matches) {
              onMatch.apply(found.slots(), execution);
              recordMatches(merge, found, execution);
            }
            if (keys != null && matches.isEmpty()) {
              if (keys.hasFoundPattern()) {
                // The match has read an in half or a follower that lags.
                throw new CypherException(
                    ErrorKind.WRITE_CONFLICT,
                    "Another transaction has just created the pattern that this one merges");
              }
              MergeGuard guard = keys.finishGuard();
              execution.getBudget().countSteps(creations.size());
              creations.forEach(creation -> creation.apply(row.slots(), execution, keys));
              execution.getWriter().addGuard(guard);
              onCreate.apply(row.slots(), execution);
              output.add(row);
            }
          }
        });
  }

  private static void recordMatches(BoundClause.Merge merge, Row found, Execution execution) {
    for (Update update : merge.creation()) {
      if (update instanceof Update.CreateVertex create) {
        execution.getReader().recordMatch(found.slots()[create.slot()]);
      } else if (update instanceof Update.CreateEdge create) {
        execution.getReader().recordMatch(found.slots()[create.slot()]);
      }
    }
  }

  /** With a batch size, it commits after that many rows each, and after the last. */
  static RowOperator createCall(Pipeline pipeline, Step.CallWriting call, TermCompiler terms) {
    boolean returnsRows = call.returnsRows();
    Evaluator batchSize = call.batchSize() == null ? null : terms.compile(call.batchSize());
    KeyPrefetcher prefetcher = new KeyPrefetcher(call, terms);
    return createEager(
        (input, output, execution) -> {
          int rowsPerBatch =
              batchSize == null || input.isEmpty()
                  ? input.size()
                  : toBatchSize(batchSize.evaluate(input.getFirst().slots(), execution));
          if (batchSize != null) {
            execution.getReader().beginBatches(call.feedsWrites());
          }
          for (int start = 0; start < input.size(); start += rowsPerBatch) {
            List<Row> batch = input.subList(start, Math.min(input.size(), start + rowsPerBatch));
            prefetcher.prefetchVertices(batch, execution);
            for (Row row : batch) {
              pipeline.run(
                  execution,
                  List.of(row),
                  result -> {
                    if (returnsRows) {
                      output.add(new Row(result.slots(), row.group()));
                    }
                  });
              if (!returnsRows) {
                output.getRows().add(row);
              }
            }
            if (batchSize != null) {
              execution.commitBatch(batch.size());
            }
          }
        });
  }

  private static int toBatchSize(Object value) {
    if (!(value instanceof Long rowCount) || rowCount < 1) {
      throw new CypherException(
          ErrorKind.ARGUMENT_ERROR, "The row count of IN TRANSACTIONS must be a positive integer");
    }
    return (int) Math.min(rowCount, Integer.MAX_VALUE / 2);
  }

  private static RowOperator createEager(Writer writer) {
    return (execution, _, downstream) ->
        new Sink() {
          private final RowBuffer input = new RowBuffer(execution.getBudget());

          @Override
          public void accept(Row row) {
            input.add(row);
          }

          @Override
          public void finish() {
            RowBuffer output = new RowBuffer(execution.getBudget());
            writer.write(input.getRows(), output, execution);
            output.drainTo(downstream);
            input.clear();
            downstream.finish();
          }
        };
  }

  private static Action compileUpdates(List<Update> updates, TermCompiler terms) {
    List<Action> actions = updates.stream().map(update -> compileUpdate(update, terms)).toList();
    return (slots, execution) -> {
      execution.getBudget().countSteps(actions.size());
      for (Action action : actions) {
        action.apply(slots, execution);
      }
    };
  }

  /** {@code mayExist} is whether nothing depends on the absence of a vertex that it creates. */
  private static Creation compileCreation(Update update, boolean mayExist, TermCompiler terms) {
    return switch (update) {
      case Update.CreateVertex create -> {
        Evaluator properties = terms.compile(create.properties());
        yield (slots, execution, keys) ->
            slots[create.slot()] =
                execution
                    .getWriter()
                    .createVertex(
                        create.label(),
                        toInitialProperties(properties.evaluate(slots, execution), keys != null),
                        mayExist,
                        keys == null ? null : keys.findFreeKey(create.slot()));
      }
      case Update.CreateEdge create -> {
        Evaluator properties = terms.compile(create.properties());
        yield (slots, execution, keys) ->
            slots[create.slot()] =
                execution
                    .getWriter()
                    .createEdge(
                        Operations.asVertex(slots[create.sourceSlot()]),
                        create.label(),
                        Operations.asVertex(slots[create.targetSlot()]),
                        toInitialProperties(properties.evaluate(slots, execution), keys != null),
                        keys == null ? null : keys.findFreeKey(create.slot()));
      }
      default -> {
        Action action = compileUpdate(update, terms);
        yield (slots, execution, _) -> action.apply(slots, execution);
      }
    };
  }

  private static Action compileUpdate(Update update, TermCompiler terms) {
    return switch (update) {
      case Update.CreateVertex _, Update.CreateEdge _ -> {
        Creation creation = compileCreation(update, false, terms);
        yield (slots, execution) -> creation.apply(slots, execution, null);
      }
      case Update.AssignPath assign -> {
        Evaluator path = terms.compile(assign.path().value());
        yield (slots, execution) -> slots[assign.path().slot()] = path.evaluate(slots, execution);
      }
      case Update.SetProperties set -> {
        Evaluator target = terms.compile(set.target());
        Evaluator properties = terms.compile(set.properties());
        yield (slots, execution) -> {
          Object element = target.evaluate(slots, execution);
          if (!StaticType.ELEMENT.accepts(element)) {
            throw Values.createTypeError(StaticType.ELEMENT, element);
          }
          if (element != NULL) {
            execution
                .getWriter()
                .setProperties(
                    element,
                    toNewProperties(properties.evaluate(slots, execution), execution),
                    set.replace());
          }
        };
      }
      case Update.Delete delete -> {
        Evaluator target = terms.compile(delete.target());
        yield (slots, execution) ->
            deleteValue(target.evaluate(slots, execution), delete.detach(), execution.getWriter());
      }
    };
  }

  private static Map<String, Object> toInitialProperties(Object value, boolean merging) {
    Map<String, Object> properties = Values.asMap(value);
    if (merging && properties.containsValue(NULL)) {
      throw new CypherException(
          ErrorKind.SEMANTIC_ERROR, "MERGE cannot match or create a property that is null");
    }
    return properties;
  }

  /** Copying from an element leaves out its key, which identifies it. */
  private static Map<String, Object> toNewProperties(Object value, Execution execution) {
    if (!(value instanceof VertexId || value instanceof Edge)) {
      return Values.asMap(value);
    }
    Map<String, Object> properties = new HashMap<>(execution.getProperties(value));
    properties.remove(DataMapping.KEY);
    return properties;
  }

  private static void deleteValue(Object value, boolean detach, GraphWriter writer) {
    switch (value) {
      case Null _ -> {}
      case Edge edge -> writer.deleteEdge(edge);
      case VertexId vertex -> writer.deleteVertex(vertex, detach);
      case GraphPath path -> {
        path.edges().forEach(writer::deleteEdge);
        path.vertices().forEach(vertex -> writer.deleteVertex(vertex, detach));
      }
      default -> throw Values.createTypeError(StaticType.ELEMENT.or(StaticType.PATH), value);
    }
  }
}
