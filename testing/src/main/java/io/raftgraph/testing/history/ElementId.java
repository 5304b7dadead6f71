package io.raftgraph.testing.history;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;

/**
 * A vertex or an edge half of the {@link Workload}, whose edges share one label and key.
 *
 * @param owner the vertex whose shard holds the element
 * @param neighbor the other end of an edge half; {@code owner} for a vertex
 */
record ElementId(Kind kind, VertexId owner, VertexId neighbor) {
  enum Kind {
    VERTEX,
    OUT_HALF,
    IN_HALF
  }

  static ElementId ofVertex(VertexId vertex) {
    return new ElementId(Kind.VERTEX, vertex, vertex);
  }

  static ElementId ofOutHalf(VertexId source, VertexId target) {
    return new ElementId(Kind.OUT_HALF, source, target);
  }

  static ElementId of(Change change) {
    return of(change.getOperation(), change.getVertex(), change.getEdge());
  }

  static ElementId of(Change.Operation operation, VertexId vertex, Edge edge) {
    return switch (operation) {
      case PUT_OUT_EDGE, DELETE_OUT_EDGE -> ofOutHalf(edge.getSource(), edge.getTarget());
      case PUT_IN_EDGE, DELETE_IN_EDGE ->
          ofOutHalf(edge.getSource(), edge.getTarget()).getOtherHalf();
      default -> ofVertex(vertex);
    };
  }

  static ElementId of(Mutation mutation) {
    VertexId owner = Mutations.getDecidingVertex(mutation);
    return switch (mutation.getKindCase()) {
      case PUT_EDGE -> ofOutHalf(owner, mutation.getPutEdge().getTarget());
      case DELETE_EDGE -> ofOutHalf(owner, mutation.getDeleteEdge().getTarget());
      default -> ofVertex(owner);
    };
  }

  ElementId getOtherHalf() {
    return new ElementId(
        kind == Kind.OUT_HALF ? Kind.IN_HALF : Kind.OUT_HALF,
        /* owner= */ neighbor,
        /* neighbor= */ owner);
  }

  @Override
  public String toString() {
    return kind
        + "("
        + owner.getKey()
        + (kind == Kind.VERTEX ? "" : ", " + neighbor.getKey())
        + ")";
  }
}
