package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.Page;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads one expansion page by page, and overlays the transaction's writes. */
final class ExpansionReader {
  private final Expansion expansion;
  private final GraphReader.EdgeVisitor visitor;
  private final WriteBuffer buffer;
  private final Predicate<EdgeId> isHidden;
  private final @Nullable ExpansionRecorder recorder;
  private final StoredGraph graph;
  private final Budget budget;

  /** The number of sources whose written edges have been visited. */
  private int overlaidCount;

  /** {@code isHidden} tests a stored edge that {@code buffer} does not have. */
  ExpansionReader(
      Expansion expansion,
      GraphReader.EdgeVisitor visitor,
      StoredGraph graph,
      WriteBuffer buffer,
      Predicate<EdgeId> isHidden,
      @Nullable ExpansionRecorder recorder) {
    this.expansion = expansion;
    this.visitor = visitor;
    this.graph = graph;
    this.budget = graph.budget();
    this.buffer = buffer;
    this.isHidden = isHidden;
    this.recorder = recorder;
  }

  void visitEdges() {
    List<Expansion.Source> sources = expansion.sources();
    int firstIndex = 0;
    Supplier<Page<Expansion.Match>> nextPage = () -> graph.expand(expansion);
    while (firstIndex < sources.size()) {
      budget.checkDeadline();
      Page<Expansion.Match> page = nextPage.get();
      budget.retain(page.estimatedBytes());
      int currentIndex = visitPage(page.elements(), firstIndex);
      nextPage = page.next();
      if (nextPage == null) {
        budget.release(page.estimatedBytes());
        if (recorder != null) {
          recorder.finishSourcesBefore(sources.size());
        }
        break;
      }
      visitor.endPage();
      budget.release(page.estimatedBytes());
      if (!page.elements().isEmpty() && !visitor.needsEdges(currentIndex)) {
        firstIndex = currentIndex + 1;
        while (firstIndex < sources.size() && !visitor.needsEdges(firstIndex)) {
          firstIndex++;
        }
        if (recorder != null) {
          recorder.skipSourcesBefore(firstIndex);
        }
        Expansion rest =
            expansion.withSources(sources.subList(firstIndex, sources.size()), expansion.limit());
        nextPage = () -> graph.expand(rest);
      }
    }
    visitWrittenEdges(sources.size());
  }

  /** Returns the index of the last source in {@code matches}. */
  private int visitPage(List<Expansion.Match> matches, int firstIndex) {
    visitor.beginPage(matches, firstIndex);
    int currentIndex = firstIndex;
    for (Expansion.Match match : matches) {
      currentIndex = firstIndex + match.sourceIndex();
      if (recorder != null) {
        recorder.addEdge(currentIndex, match.edge());
      }
      visitWrittenEdges(currentIndex + 1);
      EdgeId id = match.edge().id();
      if (buffer.isEmpty() || !(buffer.edges.containsKey(id) || isHidden.test(id))) {
        visitor.visitEdge(currentIndex, match.edge());
      }
    }
    return currentIndex;
  }

  private void visitWrittenEdges(int endIndex) {
    for (int index = overlaidCount; index < endIndex && !buffer.edges.isEmpty(); index++) {
      Expansion.Source source = expansion.sources().get(index);
      for (EdgeId id : buffer.getWrittenEdges(source.vertex())) {
        budget.countSteps(1);
        Edge edge = expansion.connects(source, id) ? buffer.findEdge(id) : null;
        if (edge != null) {
          visitor.visitEdge(index, edge);
        }
      }
    }
    overlaidCount = endIndex;
  }
}
