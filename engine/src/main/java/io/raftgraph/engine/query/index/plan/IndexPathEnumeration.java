package io.raftgraph.engine.query.index.plan;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.index.operator.EdgeColumns;
import io.raftgraph.engine.query.index.operator.IndexHop;
import io.raftgraph.engine.query.index.operator.IndexProjection;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.engine.query.index.operator.LongTable;
import io.raftgraph.engine.query.request.Steps;
import io.raftgraph.engine.query.traversal.TraversalPlan;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.TimeOrders;
import io.raftgraph.protocol.v1.GraphPath;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the paths of a traversal by a depth-first search over its completed hops. */
final class IndexPathEnumeration {
  private final IndexSession session;
  private final EdgeColumns edges;
  private final TraverseRequest request;
  private final List<List<IndexHop>> hops;
  private final List<IndexProjection> projections;
  private final LongTable starts;
  private final ElementWriter writer;
  private final boolean isSimple;

  /** The paths that were written. Null if the search cannot find one twice. */
  private final @Nullable SliceTable writtenPaths;

  // The current path has hopCount edges, each with its step.
  private final int[] pathEdges;
  private final int[] pathSteps;
  private int hopCount;
  private int start;

  /** {@code hops} is by step and repetition, and {@code projections} by step. */
  IndexPathEnumeration(
      IndexSession session,
      TraversalPlan plan,
      List<List<IndexHop>> hops,
      List<IndexProjection> projections,
      LongTable starts) {
    this.session = session;
    this.edges = session.getEdges();
    this.request = plan.request;
    this.hops = hops;
    this.projections = projections;
    this.starts = starts;
    this.writer = new ElementWriter(session, TraverseResponse.PATHS_FIELD_NUMBER, plan.selection);
    this.isSimple = request.getResult() == TraverseRequest.Result.SIMPLE_PATHS;
    this.writtenPaths = plan.mayRepeatPaths() ? new SliceTable(0) : null;
    this.pathEdges = new int[hops.stream().mapToInt(List::size).sum()];
    this.pathSteps = new int[pathEdges.length];
  }

  void writePaths() {
    for (int index = 0; index < starts.size(); index++) {
      start = starts.getVertex(index);
      continuePath(0, 1, start, TimeOrders.UNBOUNDED);
    }
    writer.finish();
  }

  private void continuePath(int stepIndex, int repetitionCount, int vertex, long minRank) {
    Step step = request.getSteps(stepIndex);
    IndexHop hop = hops.get(stepIndex).get(repetitionCount - 1);
    int vertexIndex = hop.getVertices().indexOf(vertex);
    for (int edge = hop.getFirstEdge(vertexIndex); edge < hop.getEndEdge(vertexIndex); edge++) {
      // The number of partial paths can be exponential even if none of them is completed.
      session.getBudget().addExaminedEdges(1);
      session.getBudget().addCost(2);
      if (Steps.hasRank(step, edges.getTimestampMs(edge), minRank)
          && !(isSimple && isOnPath(edges.getNeighbor(edge)))) {
        pathEdges[hopCount] = edge;
        pathSteps[hopCount++] = stepIndex;
        followEdge(stepIndex, repetitionCount, edge);
        hopCount--;
      }
    }
  }

  private void followEdge(int stepIndex, int repetitionCount, int edge) {
    Step step = request.getSteps(stepIndex);
    int end = edges.getNeighbor(edge);
    long timestampMs = edges.getTimestampMs(edge);
    boolean completesStep = repetitionCount >= Steps.getMinHops(step);
    boolean isLastStep = stepIndex == hops.size() - 1;
    if (completesStep && isLastStep && !(request.getExcludeStart() && starts.contains(end))) {
      addPath();
    }
    if (repetitionCount < Steps.getMaxHops(step)) {
      continuePath(stepIndex, repetitionCount + 1, end, Steps.getNextRank(step, timestampMs, step));
    }
    if (completesStep && !isLastStep) {
      Step nextStep = request.getSteps(stepIndex + 1);
      continuePath(stepIndex + 1, 1, end, Steps.getNextRank(step, timestampMs, nextStep));
    }
  }

  private boolean isOnPath(int vertex) {
    for (int index = 0; index < hopCount; index++) {
      if (edges.getNeighbor(pathEdges[index]) == vertex) {
        return true;
      }
    }
    return vertex == start;
  }

  private void addPath() {
    if (writtenPaths != null) {
      WireWriter response = session.getResponse();
      int keyOffset = response.size();
      writePath(!isSimple);
      Slice key = new Slice().wrap(response.array(), keyOffset, response.size() - keyOffset);
      response.truncate(keyOffset);
      if (!writtenPaths.add(key)) {
        return;
      }
    }
    writer.beginElement();
    writePath(true);
    writer.endElement();
  }

  private void writePath(boolean includesEdges) {
    WireWriter output = session.getResponse();
    session.getVertices().writeIdField(start, GraphPath.VERTICES_FIELD_NUMBER, output);
    for (int index = 0; index < hopCount; index++) {
      int oldSize = output.size();
      int edge = pathEdges[index];
      if (includesEdges) {
        edges.writeEdgeField(edge, projections.get(pathSteps[index]), GraphPath.EDGES_FIELD_NUMBER);
      }
      session
          .getVertices()
          .writeIdField(edges.getNeighbor(edge), GraphPath.VERTICES_FIELD_NUMBER, output);
      session.getBudget().addBytes(output.size() - oldSize);
    }
  }
}
