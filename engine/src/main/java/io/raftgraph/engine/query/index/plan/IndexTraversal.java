package io.raftgraph.engine.query.index.plan;

import io.raftgraph.engine.query.index.operator.EdgeColumns;
import io.raftgraph.engine.query.index.operator.FallbackException;
import io.raftgraph.engine.query.index.operator.IndexHop;
import io.raftgraph.engine.query.index.operator.IndexProjection;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.engine.query.index.operator.IndexStep;
import io.raftgraph.engine.query.index.operator.LongTable;
import io.raftgraph.engine.query.index.operator.RowSelection;
import io.raftgraph.engine.query.operator.FilteredExpansion;
import io.raftgraph.engine.query.traversal.TraversalPlan;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Answers a {@link TraverseRequest}; the counterpart of {@code Traversal} and its results. */
final class IndexTraversal implements IndexPlan {
  private static final Pattern IDENTITY_PATH =
      Pattern.compile("edges\\.((source|target)(\\.\\w+)?|label|key|timestamp_ms)");

  private final TraversalPlan plan;
  private final TraverseRequest request;
  private final List<IndexStep> steps = new ArrayList<>();

  /** By step. */
  private final List<IndexProjection> edgeProjections = new ArrayList<>();

  private final @Nullable RowSelection vertexProperties;
  private final @Nullable IndexAggregation aggregation;

  IndexTraversal(TraversalPlan plan, IndexLayout layout) {
    this.plan = plan;
    this.request = plan.request;
    // Only a replica remembers the changed timestamps that list_changed needs.
    FallbackException.requireCovered(request.getPageSize() == 0);
    for (Step step : request.getStepsList()) {
      IndexStep compiled = new IndexStep(step, layout);
      steps.add(compiled);
      edgeProjections.add(compiled.createProjection(request.getEdgePropertiesList()));
      boolean returnsEdges =
          plan.returnsPaths()
              || (request.getResult() == TraverseRequest.Result.EDGES
                  && steps.size() == request.getStepsCount()
                  && needsWholeEdges(plan));
      FallbackException.requireCovered(!returnsEdges || compiled.hasWholeEdges());
    }
    this.vertexProperties =
        RowSelection.forProjection(
            request.getIncludeVertexProperties(), request.getVertexPropertiesList(), layout);
    this.aggregation =
        request.getResult() == TraverseRequest.Result.AGGREGATES
            ? new IndexAggregation(plan, steps.getLast(), layout)
            : null;
  }

  @Override
  public boolean examinesFewerEdgesThanShards() {
    return request.getStepsList().stream().anyMatch(FilteredExpansion::isNeeded);
  }

  @Override
  public void run(IndexSession session, List<Slice> startIds, List<TimeWindow> windows) {
    LongTable starts = StepSequence.resolveStarts(session, startIds);
    // By step and repetition; filled only if the result is paths.
    List<List<IndexHop>> hops = plan.returnsPaths() ? new ArrayList<>() : List.of();
    if (plan.tracksPaths) {
      LastEdges lastEdges =
          new IndexPathTracker(session, plan, hops).runSteps(steps, windows, starts);
      writeResult(session, starts, lastEdges, hops, true);
      return;
    }
    IndexHop hop =
        StepSequence.runSteps(session, steps, windows, starts, plan.returnsPaths() ? hops : null);
    if (plan.returnsVertices()) {
      LongTable neighbors =
          StepSequence.collectNeighbors(session, hop, request.getExcludeStart() ? starts : null);
      writeVertices(session, starts, neighbors, neighbors);
    } else {
      boolean mayRepeatEdges =
          hop.getVertices().size() > 1
              && steps.getLast().getStep().getDirection() == Direction.BOTH;
      writeResult(session, starts, new LastEdges(hop, steps.size()), hops, mayRepeatEdges);
    }
  }

  /** Returns false if the response has only the identities and timestamps of its edges. */
  private static boolean needsWholeEdges(TraversalPlan plan) {
    List<String> paths = plan.request.getResponseFieldsList();
    return plan.selection != null
        || paths.isEmpty()
        || paths.stream()
            .anyMatch(path -> path.startsWith("edges") && !IDENTITY_PATH.matcher(path).matches());
  }

  private void writeResult(
      IndexSession session,
      LongTable starts,
      LastEdges allEdges,
      List<List<IndexHop>> hops,
      boolean mayRepeatEdges) {
    if (plan.returnsPaths()) {
      new IndexPathEnumeration(session, plan, hops, edgeProjections, starts).writePaths();
      return;
    }
    LastEdges lastEdges =
        request.getExcludeStart()
            ? allEdges.excludeNeighbors(starts, session.getEdges())
            : allEdges;
    if (plan.returnsVertices()) {
      writeTrackedVertices(session, starts, lastEdges);
      return;
    }
    EdgeSet distinctEdges = mayRepeatEdges ? new EdgeSet(session) : null;
    if (aggregation != null) {
      aggregation.writeAggregates(session, starts, lastEdges, distinctEdges);
    } else {
      writeEdges(session, lastEdges, distinctEdges);
    }
  }

  private void writeTrackedVertices(IndexSession session, LongTable starts, LastEdges lastEdges) {
    LongTable hopCounts = session.createTable();
    LongTable startSets = session.createTable();
    for (int index = 0; index < lastEdges.size(); index++) {
      int neighbor = session.getEdges().getNeighbor(lastEdges.getEdge(index));
      hopCounts.putMinimum(neighbor, lastEdges.getHopCount(index));
      startSets.putBits(neighbor, 1L << lastEdges.getStartIndex(index));
    }
    writeVertices(session, starts, hopCounts, startSets);
  }

  /**
   * Writes {@code vertices}, whose values are their {@code hops} if the request has a hop range.
   *
   * @param startSets the same vertices in the same order, with the start vertices that reach them
   */
  private void writeVertices(
      IndexSession session, LongTable starts, LongTable vertices, LongTable startSets) {
    LongTable returned = vertices;
    if (request.getResult() == TraverseRequest.Result.COMMON_VERTICES) {
      long allStartBits = -1L >>> (Long.SIZE - starts.size());
      returned = session.createTable();
      for (int index = 0; index < vertices.size(); index++) {
        if (startSets.getValue(index) == allStartBits) {
          returned.putMinimum(vertices.getVertex(index), vertices.getValue(index));
        }
      }
    }
    ElementWriter.writeVertices(
        session, returned, vertexProperties, plan.hasHopRange, plan.selection);
  }

  private void writeEdges(
      IndexSession session, LastEdges lastEdges, @Nullable EdgeSet distinctEdges) {
    ElementWriter writer =
        new ElementWriter(session, TraverseResponse.EDGES_FIELD_NUMBER, plan.selection);
    EdgeColumns edges = session.getEdges();
    IndexProjection projection = edgeProjections.getLast();
    if (distinctEdges == null && lastEdges.size() > 0) {
      edges.prefetchNeighborKeys(lastEdges.getEdge(0), lastEdges.getEdge(lastEdges.size() - 1) + 1);
    }
    for (int index = 0; index < lastEdges.size(); index++) {
      int edge = lastEdges.getEdge(index);
      if (distinctEdges == null || distinctEdges.add(edge)) {
        writer.writeEdge(edge, projection);
      }
    }
    writer.finish();
  }
}
