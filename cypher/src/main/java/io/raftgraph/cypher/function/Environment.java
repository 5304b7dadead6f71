package io.raftgraph.cypher.function;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.value.VertexId;
import java.time.Instant;
import java.util.Map;
import java.util.random.RandomGenerator;

/** What a function may read besides its arguments. */
public interface Environment {
  Budget getBudget();

  RandomGenerator getRandom();

  Instant getTime(TimeSource source);

  /** Returns the current properties of a vertex or an edge. */
  Map<String, Object> getProperties(Object element);

  /** Throws if this transaction has deleted {@code vertex}. */
  void requireNotDeleted(VertexId vertex);

  enum TimeSource {
    TRANSACTION,
    STATEMENT,
    REALTIME
  }
}
