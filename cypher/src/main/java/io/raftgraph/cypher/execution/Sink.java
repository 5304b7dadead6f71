package io.raftgraph.cypher.execution;

/** The running state of an operator, which accepts the rows of the one before it. */
interface Sink {
  void accept(Row row);

  /** Returns false once further rows of {@code group} cannot change the result. */
  default boolean needsRows(int group) {
    return true;
  }

  /**
   * Processes incomplete batches. A source calls it before it reads more, so that a limit can stop
   * it.
   */
  default void flush() {}

  default void finish() {}
}
