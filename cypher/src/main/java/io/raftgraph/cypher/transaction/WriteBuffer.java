package io.raftgraph.cypher.transaction;

import static io.raftgraph.cypher.transaction.StoredGraph.toStored;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.graph.Mutation;
import io.raftgraph.cypher.graph.UnchangedEdges;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The newest state of each element that a transaction has written. */
final class WriteBuffer {
  /** The most mutations in a native write request. */
  static final int MAX_ELEMENTS = 10_000;

  static final long MAX_BYTES = 16L << 20;

  /** The heap size of a change without its key and properties. */
  private static final int CHANGE_BYTES = 512;

  /** {@code storedVersion} is that of the first read, or 0 if the element was not stored. */
  abstract static class Change {
    long storedVersion;

    /** The properties to store, or null after a deletion. */
    @Nullable Map<String, Object> properties;

    long estimatedBytes;
  }

  static final class VertexChange extends Change {
    boolean detached;

    @Nullable UnchangedEdges unchangedEdges;

    /**
     * {@code MERGE} created the vertex by its key alone, and nothing depends on that. So it may
     * exist by the time of the commit.
     */
    boolean merged;
  }

  static final class EdgeChange extends Change {
    long timestampMs;

    /**
     * False while the commit may choose the timestamp: its own time, or that of the stored edge.
     */
    boolean timestampFixed;
  }

  final Map<VertexId, VertexChange> vertices = new LinkedHashMap<>();
  final Map<EdgeId, EdgeChange> edges = new LinkedHashMap<>();
  private final Map<VertexId, Set<EdgeId>> edgesByEndpoint = new HashMap<>();
  private final List<MergeGuard> guards = new ArrayList<>();
  private final Incarnations incarnations;
  private long conditionCount;
  private long estimatedBytes;

  WriteBuffer(Incarnations incarnations) {
    this.incarnations = incarnations;
  }

  boolean isEmpty() {
    return vertices.isEmpty() && edges.isEmpty();
  }

  void clear() {
    vertices.clear();
    edges.clear();
    edgesByEndpoint.clear();
    guards.clear();
    conditionCount = 0;
    estimatedBytes = 0;
  }

  long getEstimatedBytes() {
    return estimatedBytes + (long) CHANGE_BYTES * (vertices.size() + edges.size() + conditionCount);
  }

  void addGuard(MergeGuard guard) {
    int count = guard.countConditions();
    if (count > 0) {
      guards.add(guard);
      conditionCount += count;
    }
  }

  VertexChange putVertex(
      VertexId id, long storedVersion, @Nullable Map<String, Object> properties, long bytes) {
    VertexChange change =
        vertices.computeIfAbsent(
            id,
            _ -> {
              VertexChange first = new VertexChange();
              first.storedVersion = storedVersion;
              return first;
            });
    setProperties(change, properties, bytes);
    change.merged &= properties != null && properties.isEmpty();
    return change;
  }

  EdgeChange putEdge(
      EdgeId id, long storedVersion, @Nullable Map<String, Object> properties, long bytes) {
    EdgeChange change = edges.get(id);
    if (change == null) {
      change = new EdgeChange();
      change.storedVersion = storedVersion;
      edges.put(id, change);
      for (VertexId endpoint : List.of(id.source(), id.target())) {
        edgesByEndpoint.computeIfAbsent(endpoint, _ -> new LinkedHashSet<>()).add(id);
      }
    }
    setProperties(change, properties, bytes);
    return change;
  }

  private void setProperties(Change change, @Nullable Map<String, Object> properties, long bytes) {
    estimatedBytes += bytes - change.estimatedBytes;
    change.estimatedBytes = bytes;
    change.properties = properties;
    if (vertices.size() + edges.size() > MAX_ELEMENTS || estimatedBytes > MAX_BYTES) {
      throw new CypherException(
          ErrorKind.LIMIT_EXCEEDED,
          "A transaction writes at most "
              + MAX_ELEMENTS
              + " nodes and relationships, with at most "
              + MAX_BYTES
              + " bytes");
    }
  }

  boolean isDeleted(VertexId id) {
    VertexChange change = vertices.isEmpty() ? null : vertices.get(id);
    return change != null && change.properties == null;
  }

  boolean isDeleted(EdgeId id) {
    if (isEmpty()) {
      return false;
    }
    EdgeChange change = edges.get(id);
    return (change != null && change.properties == null)
        || isDetached(id.source())
        || isDetached(id.target());
  }

  /**
   * Returns whether the vertex was created and deleted, so that the commit has no mutation of it.
   */
  boolean isDiscarded(VertexId id) {
    return isNew(id) && isDeleted(id);
  }

  /** Like {@link #isDiscarded(VertexId)}. An unwritten edge is discarded with an endpoint. */
  boolean isDiscarded(EdgeId id) {
    EdgeChange change = edges.get(id);
    return change == null
        ? isDiscarded(id.source()) || isDiscarded(id.target())
        : change.storedVersion == 0 && isDeleted(id);
  }

  /** Returns whether this transaction has created the vertex, which so had no stored edges. */
  boolean isNew(VertexId id) {
    VertexChange change = vertices.isEmpty() ? null : vertices.get(id);
    return change != null && change.storedVersion == 0;
  }

  boolean isDetached(VertexId id) {
    VertexChange change = vertices.get(id);
    return change != null && change.detached;
  }

  /** Records that a stored edge of {@code endpoint} may be gone before its own deletion begins. */
  void excludeFromCondition(VertexId endpoint, EdgeId edge) {
    VertexChange change = vertices.get(endpoint);
    UnchangedEdges condition = change == null ? null : change.unchangedEdges;
    if (change != null
        && condition != null
        && condition.selects(endpoint, edge)
        && !edges.containsKey(edge)) {
      change.unchangedEdges = condition.withMinEdgeCount(Math.max(0, condition.minEdgeCount() - 1));
    }
  }

  /** Returns the written state of an edge, or null if it is unwritten or deleted. */
  @Nullable Edge findEdge(EdgeId id) {
    EdgeChange change = edges.isEmpty() ? null : edges.get(id);
    return change == null || change.properties == null || isDeleted(id)
        ? null
        : new Edge(
            id,
            change.timestampMs,
            change.properties,
            change.storedVersion,
            incarnations.getIncarnation(id));
  }

  Collection<EdgeId> getWrittenEdges(VertexId endpoint) {
    return edgesByEndpoint.getOrDefault(endpoint, Set.of());
  }

  /** Deletes edges before vertices, and puts vertices before edges, as the conditions need. */
  List<Mutation> toMutations(Graph graph) {
    Set<Mutation> conditions = new LinkedHashSet<>();
    boolean hasPhases = !guards.isEmpty() && spansShards(graph);
    guards.forEach(guard -> guard.addConditions(this, graph, hasPhases, conditions));
    List<Mutation> mutations = new ArrayList<>(conditions);
    edges.forEach(
        (id, change) -> {
          if (change.properties == null && change.storedVersion != 0) {
            mutations.add(new Mutation.DeleteEdge(toStored(id), change.storedVersion));
          }
        });
    vertices.forEach(
        (id, change) -> {
          boolean hasWrittenEdge = getWrittenEdges(id).stream().anyMatch(edge -> !isDeleted(edge));
          if (change.properties == null) {
            if (hasWrittenEdge) {
              throw createRemainingEdgeError();
            }
            if (change.storedVersion != 0) {
              mutations.add(
                  new Mutation.DeleteVertex(
                      toStored(id), change.detached, change.storedVersion, change.unchangedEdges));
            }
          } else if (!change.merged || !hasWrittenEdge || isOnlySource(id)) {
            // Otherwise the put of the edge creates the vertex, which then decides nothing.
            mutations.add(
                new Mutation.PutVertex(toStored(id), change.properties, change.storedVersion));
          }
        });
    edges.forEach(
        (id, change) -> {
          if (change.properties != null && !isDeleted(id)) {
            mutations.add(
                new Mutation.PutEdge(
                    toStored(id),
                    change.timestampFixed ? change.timestampMs : null,
                    change.properties,
                    change.storedVersion));
          }
        });
    return mutations;
  }

  private boolean spansShards(Graph graph) {
    return Stream.concat(
                vertices.entrySet().stream()
                    .filter(entry -> !entry.getValue().merged)
                    .map(Map.Entry::getKey),
                edges.keySet().stream().map(EdgeId::source))
            .map(graph::getShard)
            .distinct()
            .count()
        > 1;
  }

  static CypherException createRemainingEdgeError() {
    return new CypherException(
        ErrorKind.CONSTRAINT_VIOLATION,
        "A node with relationships cannot be deleted; use DETACH DELETE");
  }

  /** Returns whether {@code id} decides all written edges, so that its put costs no atomicity. */
  private boolean isOnlySource(VertexId id) {
    Collection<EdgeId> incident = getWrittenEdges(id);
    return incident.size() == edges.size()
        && incident.stream().allMatch(edge -> edge.source().equals(id));
  }
}
