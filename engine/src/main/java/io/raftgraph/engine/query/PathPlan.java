package io.raftgraph.engine.query;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.graph.traversal.ExpandParameters;
import io.raftgraph.graph.traversal.Projection;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.TimeOrder;

/** The operators of a {@link FindPathsRequest}. */
final class PathPlan {
  /** The expansions of a {@link PathSearch}. */
  record Expansions(Expansion firstHop, Expansion laterHop, boolean returnsEdges) {
    static Expansions of(FindPathsRequest request, ExpandOutput output) {
      return new Expansions(
          Expansion.of(request.getStep(), output, Expansion.Input.START),
          Expansion.of(request.getStep(), output, Expansion.Input.RANKED_VERTICES),
          output instanceof ExpandOutput.Edges);
    }
  }

  final FindPathsRequest request;
  final boolean isCycle;
  final ExpandOutput edgeOutput;
  final Expansions edgeExpansions;

  /**
   * Few vertices lie on a short cycle. So a cycle search first reads only the cached list heads,
   * and is repeated with whole edges if it finds one.
   */
  private final Expansions initialExpansions;

  /** Throws INVALID_ARGUMENT or LIMIT_EXCEEDED unless {@code request} is valid. */
  private PathPlan(FindPathsRequest received) {

    QueryValidator.validate(received);
    this.request =
        received.getRisingTimestamps()
            ? received.toBuilder()
                .setStep(received.getStep().toBuilder().setTimeOrder(TimeOrder.RISING))
                .build()
            : received;
    this.isCycle = request.getCycle() || request.getTarget().equals(request.getStart());
    this.edgeOutput =
        new ExpandOutput.Edges(Projection.selectNamedOrAll(request.getEdgePropertiesList()));
    this.edgeExpansions = Expansions.of(request, edgeOutput);
    ExpandOutput timestamps = new ExpandOutput.Timestamps();
    this.initialExpansions =
        isCycle
                && request.getConsistency() == Consistency.LEADER
                && ExpandParameters.canReadListHead(
                    request.getStep(), edgeExpansions.firstHop.getLimit(), timestamps)
                && !FilteredExpansion.isNeeded(request.getStep())
            ? Expansions.of(request, timestamps)
            : edgeExpansions;
  }

  static void start(QueryExecution execution, FindPathsRequest request) {
    PathPlan plan = new PathPlan(request);
    if (BidirectionalSearch.canAnswer(plan.request)) {
      new BidirectionalSearch(execution, plan).expandStart();
    } else {
      new PathSearch(
              execution, plan, plan.initialExpansions, Slice.of(request.getStart().toByteArray()))
          .startHop();
    }
  }
}
