package io.raftgraph.engine.query.execution;

import io.raftgraph.engine.query.request.ReadOptions;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.protocol.v1.VertexId;
import java.util.List;

/** The operators of a validated request that begins at start vertices. Owned by one loop. */
public interface QueryPlan {
  ReadOptions getOptions();

  /** Returns the start vertices of the request that the plan was made from. */
  List<VertexId> getStartVertices();

  /** Returns whether the plan also answers that request with any other start vertex and windows. */
  boolean isReusable();

  /** Returns whether one call to one shard answers the request. */
  default boolean readsOneVertex() {
    return false;
  }

  /** Returns the plan of that request with other {@code windows}, one for each step. */
  QueryPlan withWindows(List<TimeWindow> windows);

  /** Runs the plan from the encoded ids {@code startIds}. */
  void start(QueryExecution execution, List<Slice> startIds);
}
