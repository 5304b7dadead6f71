package io.raftgraph.cypher.graph;

import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A native mutation. An {@code expectedVersion} of 0 means that the element does not exist. */
public sealed interface Mutation {
  /** Returns the vertex whose shard decides this mutation. */
  default VertexId getDecidingVertex() {
    return switch (this) {
      case PutVertex put -> put.id();
      case DeleteVertex delete -> delete.id();
      case PutEdge put -> put.id().source();
      case DeleteEdge delete -> delete.id().source();
      case CheckVertex check -> check.id();
      case CheckEdge check -> check.id().source();
      case LockPattern lock -> lock.newEdges().getFirst().getDecidingVertex();
      case CheckSearch search ->
          search.elements().getFirst() instanceof EdgeId edge
              ? edge.source()
              : (VertexId) search.elements().getFirst();
    };
  }

  /** Returns false for a condition, which does not affect the atomicity of the changes. */
  default boolean isChange() {
    return !(this instanceof CheckVertex
        || this instanceof CheckEdge
        || this instanceof CheckSearch
        || this instanceof LockPattern);
  }

  /** An element has {@code version}, or if there is a {@code condition}, exists and meets it. */
  record ExpectedState(long version, @Nullable Condition condition) {}

  /** A condition of a vertex's put in the same shard. */
  record CheckVertex(VertexId id, ExpectedState expected) implements Mutation {}

  /** A condition of an edge's put in the same shard. */
  record CheckEdge(EdgeId id, ExpectedState expected) implements Mutation {}

  /**
   * Evaluates {@code checks} before any change, and then keeps other commits with the same {@code
   * name} out until {@code newEdges} are put.
   *
   * @param vertexChecks what else must hold if the lock is lost and acquired again, or null if no
   *     check can tell whether another commit has created the pattern in between
   * @param successors for each new vertex without a given key, those that a merge may create which
   *     finds that key taken
   */
  record LockPattern(
      long name,
      List<CheckEdge> newEdges,
      List<CheckEdge> checks,
      @Nullable List<CheckVertex> vertexChecks,
      Map<VertexId, List<VertexId>> successors)
      implements Mutation {}

  /**
   * A condition of the puts and locks of {@code elements}: no other commit has created {@code
   * pattern} under a later key since the reads that have chosen their keys.
   *
   * @param elements identities of vertices and edges
   * @param isLate whether this commit creates the pattern under a later key
   * @param nextKeys for some of the edges, a key under which they must not exist either
   */
  record CheckSearch(
      long pattern,
      List<Object> elements,
      boolean isLate,
      Map<EdgeId, String> nextKeys,
      Map<Integer, Long> readIndexesByShard)
      implements Mutation {}

  /** Replaces all properties. */
  record PutVertex(VertexId id, Map<String, Object> properties, long expectedVersion)
      implements Mutation {}

  /**
   * Replaces all properties, and creates missing endpoints. A null {@code timestampMs} keeps the
   * stored one, and means the commit time for a new edge.
   */
  record PutEdge(
      EdgeId id, @Nullable Long timestampMs, Map<String, Object> properties, long expectedVersion)
      implements Mutation {}

  record DeleteEdge(EdgeId id, long expectedVersion) implements Mutation {}

  /** Deletes the vertex's edges too if {@code detach}, and otherwise requires that it has none. */
  record DeleteVertex(
      VertexId id, boolean detach, long expectedVersion, @Nullable UnchangedEdges unchangedEdges)
      implements Mutation {}
}
