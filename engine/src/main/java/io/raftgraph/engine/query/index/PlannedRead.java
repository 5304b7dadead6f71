package io.raftgraph.engine.query.index;

import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.execution.QueryPlan;
import io.raftgraph.engine.query.request.ReadOptions;
import io.raftgraph.engine.runtime.NodeFailures;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.protocol.compact.CompactMessage;
import java.util.List;
import java.util.function.Consumer;

/**
 * One request with its plans. As a {@link Consumer}, it runs on the shards.
 *
 * @param startIds the encoded ids of the start vertices
 * @param windows by step, what replaces the windows of {@code query}; may be empty
 */
public record PlannedRead(
    PreparedQuery query,
    ReadOptions options,
    List<Slice> startIds,
    List<TimeWindow> windows,
    RequestContext context,
    long arrivalNs)
    implements Consumer<QueryExecution> {
  @Override
  public void accept(QueryExecution execution) {
    QueryPlan plan = query.getShardPlan();
    (windows.isEmpty() ? plan : plan.withWindows(windows)).start(execution, startIds);
  }

  /** As on the shards, an exception in the delivery does not halt the node. */
  void respond(byte[] response, int offset, int length, NodeFailures failures) {
    try {
      context.respond(response, offset, length);
    } catch (RuntimeException e) {
      var _ = failures.recordFailure("a read", e);
    }
  }

  void respondCompact(CompactMessage response, NodeFailures failures) {
    try {
      context.respondCompact(response);
    } catch (RuntimeException e) {
      var _ = failures.recordFailure("a read", e);
    }
  }
}
