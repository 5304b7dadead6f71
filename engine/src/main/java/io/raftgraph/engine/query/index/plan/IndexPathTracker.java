package io.raftgraph.engine.query.index.plan;

import io.raftgraph.engine.query.index.operator.EdgeColumns;
import io.raftgraph.engine.query.index.operator.IndexHop;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.engine.query.index.operator.IndexStep;
import io.raftgraph.engine.query.index.operator.LongTable;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.engine.query.request.Steps;
import io.raftgraph.engine.query.traversal.TraversalPlan;
import io.raftgraph.graph.traversal.TimeOrders;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.protocol.v1.Step;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of a traversal whose result depends on how a vertex was reached; the counterpart
 * of {@code PathTracker}.
 */
final class IndexPathTracker {
  /** Recording the end of a path costs about as much as reading this many edges. */
  private static final int EXTENSION_COST = 3;

  /**
   * The input of one hop. Paths with the same end vertex, start vertex and length are one entry.
   *
   * @param vertices the value of a vertex is the lowest rank of its entries
   * @param entries the value is the lowest rank of {@link TimeOrders} that continues a path
   */
  private record Ends(LongTable vertices, LongTable entries) {
    void addPath(int vertex, int startIndex, int hopCount, long minRank) {
      int vertexIndex = vertices.putMinimum(vertex, minRank);
      entries.putMinimum(LastEdges.packEntry(vertexIndex, startIndex, hopCount), minRank);
    }
  }

  /** Repeats one step. */
  private final class Repetitions {
    private final Step step;
    private final @Nullable Step nextStep;
    private final Ends completedEnds = createEnds();

    // By vertex and start index: the rank and the length of the last path continued from there.
    private final LongTable continuedRanks = session.createTable();
    private final IntArrayList continuedHopCounts = new IntArrayList();

    private Ends nextEnds = completedEnds;
    private int repetitionCount;

    Repetitions(Step step, @Nullable Step nextStep) {
      this.step = step;
      this.nextStep = nextStep;
    }

    /** Returns the input of the next repetition. */
    Ends extendPaths(Ends ends, IndexHop hop) {
      repetitionCount++;
      nextEnds = createEnds();
      LongTable entries = ends.entries();
      for (int index = 0; index < entries.size(); index++) {
        long entry = entries.getKey(index);
        int firstEdge = hop.getFirstEdge(LastEdges.unpackElement(entry));
        int endEdge = hop.getEndEdge(LastEdges.unpackElement(entry));
        session.getBudget().addCost(EXTENSION_COST * (1L + endEdge - firstEdge));
        if (entries.size() > ends.vertices().size()) {
          session.getBudget().addExaminedEdges(endEdge - firstEdge);
        }
        for (int edge = firstEdge; edge < endEdge; edge++) {
          if (Steps.hasRank(step, edges.getTimestampMs(edge), entries.getValue(index))) {
            extendPath(
                edge, LastEdges.unpackStartIndex(entry), LastEdges.unpackHopCount(entry) + 1);
          }
        }
      }
      return nextEnds;
    }

    private void extendPath(int edge, int startIndex, int hopCount) {
      int end = edges.getNeighbor(edge);
      long timestampMs = edges.getTimestampMs(edge);
      if (repetitionCount >= Steps.getMinHops(step)) {
        if (nextStep == null) {
          lastEdges.addEdge(edge, startIndex, hopCount);
        } else {
          completedEnds.addPath(
              end, startIndex, hopCount, Steps.getNextRank(step, timestampMs, nextStep));
        }
      }
      long minRank = Steps.getNextRank(step, timestampMs, step);
      if (repetitionCount < Steps.getMaxHops(step)
          && addContinuation(end, startIndex, hopCount, minRank)) {
        nextEnds.addPath(end, startIndex, hopCount, minRank);
      }
    }

    /** Returns false if an earlier path to {@code end} has every continuation of this one. */
    private boolean addContinuation(int end, int startIndex, int hopCount, long minRank) {
      if (plan.needsAllLengths() || repetitionCount + 1 < Steps.getMinHops(step)) {
        return true;
      }
      int index = continuedRanks.intern(LastEdges.packEntry(end, startIndex, 0));
      if (index == continuedHopCounts.size()) {
        continuedHopCounts.addInt(hopCount);
      } else if (continuedRanks.getValue(index) <= minRank
          && continuedHopCounts.getInt(index) <= hopCount) {
        return false;
      }
      continuedRanks.setValue(index, minRank);
      continuedHopCounts.setInt(index, hopCount);
      return true;
    }
  }

  private final IndexSession session;
  private final EdgeColumns edges;
  private final TraversalPlan plan;
  private final List<List<IndexHop>> hops;
  private final LastEdges lastEdges = new LastEdges();

  /** If the result is paths, {@code hops} receives the hops by step and repetition. */
  IndexPathTracker(IndexSession session, TraversalPlan plan, List<List<IndexHop>> hops) {
    this.session = session;
    this.edges = session.getEdges();
    this.plan = plan;
    this.hops = hops;
  }

  LastEdges runSteps(List<IndexStep> steps, List<TimeWindow> windows, LongTable starts) {
    Ends ends = createEnds();
    for (int index = 0; index < starts.size(); index++) {
      ends.addPath(
          starts.getVertex(index), plan.tracksStart() ? index : 0, 0, TimeOrders.UNBOUNDED);
    }
    Expansion.Input input = Expansion.Input.START;
    for (int index = 0; index < steps.size(); index++) {
      IndexStep step = steps.get(index);
      Repetitions repetitions =
          new Repetitions(
              step.getStep(), index + 1 < steps.size() ? steps.get(index + 1).getStep() : null);
      List<IndexHop> stepHops = new ArrayList<>();
      do {
        stepHops.add(
            session.expand(step, step.selectWindow(windows, index), ends.vertices(), input));
        input = Expansion.Input.RANKED_VERTICES;
        ends = repetitions.extendPaths(ends, stepHops.getLast());
      } while (ends.vertices().size() > 0);
      if (plan.returnsPaths()) {
        hops.add(stepHops);
      }
      ends = repetitions.completedEnds;
    }
    return lastEdges;
  }

  private Ends createEnds() {
    return new Ends(session.createTable(), session.createTable());
  }
}
