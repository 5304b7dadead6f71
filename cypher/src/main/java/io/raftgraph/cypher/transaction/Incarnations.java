package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.HashMap;
import java.util.Map;

/**
 * The current incarnation of each identity that a transaction has deleted. An incarnation ends when
 * its deletion is committed, or when the identity is created again. Its values then name a deleted
 * element for good.
 */
final class Incarnations {
  /** By the identity with the incarnation 0. */
  private final Map<VertexId, Integer> vertices = new HashMap<>();

  private final Map<EdgeId, Integer> edges = new HashMap<>();

  boolean isEmpty() {
    return vertices.isEmpty() && edges.isEmpty();
  }

  void endIncarnation(VertexId id) {
    vertices.put(id.withIncarnation(0), Math.max(getIncarnation(id), id.incarnation() + 1));
  }

  void endIncarnation(EdgeId id) {
    edges.merge(id, 1, Integer::sum);
  }

  boolean hasEnded(VertexId id) {
    return id.incarnation() != getIncarnation(id);
  }

  boolean hasEnded(Edge edge) {
    EdgeId id = edge.id();
    return edge.incarnation() != getIncarnation(id)
        || hasEnded(id.source())
        || hasEnded(id.target());
  }

  int getIncarnation(EdgeId id) {
    return edges.isEmpty() ? 0 : edges.getOrDefault(id, 0);
  }

  VertexId toCurrent(VertexId id) {
    return id.withIncarnation(getIncarnation(id));
  }

  EdgeId toCurrent(EdgeId id) {
    return vertices.isEmpty()
        ? id
        : new EdgeId(toCurrent(id.source()), id.label(), toCurrent(id.target()), id.key());
  }

  /** {@code stored} must have been read after the last committed deletion. */
  Edge toCurrent(Edge stored) {
    EdgeId id = toCurrent(stored.id());
    return new Edge(
        id, stored.timestampMs(), stored.properties(), stored.version(), getIncarnation(id));
  }

  private int getIncarnation(VertexId id) {
    return vertices.isEmpty() ? 0 : vertices.getOrDefault(id.withIncarnation(0), 0);
  }
}
