package io.raftgraph.engine.query.traversal;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.execution.QueryPlan;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.engine.query.operator.FilteredExpansion;
import io.raftgraph.engine.query.operator.VertexLookup;
import io.raftgraph.engine.query.request.AggregateRequests;
import io.raftgraph.engine.query.request.ReadOptions;
import io.raftgraph.engine.query.request.ResultShapes;
import io.raftgraph.engine.query.request.Steps;
import io.raftgraph.engine.query.request.TraversalValidator;
import io.raftgraph.engine.query.result.ResultSelection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.Aggregator;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.graph.traversal.Projection;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseRequest.Result;
import io.raftgraph.protocol.v1.VertexId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operators of a validated {@link TraverseRequest}. They do not depend on its start vertices.
 * Owned by one loop.
 */
public final class TraversalPlan implements QueryPlan {
  private static final ExpandOutput NEIGHBORS = new ExpandOutput.Neighbors();
  private static final ExpandOutput TIMESTAMPS = new ExpandOutput.Timestamps();

  /** Its start vertices and its windows may be those of an earlier request. */
  public final TraverseRequest request;

  public final boolean hasHopRange;
  public final @Nullable ResultSelection selection;

  /** Whether the result depends on how a vertex was reached; see {@link PathTracker}. */
  public final boolean tracksPaths;

  /** Reads the properties of the returned vertices. */
  final @Nullable VertexLookup vertexLookup;

  private final ReadOptions options;

  /** By step: what replaces the windows of {@link #request}. May be empty. */
  private final List<TimeWindow> windows;

  // Created on first use, and shared with the copies of this plan.
  private final @Nullable Expansion[] expansions;

  /** Null unless {@link ShardAggregation} supports the request. */
  private final @Nullable Expansion aggregatingExpansion;

  private final byte[] aggregatorParameters;

  /** Throws INVALID_ARGUMENT or LIMIT_EXCEEDED unless {@code request} is valid. */
  public TraversalPlan(TraverseRequest request) {
    this.options = ReadOptions.from(request);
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
        ResultShapes.hasSelection(request) ? new ResultSelection(request, hasHopRange) : null;
    this.vertexLookup =
        VertexLookup.forProjection(
            request.getIncludeVertexProperties(), request.getVertexPropertiesList());
    this.windows = List.of();
    this.aggregatingExpansion = createAggregatingExpansion();
    this.aggregatorParameters = Aggregator.encodeParameters(request.getAggregates());
  }

  private TraversalPlan(TraversalPlan original, List<TimeWindow> windows) {
    this.options = original.options;
    this.request = original.request;
    this.expansions = original.expansions;
    this.hasHopRange = original.hasHopRange;
    this.tracksPaths = original.tracksPaths;
    this.selection = original.selection;
    this.vertexLookup = original.vertexLookup;
    this.windows = windows;
    this.aggregatingExpansion = original.aggregatingExpansion;
    this.aggregatorParameters = original.aggregatorParameters;
  }

  @Override
  public TraversalPlan withWindows(List<TimeWindow> newWindows) {
    return new TraversalPlan(this, newWindows);
  }

  @Override
  public ReadOptions getOptions() {
    return options;
  }

  @Override
  public List<VertexId> getStartVertices() {
    return request.getStartList();
  }

  @Override
  public boolean isReusable() {
    return request.getPageSize() == 0;
  }

  @Override
  public boolean readsOneVertex() {
    return request.getStartCount() == 1
        && expansions.length == 1
        && !hasHopRange
        && vertexLookup == null
        && !FilteredExpansion.isNeeded(request.getSteps(0))
        && !AggregateRequests.readsNeighbors(request.getAggregates());
  }

  @Override
  public void start(QueryExecution execution, List<Slice> startIds) {
    SliceTable startVertices = createStartTable(execution, startIds);
    if (tracksPaths) {
      new PathTracker(execution, this, startVertices).expandStart();
    } else {
      new Traversal(execution, this, startVertices).expandStart();
    }
  }

  /**
   * Runs the plan after its first {@code stepCount} steps. It must neither track nor return paths,
   * and must return vertices if no step remains.
   *
   * @param neighbors those of the last completed step, with the values that {@link Traversal} has
   */
  public void resume(
      QueryExecution execution, List<Slice> startIds, int stepCount, SliceTable neighbors) {
    execution.getBudget().addTable(neighbors);
    new Traversal(execution, this, createStartTable(execution, startIds))
        .continueAfter(stepCount, neighbors);
  }

  private static SliceTable createStartTable(QueryExecution execution, List<Slice> startIds) {
    SliceTable startVertices = execution.getBudget().createTable(startIds.size());
    for (int index = 0; index < startIds.size(); index++) {
      int startIndex = startVertices.intern(startIds.get(index));
      startVertices.setValue(startIndex, 1L << startIndex);
    }
    return startVertices;
  }

  int getStepCount() {
    return expansions.length;
  }

  public boolean returnsVertices() {
    return request.getResult() == Result.VERTICES || request.getResult() == Result.COMMON_VERTICES;
  }

  public boolean returnsPaths() {
    return request.getResult() == Result.PATHS || request.getResult() == Result.SIMPLE_PATHS;
  }

  /** Returns whether a path matters even if a shorter one has the same end. */
  public boolean needsAllLengths() {
    return returnsPaths() || request.getAggregates().getGroupByHops();
  }

  /** Returns whether the result depends on the start vertex of a path. */
  public boolean tracksStart() {
    return request.getAggregates().getGroupByStart()
        || request.getResult() == Result.COMMON_VERTICES;
  }

  /** Returns whether a search over the hops can find one element of the result twice. */
  public boolean mayRepeatPaths() {
    // Two hop ranges can divide the edges of one path in several ways.
    return request.getResult() == Result.SIMPLE_PATHS
        || request.getStepsList().stream().filter(Step::hasMaxHops).count() > 1;
  }

  boolean canAggregateOnShards() {
    return aggregatingExpansion != null;
  }

  /** Returns the expansion of a step's first hop. */
  Expansion getExpansion(int stepIndex) {
    Expansion expansion = expansions[stepIndex];
    if (expansion == null) {
      expansion = createExpansion(stepIndex, selectOutput(stepIndex), stepIndex == 0);
      expansions[stepIndex] = expansion;
    }
    return applyWindow(expansion, stepIndex);
  }

  /** Returns the expansion of a step's later hops. */
  Expansion getRepeatedExpansion(int stepIndex) {
    return stepIndex == 0
        ? applyWindow(createExpansion(0, selectOutput(0), false), 0)
        : getExpansion(stepIndex);
  }

  /** Returns the last step for {@link ShardAggregation}. Requires {@link #canAggregateOnShards}. */
  Expansion getAggregatingExpansion() {
    return applyWindow(requireNonNull(aggregatingExpansion), expansions.length - 1);
  }

  byte[] getAggregatorParameters() {

    return aggregatorParameters;
  }

  ExpandOutput selectOutput(int stepIndex) {
    Result result = request.getResult();
    boolean isLastStep = stepIndex == expansions.length - 1;
    if (returnsPaths() || (result == Result.EDGES && isLastStep)) {
      return new ExpandOutput.Edges(Projection.selectNamedOrAll(request.getEdgePropertiesList()));
    }
    if (result == Result.AGGREGATES && isLastStep) {
      return new ExpandOutput.Edges(
          AggregateRequests.getEdgePropertyNames(request.getAggregates()));
    }
    return Steps.hasTimeOrder(request.getSteps(stepIndex)) ? TIMESTAMPS : NEIGHBORS;
  }

  private Expansion applyWindow(Expansion expansion, int stepIndex) {
    return windows.isEmpty() ? expansion : expansion.withWindow(windows.get(stepIndex));
  }

  private @Nullable Expansion createAggregatingExpansion() {
    AggregateRequest aggregates = request.getAggregates();
    if (request.getResult() != Result.AGGREGATES
        || FilteredExpansion.isNeeded(request.getSteps(expansions.length - 1))
        || !ShardAggregation.supports(aggregates)) {
      return null;
    }
    ExpandOutput output =
        new ExpandOutput.PartialAggregates(
            aggregates, aggregates.getGroupByNeighbor() || request.getExcludeStart());
    return createExpansion(expansions.length - 1, output, expansions.length == 1);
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
