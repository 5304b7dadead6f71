package io.raftgraph.cypher.transaction;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.graph.Mutation;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;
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

    /**
     * Returns false if the statement cannot tell which neighbors the edges lead to, and {@link
     * #prepareInEdgeReads} has succeeded.
     */
    default boolean exposesNeighbors() {
      return true;
    }

    /** Runs before a further page is read. */
    default void endPage() {}
  }

  private final Graph graph;
  private final WriteBuffer buffer;
  private final VertexCache cache;
  private final CommittedBatches batches;
  private final Budget budget;
  private final StoredGraph stored;
  private final Incarnations incarnations;
  private final ReadValidator validator;
  private final WriteTargets targets;
  private boolean sawHiddenProperty;

  /** {@code MERGE} looks for its edges, and then again when it chooses their keys. */
  private Set<EdgeId> lastMissingEdges = Set.of();

  GraphReader(
      StoredGraph stored,
      WriteBuffer buffer,
      CommittedBatches batches,
      boolean isWriting,
      WriteTargets targets,
      VertexUsage usage) {
    this.stored = stored;
    this.buffer = buffer;
    this.batches = batches;
    this.targets = targets;
    graph = stored.graph();
    incarnations = stored.incarnations();
    budget = stored.budget();
    validator = new ReadValidator(stored, targets, budget);
    cache = new VertexCache(stored, isWriting, usage, validator::addEvicted);
  }

  StoredGraph getStoredGraph() {
    return stored;
  }

  ReadValidator getValidator() {
    return validator;
  }

  /**
   * Returns whether reads are overlaid, so that the caller must check pushed windows and conditions
   * again.
   */
  public boolean hasWrites() {
    return !buffer.isEmpty();
  }

  public boolean isWritingStatement() {
    return cache.isWriting();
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
    graph.beginStatement(isWritingStatement(), isDeleting);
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
    checkInHalves();
    graph.finishStatement(hasWrites(), budget);
  }

  /** See {@link Graph#getSecret}. */
  public byte[] getSecret() {
    return graph.getSecret(budget);
  }

  /** See {@link Graph#checksSearches}. */
  public boolean checksSearches() {
    return graph.checksSearches();
  }

  /** See {@link Graph#takeReadIndexes}. */
  public Map<Integer, Long> takeReadIndexes() {
    return graph.takeReadIndexes();
  }

  /**
   * Throws a conflict if a commit is writing the pattern with the lock {@code name} and {@code
   * edges}. Otherwise later reads see what the earlier holders of that lock have written.
   */
  public void checkNotLocked(long name, List<EdgeId> edges) {
    List<EdgeId> storedEdges = edges.stream().map(StoredGraph::toStored).toList();
    if (graph.isLocked(name, storedEdges, budget)) {
      throw new CypherException(
          ErrorKind.WRITE_CONFLICT,
          "Another transaction is creating the pattern that this one merges");
    }
    graph.awaitInHalves(storedEdges, budget);
    lastMissingEdges = Set.of();
  }

  public int getShard(VertexId id) {
    return graph.getShard(id);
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
        buffer.vertices.isEmpty() && incarnations.isEmpty()
            ? ids
            : ids.stream()
                .filter(id -> !buffer.vertices.containsKey(id) && !incarnations.hasEnded(id))
                .toList(),
        properties);
  }

  public boolean containsVertex(VertexId id) {
    return findVertex(id) != null;
  }

  /** Returns whether this transaction, or one of its committed batches, has deleted it. */
  public boolean isDeleted(VertexId id) {
    return buffer.isDeleted(id) || incarnations.hasEnded(id);
  }

  /** Returns the value for the vertex that now has the label and key of {@code id}. */
  public VertexId toCurrent(VertexId id) {
    return incarnations.toCurrent(id);
  }

  public EdgeId toCurrent(EdgeId id) {
    return incarnations.toCurrent(id);
  }

  /** Returns false if this transaction, or one of its committed batches, has deleted it. */
  public boolean containsEdge(Edge edge) {
    return findCurrent(edge) != null;
  }

  public @Nullable Vertex findVertex(VertexId id) {
    WriteBuffer.VertexChange change = buffer.vertices.isEmpty() ? null : buffer.vertices.get(id);
    if (change == null) {
      return incarnations.hasEnded(id) ? null : cache.findVertex(id);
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
      prepareEdgeReads(unwritten.stream().map(EdgeId::source));
      stored.getEdges(unwritten).forEach(edge -> found.put(edge.id(), edge));
      for (EdgeId id : targets.hasEdges() ? unwritten : List.<EdgeId>of()) {
        Edge edge = found.get(id);
        validator.getEdgeReads().addLookUp(id, edge == null ? 0 : edge.version());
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
        || incarnations.hasEnded(id.source())
        || incarnations.hasEnded(id.target())
        || (isWritingStatement() && (buffer.isNew(id.source()) || buffer.isNew(id.target())));
  }

  /** Returns a property of a vertex or an edge. */
  public Object getProperty(Object element, String name) {
    if (element instanceof Edge edge) {
      Edge current = getCurrent(edge);
      if (targets.hasDetachedVertices() && !name.equals(DataMapping.KEY)) {
        validator.listEdgeReads().forEach(reads -> reads.useValues(Set.of(edge.id().label())));
      }
      return switch (name) {
        case DataMapping.KEY ->
            noteHidden(current.properties(), name, DataMapping.toKeyValue(edge.id().key()));
        case DataMapping.TIMESTAMP ->
            noteHidden(current.properties(), name, readTimestamp(current));
        default -> current.properties().getOrDefault(name, NULL);
      };
    }
    VertexId id = (VertexId) element;
    if (name.equals(DataMapping.KEY)) {
      requireNotDeletedInBuffer(id);
      return DataMapping.toKeyValue(id.key());
    }
    requireNotDeleted(id);
    if (targets.hasVertices()) {
      validator.getVertexReads().useProperty(name);
    }
    Vertex vertex =
        buffer.vertices.containsKey(id) ? findVertex(id) : cache.findVertexWith(id, name);
    return vertex == null ? NULL : vertex.properties().getOrDefault(name, NULL);
  }

  /** Returns the properties of a vertex or an edge, sorted by name. */
  public Map<String, Object> getProperties(Object element) {
    if (element instanceof VertexId) {
      cache.useAllProperties();
    }
    return getResultProperties(element);
  }

  /** Like {@link #getProperties}, for a result record, on which no other value depends. */
  public Map<String, Object> getResultProperties(Object element) {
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
    requireNotDeleted(id);
    validator.getVertexReads().useAllProperties();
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
    if (buffer.isDeleted(edge.id()) || incarnations.hasEnded(edge)) {
      return null;
    }
    Edge written = buffer.findEdge(edge.id());
    return written != null ? written : batches.findCurrent(edge, stored);
  }

  /** See {@link ReadValidator#beginBatches}. */
  public void beginBatches(boolean feedsWrites) {
    validator.beginBatches(cache, feedsWrites);
  }

  void checkInHalves() {
    validator.checkInHalves(buffer.vertices.keySet());
  }

  /** Follows the commit of the buffer's {@code mutations}. */
  void finishBatch(List<Mutation> mutations, long[] versions) {
    validator.finishBatch(cache, buffer, mutations, versions);
    lastMissingEdges = Set.of();
  }

  void requireNotDeleted(VertexId id) {
    if (isDeleted(id)) {
      throw createDeletedError();
    }
  }

  /** A statement may still report the label and key of a vertex that its batch has deleted. */
  public void requireNotDeletedInBuffer(VertexId id) {
    if (buffer.isDeleted(id)) {
      throw createDeletedError();
    }
  }

  private static CypherException createDeletedError() {
    return new CypherException(
        ErrorKind.ENTITY_NOT_FOUND, "The node was deleted in this transaction");
  }

  /**
   * Passes pages of vertices to {@code visitor} while it returns true. A written vertex is passed
   * whether or not it meets {@code conditions}.
   */
  public void scanVertices(
      @Nullable String label, List<Condition> conditions, Predicate<List<VertexId>> visitor) {
    Supplier<Page<Vertex>> nextPage = () -> stored.scanVertices(label, conditions);
    LongHashSet returned = new LongHashSet();
    while (nextPage != null) {
      budget.checkDeadline();
      Page<Vertex> page = nextPage.get();
      List<VertexId> ids = new ArrayList<>();
      for (Vertex vertex : page.elements()) {
        if (targets.hasVertices()) {
          validator.getVertexReads().addScanned(returned, vertex.id());
        }
        if (!buffer.vertices.containsKey(vertex.id())) {
          cache.addScanned(vertex);
          ids.add(vertex.id());
        }
      }
      budget.retain(page.estimatedBytes());
      nextPage = page.next();
      if (nextPage == null && targets.hasVertices()) {
        validator.getVertexReads().addScan(label, conditions, returned);
      }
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
    prepareEdgeReads(expansion.sources().stream().map(Expansion.Source::vertex));
    ExpansionRecorder recorder =
        targets.hasVertices() || targets.hasEdges()
            ? new ExpansionRecorder(
                expansion, validator.getEdgeReads(), targets, visitor.exposesNeighbors())
            : null;
    new ExpansionReader(expansion, visitor, stored, buffer, this::isHidden, recorder).visitEdges();
  }

  /** Like {@link #expand}, for edges on which no value of the statement depends. */
  void expandUnrecorded(Expansion expansion, EdgeVisitor visitor) {
    new ExpansionReader(expansion, visitor, stored, buffer, this::isHidden, null).visitEdges();
  }

  /**
   * Makes a read of the in edges of each of {@code vertices} as new as the vertices that its row in
   * {@code rows} may change: it reads those, and then waits for their in halves.
   *
   * @return false if a row has yet to bind such a vertex, so that the read must be recorded
   */
  public boolean prepareInEdgeReads(List<VertexId> vertices, List<Object[]> rows) {
    Set<EdgeId> pairs = new LinkedHashSet<>();
    for (int index = 0; index < rows.size(); index++) {
      for (List<Integer> slots : targets.vertexSlots()) {
        VertexId source = findBoundVertex(rows.get(index), slots);
        if (source == null) {
          return false;
        }
        if (!source.equals(vertices.get(index))) {
          pairs.add(new EdgeId(source, "", vertices.get(index), ""));
        }
      }
    }
    if (!pairs.isEmpty()) {
      prepareEdgeReads(pairs.stream().map(EdgeId::source));
      graph.awaitInHalves(pairs, budget);
    }
    return true;
  }

  private static @Nullable VertexId findBoundVertex(Object[] row, List<Integer> slots) {
    for (int slot : slots) {
      if (row[slot] instanceof VertexId vertex) {
        return vertex;
      }
    }
    return null;
  }

  /**
   * Counts each vertex's edges. {@code direction} is not {@code BOTH}, and {@code rows} has the row
   * of each vertex.
   */
  public long[] countEdges(
      List<VertexId> vertices, List<Object[]> rows, Direction direction, Set<String> labels) {
    budget.checkDeadline();
    boolean needsSources = direction == Direction.IN && !prepareInEdgeReads(vertices, rows);
    // A degree does not tell which edges it has counted.
    if (buffer.isEmpty() && !targets.hasEdges() && !needsSources) {
      prepareEdgeReads(vertices.stream());
      return graph.countEdges(
          vertices.stream().map(StoredGraph::toStored).toList(), direction, labels, budget);
    }
    long[] counts = new long[vertices.size()];
    expand(
        Expansion.of(vertices, direction, labels),
        new EdgeVisitor() {
          @Override
          public void visitEdge(int sourceIndex, Edge edge) {
            counts[sourceIndex]++;
          }

          @Override
          public boolean exposesNeighbors() {
            return needsSources;
          }
        });
    return counts;
  }

  /** Reads {@code owners} before their edges, so that a write of one expects the older version. */
  private void prepareEdgeReads(Stream<VertexId> owners) {
    if (targets.hasVertices()) {
      List<VertexId> ids = owners.toList();
      prefetchVertices(ids, PropertySelection.ALL);
      if (targets.hasBatches()) {
        ids.forEach(validator.getVertexReads()::addExpanded);
      }
    }
  }
}
