package io.raftgraph.engine.query;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Expands a step with conditions that need other reads: those of {@link NeighborFilter} and {@link
 * ShareFilter}. The limit applies after them. So each round fetches candidate edges, filters them,
 * and leaves the vertices that still have too few matches to a round with more candidates. A round
 * starts again at the newest edge, so that each edge list comes from one instant.
 */
final class FilteredExpansion {
  /** One round suffices if about 40% of the edges pass. */
  private static final int FIRST_CANDIDATE_FACTOR = 3;

  private static final int CANDIDATE_GROWTH_FACTOR = 4;

  /** Copies one round's accepted edges to {@link #edgeLists}. */
  private final class Round implements BooleanSupplier, Runnable {
    private final Hop candidates;
    private final WireWriter output;
    private final IntArrayList neighborIds = neighborFilter.getCandidateIds();
    private final EdgeListReader edge = new EdgeListReader();
    private @Nullable SliceTable unfinishedVertices;
    private int candidateIndex = -1;
    private int vertexIndex;
    private int edgeIndex;
    private int recordOffset;
    private long matchCount;

    Round(Hop candidates) {
      this.candidates = candidates;

      this.output =
          new WireWriter(
              (int) candidates.edgeLists().getByteCount() + Integer.BYTES * neighborIds.size());
    }

    /** Examines the next edge or opens the next list. Returns false at the end. */
    @Override
    public boolean getAsBoolean() {
      if (edge.next()) {
        examineEdge(neighborIds.getInt(edgeIndex++));
        return true;
      }
      if (candidateIndex >= 0) {
        finishVertex();
      }
      if (++candidateIndex == candidates.vertices().size()) {
        return false;
      }
      Slice record = candidates.edgeLists().get(candidateIndex);
      vertexIndex =
          candidates.vertices().equals(vertices)
              ? candidateIndex
              : vertices.indexOf(candidates.vertices().get(candidateIndex));
      matchCount = 0;
      recordOffset = output.size();
      output.writeByte(EdgeListReader.getStatus(record));
      edge.open(record);
      return true;
    }

    private void examineEdge(int neighborId) {
      if (!neighborFilter.acceptsNeighbor(neighborId)
          || (shareFilter != null && !shareFilter.acceptsEdge(vertexIndex, edge))
          || ++matchCount > expansion.getLimit()) {
        return;
      }
      if (expansion.getOutput() instanceof ExpandOutput.Neighbors) {
        NeighborFilter.writeEdgeWithId(edge.getNeighbor(), neighborId, output);
      } else {
        edge.copyTo(output);
      }
    }

    private void finishVertex() {
      if (matchCount > expansion.getLimit()) {
        output.array()[recordOffset] = EdgeListReader.LIMITED;
      } else if (output.array()[recordOffset] == EdgeListReader.LIMITED) {
        if (unfinishedVertices == null) {
          unfinishedVertices = budget.createTable(0);
        }
        unfinishedVertices.setValue(
            unfinishedVertices.intern(vertices.get(vertexIndex)), vertices.getValue(vertexIndex));
        output.truncate(recordOffset);
        return;
      }
      edgeLists.set(
          vertexIndex, output.array(), recordOffset, output.size() - recordOffset, budget);
    }

    /** Completes the hop, or starts the next round. */
    @Override
    public void run() {
      candidates.edgeLists().release(budget);
      if (unfinishedVertices != null) {
        expansion = expansion.multiplyFetchLimit(CANDIDATE_GROWTH_FACTOR);
        startRound(unfinishedVertices);
      } else {
        onComplete.accept(new Hop(vertices, edgeLists, neighborFilter));
      }
    }
  }

  private final QueryExecution execution;
  private final QueryBudget budget;
  private final SliceTable vertices;
  private final Records edgeLists;
  private final Consumer<Hop> onComplete;
  private final NeighborFilter neighborFilter;
  private Expansion expansion;
  private @Nullable ShareFilter shareFilter;

  FilteredExpansion(
      QueryExecution execution,
      Expansion expansion,
      SliceTable vertices,
      Consumer<Hop> onComplete) {
    this.execution = execution;
    this.budget = execution.getBudget();
    this.expansion = expansion;
    this.vertices = vertices;
    this.edgeLists = new Records(vertices.size());
    this.onComplete = onComplete;
    this.neighborFilter =
        new NeighborFilter(
            execution, expansion.getNeighborLookup(), expansion.getStep().getNeighborEdgesList());
  }

  static boolean isNeeded(Step step) {
    return step.hasVertexFilter() || step.getNeighborEdgesCount() > 0 || step.hasMinShare();
  }

  /** The match after the limit tells whether the result is truncated. */
  static long getFirstFetchLimit(long limit) {
    return limit == Expansion.NO_LIMIT ? limit : FIRST_CANDIDATE_FACTOR * (limit + 1);
  }

  void start() {
    if (expansion.getStep().hasMinShare()) {
      shareFilter = new ShareFilter(expansion.getStep().getMinShare(), vertices);
      shareFilter.readTotals(execution, () -> startRound(vertices));
    } else {
      startRound(vertices);
    }
  }

  private void startRound(SliceTable roundVertices) {
    expansion.fetchEdges(execution, roundVertices, this::filterCandidates);
  }

  private void filterCandidates(Hop candidates) {
    neighborFilter.evaluateNeighbors(
        candidates,
        () -> {
          Round round = new Round(candidates);
          execution.repeat(round, round);
        });
  }
}
