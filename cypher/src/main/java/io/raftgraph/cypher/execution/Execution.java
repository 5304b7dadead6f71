package io.raftgraph.cypher.execution;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.function.Environment;
import io.raftgraph.cypher.function.RegularExpression;
import io.raftgraph.cypher.graph.NamedIndex;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.graph.SchemaName;
import io.raftgraph.cypher.semantic.Term;
import io.raftgraph.cypher.transaction.GraphReader;
import io.raftgraph.cypher.transaction.GraphWriter;
import io.raftgraph.cypher.transaction.Transaction;
import io.raftgraph.cypher.value.Values;
import io.raftgraph.cypher.value.VertexId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The state of one execution of a statement. Its thread owns it. */
final class Execution implements Environment {
  private final Transaction transaction;
  private final GraphReader reader;
  private final GraphWriter writer;
  private final Budget budget;
  private final Map<String, Object> parameters;
  private final Instant statementTime;
  private final IdentityHashMap<Term, Long> rowCounts = new IdentityHashMap<>();
  private @Nullable RegularExpression lastRegex;

  Execution(
      Transaction transaction,
      GraphReader reader,
      GraphWriter writer,
      Budget budget,
      Map<String, Object> parameters) {
    this.transaction = transaction;
    this.reader = reader;
    this.writer = writer;
    this.budget = budget;
    this.parameters = parameters;
    statementTime = transaction.getCurrentTime();
  }

  GraphReader getReader() {
    return reader;
  }

  GraphWriter getWriter() {
    return writer;
  }

  void commitBatch(int rowCount) {
    transaction.commitBatch(reader, rowCount, budget);
  }

  Object getParameter(String name) {
    return requireNonNull(parameters.get(name));
  }

  /**
   * Evaluates a {@code SKIP} or {@code LIMIT} once, so that all steps that use {@code term} agree.
   */
  long getRowCount(Term term, Supplier<Object> evaluation) {
    return rowCounts.computeIfAbsent(term, _ -> Values.toRowCount(evaluation.get(), null));
  }

  RegularExpression getRegex(String regex) {
    if (lastRegex == null || !lastRegex.getSource().equals(regex)) {
      lastRegex = new RegularExpression(regex);
    }
    return lastRegex;
  }

  /** Reads the vertices among {@code values} in batches. */
  void prefetchVertices(List<?> values) {
    prefetchVertices(values, PropertySelection.ALL);
  }

  void prefetchVertices(List<?> values, PropertySelection properties) {
    for (int start = 0; start < values.size(); start += 4 * BatchingSink.BATCH_SIZE) {
      List<VertexId> ids = new ArrayList<>();
      for (Object value :
          values.subList(start, Math.min(values.size(), start + 4 * BatchingSink.BATCH_SIZE))) {
        if (value instanceof VertexId id) {
          ids.add(id);
        }
      }
      reader.prefetchVertices(ids, properties);
    }
  }

  @Override
  public Budget getBudget() {
    return budget;
  }

  @Override
  public RandomGenerator getRandom() {
    return transaction.getRandom();
  }

  @Override
  public Map<String, Object> getProperties(Object element) {
    return reader.getProperties(element);
  }

  @Override
  public void requireNotDeleted(VertexId vertex) {
    reader.requireNotDeletedInBuffer(vertex);
  }

  @Override
  public List<String> listLabels(SchemaName.Kind kind) {
    return reader.listLabels(kind);
  }

  @Override
  public List<NamedIndex> listIndexes() {
    return reader.listIndexes();
  }

  @Override
  public Instant getTime(TimeSource source) {
    transaction.checkClock();
    return switch (source) {
      case TRANSACTION -> transaction.getStartTime();
      case STATEMENT -> statementTime;
      case REALTIME -> transaction.getCurrentTime();
    };
  }
}
