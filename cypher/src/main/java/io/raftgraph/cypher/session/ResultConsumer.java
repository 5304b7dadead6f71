package io.raftgraph.cypher.session;

import io.raftgraph.cypher.execution.ResultElement;
import io.raftgraph.cypher.value.ValueType;
import java.util.List;

/**
 * Receives a statement's result on the thread that runs it. Any method may throw a {@code
 * CypherException}, which fails the statement.
 */
public interface ResultConsumer {
  /** Called once, after the statement is compiled and authorized, and before it runs. */
  void acceptColumns(List<String> names);

  /**
   * Receives one record. Its values are those of {@link ValueType}, with a {@link ResultElement}
   * for each vertex, edge and path. It must not block.
   */
  void acceptRecord(List<Object> values);

  /** Called before each record. If it returns false, {@link #awaitDemand} is called next. */
  default boolean hasDemand() {
    return true;
  }

  /**
   * Blocks until the client accepts another record. This time does not count towards the
   * statement's timeout, so the listener must bound it.
   */
  default void awaitDemand() throws InterruptedException {}
}
