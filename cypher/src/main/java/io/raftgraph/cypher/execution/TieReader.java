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
 * all that tie with them.
 */
final class TieReader implements GraphReader.EdgeVisitor {
  private final Expansion expansion;
  private final GraphReader reader;
  private final GraphReader.EdgeVisitor visitor;

  /** The current source's visited edges with the timestamp {@code timestampMs}. */
  private final Set<EdgeId> tiedEdges = new HashSet<>();

  private int currentSourceIndex = -1;
  private long edgeCount;
  private long timestampMs;

  TieReader(Expansion expansion, GraphReader reader, GraphReader.EdgeVisitor visitor) {
    this.expansion = expansion;
    this.reader = reader;
    this.visitor = visitor;
  }

  @Override
  public void visitEdge(int sourceIndex, Edge edge) {
    if (sourceIndex != currentSourceIndex || edge.timestampMs() != timestampMs) {
      tiedEdges.clear();
    }
    edgeCount = sourceIndex == currentSourceIndex ? edgeCount + 1 : 1;
    currentSourceIndex = sourceIndex;
    timestampMs = edge.timestampMs();
    if (edgeCount < expansion.limit()) {
      tiedEdges.add(edge.id());
      visitor.visitEdge(sourceIndex, edge);
    } else if (!tiedEdges.isEmpty()) {
      Expansion.Source source = expansion.sources().get(sourceIndex);
      Expansion.Source instant =
          new Expansion.Source(
              source.vertex(), source.neighbor(), new TimeWindow(timestampMs, timestampMs));
      reader.expand(
          expansion.withSources(List.of(instant), Expansion.NO_LIMIT),
          (_, tied) -> {
            if (!tiedEdges.contains(tied.id())) {
              visitor.visitEdge(sourceIndex, tied);
            }
          });
    }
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
