package io.raftgraph.engine.query.search;

import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.execution.QueryPlan;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.engine.query.operator.FilteredExpansion;
import io.raftgraph.engine.query.request.QueryValidator;
import io.raftgraph.engine.query.request.ReadOptions;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.graph.traversal.ExpandParameters;
import io.raftgraph.graph.traversal.Projection;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.TimeOrder;
import io.raftgraph.protocol.v1.VertexId;
import java.util.List;

/** The operators of a {@link FindPathsRequest}. */
public final class PathPlan implements QueryPlan {
  /** The expansions of a {@link PathSearch}. */
  record Expansions(Expansion firstHop, Expansion laterHop, boolean returnsEdges) {
    static Expansions of(FindPathsRequest request, ExpandOutput output) {
      return new Expansions(
          Expansion.of(request.getStep(), output, Expansion.Input.START),
          Expansion.of(request.getStep(), output, Expansion.Input.RANKED_VERTICES),
          output instanceof ExpandOutput.Edges);
    }

    Expansions withWindow(TimeWindow window) {
      return new Expansions(firstHop.withWindow(window), laterHop.withWindow(window), returnsEdges);
    }
  }

  /** Its start and its window may be those of an earlier request. */
  public final FindPathsRequest request;

  public final PathRules rules;
  final ExpandOutput edgeOutput;
  final Expansions edgeExpansions;
  private final ReadOptions options;

  /**
   * Few vertices lie on a short cycle. So a cycle search first reads only the cached list heads,
   * and is repeated with whole edges if it finds one.
   */
  private final Expansions initialExpansions;

  /** Throws INVALID_ARGUMENT or LIMIT_EXCEEDED unless {@code request} is valid. */
  public PathPlan(FindPathsRequest received) {
    this.options = ReadOptions.from(received);
    QueryValidator.validate(received);
    this.request =
        received.getRisingTimestamps()
            ? received.toBuilder()
                .setStep(received.getStep().toBuilder().setTimeOrder(TimeOrder.RISING))
                .build()
            : received;
    this.rules = new PathRules(request);
    this.edgeOutput =
        new ExpandOutput.Edges(Projection.selectNamedOrAll(request.getEdgePropertiesList()));
    this.edgeExpansions = Expansions.of(request, edgeOutput);
    ExpandOutput timestamps = new ExpandOutput.Timestamps();
    this.initialExpansions =
        rules.isCycle()
                && options.consistency() == Consistency.LEADER
                && ExpandParameters.canReadListHead(
                    request.getStep(), edgeExpansions.firstHop.getLimit(), timestamps)
                && !FilteredExpansion.isNeeded(request.getStep())
            ? Expansions.of(request, timestamps)
            : edgeExpansions;
  }

  private PathPlan(PathPlan original, TimeWindow window) {
    this.options = original.options;
    this.request = original.request;
    this.rules = original.rules;
    this.edgeOutput = original.edgeOutput;
    this.edgeExpansions = original.edgeExpansions.withWindow(window);
    this.initialExpansions = original.initialExpansions.withWindow(window);
  }

  @Override
  public QueryPlan withWindows(List<TimeWindow> windows) {
    return new PathPlan(this, windows.getFirst());
  }

  @Override
  public ReadOptions getOptions() {
    return options;
  }

  @Override
  public List<VertexId> getStartVertices() {
    return List.of(request.getStart());
  }

  @Override
  public boolean isReusable() {
    return !request.hasTarget();
  }

  @Override
  public void start(QueryExecution execution, List<Slice> startIds) {
    if (rules.isBidirectional()) {
      new BidirectionalSearch(execution, this).expandStart();
    } else {
      new PathSearch(execution, this, initialExpansions, startIds.getFirst()).startHop();
    }
  }
}
