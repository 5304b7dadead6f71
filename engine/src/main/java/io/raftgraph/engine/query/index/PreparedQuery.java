package io.raftgraph.engine.query.index;

import io.raftgraph.engine.query.execution.QueryPlan;
import io.raftgraph.engine.query.index.plan.IndexPlan;
import io.raftgraph.engine.query.index.plan.IndexPrefix;
import io.raftgraph.graph.schema.IndexLayout;
import org.jspecify.annotations.Nullable;

/** The plans of one request for the shards and for the index. Owned by one loop. */
public final class PreparedQuery {
  private final QueryPlan shardPlan;

  /** The layout for which {@link #indexPlan} and {@link #indexPrefix} were compiled. */
  private @Nullable IndexLayout layout;

  private @Nullable IndexPlan indexPlan;
  private @Nullable IndexPrefix indexPrefix;

  /** Whether {@link HubHints} has seen a read with these plans. */
  boolean hasHubHints;

  public PreparedQuery(QueryPlan shardPlan) {
    this.shardPlan = shardPlan;
  }

  public QueryPlan getShardPlan() {
    return shardPlan;
  }

  /** Returns null unless an index with {@code currentLayout} covers the request. */
  @Nullable IndexPlan findIndexPlan(IndexLayout currentLayout) {
    compilePlans(currentLayout);
    return indexPlan;
  }

  /** Returns null unless an index with {@code currentLayout} covers only the first steps. */
  @Nullable IndexPrefix findIndexPrefix(IndexLayout currentLayout) {
    compilePlans(currentLayout);
    return indexPrefix;
  }

  @SuppressWarnings("ReferenceEquality")
  private void compilePlans(IndexLayout currentLayout) {
    if (layout != currentLayout) {
      indexPlan = IndexPlan.compile(shardPlan, currentLayout);
      indexPrefix = indexPlan == null ? IndexPrefix.compile(shardPlan, currentLayout) : null;
      layout = currentLayout;
    }
  }
}
