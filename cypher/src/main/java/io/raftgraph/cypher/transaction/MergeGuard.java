package io.raftgraph.cypher.transaction;

import static io.raftgraph.cypher.transaction.StoredGraph.toStored;

import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.graph.Mutation;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The elements that one {@code MERGE} has read to choose its keys, and those that it has created. A
 * concurrent one chooses the same keys only while the former are unchanged, so the commit checks
 * them. A version of 0 means that the element was absent.
 */
public final class MergeGuard {
  private final Map<VertexId, Long> readVertices = new LinkedHashMap<>();
  private final Map<EdgeId, Long> readEdges = new LinkedHashMap<>();
  private final Set<VertexId> newVertices = new LinkedHashSet<>();
  private final Set<EdgeId> newEdges = new LinkedHashSet<>();
  private @Nullable Long lockName;

  public void addRead(VertexId id, long version) {
    readVertices.putIfAbsent(id, version);
  }

  public void addRead(EdgeId id, long version) {
    readEdges.putIfAbsent(id, version);
  }

  public void addNew(VertexId id) {
    newVertices.add(id);
  }

  public void addNew(EdgeId id) {
    newEdges.add(id);
  }

  /** For a pattern whose elements may be decided in several shards. */
  public void requireLock(long name) {
    lockName = name;
  }

  /** Returns the number of checks and locks that the commit may need. */
  int countConditions() {
    readVertices.keySet().removeAll(newVertices);
    readEdges.keySet().removeAll(newEdges);
    return readVertices.size() + readEdges.size() + (lockName == null ? 0 : 1);
  }

  /** An element in {@code buffer} has a condition of its own. */
  void addConditions(WriteBuffer buffer, Graph graph, Set<Mutation> conditions) {
    for (VertexId created : newVertices) {
      WriteBuffer.VertexChange change = buffer.vertices.get(created);
      if (change == null || change.properties == null || change.merged) {
        continue;
      }
      readVertices.forEach(
          (id, version) -> {
            if (!buffer.vertices.containsKey(id) && graph.getShard(id) == graph.getShard(created)) {
              conditions.add(new Mutation.CheckVertex(toStored(id), version));
            }
          });
    }
    List<Mutation.CheckEdge> created = new ArrayList<>();
    for (EdgeId id : newEdges) {
      WriteBuffer.EdgeChange change = buffer.edges.get(id);
      if (change != null && !buffer.isDeleted(id)) {
        created.add(new Mutation.CheckEdge(toStored(id), change.storedVersion));
      }
    }
    if (!created.isEmpty()) {
      addEdgeConditions(created, buffer, graph, conditions);
    }
  }

  private void addEdgeConditions(
      List<Mutation.CheckEdge> created, WriteBuffer buffer, Graph graph, Set<Mutation> conditions) {
    List<Mutation.CheckEdge> checks = new ArrayList<>();
    readEdges.forEach(
        (id, version) -> {
          if (!buffer.edges.containsKey(id) && !buffer.isDeleted(id)) {
            checks.add(new Mutation.CheckEdge(toStored(id), version));
          }
        });
    for (Mutation.CheckEdge check : checks) {
      int shard = graph.getShard(check.id().source());
      if (created.stream().anyMatch(edge -> graph.getShard(edge.id().source()) == shard)) {
        conditions.add(check);
      }
    }
    if (lockName != null && !graph.hasOneShard()) {
      conditions.add(new Mutation.LockPattern(lockName, created, checks));
    }
  }
}
