package io.raftgraph.cypher.transaction;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.graph.NamedIndex;
import io.raftgraph.cypher.graph.Page;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.graph.SchemaName;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One statement's view: the stored graph, overlaid with the transaction's writes, in Cypher's data
 * mapping.
 */
public final class GraphReader {
  /** Receives the edges of an expansion, in the order of the sources. */
  public interface EdgeVisitor {
    void visitEdge(int sourceIndex, Edge edge);

    /** Returns false once the remaining edges of a source need not be read. */
    default boolean needsEdges(int sourceIndex) {
      return true;
    }

    /** Announces stored edges, whose source indexes are relative to {@code firstSourceIndex}. */
    default void beginPage(List<Expansion.Match> matches, int firstSourceIndex) {}

    /** Runs before a further page is read. */
    default void endPage() {}
  }

  private final Graph graph;
  private final WriteBuffer buffer;
  private final VertexCache cache;
  private final CommittedBatches batches;
  private final Budget budget;
  private final EdgeVersions edgeVersions;
  private boolean sawHiddenProperty;

  /** {@code MERGE} looks for its edges, and then again when it chooses their keys. */
  private Set<EdgeId> lastMissingEdges = Set.of();

  GraphReader(
      Graph graph, WriteBuffer buffer, VertexCache cache, CommittedBatches batches, Budget budget) {
    this.batches = batches;
    this.graph = graph;
    this.buffer = buffer;
    this.cache = cache;
    this.budget = budget;
    edgeVersions = new EdgeVersions(budget);
  }

  /** Makes the write of an edge expect the version of this statement's first read of it. */
  public void recordEdgeVersions() {
    edgeVersions.enableRecording();
  }

  long getExpectedVersion(Edge edge) {
    return edgeVersions.getExpectedVersion(edge);
  }

  /**
   * Returns whether reads are overlaid, so that the caller must check pushed windows and conditions
   * again.
   */
  public boolean hasWrites() {
    return !buffer.isEmpty();
  }

  public boolean isWritingStatement() {
    return cache.keepsAll();
  }

  /** Returns whether a key or a timestamp was read in place of a stored property of that name. */
  public boolean sawHiddenProperty() {
    return sawHiddenProperty;
  }

  /** See {@link Graph#checkNames}. */
  public void checkNames(Set<SchemaName> names) {
    graph.checkNames(names, budget);
  }

  /** See {@link Graph#beginStatement}. */
  public void beginStatement(boolean isDeleting) {
    graph.beginStatement(isDeleting);
  }

  /** Records that a {@code MERGE} has found {@code element}, after its {@code ON MATCH}. */
  public void recordMatch(Object element) {
    if (element instanceof VertexId id) {
      graph.recordMatch(id);
    } else if (element instanceof Edge edge && !buffer.edges.containsKey(edge.id())) {
      graph.recordMatch(edge.id());
    }
  }

  /** See {@link Graph#finishStatement}. */
  public void finishStatement() {
    graph.finishStatement(hasWrites(), budget);
  }

  public List<NamedIndex> listIndexes() {
    return graph.listIndexes(budget);
  }

  /** Returns the labels that a strict schema declares, or else scans for those in use. Sorted. */
  public List<String> listLabels(SchemaName.Kind kind) {
    List<String> declared = graph.findDeclaredLabels(kind, budget);
    Set<String> labels = new TreeSet<>(declared == null ? List.of() : declared);
    Consumer<String> addLabel =
        label -> budget.retain(labels.add(label) ? 2 * budget.estimateBytes(label) : 0);
    if (declared == null) {
      scanVertices(
          null,
          List.of(),
          ids -> {
            if (kind == SchemaName.Kind.EDGE_LABEL) {
              expand(
                  Expansion.of(ids, Direction.OUT, Set.of()),
                  (_, edge) -> addLabel.accept(edge.id().label()));
            } else {
              ids.forEach(id -> DataMapping.getLabels(id).forEach(addLabel));
            }
            return true;
          });
    }
    return List.copyOf(labels);
  }

  /** Reads {@code ids} in one batch, for later calls that need their properties. */
  public void prefetchVertices(Collection<VertexId> ids, PropertySelection properties) {
    cache.load(
        buffer.vertices.isEmpty()
            ? ids
            : ids.stream().filter(id -> !buffer.vertices.containsKey(id)).toList(),
        properties);
  }

  public boolean containsVertex(VertexId id) {
    return findVertex(id) != null;
  }

  public boolean isDeleted(VertexId id) {
    return buffer.isDeleted(id);
  }

  /** Returns false if this transaction, or one of its committed batches, has deleted it. */
  public boolean containsEdge(Edge edge) {
    return findCurrent(edge) != null;
  }

  @Nullable Vertex findVertex(VertexId id) {
    WriteBuffer.VertexChange change = buffer.vertices.isEmpty() ? null : buffer.vertices.get(id);
    if (change == null) {
      return cache.findVertex(id);
    }
    return change.properties == null
        ? null
        : new Vertex(id, change.properties, change.storedVersion);
  }

  public Map<EdgeId, Edge> findEdges(Collection<EdgeId> ids) {
    Map<EdgeId, Edge> found = new HashMap<>();
    List<EdgeId> unwritten = new ArrayList<>();
    for (EdgeId id : ids) {
      Edge written = buffer.findEdge(id);
      if (written != null) {
        found.put(id, written);
      } else if (!isHidden(id) && !lastMissingEdges.contains(id)) {
        unwritten.add(id);
      }
    }
    if (!unwritten.isEmpty()) {
      budget.checkDeadline();
      for (Edge edge : graph.getEdges(unwritten, budget)) {
        edgeVersions.recordRead(edge);
        found.put(edge.id(), edge);
      }
      if (found.size() < ids.size()) {
        lastMissingEdges = new HashSet<>(ids);
        lastMissingEdges.removeAll(found.keySet());
      }
    }
    return found;
  }

  /**
   * Returns whether a stored edge is invisible. A writing statement sees none at a vertex that the
   * transaction has found missing: writing such an edge then conflicts at the commit.
   */
  private boolean isHidden(EdgeId id) {
    return buffer.isDeleted(id)
        || (isWritingStatement() && (buffer.isNew(id.source()) || buffer.isNew(id.target())));
  }

  /** Returns a property of a vertex or an edge. */
  public Object getProperty(Object element, String name) {
    if (element instanceof Edge edge) {
      Edge current = getCurrent(edge);
      return switch (name) {
        case DataMapping.KEY ->
            noteHidden(current.properties(), name, DataMapping.toKeyValue(edge.id().key()));
        case DataMapping.TIMESTAMP ->
            noteHidden(current.properties(), name, readTimestamp(current));
        default -> current.properties().getOrDefault(name, NULL);
      };
    }
    VertexId id = (VertexId) element;
    requireNotDeleted(id);
    if (name.equals(DataMapping.KEY)) {
      return DataMapping.toKeyValue(id.key());
    }
    Vertex vertex =
        buffer.vertices.containsKey(id) ? findVertex(id) : cache.findVertexWith(id, name);
    return vertex == null ? NULL : vertex.properties().getOrDefault(name, NULL);
  }

  /** Returns the properties of a vertex or an edge, sorted by name. */
  public Map<String, Object> getProperties(Object element) {
    Map<String, Object> properties =
        new TreeMap<>(
            element instanceof Edge edge
                ? getCurrent(edge).properties()
                : getStoredProperties((VertexId) element));
    sawHiddenProperty |= properties.remove(DataMapping.KEY) != null;
    Object key = getProperty(element, DataMapping.KEY);
    if (key != NULL) {
      properties.put(DataMapping.KEY, key);
    }
    if (element instanceof Edge) {
      properties.put(DataMapping.TIMESTAMP, getProperty(element, DataMapping.TIMESTAMP));
    }
    return properties;
  }

  /** A vertex that another transaction has deleted since it was matched has no properties. */
  private Map<String, Object> getStoredProperties(VertexId id) {
    Vertex vertex = findVertex(id);
    return vertex == null ? Map.of() : vertex.properties();
  }

  private Object noteHidden(Map<String, Object> storedProperties, String name, Object value) {
    sawHiddenProperty |= storedProperties.containsKey(name);
    return value;
  }

  /** A timestamp that was read must be the one that is stored. */
  private long readTimestamp(Edge edge) {
    WriteBuffer.EdgeChange change = buffer.edges.isEmpty() ? null : buffer.edges.get(edge.id());
    if (change != null && change.storedVersion == 0) {
      change.timestampFixed = true;
    }
    return edge.timestampMs();
  }

  Edge getCurrent(Edge edge) {
    Edge current = findCurrent(edge);
    if (current == null) {
      throw new CypherException(
          ErrorKind.ENTITY_NOT_FOUND, "The relationship was deleted in this transaction");
    }
    return current;
  }

  @Nullable Edge findCurrent(Edge edge) {
    if (buffer.isDeleted(edge.id())) {
      return null;
    }
    Edge written = buffer.findEdge(edge.id());
    return written != null ? written : batches.findCurrent(edge, budget);
  }

  boolean isDeletedByBatch(VertexId id) {
    return batches.hasDeleted(id) && !buffer.isDeleted(id) && !containsVertex(id);
  }

  void clearCache() {
    cache.clear();
    edgeVersions.clear();
    lastMissingEdges = Set.of();
  }

  public void requireNotDeleted(VertexId id) {
    if (buffer.isDeleted(id)) {
      throw new CypherException(
          ErrorKind.ENTITY_NOT_FOUND, "The node was deleted in this transaction");
    }
  }

  /**
   * Passes pages of vertices to {@code visitor} while it returns true. A written vertex is passed
   * whether or not it meets {@code conditions}.
   */
  public void scanVertices(
      @Nullable String label, List<Condition> conditions, Predicate<List<VertexId>> visitor) {
    Supplier<Page<Vertex>> nextPage = () -> graph.scanVertices(label, conditions, budget);
    while (nextPage != null) {
      budget.checkDeadline();
      Page<Vertex> page = nextPage.get();
      List<VertexId> ids = new ArrayList<>();
      for (Vertex vertex : page.elements()) {
        if (!buffer.vertices.containsKey(vertex.id())) {
          cache.add(vertex.id(), vertex);
          ids.add(vertex.id());
        }
      }
      budget.retain(page.estimatedBytes());
      nextPage = page.next();
      boolean needsMore = visitor.test(ids);
      budget.release(page.estimatedBytes());
      if (!needsMore) {
        return;
      }
    }
    budget.countSteps(buffer.vertices.size());
    var _ =
        visitor.test(
            buffer.vertices.keySet().stream()
                .filter(id -> (label == null || label.equals(id.label())) && !buffer.isDeleted(id))
                .toList());
  }

  /**
   * Visits the selected edges. If {@link #hasWrites}, {@code expansion} must have no limit and no
   * neighbor conditions, and a written edge is visited whatever its timestamp and properties.
   */
  public void expand(Expansion expansion, EdgeVisitor visitor) {
    List<Expansion.Source> sources = expansion.sources();
    int firstIndex = 0;
    int overlaidCount = 0;
    Supplier<Page<Expansion.Match>> nextPage = () -> graph.expand(expansion, budget);
    while (firstIndex < sources.size()) {
      budget.checkDeadline();
      Page<Expansion.Match> page = nextPage.get();
      budget.retain(page.estimatedBytes());
      visitor.beginPage(page.elements(), firstIndex);
      int currentIndex = firstIndex;
      for (Expansion.Match match : page.elements()) {
        currentIndex = firstIndex + match.sourceIndex();
        overlaidCount = visitWrittenEdges(expansion, overlaidCount, currentIndex + 1, visitor);
        EdgeId id = match.edge().id();
        if (buffer.isEmpty() || !(buffer.edges.containsKey(id) || isHidden(id))) {
          edgeVersions.recordRead(match.edge());
          visitor.visitEdge(currentIndex, match.edge());
        }
      }
      nextPage = page.next();
      if (nextPage == null) {
        budget.release(page.estimatedBytes());
        break;
      }
      visitor.endPage();
      budget.release(page.estimatedBytes());
      if (!page.elements().isEmpty() && !visitor.needsEdges(currentIndex)) {
        firstIndex = currentIndex + 1;
        while (firstIndex < sources.size() && !visitor.needsEdges(firstIndex)) {
          firstIndex++;
        }
        Expansion rest =
            expansion.withSources(sources.subList(firstIndex, sources.size()), expansion.limit());
        nextPage = () -> graph.expand(rest, budget);
      }
    }
    visitWrittenEdges(expansion, overlaidCount, sources.size(), visitor);
  }

  private int visitWrittenEdges(
      Expansion expansion, int fromIndex, int toIndex, EdgeVisitor visitor) {
    for (int i = fromIndex; i < toIndex && !buffer.edges.isEmpty(); i++) {
      Expansion.Source source = expansion.sources().get(i);
      for (EdgeId id : buffer.getWrittenEdges(source.vertex())) {
        budget.countSteps(1);
        Edge edge = expansion.connects(source, id) ? buffer.findEdge(id) : null;
        if (edge != null) {
          visitor.visitEdge(i, edge);
        }
      }
    }
    return toIndex;
  }

  /** Counts each vertex's edges. {@code direction} is not {@code BOTH}. */
  public long[] countEdges(List<VertexId> vertices, Direction direction, Set<String> labels) {
    budget.checkDeadline();
    if (buffer.isEmpty()) {
      return graph.countEdges(vertices, direction, labels, budget);
    }
    long[] counts = new long[vertices.size()];
    expand(Expansion.of(vertices, direction, labels), (index, _) -> counts[index]++);
    return counts;
  }
}
