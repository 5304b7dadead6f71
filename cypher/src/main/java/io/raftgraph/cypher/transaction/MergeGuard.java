package io.raftgraph.cypher.transaction;

import static io.raftgraph.cypher.transaction.StoredGraph.toStored;
import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.graph.Mutation;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.value.Comparisons;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The elements that one {@code MERGE} has read to choose its keys, and those that it has created. A
 * concurrent one chooses the same keys only while the former are unchanged, so the commit checks
 * them.
 */
public final class MergeGuard {
  private static final Mutation.ExpectedState ABSENT = new Mutation.ExpectedState(0, null);
  private static final int MAX_VALUE_LENGTH = 128;

  private final Map<VertexId, Mutation.ExpectedState> readVertices = new LinkedHashMap<>();
  private final Map<EdgeId, Mutation.ExpectedState> readEdges = new LinkedHashMap<>();
  private final Set<VertexId> newVertices = new LinkedHashSet<>();
  private final Set<EdgeId> newEdges = new LinkedHashSet<>();
  private final Map<VertexId, List<VertexId>> successors = new LinkedHashMap<>();
  private final Map<EdgeId, String> nextKeys = new HashMap<>();
  private @Nullable Long lockName;
  private boolean isLockOptional;
  private @Nullable Search search;

  private record Search(long pattern, boolean isLate, Map<Integer, Long> readIndexesByShard) {}

  /** {@code stored} is null if it was absent, and {@code pattern} has the merged properties. */
  public void addRead(VertexId id, @Nullable Vertex stored, Map<String, Object> pattern) {
    readVertices.putIfAbsent(
        id, stored == null ? ABSENT : selectState(stored.version(), stored.properties(), pattern));
  }

  public void addRead(EdgeId id, @Nullable Edge stored, Map<String, Object> pattern) {
    readEdges.putIfAbsent(
        id, stored == null ? ABSENT : selectState(stored.version(), stored.properties(), pattern));
  }

  /**
   * An occupant may change, as long as it exists and does not become a match. So if it can, this
   * expects only one property that differs from {@code pattern}.
   */
  private static Mutation.ExpectedState selectState(
      long version, Map<String, Object> stored, Map<String, Object> pattern) {
    Condition condition = null;
    for (String name : new TreeSet<>(pattern.keySet())) {
      Object value = stored.get(name);
      if (name.equals(DataMapping.KEY) || name.equals(DataMapping.TIMESTAMP)) {
        continue;
      }
      if (value == null) {
        return new Mutation.ExpectedState(0, new Condition(name, Condition.Relation.EXISTS, false));
      }
      if (StorableValues.isScalar(value)
          && value.toString().length() <= MAX_VALUE_LENGTH
          && Comparisons.evaluateEquality(value, requireNonNull(pattern.get(name))).equals(false)) {
        condition = new Condition(name, Condition.Relation.EQ, value);
      }
    }
    return new Mutation.ExpectedState(condition == null ? version : 0, condition);
  }

  public void addNew(VertexId id) {
    newVertices.add(id);
  }

  public void addNew(EdgeId id) {
    newEdges.add(id);
  }

  /** Adds a vertex that a concurrent merge may create once it finds {@code created} taken. */
  public void addNext(VertexId created, VertexId id) {
    successors.computeIfAbsent(created, _ -> new ArrayList<>()).add(id);
  }

  /**
   * Makes the put of {@code created} check {@code next}, which then needs no mutation of its own.
   */
  public void addNextKey(EdgeId created, EdgeId next) {
    nextKeys.put(created, next.key());
    readEdges.remove(next);
  }

  /**
   * See {@link Mutation.CheckSearch}. It follows all reads of the merge, which {@code reader} made.
   */
  public void setSearch(long pattern, boolean isLate, GraphReader reader) {
    Map<Integer, Long> indexes = new HashMap<>(reader.takeReadIndexes());
    indexes
        .keySet()
        .retainAll(
            Stream.concat(
                    newVertices.stream(),
                    Stream.concat(newEdges.stream(), readEdges.keySet().stream())
                        .map(EdgeId::source))
                .map(reader::getShard)
                .collect(Collectors.toSet()));
    search = new Search(pattern, isLate, Map.copyOf(indexes));
  }

  /**
   * For a path with a new vertex that has a given key. If the commit writes that vertex first, the
   * lock tells a concurrent merge that the edge will follow.
   */
  public void suggestLock(long name) {
    lockName = name;
    isLockOptional = true;
  }

  /** For a pattern whose elements may be decided in several shards. */
  public void requireLock(long name) {
    lockName = name;
  }

  /** Returns the number of checks and locks that the commit may need. */
  int countConditions() {
    readVertices.keySet().removeAll(newVertices);
    readEdges.keySet().removeAll(newEdges);
    return readVertices.size() + readEdges.size() + (lockName == null && search == null ? 0 : 1);
  }

  /**
   * An element in {@code buffer} has a condition of its own, unless it is discarded: then it must
   * still be absent. {@code hasPhases} is whether several shards decide the commit.
   */
  void addConditions(WriteBuffer buffer, Graph graph, boolean hasPhases, Set<Mutation> conditions) {
    readVertices.replaceAll((id, state) -> buffer.isDiscarded(id) ? ABSENT : state);
    readEdges.replaceAll((id, state) -> buffer.isDiscarded(id) ? ABSENT : state);
    for (VertexId created : newVertices) {
      WriteBuffer.VertexChange change = buffer.vertices.get(created);
      if (change == null || change.properties == null || change.merged) {
        continue;
      }
      readVertices.forEach(
          (id, state) -> {
            if (needsCheck(buffer, id) && graph.getShard(id) == graph.getShard(created)) {
              conditions.add(new Mutation.CheckVertex(toStored(id), state));
            }
          });
    }
    List<Mutation.CheckEdge> created = new ArrayList<>();
    for (EdgeId id : newEdges) {
      WriteBuffer.EdgeChange change = buffer.edges.get(id);
      if (change != null && !buffer.isDeleted(id)) {
        created.add(
            new Mutation.CheckEdge(
                toStored(id), new Mutation.ExpectedState(change.storedVersion, null)));
      }
    }
    if (!created.isEmpty()) {
      addEdgeConditions(created, buffer, graph, hasPhases, conditions);
    }
    if (search != null) {
      addSearch(search, buffer, conditions);
    }
  }

  private static boolean needsCheck(WriteBuffer buffer, VertexId id) {
    return !buffer.vertices.containsKey(id) || buffer.isDiscarded(id);
  }

  private static boolean needsCheck(WriteBuffer buffer, EdgeId id) {
    return (!buffer.edges.containsKey(id) && !buffer.isDeleted(id)) || buffer.isDiscarded(id);
  }

  private void addSearch(Search fields, WriteBuffer buffer, Set<Mutation> conditions) {
    List<Object> elements = new ArrayList<>();
    newVertices.forEach(id -> elements.add(toStored(id)));
    newEdges.forEach(id -> elements.add(toStored(id)));
    readEdges.keySet().stream()
        .filter(id -> lockName != null && needsCheck(buffer, id))
        .forEach(id -> elements.add(toStored(id)));
    Map<EdgeId, String> keys = new HashMap<>();
    nextKeys.forEach(
        (id, key) -> {
          if (needsCheck(buffer, new EdgeId(id.source(), id.label(), id.target(), key))) {
            keys.put(toStored(id), key);
          }
        });
    conditions.add(
        new Mutation.CheckSearch(
            fields.pattern(), elements, fields.isLate(), keys, fields.readIndexesByShard()));
  }

  private boolean hasVertexPut(WriteBuffer buffer) {
    return newVertices.stream()
        .map(buffer.vertices::get)
        .anyMatch(change -> change != null && !change.merged);
  }

  private void addEdgeConditions(
      List<Mutation.CheckEdge> created,
      WriteBuffer buffer,
      Graph graph,
      boolean hasPhases,
      Set<Mutation> conditions) {
    List<Mutation.CheckEdge> checks = new ArrayList<>();
    readEdges.forEach(
        (id, state) -> {
          if (needsCheck(buffer, id)) {
            checks.add(new Mutation.CheckEdge(toStored(id), state));
          }
        });
    boolean skipsLock = isLockOptional && !(hasPhases && hasVertexPut(buffer));
    Long name = graph.hasOneShard() || skipsLock ? null : lockName;
    for (Mutation.CheckEdge check : checks) {
      if (name != null && !isLockOptional && check.expected().equals(ABSENT)) {
        // A merge that takes this key needs the lock.
        continue;
      }
      int shard = graph.getShard(check.id().source());
      if (created.stream().anyMatch(edge -> graph.getShard(edge.id().source()) == shard)) {
        conditions.add(check);
      }
    }
    if (name != null) {
      Map<VertexId, List<VertexId>> storedSuccessors = new LinkedHashMap<>();
      successors.forEach(
          (id, next) ->
              storedSuccessors.put(
                  toStored(id),
                  next.stream()
                      .filter(successor -> !buffer.vertices.containsKey(successor))
                      .map(StoredGraph::toStored)
                      .toList()));
      conditions.add(
          new Mutation.LockPattern(
              name, created, checks, listVertexChecks(buffer, created.size()), storedSuccessors));
    }
  }

  /** See {@link Mutation.LockPattern#vertexChecks}. */
  private @Nullable List<Mutation.CheckVertex> listVertexChecks(WriteBuffer buffer, int edgeCount) {
    if (successors.isEmpty()) {
      return List.of();
    }
    // A vertex without a put appears only with an in half, which can arrive after the check.
    if (edgeCount > 1
        && newVertices.stream()
            .map(buffer.vertices::get)
            .anyMatch(change -> change != null && change.merged)) {
      return null;
    }
    Map<VertexId, Mutation.ExpectedState> states = new LinkedHashMap<>(readVertices);
    successors.values().forEach(next -> next.forEach(id -> states.putIfAbsent(id, ABSENT)));
    return states.entrySet().stream()
        .filter(entry -> needsCheck(buffer, entry.getKey()))
        .map(entry -> new Mutation.CheckVertex(toStored(entry.getKey()), entry.getValue()))
        .toList();
  }
}
