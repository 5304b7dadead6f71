package io.raftgraph.testing.history;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.DeleteEdge;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.VertexId;

/**
 * A vertex or an edge half.
 *
 * @param owner the vertex whose shard holds the element
 * @param neighbor the other end of an edge half; {@code owner} for a vertex
 */
record ElementId(Kind kind, VertexId owner, VertexId neighbor, String label, String key) {
  enum Kind {
    VERTEX,
    OUT_HALF,
    IN_HALF
  }

  static ElementId ofVertex(VertexId vertex) {
    return new ElementId(Kind.VERTEX, vertex, vertex, "", "");
  }

  static ElementId ofOutHalf(VertexId source, String label, VertexId target, String key) {
    return new ElementId(Kind.OUT_HALF, source, target, label, key);
  }

  static ElementId ofOutHalf(Edge edge) {
    return ofOutHalf(edge.getSource(), edge.getLabel(), edge.getTarget(), edge.getKey());
  }

  static ElementId of(Change change) {
    return of(change.getOperation(), change.getVertex(), change.getEdge());
  }

  static ElementId of(Change.Operation operation, VertexId vertex, Edge edge) {
    return switch (operation) {
      case PUT_OUT_EDGE, DELETE_OUT_EDGE -> ofOutHalf(edge);
      case PUT_IN_EDGE, DELETE_IN_EDGE -> ofOutHalf(edge).getOtherHalf();
      default -> ofVertex(vertex);
    };
  }

  static ElementId of(Mutation mutation) {
    VertexId owner = Mutations.getDecidingVertex(mutation);
    PutEdge put = mutation.getPutEdge();
    DeleteEdge delete = mutation.getDeleteEdge();
    return switch (mutation.getKindCase()) {
      case PUT_EDGE -> ofOutHalf(owner, put.getLabel(), put.getTarget(), put.getKey());
      case DELETE_EDGE -> ofOutHalf(owner, delete.getLabel(), delete.getTarget(), delete.getKey());
      default -> ofVertex(owner);
    };
  }

  ElementId getOtherHalf() {
    return new ElementId(
        kind == Kind.OUT_HALF ? Kind.IN_HALF : Kind.OUT_HALF,
        /* owner= */ neighbor,
        /* neighbor= */ owner,
        label,
        key);
  }

  @Override
  public String toString() {
    return kind
        + "("
        + owner.getKey()
        + (kind == Kind.VERTEX
            ? ""
            : ", %s, %s/%s, '%s'".formatted(label, neighbor.getLabel(), neighbor.getKey(), key))
        + ")";
  }
}
