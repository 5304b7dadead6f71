package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.graph.Page;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The reads of a {@link Graph}, which knows no incarnations. Their results name the current ones.
 */
record StoredGraph(Graph graph, Incarnations incarnations, Budget budget) {
  List<Vertex> getVertices(Collection<VertexId> ids, PropertySelection properties) {
    budget.checkDeadline();
    return convertAll(
        graph.getVertices(ids.stream().map(StoredGraph::toStored).toList(), properties, budget),
        this::toCurrent);
  }

  List<Edge> getEdges(Collection<EdgeId> ids) {
    budget.checkDeadline();
    return convertAll(
        graph.getEdges(ids.stream().map(StoredGraph::toStored).toList(), budget),
        incarnations::toCurrent);
  }

  Page<Vertex> scanVertices(@Nullable String label, List<Condition> conditions) {
    return convertPage(graph.scanVertices(label, conditions, budget), this::toCurrent);
  }

  Page<Expansion.Match> expand(Expansion expansion) {
    Expansion stored =
        expansion.withSources(
            convertAll(expansion.sources(), StoredGraph::toStored), expansion.limit());
    return convertPage(
        graph.expand(stored, budget),
        match ->
            new Expansion.Match(
                match.sourceIndex(), incarnations.toCurrent(match.edge()), match.isUnfiltered()));
  }

  /** Reads all pages of {@code expansion}. */
  void visitEdges(Expansion expansion, Consumer<Expansion.Match> visitor) {
    Supplier<Page<Expansion.Match>> nextPage = () -> expand(expansion);
    while (nextPage != null) {
      budget.checkDeadline();
      Page<Expansion.Match> page = nextPage.get();
      budget.checkAllocation((double) page.estimatedBytes());
      page.elements().forEach(visitor);
      nextPage = page.next();
    }
  }

  static VertexId toStored(VertexId id) {
    return id.withIncarnation(0);
  }

  static EdgeId toStored(EdgeId id) {
    return new EdgeId(toStored(id.source()), id.label(), toStored(id.target()), id.key());
  }

  private static Expansion.Source toStored(Expansion.Source source) {
    VertexId neighbor = source.neighbor();
    return new Expansion.Source(
        toStored(source.vertex()), neighbor == null ? null : toStored(neighbor), source.window());
  }

  private Vertex toCurrent(Vertex stored) {
    return new Vertex(incarnations.toCurrent(stored.id()), stored.properties(), stored.version());
  }

  private <T> List<T> convertAll(List<T> elements, UnaryOperator<T> conversion) {
    return incarnations.isEmpty() ? elements : elements.stream().map(conversion).toList();
  }

  private <T> Page<T> convertPage(Page<T> page, UnaryOperator<T> conversion) {
    Supplier<Page<T>> next = page.next();
    return new Page<>(
        convertAll(page.elements(), conversion),
        page.estimatedBytes(),
        next == null ? null : () -> convertPage(next.get(), conversion));
  }
}
