package io.raftgraph.engine.query.index.plan;

import io.raftgraph.engine.query.execution.QueryPlan;
import io.raftgraph.engine.query.get.GetPlan;
import io.raftgraph.engine.query.index.operator.FallbackException;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.engine.query.search.PathPlan;
import io.raftgraph.engine.query.search.SubgraphPlan;
import io.raftgraph.engine.query.traversal.TraversalPlan;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.TimeWindow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operators of a validated request for one {@link IndexLayout}. Owned by one loop. */
public interface IndexPlan {
  /** Returns the counterpart of {@code plan}, or null if the index cannot answer its request. */
  static @Nullable IndexPlan compile(QueryPlan plan, IndexLayout layout) {
    try {
      IndexPlan compiled =
          switch (plan) {
            case TraversalPlan traversal -> new IndexTraversal(traversal, layout);
            case PathPlan search when search.rules.isBidirectional() ->
                new IndexBidirectionalSearch(search.request, layout);
            case PathPlan search -> new IndexPathSearch(search, layout);
            case SubgraphPlan subgraph -> new IndexSubgraphSearch(subgraph, layout);
            case GetPlan get when get.getRequest().hasEdge() ->
                new IndexEdgeGet(get.getRequest(), layout);
            case GetPlan get -> new IndexVertexGet(get.getRequest(), layout);
            default -> throw new IllegalArgumentException("unknown plan " + plan.getClass());
          };
      // Whether a request exceeds its own budget must not depend on who answers it.
      return plan.getOptions().maxEdgesExamined() != 0 && compiled.examinesFewerEdgesThanShards()
          ? null
          : compiled;
    } catch (FallbackException _) {
      return null;
    }
  }

  /**
   * Writes the result to the response of {@code session}.
   *
   * @param windows by step, what replaces its window; may be empty
   */
  void run(IndexSession session, List<Slice> startIds, List<TimeWindow> windows);

  /** Returns whether the shards read ahead for a step, as {@link FilteredExpansion} does. */
  boolean examinesFewerEdgesThanShards();
}
