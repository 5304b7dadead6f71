package io.raftgraph.engine.query;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.graph.traversal.Projection;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseRequest.Result;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operators of a validated {@link TraverseRequest}. */
final class TraversalPlan {
  private static final ExpandOutput NEIGHBORS = new ExpandOutput.Neighbors();
  private static final ExpandOutput TIMESTAMPS = new ExpandOutput.Timestamps();

  final TraverseRequest request;
  final boolean hasHopRange;
  final @Nullable ResultSelection selection;

  /** Reads the properties of the returned vertices. */
  final @Nullable VertexLookup vertexLookup;

  private final boolean tracksPaths;

  // Created on first use.
  private final @Nullable Expansion[] expansions;
  private @Nullable Expansion aggregatingExpansion;

  /** Throws INVALID_ARGUMENT or LIMIT_EXCEEDED unless {@code request} is valid. */
  private TraversalPlan(TraverseRequest request) {

    TraversalValidator.validate(request);
    this.request = request;
    this.expansions = new Expansion[request.getStepsCount()];
    boolean foundHopRange = false;
    boolean foundTimeOrder = false;
    for (int index = 0; index < expansions.length; index++) {
      foundHopRange |= request.getSteps(index).hasMaxHops();
      foundTimeOrder |= Steps.hasTimeOrder(request.getSteps(index));
    }
    this.hasHopRange = foundHopRange;
    this.tracksPaths = foundHopRange || foundTimeOrder || request.getAggregates().getGroupByStart();
    this.selection =
        ResultSelection.isRequested(request) ? new ResultSelection(request, hasHopRange) : null;
    this.vertexLookup =
        VertexLookup.forProjection(
            request.getIncludeVertexProperties(), request.getVertexPropertiesList());
  }

  static void start(QueryExecution execution, TraverseRequest request) {
    TraversalPlan plan = new TraversalPlan(request);
    SliceTable startVertices = execution.getBudget().createTable(request.getStartCount());
    for (int index = 0; index < request.getStartCount(); index++) {
      int startIndex = startVertices.intern(Slice.of(request.getStart(index).toByteArray()));
      startVertices.setValue(startIndex, 1L << startIndex);
    }
    if (plan.tracksPaths) {
      new PathTracker(execution, plan, startVertices).expandStart();
    } else {
      new Traversal(execution, plan, startVertices).expandStart();
    }
  }

  int getStepCount() {
    return expansions.length;
  }

  boolean returnsVertices() {
    return request.getResult() == Result.VERTICES || request.getResult() == Result.COMMON_VERTICES;
  }

  boolean returnsPaths() {
    return request.getResult() == Result.PATHS || request.getResult() == Result.SIMPLE_PATHS;
  }

  /** Returns whether a path matters even if a shorter one has the same end. */
  boolean needsAllLengths() {
    return returnsPaths() || request.getAggregates().getGroupByHops();
  }

  boolean canAggregateOnShards() {
    return request.getResult() == Result.AGGREGATES
        && !FilteredExpansion.isNeeded(request.getSteps(expansions.length - 1))
        && ShardAggregation.supports(request.getAggregates());
  }

  /** Returns the expansion of a step's first hop. */
  Expansion getExpansion(int stepIndex) {
    Expansion expansion = expansions[stepIndex];
    if (expansion == null) {
      expansion = createExpansion(stepIndex, selectOutput(stepIndex), stepIndex == 0);
      expansions[stepIndex] = expansion;
    }
    return expansion;
  }

  /** Returns the expansion of a step's later hops. */
  Expansion getRepeatedExpansion(int stepIndex) {
    return stepIndex == 0 ? createExpansion(0, selectOutput(0), false) : getExpansion(stepIndex);
  }

  /** Returns the last step for {@link ShardAggregation}. Requires {@link #canAggregateOnShards}. */
  Expansion getAggregatingExpansion() {
    if (aggregatingExpansion == null) {
      AggregateRequest aggregates = request.getAggregates();
      ExpandOutput output =
          new ExpandOutput.PartialAggregates(
              aggregates, aggregates.getGroupByNeighbor() || request.getExcludeStart());
      aggregatingExpansion = createExpansion(expansions.length - 1, output, expansions.length == 1);
    }
    return aggregatingExpansion;
  }

  ExpandOutput selectOutput(int stepIndex) {
    Result result = request.getResult();
    boolean isLastStep = stepIndex == expansions.length - 1;
    if (returnsPaths() || (result == Result.EDGES && isLastStep)) {
      return new ExpandOutput.Edges(Projection.selectNamedOrAll(request.getEdgePropertiesList()));
    }
    if (result == Result.AGGREGATES && isLastStep) {
      return new ExpandOutput.Edges(Aggregation.getEdgePropertyNames(request.getAggregates()));
    }
    return Steps.hasTimeOrder(request.getSteps(stepIndex)) ? TIMESTAMPS : NEIGHBORS;
  }

  private Expansion createExpansion(int stepIndex, ExpandOutput output, boolean expandsStart) {
    Step step = request.getSteps(stepIndex);
    Expansion.Input laterInput =
        tracksPaths ? Expansion.Input.RANKED_VERTICES : Expansion.Input.VERTICES;
    boolean readsResultProperties =
        stepIndex == expansions.length - 1
            && vertexLookup != null
            && !tracksPaths
            && request.getResult() == Result.VERTICES;
    return new Expansion(
        step,
        Steps.getLimit(step),
        null,
        output,
        expandsStart ? Expansion.Input.START : laterInput,
        readsResultProperties
            ? Projection.selectNamedOrAll(request.getVertexPropertiesList())
            : List.of());
  }
}
