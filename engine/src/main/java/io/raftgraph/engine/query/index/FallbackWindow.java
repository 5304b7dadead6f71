package io.raftgraph.engine.query.index;

import io.raftgraph.engine.query.execution.QueryExecution;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Bounds the reads that run on the shards because the index lags. Such a read costs several times
 * more there, on the nodes and connections that also carry the feed. Without a bound, the reads
 * sustain the lag that caused them; see journal/bugs/index-fallbacks-sustain-overload.md. Owned by
 * one loop.
 */
final class FallbackWindow {
  private static final int MAX_EXECUTION_COUNT = 32;

  private final List<QueryExecution> executions = new ArrayList<>();

  boolean isFull() {
    executions.removeIf(QueryExecution::isFinished);
    return executions.size() >= MAX_EXECUTION_COUNT;
  }

  /** Returns a plan that runs {@code plan}, and occupies the window until that has finished. */
  Consumer<QueryExecution> trackPlan(Consumer<QueryExecution> plan) {
    return execution -> {
      executions.add(execution);
      plan.accept(execution);
    };
  }
}
