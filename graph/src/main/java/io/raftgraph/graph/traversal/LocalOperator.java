package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/** Computes one result record for each item of a {@link LocalRead}. Reusable. */
interface LocalOperator {
  /** The first byte of an operator's parameters; part of the peer protocol. */
  int EXPAND = 1;

  int GET_VERTEX = 2;
  int GET_EDGE = 3;
  int SCAN_VERTICES = 4;
  int EXPAND_WITH_TOTAL = 5;
  int FIND_MOVES = 6;

  /** Reads the parameters, whose bytes stay unchanged until the last record is complete. */
  void configure(WireReader parameters);

  /** Starts the record of {@code item}. The meaning of {@code argument} depends on the operator. */
  void beginRecord(GraphStore store, Slice item, long argument, WireWriter output);

  /** Returns the cost of the last {@link #beginRecord} beyond {@link LocalRead#ITEM_COST}. */
  default int getBeginCost() {
    return 0;
  }

  /**
   * Returns whether the last {@link #beginRecord} lacked window summaries. The record must then be
   * closed, and begun again after {@link #extendSummaries}.
   */
  default boolean needsSummaries() {
    return false;
  }

  /** Builds a part of the missing summaries. Only the owner of {@code store} may call it. */
  default void extendSummaries(GraphStore store) {}

  /**
   * Examines one edge for the current record.
   *
   * @return the estimated cost in units of reading one edge, or 0 if the record is complete
   */
  default int examineEdge(WireWriter output) {
    return 0;
  }

  /**
   * May examine up to {@code maxCount} further edges right after {@link #examineEdge}, at its cost
   * each. Returns their number.
   */
  default int examineRun(long maxCount, WireWriter output) {
    return 0;
  }

  /** Prepares for changes of {@code store} before the next edge is examined. */
  default void suspend(GraphStore store) {}

  default void resume() {}

  default long getMemoryBytes() {
    return 0;
  }

  /** Releases what the current record holds, whether it is complete or not. */
  default void closeRecord() {}
}
