package io.raftgraph.cypher.execution;

import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.transaction.GraphReader;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Completes an expansion with a limit and neighbor conditions. The executor may check those again,
 * on the state of the neighbor that the rest of the statement sees. If that drops an edge, the
 * limit has cut too early, so the source is read again with neither.
 */
final class LimitRefill implements GraphReader.EdgeVisitor {
  /** A visitor that tells whether an edge has passed its checks. */
  interface EdgeFilter extends GraphReader.EdgeVisitor {
    boolean tryVisitEdge(int sourceIndex, Edge edge);
  }

  private final Expansion expansion;
  private final GraphReader reader;
  private final EdgeFilter filter;

  // The state of the current source.
  private final Set<EdgeId> acceptedEdges = new HashSet<>();
  private int currentSourceIndex = -1;
  private long oldestTimestampMs;
  private boolean isRefilled;

  LimitRefill(Expansion expansion, GraphReader reader, EdgeFilter filter) {
    this.expansion = expansion;
    this.reader = reader;
    this.filter = filter;
  }

  @Override
  public void beginPage(List<Expansion.Match> matches, int firstSourceIndex) {
    filter.beginPage(matches, firstSourceIndex);
  }

  @Override
  public void visitEdge(int sourceIndex, Edge edge) {
    if (sourceIndex != currentSourceIndex) {
      currentSourceIndex = sourceIndex;
      acceptedEdges.clear();
      oldestTimestampMs = Long.MAX_VALUE;
      isRefilled = false;
    }
    if (needsEdges(sourceIndex) && !tryAccept(edge)) {
      reader.expand(
          expansion
              .withSources(List.of(expansion.sources().get(sourceIndex)), Expansion.NO_LIMIT)
              .withoutNeighborConditions(),
          new Refill());
      isRefilled = true;
    }
  }

  @Override
  public boolean needsEdges(int sourceIndex) {
    return !(isRefilled && sourceIndex == currentSourceIndex) && filter.needsEdges(sourceIndex);
  }

  @Override
  public void endPage() {
    filter.endPage();
  }

  private boolean tryAccept(Edge edge) {
    boolean isAccepted = filter.tryVisitEdge(currentSourceIndex, edge);
    if (isAccepted) {
      acceptedEdges.add(edge.id());
      oldestTimestampMs = Math.min(oldestTimestampMs, edge.timestampMs());
    }
    return isAccepted;
  }

  /** Reads up to the limit, and the ties with its last edge. */
  private final class Refill implements GraphReader.EdgeVisitor {
    private boolean isComplete;

    @Override
    public void beginPage(List<Expansion.Match> matches, int firstSourceIndex) {
      filter.beginPage(matches, currentSourceIndex);
    }

    @Override
    public void visitEdge(int sourceIndex, Edge edge) {
      isComplete |=
          acceptedEdges.size() >= expansion.limit() && edge.timestampMs() < oldestTimestampMs;
      if (needsEdges(sourceIndex) && !acceptedEdges.contains(edge.id())) {
        var _ = tryAccept(edge);
      }
    }

    @Override
    public boolean needsEdges(int sourceIndex) {
      return !isComplete && filter.needsEdges(currentSourceIndex);
    }

    @Override
    public void endPage() {
      filter.endPage();
    }
  }
}
