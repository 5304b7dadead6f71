package io.raftgraph.engine.query.index.plan;

import io.raftgraph.engine.query.index.operator.EdgeColumns;
import io.raftgraph.engine.query.index.operator.IndexProjection;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.protocol.v1.GraphPath;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The end of one path of a search. Paths share their prefixes.
 *
 * @param parent null for the empty path
 * @param edge the last edge, in the read's {@link EdgeColumns}
 */
record IndexPath(
    @Nullable IndexPath parent, int vertex, int edge, long firstTimestampMs, long lastTimestampMs) {
  static IndexPath startAt(int vertex) {
    return new IndexPath(null, vertex, -1, 0, 0);
  }

  IndexPath extend(EdgeColumns edges, int nextEdge) {
    long timestampMs = edges.getTimestampMs(nextEdge);
    return new IndexPath(
        this,
        edges.getNeighbor(nextEdge),
        nextEdge,
        parent == null ? timestampMs : firstTimestampMs,
        timestampMs);
  }

  boolean containsVertex(int otherVertex) {
    return vertex == otherVertex || (parent != null && parent.containsVertex(otherVertex));
  }

  /** Appends this path as the fields of a {@link GraphPath}. */
  void writePath(IndexSession session, IndexProjection projection) {
    if (parent != null) {
      parent.writePath(session, projection);
      writeEdge(session, projection);
    }
    writeVertex(session);
  }

  /** Continues a {@link GraphPath} that has reached the end of this path to its start. */
  void writeReturnPath(IndexSession session, IndexProjection projection) {
    if (parent != null) {
      writeEdge(session, projection);
      parent.writeVertex(session);
      parent.writeReturnPath(session, projection);
    }
  }

  private void writeEdge(IndexSession session, IndexProjection projection) {
    WireWriter response = session.getResponse();
    int oldSize = response.size();
    session.getEdges().writeEdgeField(edge, projection, GraphPath.EDGES_FIELD_NUMBER);
    session.getBudget().addBytes(response.size() - oldSize);
  }

  private void writeVertex(IndexSession session) {
    session
        .getVertices()
        .writeIdField(vertex, GraphPath.VERTICES_FIELD_NUMBER, session.getResponse());
  }
}
