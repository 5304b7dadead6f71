package io.raftgraph.cypher.execution;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.IndexCommand;
import io.raftgraph.cypher.plan.Notification;
import io.raftgraph.cypher.plan.Plan;
import io.raftgraph.cypher.plan.PlanPrinter;
import io.raftgraph.cypher.semantic.BoundClause;
import io.raftgraph.cypher.semantic.BoundQuery;
import io.raftgraph.cypher.semantic.Update;
import io.raftgraph.cypher.temporal.TemporalException;
import io.raftgraph.cypher.transaction.Transaction;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** A statement that is ready to run. It is immutable, so threads can share it. */
public final class CompiledStatement {
  private final Plan plan;
  private final Pipeline pipeline;
  private final List<Integer> columnSlots;
  private final List<String> columnNames;
  private final boolean isDeleting;

  public CompiledStatement(Plan plan) {
    this.plan = plan;
    pipeline = new StepCompiler(plan).compile(plan.steps());
    columnSlots = plan.statement().query().getColumnSlots();
    columnNames = plan.statement().query().columns().stream().map(BoundQuery.Column::name).toList();
    isDeleting = hasDelete(plan.statement().query());
  }

  private static boolean hasDelete(BoundQuery query) {
    return query.branches().stream()
        .flatMap(List::stream)
        .anyMatch(
            clause ->
                clause instanceof BoundClause.Call call
                    ? hasDelete(call.query())
                    : clause instanceof BoundClause.Write write
                        && write.updates().stream().anyMatch(Update.Delete.class::isInstance));
  }

  public List<String> getColumnNames() {
    return columnNames;
  }

  /** Returns whether the statement has a writing clause, and so needs the permission to write. */
  public boolean isWriting() {
    return plan.statement().query().writes();
  }

  /** Returns whether it is a command on indexes, and so needs the permission to administer. */
  public boolean changesIndexes() {
    return plan.statement().command() != null;
  }

  /** Returns whether it has {@code IN TRANSACTIONS}, and so needs a transaction of its own. */
  public boolean commitsBatches() {
    return isWriting()
        && plan.statement().query().branches().getFirst().stream()
            .anyMatch(BoundClause::commitsBatches);
  }

  /** Returns whether the statement scans, and so should have a lower priority than others. */
  public boolean isUnanchored() {
    return plan.notifications().contains(Notification.UNANCHORED_SCAN);
  }

  /** Returns whether the statement starts with {@code EXPLAIN}. Executing it then does nothing. */
  public boolean isExplain() {
    return plan.statement().explain();
  }

  public List<String> describePlan() {
    return PlanPrinter.describePlan(plan);
  }

  /**
   * Runs the statement on the calling thread, which must not be an event loop. {@code consumer}
   * receives each record, and may block to apply backpressure. Records hold values, with a {@link
   * ResultElement} for each vertex, edge and path. Writes stay in {@code transaction}.
   *
   * @throws CypherException if the statement fails, even after some records; this closes {@code
   *     transaction}
   */
  public Summary execute(
      Transaction transaction,
      Map<String, Object> parameters,
      Budget budget,
      Consumer<List<Object>> consumer) {
    IndexCommand command = plan.statement().command();
    return transaction.runStatement(
        isWriting(),
        plan.writeTargets(),
        plan.vertexUsage(),
        budget,
        (reader, writer) -> {
          reader.checkNames(plan.statement().schemaNames());
          if (!isExplain() && command != null) {
            transaction.addIndexCommand(command);
          } else if (!isExplain()) {
            checkParameters(parameters, budget);
            reader.beginStatement(isDeleting);
            run(new Execution(transaction, reader, writer, budget, parameters), consumer);
            reader.finishStatement();
          }
          Set<Notification> notifications = new TreeSet<>(plan.notifications());
          if (reader.sawHiddenProperty()) {
            notifications.add(Notification.HIDDEN_PROPERTY);
          }
          return new Summary(writer.getCounters(), notifications);
        });
  }

  private void checkParameters(Map<String, Object> parameters, Budget budget) {
    for (String name : plan.statement().parameterNames()) {
      Object value = parameters.get(name);
      if (value == null) {
        throw new CypherException(
            ErrorKind.MISSING_PARAMETER,
            "The parameter " + CypherException.quote(name) + " is missing");
      }
      budget.retain(budget.estimateBytes(value));
    }
  }

  private void run(Execution execution, Consumer<List<Object>> consumer) {
    Object[] slots = new Object[plan.statement().slotTypes().size()];
    Arrays.fill(slots, NULL);
    Sink discard = _ -> {};
    Sink output =
        columnSlots.isEmpty()
            ? discard
            : new BatchingSink(
                execution, discard, new ResultWriter(columnSlots, execution, consumer)::writeBatch);
    try {
      pipeline.run(execution, List.of(new Row(slots, 0)), output);
    } catch (ArithmeticException e) {
      throw new CypherException(ErrorKind.ARITHMETIC_ERROR, "Arithmetic error: " + e.getMessage());
    } catch (DateTimeException e) {
      throw new CypherException(
          ErrorKind.ARGUMENT_ERROR,
          "Invalid temporal value: " + TemporalException.describeError(e));
    }
  }
}
