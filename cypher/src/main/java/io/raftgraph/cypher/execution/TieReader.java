package io.raftgraph.cypher.execution;

import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.TimeWindow;
import io.raftgraph.cypher.transaction.GraphReader;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Completes an expansion whose limit is one more than needed: if its last two edges tie, it reads
 * all that tie with them. An edge may move between the two reads, so the second includes the newer
 * edges, and skips all that the first has visited.
 */
final class TieReader implements GraphReader.EdgeVisitor {
  private final Expansion expansion;
  private final GraphReader reader;
  private final GraphReader.EdgeVisitor visitor;

  /** The current source's visited edges. */
  private final Set<EdgeId> visitedEdges = new HashSet<>();

  private int currentSourceIndex = -1;
  private long lastTimestampMs;

  TieReader(Expansion expansion, GraphReader reader, GraphReader.EdgeVisitor visitor) {
    this.expansion = expansion;
    this.reader = reader;
    this.visitor = visitor;
  }

  @Override
  public void beginPage(List<Expansion.Match> matches, int firstSourceIndex) {
    visitor.beginPage(matches, firstSourceIndex);
  }

  @Override
  public void visitEdge(int sourceIndex, Edge edge) {
    if (sourceIndex != currentSourceIndex) {
      currentSourceIndex = sourceIndex;
      visitedEdges.clear();
    }
    if (visitedEdges.size() + 1L < expansion.limit()) {
      visitedEdges.add(edge.id());
      lastTimestampMs = edge.timestampMs();
      visitor.visitEdge(sourceIndex, edge);
    } else if (edge.timestampMs() == lastTimestampMs && visitor.needsEdges(sourceIndex)) {
      readTies();
    }
  }

  private void readTies() {
    Expansion.Source source = expansion.sources().get(currentSourceIndex);
    Expansion.Source newest =
        new Expansion.Source(
            source.vertex(),
            source.neighbor(),
            new TimeWindow(lastTimestampMs, source.window().lastMs()));
    reader.expand(
        expansion.withSources(List.of(newest), Expansion.NO_LIMIT),
        new GraphReader.EdgeVisitor() {
          @Override
          public void beginPage(List<Expansion.Match> matches, int firstSourceIndex) {
            visitor.beginPage(matches, currentSourceIndex);
          }

          @Override
          public void visitEdge(int sourceIndex, Edge edge) {
            if (!visitedEdges.contains(edge.id())) {
              visitor.visitEdge(currentSourceIndex, edge);
            }
          }
        });
  }

  @Override
  public boolean needsEdges(int sourceIndex) {
    return visitor.needsEdges(sourceIndex);
  }

  @Override
  public void endPage() {
    visitor.endPage();
  }
}
