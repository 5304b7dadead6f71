package io.raftgraph.engine.query;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.graph.traversal.Projection;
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
final class TraversalPlan implements QueryPlan {
  private static final ExpandOutput NEIGHBORS = new ExpandOutput.Neighbors();

  final TraverseRequest request;
  private final ReadOptions options;

  /** The last step, if the shards can compute its aggregates. */
  final @Nullable Expansion aggregatingExpansion;

  final byte[] aggregatorParameters;

  /** Created on first use. */
  private final @Nullable Expansion[] expansions;

  /** Throws INVALID_ARGUMENT or LIMIT_EXCEEDED unless {@code request} is valid. */
  TraversalPlan(TraverseRequest request) {
    this.options = ReadOptions.from(request);
    QueryValidator.validate(request);
    this.request = request;
    this.expansions = new Expansion[request.getStepsCount()];

    Step lastStep = request.getSteps(expansions.length - 1);
    AggregateRequest aggregates = request.getAggregates();
    this.aggregatorParameters = Aggregation.encodeParameters(aggregates);
    this.aggregatingExpansion =
        request.getResult() == Result.AGGREGATES && !lastStep.hasVertexFilter()
            ? Expansion.of(
                lastStep,
                new ExpandOutput.PartialAggregates(
                    aggregates, aggregates.getGroupByNeighbor() || request.getExcludeStart()),
                false)
            : null;
  }

  static ExpandOutput selectOutput(TraverseRequest request, int stepIndex) {
    Result result = request.getResult();
    boolean isLastStep = stepIndex == request.getStepsCount() - 1;
    if (result == Result.PATHS || (result == Result.EDGES && isLastStep)) {
      return new ExpandOutput.Edges(Projection.selectNamedOrAll(request.getEdgePropertiesList()));
    }
    return result == Result.AGGREGATES && isLastStep
        ? new ExpandOutput.Edges(Aggregation.getPropertyNames(request.getAggregates()))
        : NEIGHBORS;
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
  public void start(QueryExecution execution, List<Slice> startIds) {
    new Traversal(execution, this, startIds.size()).expandStart(startIds);
  }

  int getStepCount() {
    return expansions.length;
  }

  Expansion getExpansion(int stepIndex) {
    Expansion expansion = expansions[stepIndex];
    if (expansion == null) {
      expansion =
          Expansion.of(request.getSteps(stepIndex), selectOutput(request, stepIndex), false);
      expansions[stepIndex] = expansion;
    }
    return expansion;
  }
}
