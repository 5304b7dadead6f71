package io.raftgraph.engine.query.traversal;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.operator.Hop;
import io.raftgraph.engine.query.request.Steps;
import io.raftgraph.engine.query.result.ResultWriter;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.TimeOrders;
import io.raftgraph.protocol.v1.GraphPath;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the paths of a traversal by a depth-first search over its completed hops. */
final class PathEnumeration {
  /** One edge of the current path. */
  private static final class Frame {
    final EdgeListReader edge = new EdgeListReader();
    int stepIndex;

    /** The number of the step's edges up to and including this one. */
    int repetitionCount;

    long minRank;

    /** Whether the next step has yet to be tried from the current edge. */
    boolean isNextStepPending;
  }

  private final QueryExecution execution;
  private final TraverseRequest request;
  private final List<List<Hop>> hops;
  private final SliceTable startVertices;
  private final ResultWriter writer;
  private final boolean isSimple;

  /** The paths that were written. Null if the search cannot find one twice. */
  private final @Nullable SliceTable writtenPaths;

  private final WireWriter key = new WireWriter();

  /** The current path, which ends at {@link #depth}. */
  private final Frame[] frames;

  private int startIndex = -1;
  private int depth = -1;

  PathEnumeration(
      QueryExecution execution,
      TraversalPlan plan,
      List<List<Hop>> hops,
      SliceTable startVertices) {
    this.execution = execution;
    this.request = plan.request;
    this.hops = hops;
    this.startVertices = startVertices;
    this.writer = new ResultWriter(execution, TraverseResponse.PATHS_FIELD_NUMBER, plan.selection);
    this.isSimple = request.getResult() == TraverseRequest.Result.SIMPLE_PATHS;
    this.writtenPaths = plan.mayRepeatPaths() ? execution.getBudget().createTable(0) : null;
    this.frames = new Frame[hops.stream().mapToInt(List::size).sum()];
    Arrays.setAll(frames, _ -> new Frame());
  }

  void start() {
    execution.repeat(this::tryNextEdge, writer);
  }

  /** Returns false at the end of the search. */
  private boolean tryNextEdge() {
    if (depth < 0) {
      if (++startIndex == startVertices.size()) {
        return false;
      }
      pushFrame(0, 1, startVertices.get(startIndex), TimeOrders.UNBOUNDED);
      return true;
    }
    Frame frame = frames[depth];
    if (frame.isNextStepPending) {
      frame.isNextStepPending = false;
      continuePath(frame, frame.stepIndex + 1, 1);
    } else if (frame.edge.next()) {
      // The number of partial paths can be exponential even if none of them is completed.
      execution.getBudget().addExaminedEdges(1);
      followEdge(frame, request.getSteps(frame.stepIndex));
    } else {
      depth--;
    }
    return true;
  }

  private void followEdge(Frame frame, Step step) {
    Slice end = frame.edge.getNeighbor();
    if (!Steps.hasRank(step, frame.edge, frame.minRank) || (isSimple && isOnPath(end))) {
      return;
    }
    if (frame.repetitionCount >= Steps.getMinHops(step)) {
      frame.isNextStepPending = frame.stepIndex + 1 < hops.size();
      if (!frame.isNextStepPending
          && !(request.getExcludeStart() && startVertices.indexOf(end) >= 0)) {
        addPath();
      }
    }
    if (frame.repetitionCount < Steps.getMaxHops(step)) {
      continuePath(frame, frame.stepIndex, frame.repetitionCount + 1);
    }
  }

  private void continuePath(Frame last, int stepIndex, int repetitionCount) {
    long minRank =
        Steps.getNextRank(request.getSteps(last.stepIndex), last.edge, request.getSteps(stepIndex));
    pushFrame(stepIndex, repetitionCount, last.edge.getNeighbor(), minRank);
  }

  private void pushFrame(int stepIndex, int repetitionCount, Slice vertex, long minRank) {
    Hop hop = hops.get(stepIndex).get(repetitionCount - 1);
    Frame frame = frames[++depth];
    frame.stepIndex = stepIndex;
    frame.repetitionCount = repetitionCount;
    frame.minRank = minRank;
    frame.edge.open(hop.edgeLists().get(hop.vertices().indexOf(vertex)));
  }

  /** Returns whether {@code vertex} precedes the last edge of the current path. */
  private boolean isOnPath(Slice vertex) {
    for (int index = 0; index < depth; index++) {
      if (frames[index].edge.getNeighbor().equals(vertex)) {
        return true;
      }
    }
    return startVertices.get(startIndex).equals(vertex);
  }

  private void addPath() {
    if (writtenPaths != null) {
      writePath(!isSimple, key.clear());
      if (!writtenPaths.add(new Slice().wrap(key))) {
        return;
      }
      execution.getBudget().checkMemory();
    }
    writer.beginElement();
    writePath(true, execution.getResponse());
    writer.endElement();
  }

  private void writePath(boolean includesEdges, WireWriter output) {
    Slice vertex = startVertices.get(startIndex);
    for (int index = 0; index <= depth; index++) {
      vertex.writeField(output, GraphPath.VERTICES_FIELD_NUMBER);
      if (includesEdges) {
        frames[index].edge.writeEdgeField(vertex, GraphPath.EDGES_FIELD_NUMBER, output);
      }
      vertex = frames[index].edge.getNeighbor();
    }
    vertex.writeField(output, GraphPath.VERTICES_FIELD_NUMBER);
  }
}
