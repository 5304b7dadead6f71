package io.raftgraph.engine.query.operator;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.PassRates;
import io.raftgraph.engine.query.execution.QueryBudget;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.request.Steps;
import io.raftgraph.engine.query.scatter.NodeScatter;
import io.raftgraph.engine.query.scatter.Records;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Expands a step with conditions that need other reads: those of {@link NeighborFilter} and {@link
 * ShareFilter}. The limit applies after them. So each round fetches candidate edges, filters them,
 * and leaves the vertices that still have too few matches to a round with more candidates. A round
 * starts again at the newest edge, so that each edge list comes from one instant.
 */
public final class FilteredExpansion {

  private static final int CANDIDATE_GROWTH_FACTOR = 4;

  /** Copies one round's accepted edges to {@link #edgeLists}. */
  private final class Round implements QueryExecution.SlicedWork, Runnable {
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
    private long totalMatchCount;

    Round(Hop candidates) {
      this.candidates = candidates;

      this.output =
          new WireWriter(
              (int) candidates.edgeLists().getByteCount() + Integer.BYTES * neighborIds.size());
    }

    @Override
    public boolean runSlice(int maxCount) {
      for (int count = 0; count < maxCount; count++) {
        if (edge.next()) {
          examineEdge(neighborIds.getInt(edgeIndex++));
        } else if (!openNextList()) {
          return false;
        }
      }
      return true;
    }

    /** Returns false at the end. */
    private boolean openNextList() {
      if (candidateIndex >= 0) {
        totalMatchCount += matchCount;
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
          || (shareFilter != null && !shareFilter.acceptsEdge(candidateIndex, edge))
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
      execution
          .getResources()
          .passRates
          .addSamples(expansion.getConditionHash(), edgeIndex, totalMatchCount);
      if (unfinishedVertices != null) {
        expansion = expansion.withFetchLimit(CANDIDATE_GROWTH_FACTOR * expansion.getFetchLimit());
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

  public static boolean isNeeded(Step step) {
    return step.hasVertexFilter() || step.getNeighborEdgesCount() > 0 || step.hasMinShare();
  }

  /** The match after the limit tells whether the result is truncated. */
  static long getFirstFetchLimit(long limit) {
    return limit == Steps.NO_LIMIT ? limit : PassRates.getDefaultCandidateCount(limit + 1);
  }

  /** Hashes the encoded fields, because a message's hash code differs between processes. */
  static int hashConditions(Step step) {
    WireWriter conditions = new WireWriter().writeByte(step.getDirectionValue());
    step.getLabelsList().forEach(conditions::writeString);
    step.getNeighborEdgesList().forEach(conditions::writeMessage);
    return new Slice()
        .wrap(conditions.writeMessage(step.getVertexFilter()).writeMessage(step.getMinShare()))
        .hashCode();
  }

  void start() {
    // Whether a request exceeds its own budget must not depend on earlier requests.
    if (expansion.getLimit() != Steps.NO_LIMIT && execution.getOptions().maxEdgesExamined() == 0) {
      long candidateCount =
          execution
              .getResources()
              .passRates
              .estimateCandidateCount(expansion.getConditionHash(), expansion.getLimit() + 1);
      long maxCandidateCount =
          Math.max(
              expansion.getFetchLimit(), NodeScatter.MAX_ITEM_COUNT / Math.max(1, vertices.size()));
      expansion = expansion.withFetchLimit(Math.min(candidateCount, maxCandidateCount));
    }
    startRound(vertices);
  }

  private void startRound(SliceTable roundVertices) {
    expansion.fetchEdges(execution, roundVertices, this::onCandidatesFetched);
  }

  private void onCandidatesFetched(Hop candidates) {
    if (expansion.getStep().hasMinShare()) {
      shareFilter = new ShareFilter(expansion.getStep().getMinShare(), candidates);
      shareFilter.takeTotals(execution, () -> filterCandidates(candidates));
    } else {
      filterCandidates(candidates);
    }
  }

  private void filterCandidates(Hop candidates) {
    neighborFilter.evaluateNeighbors(
        candidates,
        () -> {
          Round round = new Round(candidates);
          execution.runSlices(round, round);
        });
  }
}
