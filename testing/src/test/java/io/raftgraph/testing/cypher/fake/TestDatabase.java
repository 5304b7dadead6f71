package io.raftgraph.testing.cypher.fake;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.budget.Limits;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.execution.CompiledStatement;
import io.raftgraph.cypher.execution.Summary;
import io.raftgraph.cypher.parser.StatementParser;
import io.raftgraph.cypher.plan.Planner;
import io.raftgraph.cypher.semantic.Analyzer;
import io.raftgraph.cypher.transaction.Transaction;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Runs statements on a {@link TestStore}, each in its own transaction unless one is given. */
public final class TestDatabase {
  public static final Instant NOW = Instant.ofEpochMilli(1_800_000_000_000L);

  /** The clock of its budgets stands still, so that a slow machine fails no test. */
  public static final Limits LIMITS =
      new Limits(Duration.ofSeconds(1), 32L << 20, 10_000_000, 1_000_000);

  public record Result(List<String> columns, List<List<Object>> rows, Summary summary) {}

  private final TestStore store;
  private final boolean allowsPartial;
  private final boolean pushdown;
  private final SplittableRandom random;

  public TestDatabase(InMemoryGraph graph, boolean pushdown) {
    this(graph, pushdown, false);
  }

  /** {@code allowsPartial} applies to the transactions that {@link #run} begins. */
  public TestDatabase(TestStore store, boolean pushdown, boolean allowsPartial) {
    this(store, pushdown, allowsPartial, 1);
  }

  /** {@code seed} determines the generated keys. */
  public TestDatabase(TestStore store, boolean pushdown, boolean allowsPartial, long seed) {
    this.random = new SplittableRandom(seed);
    this.store = store;
    this.allowsPartial = allowsPartial;
    this.pushdown = pushdown;
  }

  public TestDatabase() {
    this(new InMemoryGraph(1000, true), true);
  }

  public InMemoryGraph getGraph() {
    return (InMemoryGraph) store;
  }

  public TestStore getStore() {
    return store;
  }

  public static Budget createBudget() {
    return createBudget(LIMITS);
  }

  public static Budget createBudget(Limits limits) {
    return new Budget(limits, () -> 0, () -> {});
  }

  public CompiledStatement compile(String text) {
    return new CompiledStatement(
        Planner.createPlan(
            Analyzer.analyze(StatementParser.parse(text)), pushdown, store.getIndexedProperties()));
  }

  public Transaction begin(boolean allowPartial) {
    return new Transaction(
        store.openGraph(), InstantSource.fixed(NOW), random.split(), allowPartial);
  }

  public static Result execute(
      CompiledStatement statement,
      Transaction transaction,
      Map<String, Object> parameters,
      Budget budget) {
    List<List<Object>> rows = new ArrayList<>();
    Summary summary = statement.execute(transaction, parameters, budget, rows::add);
    return new Result(statement.getColumnNames(), rows, summary);
  }

  public List<List<Object>> query(Transaction transaction, String text) {
    return execute(compile(text), transaction, Map.of(), createBudget()).rows();
  }

  public Result run(CompiledStatement statement, Map<String, Object> parameters, Budget budget) {
    Transaction transaction = begin(allowsPartial);
    Result result = execute(statement, transaction, parameters, budget);
    transaction.commit(budget);
    return result;
  }

  public Result run(String text) {
    return run(compile(text), Map.of(), createBudget());
  }

  /** Returns the rows as text, such as {@code [[1, a], [2, null]]}. */
  public String queryText(String text) {
    return run(text).rows().toString();
  }

  /** Returns the exception that {@code action} must throw. */
  public static CypherException catchError(Runnable action) {
    return org.junit.jupiter.api.Assertions.assertThrows(CypherException.class, action::run);
  }
}
