package io.raftgraph.engine.query.traversal;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryBudget;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.engine.query.operator.Hop;
import io.raftgraph.engine.query.operator.NeighborCollector;
import io.raftgraph.engine.query.operator.NeighborFilter;
import io.raftgraph.engine.query.page.EdgePage;
import io.raftgraph.engine.query.result.ResultEdges;
import io.raftgraph.engine.query.result.VertexResults;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseRequest.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of a traversal that needs only the set of vertices between them: one {@link
 * Expansion} per step. {@link PathTracker} runs the other traversals.
 */
final class Traversal implements Consumer<Hop> {
  /** A class instead of a capturing lambda; see {@link Expansion}. */
  private record Continuation(Traversal traversal, Hop hop, SliceTable neighbors)
      implements Runnable {
    @Override
    public void run() {
      traversal.onNeighborsCollected(hop, neighbors);
    }
  }

  private final TraversalPlan plan;
  private final QueryExecution execution;
  private final TraverseRequest request;

  /**
   * The value of a vertex, here and in each hop, is the bit set of the start vertices that reach
   * it.
   */
  private final SliceTable startVertices;

  /** The hop of each completed step; filled only if the result is paths. */
  private final List<List<Hop>> hops;

  private int stepIndex;
  private boolean aggregatesOnShards;

  Traversal(QueryExecution execution, TraversalPlan plan, SliceTable startVertices) {
    this.execution = execution;
    this.plan = plan;
    this.request = plan.request;
    this.startVertices = startVertices;
    this.hops = plan.returnsPaths() ? new ArrayList<>() : List.of();
  }

  void expandStart() {
    if (request.getPageSize() != 0) {
      EdgePage.read(execution, request, startVertices, plan.selectOutput(0), this);
    } else {
      expandStep(startVertices);
    }
  }

  private void expandStep(SliceTable vertices) {
    aggregatesOnShards = isLastStep() && plan.canAggregateOnShards() && !mayRepeatEdges(vertices);
    Expansion expansion =
        aggregatesOnShards ? plan.getAggregatingExpansion() : plan.getExpansion(stepIndex);
    expansion.expand(execution, vertices, this);
  }

  /** Continues after {@code hop}. */
  @Override
  public void accept(Hop hop) {
    if (plan.returnsPaths()) {
      hops.add(List.of(hop));
    }
    NeighborFilter filter = hop.neighborFilter();
    if (aggregatesOnShards) {
      new ShardAggregation(execution, plan, hop, getExcludedVertices()).start();
    } else if (isLastStep()
        && request.getResult() == Result.VERTICES
        && filter != null
        && filter.hasRecords()
        && plan.getExpansion(stepIndex).getOutput() instanceof ExpandOutput.Neighbors) {
      new FilteredVertexResults(execution, plan, filter, getExcludedVertices()).respond(hop);
    } else if (!isLastStep() || plan.returnsVertices()) {
      QueryBudget budget = execution.getBudget();
      SliceTable neighbors =
          isLastStep() ? budget.acquireResultTable() : hop.createNeighborTable(budget);
      execution.runSlices(
          new NeighborCollector(hop, neighbors, getExcludedVertices()),
          new Continuation(this, hop, neighbors));
    } else {
      new TraversalResults(execution, plan, startVertices)
          .respond(new LastHop(hop), hops, mayRepeatEdges(hop.vertices()));
    }
  }

  private void onNeighborsCollected(Hop hop, SliceTable neighbors) {
    if (!isLastStep()) {
      if (hops.isEmpty() && stepIndex > 0) {
        hop.releaseBuffers(execution.getBudget());
      } else if (hops.isEmpty()) {
        // The start vertices stay in use.
        hop.releaseEdges(execution.getBudget());
      }
    }
    continueAfter(stepIndex + 1, neighbors);
  }

  /** Continues with the {@code neighbors} of the last of {@code stepCount} completed steps. */
  void continueAfter(int stepCount, SliceTable neighbors) {
    if (stepCount < plan.getStepCount()) {
      stepIndex = stepCount;
      expandStep(neighbors);
    } else if (request.getResult() == Result.VERTICES) {

      new VertexResults(execution, plan.selection, neighbors, false).start(plan.vertexLookup);
    } else {
      new TraversalResults(execution, plan, startVertices)
          .respondWithCommonVertices(neighbors, null);
    }
  }

  private @Nullable SliceTable getExcludedVertices() {
    return request.getExcludeStart() && isLastStep() ? startVertices : null;
  }

  private boolean mayRepeatEdges(SliceTable vertices) {
    return vertices.size() > 1 && request.getSteps(stepIndex).getDirection() == Direction.BOTH;
  }

  private boolean isLastStep() {
    return stepIndex == plan.getStepCount() - 1;
  }

  private final class LastHop implements ResultEdges {
    private final Hop hop;

    LastHop(Hop hop) {
      this.hop = hop;
    }

    @Override
    public void forEachEdge(Visitor visitor, Runnable next) {
      hop.forEachEdge(
          execution,
          (index, edge) -> visitor.visitEdge(hop.vertices().get(index), edge, 0, stepIndex + 1),
          next);
    }
  }
}
