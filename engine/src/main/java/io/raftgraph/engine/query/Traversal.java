package io.raftgraph.engine.query;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseRequest.Result;
import io.raftgraph.protocol.v1.TraverseResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Answers a {@link TraverseRequest}: one {@link Expansion} per step, then the result's operator.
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
  private final SliceTable startVertices;

  /** All completed hops; kept only for {@link Result#PATHS}. */
  private final List<Hop> hops = new ArrayList<>();

  private int stepIndex;

  Traversal(QueryExecution execution, TraversalPlan plan, int startCount) {
    this.execution = execution;
    this.plan = plan;
    this.request = plan.request;
    this.startVertices = execution.getBudget().createTable(startCount);
  }

  void expandStart(List<Slice> startIds) {
    for (int index = 0; index < startIds.size(); index++) {
      int startIndex = startVertices.intern(startIds.get(index));
      // For COMMON_VERTICES, a vertex's value is the bit set of the start vertices that reach it.
      startVertices.setValue(startIndex, 1L << startIndex);
    }
    if (request.getPageSize() != 0) {
      EdgePage.read(
          execution, request, startVertices, TraversalPlan.selectOutput(request, 0), this);
    } else {
      expandStep(startVertices);
    }
  }

  private void expandStep(SliceTable vertices) {
    if (isLastStep() && plan.aggregatingExpansion != null && !mayRepeatEdges(vertices)) {
      var output = (ExpandOutput.PartialAggregates) plan.aggregatingExpansion.getOutput();
      plan.aggregatingExpansion.expand(
          execution,
          vertices,
          hop ->
              new ShardAggregation(
                      execution,
                      output,
                      plan.aggregatorParameters,
                      hop,
                      request.getExcludeStart() ? startVertices : null)
                  .start());
    } else {
      plan.getExpansion(stepIndex).expand(execution, vertices, this);
    }
  }

  /** Continues after {@code hop}. */
  @Override
  public void accept(Hop hop) {
    if (request.getResult() == Result.PATHS) {
      hops.add(hop);
    }
    if (isLastStep()) {
      writeResult(hop);
      return;
    }
    collectNeighbors(hop);
  }

  private void writeResult(Hop hop) {
    switch (request.getResult()) {
      case VERTICES, COMMON_VERTICES -> collectNeighbors(hop);
      case EDGES -> respondWithEdges(hop);
      case PATHS -> new PathEnumeration(execution, hops, this::isExcluded).start();
      case AGGREGATES -> {
        Aggregation aggregation =
            new Aggregation(execution, request.getAggregates(), hop, createDeduplicator(hop));
        forEachEdge(hop, aggregation::addEdge, aggregation::respond);
      }
      case UNRECOGNIZED -> throw new IllegalStateException("result was not validated");
    }
  }

  private void collectNeighbors(Hop hop) {
    QueryBudget budget = execution.getBudget();
    SliceTable neighbors =
        isLastStep() ? budget.acquireResultTable() : hop.createNeighborTable(budget);
    SliceTable excludedVertices = request.getExcludeStart() && isLastStep() ? startVertices : null;
    execution.runSlices(
        new NeighborCollector(hop, neighbors, excludedVertices),
        new Continuation(this, hop, neighbors));
  }

  private void onNeighborsCollected(Hop hop, SliceTable neighbors) {
    if (!isLastStep()) {
      if (hops.isEmpty() && stepIndex > 0) {
        hop.releaseBuffers(execution.getBudget());
      } else if (hops.isEmpty()) {
        // The start vertices stay in use.
        hop.edgeLists().release(execution.getBudget());
      }
      stepIndex++;
      expandStep(neighbors);
    } else if (request.getResult() == Result.VERTICES) {
      respondWithVertices(neighbors);
    } else {
      respondWithCommonVertices(neighbors);
    }
  }

  private void respondWithVertices(SliceTable vertices) {
    VertexLookup.respondWithVertices(
        execution,
        vertices,
        request.getIncludeVertexProperties(),
        request.getVertexPropertiesList());
  }

  private void respondWithCommonVertices(SliceTable vertices) {
    long allStartBits = -1L >>> (Long.SIZE - startVertices.size());
    SliceTable commonVertices = execution.getBudget().createTable(0);
    execution.forEachIndex(
        vertices.size(),
        index -> {
          if (vertices.getValue(index) == allStartBits) {
            commonVertices.add(vertices.get(index));
          }
        },
        () -> respondWithVertices(commonVertices));
  }

  private void respondWithEdges(Hop hop) {
    EdgeDeduplicator deduplicator = createDeduplicator(hop);
    forEachEdge(
        hop,
        (vertexIndex, edge) -> {
          Slice vertex = hop.vertices().get(vertexIndex);
          if (deduplicator.addEdge(vertex, edge)) {
            edge.writeEdgeField(
                vertex, TraverseResponse.EDGES_FIELD_NUMBER, execution.getResponse());
          }
        },
        execution::respond);
  }

  private void forEachEdge(Hop hop, Hop.EdgeVisitor visitor, Runnable next) {
    if (!request.getExcludeStart() || !isLastStep()) {
      hop.forEachEdge(execution, visitor, next);
      return;
    }
    hop.forEachEdge(
        execution,
        (vertexIndex, edge) -> {
          if (!isExcluded(edge.getNeighbor())) {
            visitor.visitEdge(vertexIndex, edge);
          }
        },
        next);
  }

  private boolean isExcluded(Slice endVertex) {
    return request.getExcludeStart() && startVertices.indexOf(endVertex) >= 0;
  }

  private EdgeDeduplicator createDeduplicator(Hop hop) {
    return EdgeDeduplicator.create(execution.getBudget(), mayRepeatEdges(hop.vertices()));
  }

  private boolean mayRepeatEdges(SliceTable vertices) {
    return vertices.size() > 1 && request.getSteps(stepIndex).getDirection() == Direction.BOTH;
  }

  private boolean isLastStep() {
    return stepIndex == plan.getStepCount() - 1;
  }
}
