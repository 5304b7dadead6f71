package io.raftgraph.engine.query;

import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.Consumer;

/**
 * Expands a step that has a vertex filter. The filter runs on the neighbors' shards, but the limit
 * applies after it. So each round fetches candidate edges, filters their neighbors, and leaves the
 * vertices that still have too few matches to a round with more candidates. A round starts again at
 * the newest edge, so that each edge list comes from one instant.
 */
final class FilteredExpansion {
  private static final int CANDIDATE_GROWTH_FACTOR = 4;

  private final QueryExecution execution;
  private final QueryBudget budget;
  private final Expansion expansion;
  private final Hop result;
  private final Consumer<Hop> onComplete;

  /** Copies one round's accepted edges to {@link #result}. */
  private final class Round {
    private final Hop candidates;
    private final SliceTable neighbors;
    private final Records filterResults;
    private final SliceTable unfinishedVertices = budget.createTable(0);
    private final WireWriter output = new WireWriter();
    private final EdgeListReader edge = new EdgeListReader();
    private int vertexIndex = -1;

    private long matchCount;

    Round(Hop candidates, SliceTable neighbors, Records filterResults) {
      this.candidates = candidates;
      this.neighbors = neighbors;
      this.filterResults = filterResults;
    }

    void start(long candidateLimit) {
      execution.repeat(
          this::advance,
          () -> {
            candidates.releaseBuffers(budget);
            budget.releaseTable(neighbors);
            filterResults.release(budget);
            startRound(unfinishedVertices, candidateLimit);
          });
    }

    private boolean advance() {
      if (matchCount <= expansion.getLimit() && edge.next()) {
        boolean isAccepted = !filterResults.get(neighbors.indexOf(edge.getNeighbor())).isEmpty();
        if (isAccepted && ++matchCount <= expansion.getLimit()) {
          edge.copyTo(output);
        }
        return true;
      }
      if (vertexIndex >= 0) {
        finishVertex();
      }
      if (++vertexIndex == candidates.vertices().size()) {
        return false;
      }
      matchCount = 0;
      output.clear().reserve(1);
      edge.open(candidates.edgeLists().get(vertexIndex));
      return true;
    }

    private void finishVertex() {
      byte status = EdgeListReader.getStatus(candidates.edgeLists().get(vertexIndex));
      boolean isLimited = matchCount > expansion.getLimit();
      if (status == EdgeListReader.LIMITED && !isLimited) {

        copyEntry(candidates.vertices(), vertexIndex, unfinishedVertices);
        return;
      }
      output.array()[0] = isLimited ? EdgeListReader.LIMITED : status;
      int resultIndex = result.vertices().indexOf(candidates.vertices().get(vertexIndex));
      result.edgeLists().set(resultIndex, output.toByteArray(), 0, output.size(), budget);
    }
  }

  FilteredExpansion(
      QueryExecution execution,
      Expansion expansion,
      SliceTable vertices,
      Consumer<Hop> onComplete) {
    this.execution = execution;
    this.budget = execution.getBudget();
    this.expansion = expansion;
    this.result = new Hop(vertices, new Records(vertices.size()));
    this.onComplete = onComplete;
  }

  void start() {
    SliceTable vertices = budget.createTable(result.vertices().size());
    execution.forEachIndex(
        result.vertices().size(),
        index -> copyEntry(result.vertices(), index, vertices),
        () -> startRound(vertices, expansion.getLimit()));
  }

  private void startRound(SliceTable vertices, long previousLimit) {
    if (vertices.size() == 0) {
      onComplete.accept(result);
      return;
    }
    long candidateLimit =
        previousLimit == Expansion.NO_LIMIT
            ? previousLimit
            : previousLimit * CANDIDATE_GROWTH_FACTOR;
    expansion.fetchEdges(
        execution,
        vertices,
        candidateLimit,
        candidates -> filterNeighbors(candidates, candidateLimit));
  }

  private void filterNeighbors(Hop candidates, long candidateLimit) {
    SliceTable neighbors = candidates.createNeighborTable(budget);
    candidates.forEachEdge(
        execution,
        (_, edge) -> neighbors.add(edge.getNeighbor()),
        () ->
            VertexLookup.filterVertices(
                execution,
                neighbors,
                expansion.getStep().getVertexFilter(),
                filterResults ->
                    new Round(candidates, neighbors, filterResults).start(candidateLimit)));
  }

  private static void copyEntry(SliceTable source, int index, SliceTable target) {
    target.setValue(target.intern(source.get(index)), source.getValue(index));
  }
}
