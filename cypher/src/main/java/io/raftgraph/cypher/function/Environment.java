package io.raftgraph.cypher.function;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.graph.NamedIndex;
import io.raftgraph.cypher.graph.SchemaName;
import io.raftgraph.cypher.value.VertexId;
import java.time.Instant;
import java.util.List;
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

  /** Returns the sorted labels of all vertices or of all edges. */
  List<String> listLabels(SchemaName.Kind kind);

  List<NamedIndex> listIndexes();

  enum TimeSource {
    TRANSACTION,
    STATEMENT,
    REALTIME
  }
}
