package io.raftgraph.testing.cypher.fake;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.graph.IndexCommand;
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
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A graph in maps, with the native API's semantics: its filters, its edge order, its versions and
 * its atomic write requests. It shares no comparison code with the executor.
 */
public final class InMemoryGraph implements Graph, TestStore {
  public static final long COMMIT_TIME_MS = 1_800_000_000_500L;

  private final int pageSize;
  private final boolean oneShard;
  private final List<String> calls = new ArrayList<>();
  private Map<VertexId, Vertex> vertices = new LinkedHashMap<>();
  private Map<EdgeId, Edge> edges = new LinkedHashMap<>();
  private Map<VertexId, List<Edge>> edgesByEndpoint = Map.of();
  private List<Mutation> lastMutations = List.of();
  private Expansion lastExpansion;
  private long sequence;

  public InMemoryGraph(int pageSize, boolean oneShard) {
    this.pageSize = pageSize;
    this.oneShard = oneShard;
  }

  @Override
  public Graph openGraph() {
    return this;
  }

  @Override
  public Collection<Vertex> getAllVertices() {
    return vertices.values();
  }

  @Override
  public Collection<Edge> getAllEdges() {
    return edges.values();
  }

  /** Returns the live list of the names of the methods that were called. */
  public List<String> getCalls() {
    return calls;
  }

  public Expansion getLastExpansion() {
    return lastExpansion;
  }

  public List<Mutation> getLastMutations() {
    return lastMutations;
  }

  @Override
  public List<Vertex> getVertices(
      Collection<VertexId> ids, PropertySelection selection, Budget budget) {
    calls.add("getVertices");
    return ids.stream()
        .map(vertices::get)
        .filter(Objects::nonNull)
        .map(
            vertex ->
                new Vertex(
                    vertex.id(),
                    selectProperties(vertex.properties(), selection),
                    vertex.version()))
        .toList();
  }

  private static Map<String, Object> selectProperties(
      Map<String, Object> properties, PropertySelection selection) {
    return properties.entrySet().stream()
        .filter(entry -> selection.contains(entry.getKey()))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  @Override
  public List<Edge> getEdges(Collection<EdgeId> ids, Budget budget) {
    calls.add("getEdges");
    return ids.stream().map(edges::get).filter(Objects::nonNull).toList();
  }

  @Override
  public void checkNames(Set<SchemaName> names, Budget budget) {}

  @Override
  public List<String> findDeclaredLabels(SchemaName.Kind kind, Budget budget) {
    return null;
  }

  @Override
  public Page<Expansion.Match> expand(Expansion expansion, Budget budget) {
    return expand(expansion, new int[3], budget);
  }

  /** {@code cursor} has the index of a source, an index into its edges, and the number selected. */
  private Page<Expansion.Match> expand(Expansion expansion, int[] cursor, Budget budget) {
    calls.add("expand");
    lastExpansion = expansion;
    List<Expansion.Match> matches = new ArrayList<>();
    for (; cursor[0] < expansion.sources().size(); cursor = new int[] {cursor[0] + 1, 0, 0}) {
      Expansion.Source source = expansion.sources().get(cursor[0]);
      List<Edge> candidates = edgesByEndpoint.getOrDefault(source.vertex(), List.of());
      for (; cursor[1] < candidates.size() && cursor[2] < expansion.limit(); cursor[1]++) {
        Edge edge = candidates.get(cursor[1]);
        if (!expansion.connects(source, edge.id())
            || edge.timestampMs() < source.window().firstMs()
            || edge.timestampMs() > source.window().lastMs()) {
          continue;
        }
        if (matches.size() == pageSize) {
          int[] next = cursor;
          return new Page<>(matches, 0, () -> expand(expansion, next, budget));
        }
        budget.countEdges(1);
        if (meetsAll(edge.properties(), expansion.edgeConditions())
            && meetsAll(
                vertices.get(edge.id().getNeighbor(source.vertex())).properties(),
                expansion.neighborConditions())) {
          cursor[2]++;
          matches.add(
              new Expansion.Match(
                  cursor[0],
                  new Edge(
                      edge.id(),
                      edge.timestampMs(),
                      selectProperties(edge.properties(), expansion.properties()),
                      edge.version()),
                  false));
        }
      }
    }
    return new Page<>(matches, 0, null);
  }

  @Override
  public long[] countEdges(
      List<VertexId> ids, Direction direction, Set<String> labels, Budget budget) {
    calls.add("countEdges");
    assertThat(direction).isNotEqualTo(Direction.BOTH);
    return ids.stream()
        .mapToLong(
            id ->
                edgesByEndpoint.getOrDefault(id, List.of()).stream()
                    .map(Edge::id)
                    .filter(
                        edge ->
                            edge.isIncidentTo(id, direction)
                                && (labels.isEmpty() || labels.contains(edge.label())))
                    .count())
        .toArray();
  }

  @Override
  public Page<Vertex> scanVertices(String label, List<Condition> conditions, Budget budget) {
    return scanVertices(label, conditions, 0, budget);
  }

  private Page<Vertex> scanVertices(
      String label, List<Condition> conditions, int start, Budget budget) {
    calls.add("scanVertices");
    List<Vertex> scanned = vertices.values().stream().skip(start).limit(pageSize).toList();
    budget.countScannedVertices(scanned.size());
    return new Page<>(
        scanned.stream()
            .filter(
                vertex ->
                    (label == null || label.equals(vertex.id().label()))
                        && meetsAll(vertex.properties(), conditions))
            .toList(),
        0,
        start + pageSize < vertices.size()
            ? () -> scanVertices(label, conditions, start + pageSize, budget)
            : null);
  }

  @Override
  public List<NamedIndex> listIndexes(Budget budget) {
    return List.of();
  }

  @Override
  public void changeIndexes(List<IndexCommand> commands, Budget budget) {
    throw new UnsupportedOperationException("an in-memory graph has no indexes");
  }

  @Override
  public boolean hasOneShard() {
    return oneShard;
  }

  @Override
  public byte[] getSecret(Budget budget) {
    return new byte[] {1};
  }

  @Override
  public int getShard(VertexId id) {
    return 0;
  }

  @Override
  public long[] write(List<Mutation> mutations, Budget budget) {
    calls.add("write");
    Map<VertexId, Vertex> newVertices = new LinkedHashMap<>(vertices);
    Map<EdgeId, Edge> newEdges = new LinkedHashMap<>(edges);
    long[] versions = LongStream.rangeClosed(sequence + 1, sequence + mutations.size()).toArray();
    mutations.forEach(mutation -> applyMutation(mutation, newVertices, newEdges));
    lastMutations = mutations;
    vertices = newVertices;
    edges = newEdges;
    edgesByEndpoint = new HashMap<>();
    for (Edge edge :
        edges.values().stream()
            .sorted(Comparator.comparingLong(Edge::timestampMs).reversed())
            .toList()) {
      Stream.of(edge.id().source(), edge.id().target())
          .distinct()
          .forEach(
              endpoint ->
                  edgesByEndpoint.computeIfAbsent(endpoint, _ -> new ArrayList<>()).add(edge));
    }
    return versions;
  }

  private void applyMutation(
      Mutation mutation, Map<VertexId, Vertex> newVertices, Map<EdgeId, Edge> newEdges) {
    long version = ++sequence;
    switch (mutation) {
      case Mutation.PutVertex put ->
          checkVersion(
              newVertices.put(put.id(), new Vertex(put.id(), put.properties(), version)),
              put.expectedVersion());
      case Mutation.CheckVertex check -> checkState(newVertices.get(check.id()), check.expected());
      case Mutation.CheckEdge check -> checkState(newEdges.get(check.id()), check.expected());
      case Mutation.LockPattern lock ->
          lock.checks().forEach(check -> checkState(newEdges.get(check.id()), check.expected()));
      case Mutation.CheckSearch search ->
          search
              .nextKeys()
              .forEach(
                  (id, key) ->
                      checkVersion(
                          newEdges.get(new EdgeId(id.source(), id.label(), id.target(), key)), 0));
      case Mutation.DeleteEdge delete ->
          checkVersion(newEdges.remove(delete.id()), delete.expectedVersion());
      case Mutation.PutEdge put -> {
        Edge stored = newEdges.get(put.id());
        long defaultTimestampMs = stored == null ? COMMIT_TIME_MS : stored.timestampMs();
        checkVersion(
            newEdges.put(
                put.id(),
                new Edge(
                    put.id(),
                    put.timestampMs() == null ? defaultTimestampMs : put.timestampMs(),
                    put.properties(),
                    version)),
            put.expectedVersion());
        Stream.of(put.id().source(), put.id().target())
            .forEach(id -> newVertices.putIfAbsent(id, new Vertex(id, Map.of(), version)));
      }
      case Mutation.DeleteVertex delete -> {
        checkVersion(newVertices.remove(delete.id()), delete.expectedVersion());
        if (delete.unchangedEdges() != null
            && newEdges.values().stream()
                .anyMatch(edge -> delete.unchangedEdges().isViolatedBy(delete.id(), edge, 0))) {
          throw new CypherException(ErrorKind.WRITE_CONFLICT, "An edge has changed");
        }
        if (newEdges.keySet().removeIf(edge -> edge.isIncidentTo(delete.id(), Direction.BOTH))
            && !delete.detach()) {
          throw new CypherException(ErrorKind.CONSTRAINT_VIOLATION, "The vertex has edges");
        }
      }
    }
  }

  private static void checkState(Object element, Mutation.ExpectedState expected) {
    if (expected.condition() == null) {
      checkVersion(element, expected.version());
    } else if (element == null
        || !meetsAll(
            element instanceof Vertex vertex ? vertex.properties() : ((Edge) element).properties(),
            List.of(expected.condition()))) {
      throw new CypherException(ErrorKind.WRITE_CONFLICT, "The element does not match");
    }
  }

  private static void checkVersion(Object element, long expectedVersion) {
    long version =
        element instanceof Vertex vertex
            ? vertex.version()
            : element instanceof Edge edge ? edge.version() : 0;
    if (version != expectedVersion) {
      throw new CypherException(
          ErrorKind.WRITE_CONFLICT, "The version is " + version + ", not " + expectedVersion);
    }
  }

  private static boolean meetsAll(Map<String, Object> properties, List<Condition> conditions) {
    for (Condition condition : conditions) {
      if (!meets(properties.get(condition.property()), condition)) {
        return false;
      }
    }
    return true;
  }

  private static boolean meets(Object stored, Condition condition) {
    Object value = condition.value();
    if (condition.relation() == Condition.Relation.EXISTS) {
      return value.equals(stored != null);
    }
    if (stored == null) {
      return false;
    }
    return switch (condition.relation()) {
      case EQ -> isEqual(stored, value);
      case NE -> !isEqual(stored, value);
      case IN -> ((List<?>) value).stream().anyMatch(element -> isEqual(stored, element));
      case STARTS_WITH -> stored instanceof String text && text.startsWith((String) value);
      case LT -> compare(stored, value) < 0;
      case LTE -> compare(stored, value) <= 0;
      case GT -> compare(stored, value) > 0;
      default -> compare(stored, value) >= 0;
    };
  }

  private static boolean isEqual(Object stored, Object value) {
    return stored.equals(value) || compare(stored, value) == 0;
  }

  /** Returns NaN unless both values are numbers or both are strings. */
  private static double compare(Object stored, Object value) {
    if (stored instanceof String left && value instanceof String right) {
      return Arrays.compareUnsigned(
          left.getBytes(StandardCharsets.UTF_8), right.getBytes(StandardCharsets.UTF_8));
    }
    return stored instanceof Number left && value instanceof Number right
        ? toDecimal(left).compareTo(toDecimal(right))
        : Double.NaN;
  }

  private static BigDecimal toDecimal(Number number) {
    return number instanceof Long integer
        ? new BigDecimal(integer)
        : new BigDecimal(number.doubleValue());
  }
}
