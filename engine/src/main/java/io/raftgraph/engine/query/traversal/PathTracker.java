package io.raftgraph.engine.query.traversal;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryBudget;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.engine.query.operator.Hop;
import io.raftgraph.engine.query.request.Steps;
import io.raftgraph.engine.query.result.ResultEdges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.TimeOrders;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * Runs the steps of a traversal whose result depends on how a vertex was reached: by a hop range, a
 * time order, or grouping by start vertex. It keeps {@link PathEnds} instead of paths, so its cost
 * does not grow with the number of paths.
 */
final class PathTracker implements ResultEdges {
  /** One repetition of the last step that is within its hop range. */
  private record ResultHop(PathEnds ends, Hop hop) {}

  private final QueryExecution execution;
  private final QueryBudget budget;
  private final TraversalPlan plan;
  private final SliceTable startVertices;
  private final List<ResultHop> resultHops = new ArrayList<>();

  /** By step and repetition; filled only if the result is paths. */
  private final List<List<Hop>> hops = new ArrayList<>();

  /** Repeats one step. */
  private final class Repetitions {
    private final int stepIndex;
    private final Step step;
    private final boolean isLastStep;
    private final PathEnds completedEnds = new PathEnds(budget);

    /** By start index and vertex: the rank of the last path that was continued from there. */
    private final SliceTable continuedEnds = budget.createTable(0);

    /** The hop counts of the same paths. */
    private final IntArrayList continuedHopCounts = new IntArrayList();

    private final WireWriter key = new WireWriter();
    private final Slice keyView = new Slice();
    private int repetitionCount;

    Repetitions(int stepIndex) {
      this.stepIndex = stepIndex;
      this.step = plan.request.getSteps(stepIndex);
      this.isLastStep = stepIndex == plan.getStepCount() - 1;
      hops.add(new ArrayList<>());
    }

    void expandEnds(PathEnds ends) {
      Expansion expansion =
          repetitionCount++ == 0
              ? plan.getExpansion(stepIndex)
              : plan.getRepeatedExpansion(stepIndex);
      expansion.expand(execution, ends.getVertices(), hop -> extendPaths(ends, hop));
    }

    private void extendPaths(PathEnds ends, Hop hop) {
      PathEnds nextEnds = new PathEnds(budget);
      ends.forEachExtension(
          execution,
          step,
          hop,
          (_, edge, startIndex, hopCount) -> extendPath(edge, startIndex, hopCount, nextEnds),
          () -> {
            retainOrRelease(ends, hop);
            continueAt(nextEnds);
          });
    }

    private void extendPath(EdgeListReader edge, int startIndex, int hopCount, PathEnds nextEnds) {
      Slice end = edge.getNeighbor();
      if (!isLastStep && repetitionCount >= Steps.getMinHops(step)) {
        Step nextStep = plan.request.getSteps(stepIndex + 1);
        completedEnds.addPath(end, startIndex, hopCount, Steps.getNextRank(step, edge, nextStep));
      }
      long minRank = Steps.getNextRank(step, edge, step);
      if (repetitionCount < Steps.getMaxHops(step)
          && addContinuation(end, startIndex, hopCount, minRank)) {
        nextEnds.addPath(end, startIndex, hopCount, minRank);
      }
    }

    /** Returns false if an earlier path to {@code end} has every continuation of this one. */
    private boolean addContinuation(Slice end, int startIndex, int hopCount, long minRank) {
      if (plan.needsAllLengths() || repetitionCount + 1 < Steps.getMinHops(step)) {
        return true;
      }
      end.writeTo(key.clear().writeInt(startIndex));
      int index = continuedEnds.intern(keyView.wrap(key));
      if (index == continuedHopCounts.size()) {
        continuedHopCounts.addInt(hopCount);
      } else if (continuedEnds.getValue(index) <= minRank
          && continuedHopCounts.getInt(index) <= hopCount) {
        return false;
      }
      continuedEnds.setValue(index, minRank);
      continuedHopCounts.setInt(index, hopCount);
      return true;
    }

    private void retainOrRelease(PathEnds ends, Hop hop) {
      if (plan.returnsPaths()) {
        hops.getLast().add(hop);
        ends.releaseEntries(budget);
      } else if (isLastStep && repetitionCount >= Steps.getMinHops(step)) {
        resultHops.add(new ResultHop(ends, hop));
      } else {
        hop.releaseBuffers(budget);
        ends.releaseEntries(budget);
      }
    }

    private void continueAt(PathEnds nextEnds) {
      if (nextEnds.getVertices().size() > 0) {
        expandEnds(nextEnds);
        return;
      }
      budget.releaseTable(continuedEnds);
      if (isLastStep) {
        new TraversalResults(execution, plan, startVertices).respond(PathTracker.this, hops, true);
      } else {
        new Repetitions(stepIndex + 1).expandEnds(completedEnds);
      }
    }
  }

  PathTracker(QueryExecution execution, TraversalPlan plan, SliceTable startVertices) {
    this.execution = execution;
    this.budget = execution.getBudget();
    this.plan = plan;
    this.startVertices = startVertices;
  }

  void expandStart() {
    PathEnds ends = new PathEnds(budget);
    execution.forEachIndex(
        startVertices.size(),
        index ->
            ends.addPath(
                startVertices.get(index), plan.tracksStart() ? index : 0, 0, TimeOrders.UNBOUNDED),
        () -> new Repetitions(0).expandEnds(ends));
  }

  @Override
  public void forEachEdge(Visitor visitor, Runnable next) {
    visitResultHops(0, visitor, next);
  }

  private void visitResultHops(int index, Visitor visitor, Runnable next) {
    if (index == resultHops.size()) {
      next.run();
      return;
    }
    ResultHop result = resultHops.get(index);
    result.ends.forEachExtension(
        execution,
        plan.request.getStepsList().getLast(),
        result.hop,
        visitor,
        () -> visitResultHops(index + 1, visitor, next));
  }
}
