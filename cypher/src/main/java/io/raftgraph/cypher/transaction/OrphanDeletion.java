package io.raftgraph.cypher.transaction;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.UnchangedEdges;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.VertexId;
import java.util.List;
import java.util.Set;

/**
 * A plain {@code DELETE} requires that its vertex has no edge, and the store deletes the edges of a
 * detached vertex only after that check. So the edges between two such vertices need mutations.
 */
final class OrphanDeletion {
  private static final int BATCH_SIZE = 256;

  private OrphanDeletion() {}

  static void deleteSharedEdges(WriteBuffer buffer, StoredGraph graph) {
    if (buffer.vertices.values().stream().noneMatch(change -> change.detached)) {
      return;
    }
    List<VertexId> orphans =
        buffer.vertices.keySet().stream()
            .filter(id -> buffer.isDeleted(id) && !buffer.isDetached(id) && !buffer.isNew(id))
            .toList();
    for (int start = 0; start < orphans.size(); start += BATCH_SIZE) {
      List<VertexId> batch = orphans.subList(start, Math.min(orphans.size(), start + BATCH_SIZE));
      graph.visitEdges(
          Expansion.of(batch, Direction.BOTH, Set.of()),
          match -> deleteEdge(match.edge(), batch.get(match.sourceIndex()), buffer, graph));
    }
  }

  private static void deleteEdge(
      Edge edge, VertexId orphan, WriteBuffer buffer, StoredGraph graph) {
    if (buffer.edges.containsKey(edge.id())) {
      return;
    }
    VertexId neighbor = edge.id().getNeighbor(orphan);
    if (!buffer.isDetached(neighbor)) {
      throw WriteBuffer.createRemainingEdgeError();
    }
    // The store evaluates this condition only after the edge is gone.
    UnchangedEdges condition = requireNonNull(buffer.vertices.get(neighbor)).unchangedEdges;
    if (condition != null
        && condition.isViolatedBy(neighbor, edge, graph.graph().getShard(edge.id().source()))) {
      throw ReadValidator.createConflict();
    }
    buffer.excludeFromCondition(neighbor, edge.id());
    buffer.putEdge(edge.id(), edge.version(), null, edge.id().key().length());
  }
}
